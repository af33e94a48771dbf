package incident

import (
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

func TestAlertAwaitsTheFindingsOfItsHostForALimitedTime(t *testing.T) {
	for _, c := range []struct {
		sign     index.Sign
		reasons  []timeline.Reason
		start    int64 // in seconds of a minute
		expected bool
	}{
		{index.Refusal, nil, 50, true},
		{index.Refusal, []timeline.Reason{index.NotIndexed}, 50, false},
		{index.NoReply, []timeline.Reason{timeline.NotFlushed}, 50, false},
		{index.Refusal, []timeline.Reason{index.NotIndexed}, 20, true},
		{index.Refusal, []timeline.Reason{timeline.NotCaptured}, 50, true},
		{index.Unacknowledged, []timeline.Reason{timeline.NotFlushed}, 50, true},
	} {
		symptoms := makeSeries(c.sign, "h", "", "c", c.start, 60, 150)
		site := newMinuteSite(symptoms)
		site.ListMissingReasons = func(string, int64) []timeline.Reason { return c.reasons }
		if incidents := site.groupSymptoms(symptoms); len(incidents) != 1 || incidents[0].NeedsAlert(site.Window.End) != c.expected {
			t.Errorf("%+v: the incidents are %+v, expected one whose NeedsAlert is %t", c, incidents, c.expected)
		}
	}
}

func TestUnindexedCaptureIsNoSignOfADeadHost(t *testing.T) {
	for reason, expected := range map[timeline.Reason]Kind{index.NotIndexed: LinkInterrupted, timeline.NotFlushed: HostUnreachable} {
		symptoms := makeSeries(index.Unacknowledged, "h", "a", "", 10, 20, 30)
		site := newMinuteSite(symptoms)
		site.ListMissingReasons = func(string, int64) []timeline.Reason { return []timeline.Reason{reason} }
		if incidents := site.groupSymptoms(symptoms); len(incidents) != 1 || incidents[0].Kind != expected {
			t.Errorf("with a range that is %s the incidents are %+v, expected one that is %s", reason, incidents, expected)
		}
	}
}
