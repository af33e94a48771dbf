package app

import "fmt"

// structureWriter formats the control flow of handlers.
type structureWriter struct{ statesReasons bool }

// FormatStructure returns the text of structure.yaml: the control flow of handlers, clients excepted. With
// statesReasons, it has the field reason of each reply that assigns a constant to it.
func FormatStructure(handlers []*Handler, statesReasons bool) []byte {
	w, text := structureWriter{statesReasons}, []byte("handlers:\n")
	for _, handler := range handlers {
		if handler.IsClient() {
			continue
		}
		text = fmt.Appendf(text, "  - class: %s\n    trigger: %q\n    steps:", handler.Class, handler.Trigger)
		if len(handler.Steps) == 0 {
			text = append(text, " []"...)
		}
		for _, step := range handler.Steps {
			text = fmt.Appendf(text, "\n      - %s", w.formatStep(step))
		}
		text = append(text, '\n')
	}
	return text
}

func (w structureWriter) formatSteps(steps []Step) string { return formatList(steps, w.formatStep) }

func (w structureWriter) formatStep(step Step) string {
	switch step.Operation {
	case Call:
		return "{call: " + w.formatInteraction(step) + "}"
	case Send:
		return "{send: " + w.formatInteraction(step) + "}"
	case Reply:
		return "{reply: " + w.formatReply(step) + "}"
	case Choice:
		return "{choice: " + formatList(step.Branches, w.formatSteps) + "}"
	case Parallel:
		return "{parallel: " + formatList(step.Branches, w.formatSteps) + "}"
	case Loop:
		return fmt.Sprintf("{loop: {max: %d, steps: %s}}", step.MaxIterations, w.formatSteps(step.Branches[0]))
	default:
		return "{return: true}"
	}
}

func (w structureWriter) formatReply(step Step) string {
	for _, assignment := range step.Assign {
		if w.statesReasons && assignment.Variable == ReasonVariable {
			return fmt.Sprintf("{message: %s, fields: {reason: %d}}", step.Message, assignment.Base)
		}
	}
	return step.Message
}

func (w structureWriter) formatInteraction(step Step) string {
	text := fmt.Sprintf("{to: %s, message: %s", step.To, step.Message)
	if step.Routing == AllPeers {
		text += ", fanout: all"
	}
	if step.Timeout > 0 {
		text += fmt.Sprintf(", timeout_ms: %d", step.Timeout.Milliseconds())
	}
	if len(step.Cases) > 0 {
		text += ", cases: " + formatList(step.Cases, func(c Case) string {
			return fmt.Sprintf("{when: %s, steps: %s}", c.When, w.formatSteps(c.Steps))
		})
	}
	return text + "}"
}
