package program

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// UnmodeledName is the name of a step that no rule has.
const UnmodeledName = "unmodeled"

// Report is a kind of failure event that a component sends in an outage. Its mined handler of Trigger may send it after a failed call.
type Report struct {
	Peer          // To stands for its class
	Trigger, Type wire.TypeIndex
}

// IsReport reports whether i sends a Report. No rule has that step, so it exists only where a capture shows it.
func (i *Instruction) IsReport() bool { return i.Name == UnmodeledName }

// applyReports returns handler, or a copy in which each failure of a call without a case may end it with one of the reports of component.
func (l *Library) applyReports(handler *Handler, reports []Report, component deployment.ComponentIndex) *Handler {
	exits := [][]model.Step{nil}
	for _, report := range reports {
		isKnown := func(sent *Instruction) bool { return sent.Type == report.Type && sent.enclosingCall == nil }
		if report.From == component && report.Trigger == handler.Trigger && !slices.ContainsFunc(handler.Messages, isKnown) {
			send := model.Step{
				Operation: model.Send, Name: UnmodeledName, Message: l.Model.Types[report.Type].Name, To: l.Model.Deployment.Components[report.To].Class,
			}
			exits = append(exits, []model.Step{send, {Operation: model.Return}})
		}
	}
	if len(exits) == 1 || !handler.Mined {
		return handler
	}
	copied := handler.clone()
	for _, call := range copied.Messages[:len(handler.Messages)] {
		if call.Operation != Call || call.Timeout > 0 || call.AssumedTimeouts[0].Case >= 0 {
			continue
		}
		firstExit := len(copied.Messages)
		call.Branches = append(call.Branches, l.compileBlock(copied, []model.Step{{Operation: model.Choice, Branches: exits}}))
		for _, exit := range copied.Messages[firstExit:] {
			exit.enclosingCall, exit.threads = call, call.threads
		}
		for _, outcomes := range [...]*[]Outcome{&call.AssumedTimeouts, &call.Aborts, &call.Outcomes} {
			*outcomes = slices.Clone(*outcomes)
			for index := range *outcomes {
				if outcome := &(*outcomes)[index]; outcome.Failure && outcome.Case < 0 {
					outcome.Case = len(call.Branches) - 1
				}
			}
		}
	}
	return copied
}
