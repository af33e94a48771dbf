package read

import (
	"context"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

const (
	// minPollInterval is the least time between the starts of two rounds, which lets callers share them under load.
	minPollInterval = 10 * time.Millisecond
	// stragglerTimeout is how long a round waits for the last collector, which it does not need.
	stragglerTimeout = 25 * time.Millisecond
	// maxReplicationTime is how long after an upload its second copy is usually written.
	maxReplicationTime = 200 * time.Millisecond
	// liveEdgeLength is the age up to which a range is probably not flushed yet. It selects between
	// two ways to the same result, so a wrong clock costs only time.
	liveEdgeLength = 3 * time.Second
)

// watermarkPoller lets all callers share one poll of the watermarks of all unfinished epochs. Its zero value is ready for
// use.
type watermarkPoller struct {
	relay *Relay // if nil, each round asks every collector

	mutex        sync.Mutex
	latest, next *pollRound // next has not started

	runMutex wait.RWMutex // held by the round in progress
	// finishedEnds holds the watermarks of the epochs that have reached their end, and so need no more polling.
	finishedEnds map[store.EpochKey]int64
}

// pollRound is one poll. Its other fields may be read once done is closed.
type pollRound struct {
	startedAt    time.Time
	done         chan struct{}
	watermarks   map[store.EpochKey]mergedWatermark
	catalogIndex uint64 // of this collector, which no collector that has confirmed an end exceeds
	silentCount  int
	pending      []api.PendingRange
}

// mergedWatermark is the latest watermark of all responses, and the end that two collectors confirm.
type mergedWatermark struct {
	epochWatermark
	confirmedEnd int64
}

// ListPending returns, sorted by host and time, what each epoch owns above its watermark, by a poll that started at
// most maxAge ago. If two collectors did not respond, the ranges are timeline.Unavailable, since those could hold acknowledged segments.
// Callers must not modify it.
func (r *Reader) ListPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error) {
	round, err := r.waitForRound(ctx, &r.poller, maxAge)
	if err != nil {
		return nil, err
	}
	return round.pending, nil
}

func (r *Reader) waitForRound(ctx context.Context, p *watermarkPoller, maxAge time.Duration) (*pollRound, error) {
	round := r.joinRound(p, maxAge)
	select {
	case <-round.done:
		return round, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (r *Reader) joinRound(p *watermarkPoller, maxAge time.Duration) *pollRound {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.latest != nil && time.Since(p.latest.startedAt) < maxAge {
		return p.latest
	}
	if p.next == nil {
		p.next = &pollRound{done: make(chan struct{})}
		go r.runNextRound(p)
	}
	return p.next
}

func (r *Reader) runNextRound(p *watermarkPoller) {
	p.runMutex.Lock()
	defer p.runMutex.Unlock()
	p.mutex.Lock()
	round := p.next
	round.startedAt = time.Now()
	p.latest, p.next = round, nil
	p.mutex.Unlock()
	r.pollWatermarks(p, round)
	close(round.done)
	time.Sleep(minPollInterval - time.Since(round.startedAt))
}

// openSpan is a span whose epoch may not have reached its end.
type openSpan struct {
	timeline.Range
	host string
}

// pollWatermarks fills in round. The caller holds p.runMutex.
func (r *Reader) pollWatermarks(p *watermarkPoller, round *pollRound) {
	state := r.cluster.GetState()
	spans, epochs := p.listOpenSpans(state)
	var responses []watermarkResponse
	if p.relay != nil {
		responses = p.relay.fetchWatermarks(state, epochs)
	}
	if responses == nil {
		responses = r.fetchWatermarks(state, epochs)
		round.silentCount = len(state.Roster.Members) - len(responses)
	}
	current := r.cluster.GetState()
	round.watermarks = make(map[store.EpochKey]mergedWatermark, len(epochs))
	round.catalogIndex = current.Index
	round.pending = make([]api.PendingRange, 0, len(spans))
	hasDownMember := slices.ContainsFunc(state.Roster.Members, r.cluster.IsDown)
	for i, span := range spans {
		merged, confirmedEnd := mergeWatermarks(responses, i, current.Index)
		// A poll does not show restarts, so it omits all time that ExplainAbsence may call unavailable. A read then decides.
		if round.silentCount == 1 && merged.Silence >= replica.ActivityTimeout {
			merged.End = max(merged.End, r.replica.BoundPeerWatermarks(epochs[i]), r.replica.GetSentEnd(epochs[i]))
		}
		round.watermarks[epochs[i]] = mergedWatermark{merged, confirmedEnd}
		if !current.Hosts[span.host].Fenced {
			r.replica.Confirmations.RaiseConfirmedEnd(epochs[i], confirmedEnd)
		}
		if confirmedEnd >= span.End {
			p.finishedEnds[epochs[i]] = confirmedEnd
		}
		isReplicating := merged.Silence < maxReplicationTime && merged.End-confirmedEnd <= timeline.SlotLength
		if p.relay != nil && isReplicating {
			merged.End = confirmedEnd
		}
		if merged.End == 0 && merged.Silence == api.UnknownSilence && len(state.Recoveries) > 0 { // a read decides whether it is lost
			merged.End = state.GetEndBeforeRecovery(span.host, epochs[i].Epoch)
		}
		span.Start = max(span.Start, merged.End)
		if !span.IsEmpty() {
			missing := timeline.Missing{Host: span.host, Range: span.Range, Reason: timeline.NotFlushed}
			if round.silentCount >= placement.AcknowledgeCount {
				missing.Reason, missing.Detail = timeline.Unavailable, timeline.SilentCollectorsDetail
			} else if hasDownMember && merged.Silence >= replica.ActivityTimeout {
				missing.Detail = oldDiskDetail
			}
			round.pending = append(round.pending, api.PendingRange{Missing: missing, Silence: merged.Silence})
		}
	}
}

// listOpenSpans returns the spans to poll, sorted by host and time, and the epoch of each.
func (p *watermarkPoller) listOpenSpans(state *catalog.State) (spans []openSpan, epochs []store.EpochKey) {
	if p.finishedEnds == nil {
		p.finishedEnds = map[store.EpochKey]int64{}
	}
	for _, host := range state.ListHostNames() {
		hostKey := store.HashHost(host)
		for _, span := range state.Hosts[host].ListReadable(timeline.Range{End: api.OpenEnd}) {
			key := store.EpochKey{Host: hostKey, Epoch: span.Epoch}
			// Archived time has been delivered, even if the collectors have lost its segments, and with them its watermark.
			span.Start = max(span.Start, state.Hosts[host].GetArchivedEnd(span.Range))
			if !span.Settled && !span.IsEmpty() && p.finishedEnds[key] < span.End {
				spans = append(spans, openSpan{span.Range, host})
				epochs = append(epochs, key)
			}
		}
	}
	return spans, epochs
}

// fetchWatermarks returns the valid responses of the roster. It does not wait long for the last collector, since the
// others suffice to show that a range has not been acknowledged.
func (r *Reader) fetchWatermarks(state *catalog.State, epochs []store.EpochKey) (responses []watermarkResponse) {
	if len(epochs) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	members := slices.DeleteFunc(slices.Clone(state.Roster.Members), r.cluster.IsDown)
	for result := range hedge.RunAll(ctx, members, func(member api.Member) (watermarkResponse, error) {
		ctx, cancel := r.cluster.BindToPeer(ctx, member, readTimeout)
		defer cancel()
		return r.watermarks.Call(ctx, member, epochs)
	}) {
		if result.Err != nil || len(result.Value.watermarks) != len(epochs) {
			continue
		}
		responses = append(responses, result.Value)
		if len(state.Roster.Members)-len(responses) == placement.AcknowledgeCount-1 {
			defer time.AfterFunc(stragglerTimeout, cancel).Stop()
		}
	}
	return responses
}

// mergeWatermarks returns the latest of the watermarks at index, and the end that two collectors confirm. A collector
// whose catalog is ahead of catalogIndex confirms nothing, since it may know of a takeover.
func mergeWatermarks(responses []watermarkResponse, index int,
	catalogIndex uint64) (merged epochWatermark, confirmedEnd int64) {
	merged.Silence = api.UnknownSilence
	var highestEnd int64
	for _, response := range responses {
		watermark := response.watermarks[index]
		merged = epochWatermark{max(merged.End, watermark.End), min(merged.Silence, watermark.Silence)}
		if response.catalogIndex <= catalogIndex {
			confirmedEnd = max(confirmedEnd, min(highestEnd, watermark.End))
			highestEnd = max(highestEnd, watermark.End)
		}
	}
	return merged, confirmedEnd
}

// concludeNotFlushed reports whether the watermarks show that no collector that is up holds any of what builder lacks.
// It then gives builder that result in place of responses. Otherwise every read at the live edge would ask every
// collector.
func (r *Reader) concludeNotFlushed(ctx context.Context, builder *windowBuilder) bool {
	request := builder.getRequest()
	if len(request.Epochs) != 1 || time.Since(time.Unix(0, request.Span.Start)) > liveEdgeLength ||
		r.replica.Confirmations.GetConfirmedEnd(request.Epochs[0]) > request.Span.Start {
		return false
	}
	round, err := r.waitForRound(ctx, &r.poller, 0)
	if err != nil {
		return false
	}
	watermark, found := round.watermarks[request.Epochs[0]]
	return found && builder.acceptWatermark(watermark.End, round.silentCount)
}
