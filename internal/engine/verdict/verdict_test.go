package verdict_test

import (
	"testing"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// decideTimeout returns the verdict on a call with a timeout of 100 ms, which its run takes to have expired. The run sends its next
// message at nextTime, or none if that is 0.
func decideTimeout(replyTime, nextTime time.Duration) verdict.Verdict {
	timeouts := verdict.NewTimeouts(&model.Model{
		Deployment: &deployment.Deployment{}, Types: []wire.Type{{Name: "GetTrain"}},
		Rules: []model.Rule{{Steps: []model.Step{{Operation: model.Call, Message: "GetTrain", Timeout: int64(100 * time.Millisecond)}}}},
	})
	newEvent := func(at time.Duration, kind wire.Kind, isOutbound bool) *wire.Event {
		return &wire.Event{Message: wire.Message{Time: int64(at), Kind: kind, Outbound: isOutbound}, EffectiveTime: int64(at)}
	}
	call := newEvent(0, wire.KindCall, true)
	run := &infer.Run{Steps: []infer.Step{{Event: call, From: deployment.UnknownComponent, TimedOut: true}}}
	if nextTime > 0 {
		run.Steps = append(run.Steps, infer.Step{Event: newEvent(nextTime, wire.KindEvent, true)})
	}
	return timeouts.DecideCall(verdict.NewCall(call, ledger.Lookup{Reply: newEvent(replyTime, wire.KindReply, false)}, run, 0))
}

func TestTimelyReplyMayBeAnsweredUnlessAMessageShowsTheTimeout(t *testing.T) {
	for _, test := range []struct {
		replyTime, nextTime time.Duration
		mayHaveSucceeded    bool
	}{
		{50 * time.Millisecond, 0, true},
		{50 * time.Millisecond, 51 * time.Millisecond, true},
		{50 * time.Millisecond, 20 * time.Millisecond, false},
		{50 * time.Millisecond, 100 * time.Millisecond, false},
		{150 * time.Millisecond, 0, false},
	} {
		if decided := decideTimeout(test.replyTime, test.nextTime); decided.Outcome != trace.Timeout || decided.MayHaveSucceeded() != test.mayHaveSucceeded {
			t.Errorf("%+v gives the verdict %+v", test, decided)
		}
	}
}
