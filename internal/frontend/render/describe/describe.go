// Package describe prints a model for an engineer: each rule as indented pseudocode with its profiled
// probabilities, delays and data flow, and the paths that the profile never exercised.
package describe

import (
	"fmt"
	"io"
	"strings"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/model"
)

// Options selects what WriteModel prints.
type Options struct {
	// Rules holds class names, triggers or "Class/Trigger", in any letter case. Empty selects all rules.
	Rules []string
	// UnexercisedOnly omits everything but the paths that the profile never exercised.
	UnexercisedOnly bool
}

type printer struct {
	model       *model.Model
	text        strings.Builder
	traceNames  map[model.Variable]string
	localNames  map[model.Variable]string // of the current rule
	rule        *model.Rule
	unexercised []string
}

// WriteModel writes the selected rules of m.
func WriteModel(output io.Writer, m *model.Model, options Options) error {
	rules, err := selectRules(m, options.Rules)
	if err != nil {
		return err
	}
	p := printer{model: m, traceNames: nameTraceVariables(m)}
	p.printLine(0, "%s", Summarize(m))
	p.printLine(0, "transit: within a host %s; between hosts %s", formatDelay(m.LocalTransit), formatDelay(m.RemoteTransit))
	p.printLine(0, "$name is one value within an activation, @name one value throughout a trace; delays are median (p99)")
	for _, rule := range rules {
		p.printRule(rule)
	}
	p.printResources(rules)
	p.printLine(0, "")
	if options.UnexercisedOnly {
		p.text.Reset()
	}
	p.printLine(0, "%s never exercised by the profile", render.FormatCount(len(p.unexercised), "path"))
	for _, path := range p.unexercised {
		p.printLine(1, "%s", path)
	}
	_, err = io.WriteString(output, p.text.String())
	return err
}

// FormatRules returns, by rule name, the text that WriteModel prints for each rule.
func FormatRules(m *model.Model) map[string]string {
	p := printer{model: m, traceNames: nameTraceVariables(m)}
	texts := make(map[string]string, len(m.Rules))
	for index := range m.Rules {
		p.text.Reset()
		p.printRule(&m.Rules[index])
		texts[m.Rules[index].Name()] = strings.TrimPrefix(p.text.String(), "\n")
	}
	return texts
}

// Summarize returns one line with the version and size of m.
func Summarize(m *model.Model) string {
	minedCount, activationCount := 0, 0
	for _, rule := range m.Rules {
		if !rule.IsProxy {
			activationCount += rule.Count
		}
		if rule.Mined {
			minedCount++
		}
	}
	return fmt.Sprintf("model %s: %s (%d mined) from %s; %s on %s", m.Version(),
		render.FormatCount(len(m.Rules), "rule"), minedCount, render.FormatCount(activationCount, "activation"),
		render.FormatCount(len(m.Deployment.Components), "component"), render.FormatCount(len(m.Deployment.Hosts), "host"))
}

func selectRules(m *model.Model, patterns []string) (rules []*model.Rule, err error) {
	isUsed := map[string]bool{}
	for index := range m.Rules {
		rule, isSelected := &m.Rules[index], len(patterns) == 0
		for _, pattern := range patterns {
			// The name of a step, as answers print it, selects its rule.
			if strings.EqualFold(pattern, rule.Class) || strings.EqualFold(pattern, rule.Trigger) ||
				strings.EqualFold(pattern, rule.GetProgram()) || strings.EqualFold(pattern, rule.Class+"/"+rule.Trigger) ||
				strings.HasPrefix(strings.ToLower(pattern)+"/", strings.ToLower(rule.Name())+"/") {
				isSelected, isUsed[pattern] = true, true
			}
		}
		if isSelected {
			rules = append(rules, rule)
		}
	}
	for _, pattern := range patterns {
		if !isUsed[pattern] {
			return nil, input.Errorf("%q is not a class, trigger or rule of model %s", pattern, m.Version())
		}
	}
	return rules, nil
}

func (p *printer) printLine(depth int, format string, args ...any) {
	p.text.WriteString(strings.Repeat("  ", depth) + render.Escape(fmt.Sprintf(format, args...)) + "\n")
}

func (p *printer) printRule(rule *model.Rule) {
	p.rule = rule
	p.localNames = nameLocalVariables(rule)
	details := "static, "
	if rule.Mined {
		details = "mined, "
	} else if rule.IsProxy {
		details = "proxy, "
	}
	details += render.FormatCount(rule.Count, "activation")
	if len(rule.Period) > 0 {
		details += ", every " + formatDelay(rule.Period)
	}
	p.printLine(0, "")
	p.printLine(0, "%s%s  [%s]", rule.Name(), p.formatFields(rule.Trigger, rule.TriggerFields), details)
	if rule.Count == 0 {
		p.unexercised = append(p.unexercised, rule.Name()+": the whole rule")
	}
	for _, step := range rule.Omitted {
		p.printLine(1, "omits %s to %s, which no protocol describes", step.Message, step.To)
	}
	p.printSteps(rule.Steps, 1)
}

func (p *printer) printSteps(steps []model.Step, depth int) {
	if len(steps) == 0 {
		p.printLine(depth, "nothing")
	}
	for index := range steps {
		switch step := &steps[index]; step.Operation {
		case model.Return:
			p.printLine(depth, "return")
		case model.Choice:
			p.printChoice(step, depth)
		case model.Loop:
			p.printLoop(step, depth)
		case model.Parallel:
			p.printLine(depth, "parallel")
			for branch, steps := range step.Branches {
				p.printLine(depth+1, "branch %d", branch+1)
				p.printSteps(steps, depth+2)
			}
		default:
			p.printMessage(step, depth)
		}
	}
}

// countBranch returns how often the decisions with the given failure state took branch, and their total.
func countBranch(step *model.Step, branch int, failed bool) (count, total int) {
	for _, decision := range step.Decisions {
		if decision.Failed == failed {
			count += decision.Counts[branch]
			for _, other := range decision.Counts {
				total += other
			}
		}
	}
	return count, total
}

// formatBranchShare returns the share of a branch, and whether it was never taken although it could be.
func formatBranchShare(step *model.Step, branch int) (text string, isUnexercised bool) {
	count, total := countBranch(step, branch, false)
	failedCount, failedTotal := countBranch(step, branch, true)
	text = formatShare(count+failedCount, total+failedTotal)
	if total > 0 && failedTotal > 0 {
		text = formatShare(count, total) + "; after a failure " + formatShare(failedCount, failedTotal)
	}
	return text, count+failedCount == 0 && total+failedTotal > 0
}

func (p *printer) printChoice(step *model.Step, depth int) {
	isOptional := len(step.Branches) == 2 && len(step.Branches[0]) == 0
	if !isOptional {
		p.printLine(depth, "choice")
	}
	for branch, steps := range step.Branches {
		share, isUnexercised := formatBranchShare(step, branch)
		if isUnexercised && len(steps) == 0 {
			p.addUnexercised([]model.Step{*step}, "skipping ")
		} else if isUnexercised {
			p.addUnexercised(steps, "the branch to ")
		}
		if !isOptional {
			p.printLine(depth+1, "%s", share)
			p.printSteps(steps, depth+2)
		} else if branch == 1 {
			p.printLine(depth, "optional: %s", share)
			p.printSteps(steps, depth+1)
		}
	}
}

func (p *printer) printLoop(step *model.Step, depth int) {
	share, isUnexercised := formatBranchShare(step, 1)
	if isUnexercised && step.MaxIterations > 1 {
		p.addUnexercised(step.Branches[0], "repeating ")
	}
	p.printLine(depth, "loop up to %d times; repeats %s", step.MaxIterations, share)
	p.printSteps(step.Branches[0], depth+1)
}

// addUnexercised records a path by the first message of steps.
func (p *printer) addUnexercised(steps []model.Step, prefix string) {
	for step := range model.WalkSteps(steps) {
		if step.IsMessage() {
			p.unexercised = append(p.unexercised, fmt.Sprintf("%s: %s%s %s", step.Name, prefix, step.Operation, step.Message))
			return
		}
	}
	p.unexercised = append(p.unexercised, p.rule.Name()+": a branch that sends nothing")
}

func (p *printer) printMessage(step *model.Step, depth int) {
	line := fmt.Sprintf("%s. %s %s%s%s", strings.TrimPrefix(step.Name, p.rule.Name()+"/"), step.Operation,
		step.Message, p.formatFields(step.Message, step.Fields), p.formatDestination(step))
	if len(step.Delay) > 0 {
		line += " after " + formatDelay(step.Delay)
	}
	p.printLine(depth, "%s", line)
	if sharing := step.Sharing; sharing != nil {
		p.printLine(depth+2, "or shares the call of another activation%s: %s", formatSharingKey(sharing),
			formatShare(sharing.Count, step.Count))
	}
	total := 0
	for _, outcome := range step.Outcomes {
		total += outcome.Count
	}
	for _, outcome := range step.Outcomes {
		name := outcome.Reply + p.formatFields(outcome.Reply, outcome.Fields)
		if outcome.Reply == model.TimeoutOutcome && step.Timeout > 0 {
			name += " at " + FormatDuration(step.Timeout)
			if step.LongestWait > step.Timeout {
				name += " to " + FormatDuration(step.LongestWait)
			}
		}
		if len(outcome.Delay) > 0 {
			name += " after " + formatDelay(outcome.Delay)
		}
		p.printLine(depth+2, "on %s: %s", name, formatShare(outcome.Count, total))
		if outcome.Count == 0 && total > 0 {
			p.addUnexercised([]model.Step{*step}, outcome.Reply+" of ")
		}
		if branch := step.FindCase(outcome.Reply); branch != nil {
			p.printSteps(branch.Steps, depth+3)
		}
	}
}

func formatSharingKey(sharing *model.Sharing) string {
	if sharing.KeyField == "" {
		return ""
	}
	return " with the same " + sharing.KeyField
}

func formatShare(count, total int) string {
	if total == 0 {
		return "not profiled"
	}
	return fmt.Sprintf("%.3g%% (%d of %d)", 100*float64(count)/float64(total), count, total)
}

func formatDelay(histogram model.Histogram) string {
	if len(histogram) == 0 {
		return "not profiled"
	}
	return fmt.Sprintf("%s (%s)", FormatDuration(histogram.Percentile(50)), FormatDuration(histogram.Percentile(99)))
}

// FormatDuration returns a duration in nanoseconds to three significant digits.
func FormatDuration(nanoseconds int64) string {
	unit := time.Nanosecond
	for time.Duration(nanoseconds)/unit >= 1000 {
		unit *= 10
	}
	return time.Duration(nanoseconds).Round(unit).String()
}
