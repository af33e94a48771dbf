package app

import (
	"fmt"
	"slices"
	"strings"
)

// opposingBlockCount is the number of blocks of Lock.Count pairs that hold every requested key.
const opposingBlockCount = 3

// FormatResources returns the resources key of structure.yaml: the locks whose key is a described field, and the
// circuit breakers. It is empty if there are none.
func (s *System) FormatResources() []byte {
	var declarations []string
	s.WalkSteps(func(handler *Handler, step *Step) {
		switch {
		case step.Condition == OnConflict && s.FindType(handler.Trigger).findFieldName(KeyVariable) != "":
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
	details := fmt.Sprintf("owner: %s, release: [%s]", trigger.findFieldName(FirstFreeVariable), strings.Join(releases, ", "))
	if lock := choice.Lock; lock.Count > 0 {
		var pairs []string
		for block := uint64(0); block < opposingBlockCount; block++ {
			for key := 2 * lock.Count * block; key < lock.Count*(2*block+1); key++ {
				pairs = append(pairs, fmt.Sprintf("[%d, %d]", key, key+lock.Count))
			}
		}
		details = fmt.Sprintf("expiry_ms: %d, opposing: [%s]", lock.Hold.Milliseconds(), strings.Join(pairs, ", "))
	}
	return fmt.Sprintf(
		"{name: %s-lock, kind: lock, class: %s, key: %[1]s, acquire: [%[3]s], conflict: [{message: %[3]s, outcome: %[4]s}], %[5]s}",
		trigger.findFieldName(KeyVariable), handler.Class, handler.Trigger, choice.Branches[1][0].Message, details)
}

func (s *System) formatBreaker(handler *Handler, choice *Step) string {
	outcomes := []string{TimeoutOutcome, AbortedOutcome}
	s.WalkSteps(func(callee *Handler, step *Step) {
		if callee.Trigger == choice.Breaker && step.Operation == Reply && step.messageType.Failure &&
			!slices.Contains(outcomes, step.Message) {
			outcomes = append(outcomes, step.Message)
		}
	})
	failures := formatList(outcomes, func(outcome string) string {
		return fmt.Sprintf("{message: %s, outcome: %s}", choice.Breaker, outcome)
	})
	return fmt.Sprintf("{name: %s-%s, kind: breaker, class: %s, threshold: %d, failure: %s, conflict: [{message: "+
		"%[1]s, outcome: %[6]s, fields: {reason: %[7]d}}]}",
		handler.Trigger, choice.Breaker, handler.Class, breakerFailureCount, failures, choice.Branches[1][0].Message, OpenBreakerReason)
}
