package coordinator

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
)

func newPendingRange(host string, watermark, silence time.Duration) api.PendingRange {
	return api.PendingRange{Missing: timeline.Missing{Host: host,
		Range: timeline.Range{Start: int64(watermark), End: api.OpenEnd}}, Silence: silence}
}

func TestQueryWaitsOnlyForAnImminentUpload(t *testing.T) {
	loaded, err := model.Load("../../model/testdata/site.model")
	testutil.NoError(t, err)
	engine, err := query.NewEngine(loaded, nil, query.Options{})
	testutil.NoError(t, err)
	const windowEnd = time.Hour
	for name, test := range map[string]struct {
		watermark, neededEnd, silence, timeout time.Duration // the first two from windowEnd
		isAwaited                              bool
	}{
		"about to upload":    {0, time.Second, 0, maxFlushWait, true},
		"agent has stopped":  {0, time.Second, 2 * 2 * time.Second, maxFlushWait, false},
		"agent far behind":   {-time.Minute, time.Second, 0, maxFlushWait, false},
		"beyond the horizon": {3 * time.Second, 4 * time.Second, 0, maxFlushWait, false},
		"wait is over":       {0, time.Second, 0, -time.Millisecond, false},
		"arrived":            {time.Second, time.Second, 0, maxFlushWait, false},
	} {
		pending := []api.PendingRange{newPendingRange(loaded.Deployment.Hosts[0].Name, windowEnd+test.watermark,
			test.silence)}
		session := engine.NewSession(query.SessionOptions{Pending: convertPending(engine, pending,
			awaitLimits{timeout: test.timeout, horizon: int64(windowEnd + maxFlushWait)})})
		if actual := session.IsAwaited(&query.PendingError{End: int64(windowEnd + test.neededEnd)}); actual != test.isAwaited {
			t.Errorf("%s: awaited is %t", name, actual)
		}
	}
}

func TestAnswerSaysWhetherAnAgentIsLateOrSilent(t *testing.T) {
	notFlushed := string(timeline.NotFlushed)
	missing := []trace.Missing{{Host: "ambiguous", Reason: notFlushed}, {Host: "late", Reason: notFlushed},
		{Host: "late", Reason: string(timeline.Unavailable)}, {Host: "silent", Reason: notFlushed}}
	const end = trace.Time(time.Minute)
	for index := range missing {
		missing[index].End = end
	}
	ambiguous := newPendingRange("ambiguous", 0, time.Minute)
	ambiguous.Reason, ambiguous.Detail = timeline.NotFlushed, "alternative"
	missing = describeAgents(missing,
		[]api.PendingRange{newPendingRange("late", 0, time.Second), newPendingRange("silent", 0, time.Minute), ambiguous})
	for index, expected := range []string{silentAgentDetail + "; or alternative", lateAgentDetail, "", silentAgentDetail} {
		if missing[index].Detail != expected || missing[index].End != end {
			t.Errorf("range %+v, expected the detail %q and the end %s", missing[index], expected, end)
		}
	}
}

func TestRangesThatGetTheSameDetailAreMerged(t *testing.T) {
	notFlushed := string(timeline.NotFlushed)
	missing := describeAgents([]trace.Missing{
		{Host: "late", Start: 10, End: 30, Reason: notFlushed, Detail: "of the source"}, {Host: "late", Start: 20, End: 40, Reason: notFlushed},
	}, []api.PendingRange{newPendingRange("late", 0, time.Second)})
	if expected := []trace.Missing{{Host: "late", Start: 10, End: 40, Reason: notFlushed, Detail: lateAgentDetail}}; !slices.Equal(missing, expected) {
		t.Errorf("ranges %+v, expected %+v", missing, expected)
	}
}
