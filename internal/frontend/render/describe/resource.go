package describe

import (
	"fmt"
	"slices"
	"strings"

	"kilntrace/internal/model"
)

// printResources prints the resources of the classes of rules in the syntax of structure.yaml, so that a mined
// one can be copied there.
func (p *printer) printResources(rules []*model.Rule) {
	isFirst := true
	for _, resource := range p.model.Resources {
		if !slices.ContainsFunc(rules, func(rule *model.Rule) bool { return rule.Class == resource.Class }) {
			continue
		}
		if isFirst {
			p.printLine(0, "")
			p.printLine(0, "resources:")
			isFirst = false
		}
		p.printResource(resource)
	}
}

func (p *printer) printResource(resource model.Resource) {
	origin := "declared"
	if resource.Presumed {
		origin = "presumed"
	} else if resource.Mined {
		origin = "mined"
	}
	support := "the profile has no conflict"
	if resource.ConflictCount > 0 {
		support = fmt.Sprintf("explains %s of the conflicts, at an age of %s",
			formatShare(resource.ExplainedCount, resource.ConflictCount), formatDelay(resource.Age))
	}
	p.printLine(1, "- name: %s  # %s; %s", resource.Name, origin, support)
	for _, entry := range [][2]string{
		{"kind", string(resource.Kind)}, {"class", resource.Class}, {"key", resource.KeyField}, {"owner", resource.OwnerField},
		{"acquire", p.formatUses(resource.Acquisitions)}, {"release", p.formatUses(resource.Releases)},
		{"failure", p.formatUses(resource.Failures)}, {"conflict", p.formatUses(resource.Conflicts)},
	} {
		if entry[1] != "" {
			p.printLine(2, "%s: %s", entry[0], entry[1])
		}
	}
	if len(resource.OpposingKeys) > 0 {
		p.printLine(2, "opposing: %s", strings.ReplaceAll(fmt.Sprint(resource.OpposingKeys), " ", ", "))
	}
	if resource.Expiry > 0 {
		p.printLine(2, "expiry_ms: %g", float64(resource.Expiry)/1e6)
	}
	if resource.Threshold > 0 {
		p.printLine(2, "threshold: %d", resource.Threshold)
	}
}

func (p *printer) formatUses(uses []model.ResourceUse) string {
	var texts []string
	for _, use := range uses {
		switch {
		case use.Outcome == "":
			texts = append(texts, use.Message)
		case use.ReplyField == "":
			texts = append(texts, fmt.Sprintf("{message: %s, outcome: %s}", use.Message, use.Outcome))
		default:
			value := formatValues([]uint64{use.ReplyValue}, p.getField(use.Outcome, use.ReplyField))
			texts = append(texts, fmt.Sprintf("{message: %s, outcome: %s, fields: {%s: %s}}",
				use.Message, use.Outcome, use.ReplyField, value))
		}
	}
	if len(texts) == 0 {
		return ""
	}
	return "[" + strings.Join(texts, ", ") + "]"
}
