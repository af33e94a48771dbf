package verify

import (
	"context"
	"maps"
	"slices"

	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
)

// A run may have this many wrong confident claims of one kind, plus this share. A wrong trace makes several at once.
const (
	wrongClaimAllowance = 10
	maxWrongClaimShare  = 0.01
)

// trueSelector selects messages by the simulator's ground truth. It uses no code of the engine.
type trueSelector struct {
	traces []truth.Trace
	// replayTimes maps, for each live host, a time in the fixture to those that its agent gave the packets of that time.
	replayTimes map[string]map[int64][]int64
}

func newTrueSelector(ctx context.Context, files *fixture.Fixture, source *agentSource, traces []truth.Trace) (*trueSelector, error) {
	s := &trueSelector{traces, map[string]map[int64][]int64{}}
	for host, pieces := range source.pieces {
		frames, err := capture.ReadFrames(ctx, files.Captures, host, files.Span)
		if err != nil {
			return nil, err
		}
		fixtureTimes := map[string][]int64{}
		for _, frame := range frames {
			fixtureTimes[string(frame.Data)] = append(fixtureTimes[string(frame.Data)], frame.Time)
		}
		s.replayTimes[host] = map[int64][]int64{}
		for _, next := range pieces {
			for _, frame := range appendFrames(nil, next.segment, next.Range) {
				// A drop may have removed a later packet of the message.
				if times := fixtureTimes[string(frame.Data)]; len(times) == 1 && next.segment.DropCount == 0 {
					s.replayTimes[host][times[0]] = append(s.replayTimes[host][times[0]], frame.Time)
				}
			}
		}
	}
	return s, nil
}

// selectMessages returns the messages of the true traces that a complete answer to event must hold.
func (s *trueSelector) selectMessages(event history.Query) *truth.Query {
	selection := &truth.Query{File: describeQuery(event)}
	isInWindow := func(evidence truth.Evidence) bool {
		captureTimes := []int64{evidence.CaptureTime}
		if times, isLive := s.replayTimes[evidence.Host]; isLive {
			captureTimes = times[evidence.CaptureTime] // the message has any one of them
		}
		window := event.Query.Range()
		return len(captureTimes) > 0 && window.Contains(slices.Min(captureTimes)) && window.Contains(slices.Max(captureTimes)) &&
			(event.Query.Host == "" || event.Query.Host == evidence.Host)
	}
	for _, next := range s.traces {
		for index, step := range next.Steps {
			if (!event.Query.Failures || step.Cause != nil) && slices.ContainsFunc(step.Evidence, isInWindow) {
				selection.Selected = append(selection.Selected, truth.StepRef{Trace: next.ID, Step: index})
			}
		}
	}
	return selection
}

// checkInference bounds the confident causes and steps that contradict the ground truth. A live replay changes the
// delays between messages, so that the model does not describe them; its claims are only counted.
func (a *answerChecker) checkInference() {
	for _, version := range slices.Sorted(maps.Keys(a.scorers)) {
		for _, metric := range []string{score.ConfidentCausesWrong, score.ConfidentStepsWrong} {
			wrong := a.scorers[version].Report.Metrics[metric]
			a.report.Counts[metric] += wrong.Count
			a.report.Counts[metric+", out of"] += wrong.Total
			if len(a.selector.replayTimes) == 0 && float64(wrong.Count) > wrongClaimAllowance+maxWrongClaimShare*float64(wrong.Total) {
				a.report.AddViolation(WrongInference, "%s is %v with model %s", metric, wrong, version)
			}
		}
	}
}
