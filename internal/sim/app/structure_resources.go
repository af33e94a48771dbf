package app

import (
	"fmt"
	"slices"
	"strings"
)

// FormatResources returns the resources key of structure.yaml: the locks that a request releases, and the
// circuit breakers. It is empty if there are none.
func (s *System) FormatResources() []byte {
	var declarations []string
	s.WalkSteps(func(handler *Handler, step *Step) {
		switch {
		case step.Condition == OnConflict && step.Lock.Count == 0:
			declarations = append(declarations, s.formatLock(handler, step))
		case step.Condition == OnOpenBreaker:
			declarations = append(declarations, s.formatBreaker(handler, step))
		}
	})
	if len(declarations) == 0 {
		return nil
	}
	return fmt.Appendf(nil, "resources:\n  - %s\n", strings.Join(declarations, "\n  - "))
}

// FindType returns the message type with name, which must exist.
func (s *System) FindType(name string) *MessageType {
	return s.Types[slices.IndexFunc(s.Types, func(t *MessageType) bool { return t.Name == name })]
}

// findFieldName returns the name of the field of variable, or "".
func (t *MessageType) findFieldName(variable Variable) string {
	for _, field := range t.Fields {
		if field.Variable == variable {
			return field.Name
		}
	}
	return ""
}

func (s *System) formatLock(handler *Handler, choice *Step) string {
	var releases []string
	s.WalkSteps(func(other *Handler, step *Step) {
		if step.Unlock && other.Class == handler.Class {
			releases = append(releases, other.Trigger)
		}
	})
	trigger := s.FindType(handler.Trigger)
	return fmt.Sprintf("{name: %s-lock, kind: lock, class: %s, key: %s, owner: %s, acquire: [%s], release: [%s], conflict: [{message: %[5]s, outcome: %[7]s}]}",
		trigger.findFieldName(KeyVariable), handler.Class, trigger.findFieldName(KeyVariable), trigger.findFieldName(FirstFreeVariable),
		handler.Trigger, strings.Join(releases, ", "), choice.Branches[1][0].Message)
}

func (s *System) formatBreaker(handler *Handler, choice *Step) string {
	outcomes := []string{TimeoutOutcome, AbortedOutcome}
	s.WalkSteps(func(callee *Handler, step *Step) {
		if callee.Trigger == choice.Breaker && step.Operation == Reply && step.messageType.Failure && !slices.Contains(outcomes, step.Message) {
			outcomes = append(outcomes, step.Message)
		}
	})
	failures := formatList(outcomes, func(outcome string) string { return fmt.Sprintf("{message: %s, outcome: %s}", choice.Breaker, outcome) })
	return fmt.Sprintf("{name: %s-%s, kind: breaker, class: %s, threshold: %d, failure: %s, conflict: [{message: %[1]s, outcome: %[6]s, fields: {reason: %[7]d}}]}",
		handler.Trigger, choice.Breaker, handler.Class, breakerFailureCount, failures, choice.Branches[1][0].Message, OpenBreakerReason)
}
