package export

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// stepChecker compares the observed steps of answers that this release cannot recompute with the packets.
type stepChecker struct {
	model    *model.Model
	observer *observe.Observer
	store    observe.Store
	captures snapshot
}

func newStepChecker(ctx context.Context, m *model.Model, captures snapshot) (stepChecker, error) {
	engine, err := query.NewEngine(m, captures, query.Options{})
	if err != nil {
		return stepChecker{}, err
	}
	return stepChecker{m, observe.NewObserver(m), engine.NewSession(query.SessionOptions{}).NewStore(ctx), captures}, nil
}

// checkObservedSteps returns the recorded answers of content, if each of their observed steps is in its captures.
func checkObservedSteps(ctx context.Context, content *bundleContent) ([]*trace.Answer, error) {
	checker, err := newStepChecker(ctx, content.model, content.captures)
	if err != nil {
		return nil, err
	}
	var answers []*trace.Answer
	for line := range bytes.Lines(content.members[answersName]) {
		answer, err := trace.ParseAnswer(line)
		if err != nil {
			return nil, fmt.Errorf("%w: line %d of %s: %v", ErrMismatch, len(answers)+1, answersName, err)
		}
		if err := checker.checkAnswer(ctx, answer); err != nil {
			return nil, err
		}
		answers = append(answers, answer)
	}
	if len(answers) != len(content.queries) {
		return nil, fmt.Errorf("%w: %s has %d lines, and %s has %d",
			ErrMismatch, answersName, len(answers), queriesName, len(content.queries))
	}
	return answers, nil
}

func (c stepChecker) checkAnswer(ctx context.Context, answer *trace.Answer) error {
	for _, current := range answer.Traces {
		for _, step := range current.Steps {
			if step.Label == trace.Inferred {
				continue
			}
			if step.Wire == nil || len(step.Evidence) == 0 {
				return fmt.Errorf("%w: observed step %q of trace %q names no packet", ErrMismatch, step.ID, current.ID)
			}
			for _, evidence := range step.Evidence {
				isCaptured, err := c.isCaptured(&step, evidence)
				if err == nil && !isCaptured {
					isCaptured, err = c.isStatedByPackets(ctx, &step, evidence)
				}
				if err != nil {
					return err
				} else if !isCaptured {
					return fmt.Errorf("%w: step %q of trace %q is not in the capture of %q at %s",
						ErrMismatch, step.ID, current.ID, evidence.Host, evidence.CaptureTime)
				}
			}
		}
	}
	return nil
}

func (c stepChecker) isCaptured(step *trace.Step, evidence trace.Evidence) (bool, error) {
	host, found := c.model.Deployment.FindHost(evidence.Host)
	if !found {
		return false, nil
	}
	captureTime := int64(evidence.CaptureTime)
	last := timeline.TileAt(captureTime)
	if step.Kind == trace.KindReply { // one that preceded its call lies in the tile of that call
		last = timeline.TileAt(captureTime + c.model.Parameters.MaxActivation)
	}
	for tile := timeline.TileAt(captureTime); tile <= last; tile++ {
		observation, err := c.observer.ReadObservation(c.store, host, tile)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(observation.Events, func(event wire.Event) bool {
			return (event.Time == captureTime || event.Origin == wire.Captured && event.GetCaptureTime() == captureTime) &&
				event.Outbound == (evidence.Direction == "send") && c.matchesStep(&event, step)
		}) {
			return true, nil
		}
	}
	return false, nil
}

// matchesStep compares what the packet itself states. Inference supplies the components that it does not name.
func (c stepChecker) matchesStep(event *wire.Event, step *trace.Step) bool {
	actual := trace.NewWire(event.ID)
	actual.Ordinal = step.Wire.Ordinal // its numbering belongs to a solver revision
	if *actual != *step.Wire || !c.matchesComponent(event.From, step.From) || !c.matchesComponent(event.To, step.To) {
		return false
	}
	if event.IsConnectionAttempt() { // inference supplies its type
		return step.Outcome != "" && len(step.Fields) == 0
	}
	if _, isDescribed := c.model.FindType(step.Type); !isDescribed {
		return len(step.Fields) == 0
	} else if event.Type == wire.UnknownType {
		return false
	}
	messageType := &c.model.Types[event.Type]
	var decoded trace.Step
	decoded.AddFields(messageType, event.Fields)
	hasEqualFields := maps.EqualFunc(decoded.Fields, step.Fields, func(a, b any) bool {
		return fmt.Sprint(a) == fmt.Sprint(b) || escapedByte.ReplaceAllString(fmt.Sprint(a), "\uFFFD") == fmt.Sprint(b)
	})
	return hasEqualFields && messageType.Name == step.Type && (step.Failure == event.Failure || step.Outcome != "")
}

func (c stepChecker) matchesComponent(component deployment.ComponentIndex, name string) bool {
	return component == deployment.UnknownComponent || c.model.Deployment.Components[component].Name == name
}
