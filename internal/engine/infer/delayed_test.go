package infer

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

func TestRunContinuesWhenItsDelayedMessageBecomesReadable(t *testing.T) {
	delayLastByte := func(h *testHost, event *wire.Event, microseconds int64) *wire.Event {
		return h.editEvent(event, func(event *wire.Event) { event.EffectiveTime += 1000 * microseconds })
	}
	for _, delay := range []int64{204_000, 612_000, 980_000, 9_000_000} {
		h := newTestHost(t, time.Second)
		trigger := delayLastByte(h, h.addEvent(200_000, request, nil, 7), delay)
		call := h.addEvent(200_600+delay, movePoint, nil, 7)
		h.expectRun(t, grantedRun, trigger, call, h.addEvent(205_000+delay, moved, call), h.addEvent(205_200+delay, granted, trigger))
	}
	for _, delay := range []int64{204_000, 612_000, 980_000} {
		h := newEditedHost(t, func(_ *model.Model, steps []model.Step) []model.Step {
			steps[1].Timeout = 0
			return []model.Step{steps[1], programtest.NewReply("Granted"), steps[1]}
		})
		trigger := h.addEvent(200_000, request, nil, 7)
		first := h.addEvent(200_200, movePoint, nil, 7)
		reply := delayLastByte(h, h.addEvent(205_000, moved, first), delay)
		final, second := h.addEvent(205_200+delay, granted, trigger), h.addEvent(205_400+delay, movePoint, nil, 7)
		h.expectRun(t, "Request Move Moved Granted Move Moved", trigger, first, reply, final, second,
			h.addEvent(210_000+delay, moved, second))
	}
}

func TestRunContinuesAfterAnEventWhoseLastByteIsOverASecondLate(t *testing.T) {
	source := newTestModel(0)
	source.Types[request].Kind = wire.KindEvent
	source.Rules[0].Steps = source.Rules[0].Steps[1:2]
	source.Rules[0].Steps[0].Cases, source.Rules[0].Steps[0].Outcomes = nil, []model.Outcome{{Reply: "Moved", Count: 400}}
	solver, err := NewSolver(source)
	testutil.NoError(t, err)
	for _, delay := range []int64{612_000, 3_000_000} {
		h := &testHost{solver: solver}
		trigger := h.editEvent(h.addEvent(200_000, request, nil, 7), func(event *wire.Event) { event.EffectiveTime += 1000 * delay })
		call := h.addEvent(200_200+delay, movePoint, nil, 7)
		h.expectRun(t, "Request Move Moved", trigger, call, h.addEvent(205_000+delay, moved, call))
	}
}

// ListDelayedTiles implements DelayLocator. Package query tests the one that reads packets.
func (h *testHost) ListDelayedTiles(span timeline.Range) (tiles []timeline.Tile, err error) {
	for _, event := range h.events {
		if event.Time < span.Start && span.Contains(event.EffectiveTime) {
			tiles = append(tiles, timeline.TileAt(event.Time))
		}
	}
	return tiles, nil
}
