package app

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

type handlerKey struct{ class, trigger string }

// FindHandler returns the handler of trigger in class, or nil.
func (s *System) FindHandler(class, trigger string) *Handler {
	return s.handlers[handlerKey{class, trigger}]
}

// Compile resolves the names in s. Afterwards any number of nodes may read s concurrently.
func (s *System) Compile() error {
	types := map[string]*MessageType{}
	for i, messageType := range s.Types {
		protocol := s.FindProtocol(messageType.Transport)
		if protocol == nil {
			return fmt.Errorf("message type %s: no protocol has transport %q", messageType.Name, messageType.Transport)
		}
		messageType.id, messageType.Protocol = i+1, protocol
		types[messageType.Name] = messageType
	}
	s.handlers = map[handlerKey]*Handler{}
	for _, handler := range s.Handlers {
		s.handlers[handlerKey{handler.Class, handler.Trigger}] = handler
		if strings.HasPrefix(handler.Trigger, TimerPrefix) {
			handler.timerType = &MessageType{Name: handler.Trigger, Kind: KindTimer}
		}
	}
	s.linkStandbys()
	errs := []error{s.assignSlots()}
	s.WalkSteps(func(handler *Handler, step *Step) {
		if err := s.resolveStep(step, types); err != nil {
			errs = append(errs, fmt.Errorf("handler %s/%s: %w", handler.Class, handler.Trigger, err))
		}
	})
	return errors.Join(errs...)
}

func (s *System) resolveStep(step *Step, types map[string]*MessageType) error {
	if step.Operation == Loop && step.Condition == OnFailure {
		step.Branches[0][0].Retried = true
	}
	for _, callCase := range step.Cases {
		WalkSteps(callCase.Steps, func(inner *Step) {
			if target := (callTarget{step.To, step.Message}); !slices.Contains(inner.enclosingCalls, target) {
				inner.enclosingCalls = append(slices.Clip(inner.enclosingCalls), target)
			}
		})
	}
	if step.Message == "" {
		return nil
	}
	step.messageType = types[step.Message]
	if step.messageType == nil {
		return fmt.Errorf("unknown message type %s", step.Message)
	}
	if step.Operation != Reply && s.FindHandler(step.To, step.Message) == nil {
		return fmt.Errorf("class %s has no handler for %s", step.To, step.Message)
	}
	return nil
}

func (s *System) assignSlots() error {
	counts := make([]int, len(s.Hosts))
	for i := range s.Components {
		component := &s.Components[i]
		component.slot = counts[component.Host]
		counts[component.Host]++
		if counts[component.Host] > PortCount {
			return fmt.Errorf("host %s has more than %d components", s.GetComponentHost(i).Name, PortCount)
		}
	}
	return nil
}
