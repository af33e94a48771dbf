package agent

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kilntrace/internal/api"
	"kilntrace/internal/segment"
	"kilntrace/internal/timeline"
)

// spoolWriter numbers and encodes drafts and appends them to the spool. Time that did not reach the
// spool, because of downtime, a full spool or a disk error, becomes one uncovered segment.
type spoolWriter struct {
	agent        *liveAgent
	epoch        api.Epoch
	nextSequence uint64
	end          int64          // of the last spooled segment
	discarded    segment.Header // the DropCount and ClockStep of the drafts discarded since then
	warning      rate.Sometimes
}

// newSpoolWriter continues the spool's epoch, or starts one at startTime if the spool is empty.
func newSpoolWriter(agent *liveAgent, startTime int64) *spoolWriter {
	w := &spoolWriter{agent: agent, end: startTime, warning: rate.Sometimes{Interval: warningInterval}}
	w.epoch = api.Epoch{Host: agent.Host, ID: rand.Uint64(), Start: startTime, End: api.OpenEnd}
	if last, epochStart, found := agent.Spool.GetRecovered(); found {
		w.epoch.ID, w.epoch.Start, w.nextSequence, w.end = last.Epoch, epochStart, last.Sequence+1, last.Range.End
	}
	return w
}

// writeDrafts runs until drafts is closed. The drafts that wait during one sync share the next.
func (w *spoolWriter) writeDrafts(drafts <-chan draft) {
	for first := range drafts {
		batch := []draft{first}
		for range len(drafts) {
			batch = append(batch, <-drafts)
		}
		for _, next := range batch {
			w.countDrops(next.DropCount)
		}
		if err := w.appendBatch(batch); err != nil {
			w.discardBatch(batch, err)
		}
	}
}

func (w *spoolWriter) appendBatch(batch []draft) (err error) {
	if gap := w.discarded; batch[0].Range.Start > w.end {
		gap.Range, gap.Uncovered = timeline.Range{Start: w.end, End: batch[0].Range.Start}, true
		batch = slices.Concat([]draft{{Header: gap}}, batch)
	}
	segments := make([][]byte, len(batch))
	for index, next := range batch {
		next.Host, next.Epoch, next.Sequence = w.epoch.Host, w.epoch.ID, w.nextSequence+uint64(index)
		if segments[index], err = segment.Encode(next.Header, next.packets); err != nil {
			return err
		}
	}
	if err := w.agent.Spool.Append(w.epoch.Start, segments); err != nil {
		return err
	}
	w.nextSequence, w.end, w.discarded = w.nextSequence+uint64(len(batch)), batch[len(batch)-1].Range.End, segment.Header{}
	select {
	case w.agent.spooled <- struct{}{}:
	default:
	}
	w.reportBatch(batch)
	return nil
}

func (w *spoolWriter) reportBatch(batch []draft) {
	logger, metrics := w.agent.Logger, w.agent.metrics
	for _, next := range batch {
		if next.ClockStep != 0 {
			metrics.clockSteps.Inc()
			logger.Warn("the clock stepped", "step", time.Duration(next.ClockStep))
		}
		if next.Uncovered {
			metrics.uncoveredSeconds.Add(time.Duration(next.Range.End - next.Range.Start).Seconds())
			logger.Warn("range not captured", "start", formatTime(next.Range.Start), "end", formatTime(next.Range.End), "dropped_packets", next.DropCount)
		}
	}
	metrics.sealedTime.Set(time.Duration(w.end).Seconds())
	w.agent.updateBacklogMetrics()
}

func (w *spoolWriter) discardBatch(batch []draft, cause error) {
	w.warning.Do(func() { w.agent.Logger.Error("cannot write to the spool; dropping new packets", "error", cause) })
	for _, next := range batch {
		w.countDrops(uint64(len(next.packets)))
		w.discarded.DropCount += next.DropCount + uint64(len(next.packets))
		w.discarded.ClockStep += next.ClockStep
	}
}

func (w *spoolWriter) countDrops(count uint64) {
	w.agent.dropCount.Add(count)
	w.agent.metrics.droppedPackets.Add(float64(count))
}
