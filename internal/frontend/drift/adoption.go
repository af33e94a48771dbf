package drift

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"kilntrace/internal/frontend/drift/payload"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/model/protocol"
)

// maxTrialCount limits the proposals that are tried, since each takes a build and a check.
const maxTrialCount = 8

// Adoption is a model with the proposed fields that make its answers more certain.
type Adoption struct {
	Model    *model.Model
	Warnings []string
	// Before and After are the checks of the same samples without and with the adopted fields.
	Before, After *Report
	Trials        []Trial // the greatest benefit first
	AdoptedCount  int     // of the first Trials
}

// Trial is the check of a model with one proposal.
type Trial struct {
	payload.Proposal
	UncertainCount int
}

// AdoptFields builds a model from files, with the proposals of check that lower the number of uncertain messages.
func AdoptFields(files learn.Files, parameters model.Parameters, check func(*model.Model) (*Report, error)) (*Adoption, error) {
	tryProposals := func(proposals ...payload.Proposal) (result *Adoption, err error) {
		result = &Adoption{}
		files.Added = convertProposals(proposals)
		if result.Model, result.Warnings, err = learn.BuildFromFiles(files, parameters); err == nil {
			result.After, err = check(result.Model)
		}
		return result, err
	}
	best, err := tryProposals()
	if err != nil {
		return nil, err
	}
	before := best.After
	var trials []Trial
	for _, proposal := range before.Proposals[:min(len(before.Proposals), maxTrialCount)] {
		alone, err := tryProposals(proposal)
		if err != nil {
			return nil, err
		}
		trials = append(trials, Trial{Proposal: proposal, UncertainCount: alone.After.UncertainCount})
	}
	slices.SortStableFunc(trials, func(a, b Trial) int { return cmp.Compare(a.UncertainCount, b.UncertainCount) })
	var helpful []payload.Proposal
	for _, trial := range trials {
		if trial.UncertainCount < before.UncertainCount {
			helpful = append(helpful, trial.Proposal)
		}
	}
	// The values can exceed the variables of a rule, or contradict each other. The result must not be worse than the best alone.
	for ; len(helpful) > 0; helpful = helpful[:len(helpful)/2] {
		together, err := tryProposals(helpful...)
		if err != nil {
			return nil, err
		}
		if together.After.UncertainCount <= trials[0].UncertainCount {
			best = together
			break
		}
	}
	best.Before, best.Trials, best.AdoptedCount = before, trials, len(helpful)
	return best, nil
}

// convertProposals keeps the first of two proposals that give one type a field of the same name.
func convertProposals(proposals []payload.Proposal) learn.AddedFields {
	added := learn.AddedFields{ByType: map[string][]protocol.Field{}}
	for _, proposal := range proposals {
		for _, location := range proposal.Locations {
			if fields := added.ByType[location.Type]; !slices.ContainsFunc(fields, func(field protocol.Field) bool { return field.Name == proposal.Name }) {
				added.ByType[location.Type] = append(fields, protocol.Field{Name: proposal.Name, Offset: new(location.Offset), Size: location.Size})
			}
		}
		if proposal.IsTraceWide && !proposal.IsDescribed {
			added.TraceFields = append(added.TraceFields, proposal.Name)
		}
	}
	return added
}

// WriteSummary writes the benefit of each proposal, and the adopted fields as protocol.yaml would have them.
func (a *Adoption) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	formatShare := func(count int) string {
		return fmt.Sprintf("%.1f%%", 100*float64(count)/float64(max(a.Before.CheckedCount, 1)))
	}
	fmt.Fprintf(table, "Uncertain among %d sampled messages: %s without adopted fields, %s with them\n",
		a.Before.CheckedCount, formatShare(a.Before.UncertainCount), formatShare(a.After.UncertainCount))
	if len(a.Trials) == 0 {
		fmt.Fprintln(table, "No field is proposed.")
		return table.Flush()
	}
	fmt.Fprintln(table, "\tVALUE\tMESSAGES\tUNCERTAIN WITH IT ALONE\tADOPTED")
	var adopted []payload.Proposal
	for index, trial := range a.Trials {
		decision := "no"
		if index < a.AdoptedCount {
			decision, adopted = "yes", append(adopted, trial.Proposal)
		}
		fmt.Fprintf(table, "\t%s\t%d\t%s\t%s\n", render.Escape(trial.Name), len(trial.Locations), formatShare(trial.UncertainCount), decision)
	}
	writeProposals(table, "Adopted fields: add them to protocol.yaml to keep them in later builds", adopted)
	return table.Flush()
}
