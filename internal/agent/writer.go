package agent

import (
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// maxClaimedGap is the longest downtime or forward jump that stays inside an epoch. A longer one gets no
// owner, so that a later epoch can claim it if the host's clock proves wrong.
const maxClaimedGap = int64(5 * time.Minute)

// spoolWriter numbers and encodes segments and appends them to the spool. Time that did not reach the
// spool, because of downtime, a clock step, a full spool or a disk error, becomes one uncovered segment.
// Where capture time jumps backward or far ahead, or a mirror port has other hosts, it starts a new epoch.
type spoolWriter struct {
	agent        *liveAgent
	epoch        api.Epoch // zero if the next segment starts one
	nextSequence uint64
	end          int64          // of the last spooled segment
	sealedEnd    int64          // of the last segment, spooled or discarded
	hasJumped    bool           // since the last spooled segment
	discarded    segment.Header // the DropCount and ClockStep of the segments discarded since then
	warning      rate.Sometimes
	// bundles encodes the segments of a mirror port, and epochBundles the last one of epoch, which can have had other hosts.
	bundles, epochBundles *bundleEncoder
}

// newSpoolWriter continues the spool's epoch, if it has one.
func newSpoolWriter(agent *liveAgent) *spoolWriter {
	w := &spoolWriter{agent: agent, warning: rate.Sometimes{Interval: warningInterval}}
	if last, epochStart, found := agent.Spool.GetRecovered(); found {
		w.nextSequence = last.Sequence + 1
		w.end = last.Range.End
		w.sealedEnd = last.Range.End
		if !last.Final {
			w.epoch = api.Epoch{Host: agent.Host, ID: last.Epoch, Start: epochStart, End: api.OpenEnd}
		}
	}
	if agent.Mirror != nil {
		w.bundles = newBundleEncoder(agent.Mirror, agent.getSegmentSize(), true)
		w.epochBundles = w.bundles
		if hosts := agent.Spool.GetRecoveredHosts(); hosts != nil && !slices.Equal(hosts, w.bundles.hosts) {
			var earlier capture.Mirror
			for _, name := range hosts {
				earlier.Hosts = append(earlier.Hosts, capture.MirrorHost{Name: name})
			}
			w.epochBundles, w.hasJumped = newBundleEncoder(&earlier, w.bundles.maxSize, true), true
		}
	}
	return w
}

// writeSegments runs until pendingSegments is closed. The adjacent segments that wait during one sync share the next.
func (w *spoolWriter) writeSegments(pendingSegments <-chan pendingSegment) {
	for first := range pendingSegments {
		batch := []pendingSegment{first}
		for range len(pendingSegments) {
			next := <-pendingSegments
			if next.Range.Start != batch[len(batch)-1].Range.End {
				w.writeBatch(batch)
				batch = nil
			}
			batch = append(batch, next)
		}
		w.writeBatch(batch)
	}
}

func (w *spoolWriter) writeBatch(batch []pendingSegment) {
	gap := batch[0].Range.Start - w.sealedEnd
	w.hasJumped = w.hasJumped || gap < 0 || gap > maxClaimedGap
	w.sealedEnd = batch[len(batch)-1].Range.End
	for _, next := range batch {
		w.countDrops(next.DropCount)
	}
	if err := w.appendBatch(batch); err != nil {
		w.discardBatch(batch, err)
	}
	for _, next := range batch {
		w.agent.queued.Release(int64(measurePackets(next.packets)))
	}
}

func (w *spoolWriter) appendBatch(batch []pendingSegment) error {
	start := batch[0].Range.Start
	if forkID, isForked := w.agent.resumption.findFork(w.epoch.ID); isForked {
		w.epoch.ID = forkID
	}
	if w.hasJumped && w.epoch.Host != "" {
		if err := w.endEpoch(start); err != nil {
			return err
		}
	}
	// Epochs start and end at tile boundaries, so the cluster usually accepts or rejects a segment as a whole.
	epoch, gap := w.epoch, w.discarded
	gap.Range, gap.Uncovered = timeline.Range{Start: w.end, End: start}, true
	if epoch.Host == "" {
		gap.Range.Start = timeline.TileAt(start).Range().Start
		epoch = api.Epoch{Host: w.agent.Host, ID: rand.Uint64(), Start: gap.Range.Start, End: api.OpenEnd}
	}
	if !gap.Range.IsEmpty() {
		batch = slices.Concat([]pendingSegment{{Header: gap}}, batch)
	}
	err := w.appendSegments(epoch, batch, w.bundles)
	if err == nil {
		w.epoch, w.epochBundles = epoch, w.bundles
		w.hasJumped = false
		w.discarded = segment.Header{}
	}
	return err
}

// endEpoch appends an uncovered last segment, so that no trace continues across the jump to nextStart.
// Its ClockStep tells the collectors which time the next epoch repeats.
func (w *spoolWriter) endEpoch(nextStart int64) error {
	last := segment.Header{Range: timeline.Range{Start: w.end, End: (timeline.TileAt(w.end) + 1).Range().End}, Uncovered: true, Final: true}
	last.ClockStep = min(0, nextStart-last.Range.End)
	err := w.appendSegments(w.epoch, []pendingSegment{{Header: last}}, w.epochBundles)
	if err == nil {
		w.epoch = api.Epoch{}
	}
	return err
}

func (w *spoolWriter) appendSegments(epoch api.Epoch, batch []pendingSegment, bundles *bundleEncoder) (err error) {
	segments := make([][]byte, len(batch))
	for index, next := range batch {
		next.Host = epoch.Host
		next.Epoch = epoch.ID
		next.Sequence = w.nextSequence + uint64(index)
		if segments[index], err = bundles.encodeRecord(next); err != nil {
			return err
		}
	}
	if err := w.agent.Spool.Append(epoch.Start, segments); err != nil {
		return err
	}
	w.nextSequence, w.end = w.nextSequence+uint64(len(batch)), batch[len(batch)-1].Range.End
	select {
	case w.agent.spooled <- struct{}{}:
	default:
	}
	w.reportBatch(epoch.Start, batch)
	return nil
}

func (w *spoolWriter) reportBatch(epochStart int64, batch []pendingSegment) {
	logger, metrics := w.agent.Logger, w.agent.metrics
	for _, next := range batch {
		if next.Final {
			logger.Info("ending the epoch, since the capture time jumps", "end", formatTime(next.Range.End))
		} else if next.ClockStep != 0 {
			metrics.clockSteps.Inc()
			logger.Warn("the clock stepped", "step", time.Duration(next.ClockStep))
		}
		if next.Uncovered && next.Range.Start != epochStart {
			metrics.uncoveredSeconds.Add(time.Duration(next.Range.End - next.Range.Start).Seconds())
			logger.Warn("range not captured", "start", formatTime(next.Range.Start), "end", formatTime(next.Range.End),
				"dropped_packets", next.DropCount)
		}
	}
	metrics.sealedTime.Set(time.Duration(w.end).Seconds())
	w.agent.updateBacklogMetrics()
}

func (w *spoolWriter) discardBatch(batch []pendingSegment, cause error) {
	w.warning.Do(func() { w.agent.Logger.Error("cannot write to the spool; dropping new packets", "error", cause) })
	for _, next := range batch {
		w.countDrops(uint64(len(next.packets)))
		w.discarded.DropCount += next.DropCount + uint64(len(next.packets))
		w.discarded.ClockStep += next.ClockStep
	}
}

func (w *spoolWriter) countDrops(count uint64) {
	w.agent.drops.total.Add(count)
	w.agent.metrics.droppedPackets.Add(float64(count))
}
