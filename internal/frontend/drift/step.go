package drift

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// unknownName stands for a type or class that the model lacks.
const unknownName = "(unknown)"

// minConfidence is that from which the position of a step in its run counts as known.
const minConfidence = 0.8

// flowKey identifies the messages of one type between two classes.
type flowKey struct{ from, messageType, to string }

// listModelledFlows returns the flows of all steps and triggers. The class that a rule does not name is empty.
func listModelledFlows(m *model.Model) map[flowKey]bool {
	flows := map[flowKey]bool{}
	for _, rule := range m.Rules {
		flows[flowKey{"", rule.Trigger, rule.Class}] = true
		for step := range model.WalkSteps(rule.Steps) {
			flows[flowKey{rule.Class, step.Message, step.To}] = true
		}
	}
	return flows
}

func (a *accumulator) getClass(component deployment.ComponentIndex) string {
	if component == deployment.UnknownComponent {
		return unknownName
	}
	return a.model.Deployment.Components[component].Class
}

// isModelled reports whether a rule has a step or a trigger for the message of step.
func (a *accumulator) isModelled(key flowKey, step *infer.Step) bool {
	if !step.Event.Outbound {
		key.from = ""
	} else if step.Kind == wire.KindReply {
		key.to = ""
	}
	return a.modelledFlows[key]
}

// addStep counts a captured step of host.
func (a *accumulator) addStep(host deployment.HostIndex, run *infer.Run, step *infer.Step) {
	key := flowKey{a.getClass(step.From), unknownName, a.getClass(step.To)}
	if step.Type != wire.UnknownType {
		if a.model.Types[step.Type].IsStreamed && step.Rule == infer.UnmodeledRule {
			return
		}
		key.messageType = a.model.Types[step.Type].Name
	}
	if a.flows[key] == nil {
		a.flows[key] = &FlowReport{
			From:             key.from,
			Type:             key.messageType,
			To:               key.to,
			checkedTiles:     map[hostTile]bool{},
			unexplainedTiles: map[hostTile]bool{},
		}
	}
	total := a.flows[key]
	tile := hostTile{host, timeline.TileAt(step.Event.Time)}
	total.checkedTiles[tile] = true
	total.CheckedCount++
	if step.Rule == infer.UnmodeledRule || step.Confidence < trace.Confident {
		a.uncertainCount++
	}
	if step.Rule == infer.UnmodeledRule {
		total.unexplainedTiles[tile] = true
		if run.IsSearchTruncated && a.isModelled(key, step) {
			total.TruncatedCount++
		}
		total.UnexplainedCount++
		total.Example = max(total.Example, stitch.NewLocator(host, &step.Event.Message).String())
		return
	}
	a.sendCounts[step.Rule]++
	if delay, isMeasured := measureDelay(run, step); isMeasured && step.Confidence >= minConfidence {
		histogram := a.delays[step.Rule]
		histogram.Add(delay)
		a.delays[step.Rule] = histogram
	}
	a.compareFields(run, step)
}

// fieldCopy says that a field of a step's message always equalled one of its trigger in the profile.
type fieldCopy struct {
	field, triggerField int // indexes into the types' fields
	report              *CopyReport
}

// listFieldCopies returns the copies of each step, by its name.
func listFieldCopies(m *model.Model) map[string][]fieldCopy {
	findField := func(typeName, field string) int {
		index, _ := m.FindType(typeName)
		return m.Types[index].FindField(field)
	}
	copies := map[string][]fieldCopy{}
	for _, rule := range m.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			for _, binding := range step.Fields {
				index := slices.IndexFunc(rule.TriggerFields, func(other model.Binding) bool { return other.Variable == binding.Variable })
				if binding.Variable == 0 || index < 0 || binding.Trials < minCopySamples || binding.Matches < binding.Trials {
					continue
				}
				source := rule.TriggerFields[index].Field
				report := &CopyReport{Rule: step.Name, Field: step.Message + "." + binding.Field, Source: rule.Trigger + "." + source}
				copies[step.Name] = append(copies[step.Name], fieldCopy{
					findField(step.Message, binding.Field), findField(rule.Trigger, source), report,
				})
			}
		}
	}
	return copies
}

func (a *accumulator) compareFields(run *infer.Run, step *infer.Step) {
	if !step.Event.Outbound || step.Parent == infer.NoStep {
		return
	}
	trigger := run.Steps[step.Parent].Event
	for _, expected := range a.copies[step.Rule] {
		if trigger == nil || expected.triggerField >= len(trigger.Fields) || expected.field >= len(step.Event.Fields) {
			continue
		}
		if source, value := trigger.Fields[expected.triggerField], step.Event.Fields[expected.field]; source.Present && value.Present {
			expected.report.SampleCount++
			if source.Number != value.Number {
				expected.report.MismatchCount++
			}
		}
	}
}

// measureDelay returns the model.Step.Delay of a sent message, if the tap saw its start: the step follows
// only captured receipts, and neither a hidden message, a timeout nor another send.
func measureDelay(run *infer.Run, step *infer.Step) (delay int64, isMeasured bool) {
	if !step.Event.Outbound || len(step.After) == 0 {
		return 0, false
	}
	var start int64
	for _, index := range step.After {
		event := run.Steps[index].Event
		if event == nil || event.Origin != wire.Captured {
			return 0, false
		}
		start = max(start, event.EffectiveTime)
	}
	for index := range run.Steps {
		sibling := &run.Steps[index]
		if sibling == step || sibling.Parent != step.Parent || sibling.SendTime > step.SendTime {
			continue
		}
		// An open call of another step is in a parallel branch, and does not delay this one.
		if sibling.TimedOut || sibling.SendTime >= start && (sibling.Kind != wire.KindCall || sibling.Rule == step.Rule) {
			return 0, false
		}
	}
	return step.SendTime - start, true
}
