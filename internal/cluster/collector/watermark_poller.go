package collector

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

const (
	// liveEdgeLength is the age up to which a range is probably not flushed yet. It selects between
	// two ways to the same result, so a wrong clock costs only time.
	liveEdgeLength = 3 * time.Second
	// minPollInterval is the pause between two rounds of a watermarkPoller.
	minPollInterval = 40 * time.Millisecond
)

// watermarkPoller lets all reads that wait for agents share one request to each collector. Without
// it, every poll of every (host, tile) would ask every collector for segments that do not exist yet.
type watermarkPoller struct {
	requested chan struct{} // holds a token while next is not nil

	mutex     sync.Mutex
	next      *pollRound
	knownEnds map[store.EpochKey]int64
}

type pollRound struct {
	progress      map[store.EpochKey]epochProgress // the keys are the question
	responseCount int
	done          chan struct{}
}

func (p *watermarkPoller) initialize() {
	p.requested, p.knownEnds = make(chan struct{}, 1), map[store.EpochKey]int64{}
}

// joinRound adds epoch to the next round. It returns nil if epoch is known to have data after start.
func (p *watermarkPoller) joinRound(epoch store.EpochKey, start int64) *pollRound {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.knownEnds[epoch] > start {
		return nil
	}
	if p.next == nil {
		p.next = &pollRound{progress: map[store.EpochKey]epochProgress{}, done: make(chan struct{})}
		p.requested <- struct{}{}
	}
	p.next.progress[epoch] = epochProgress{}
	return p.next
}

func (p *watermarkPoller) takeRound() (round *pollRound) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	round, p.next = p.next, nil
	return round
}

func (p *watermarkPoller) finishRound(round *pollRound, epochs []store.EpochKey, progress []epochProgress, responseCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, epoch := range epochs {
		round.progress[epoch], p.knownEnds[epoch] = progress[i], progress[i].End
	}
	round.responseCount = responseCount
	close(round.done)
}

func (n *Node) pollWatermarks(ctx context.Context) {
	for wait.Sleep(ctx, minPollInterval) {
		select {
		case <-n.poller.requested:
		case <-ctx.Done():
			return
		}
		round := n.poller.takeRound()
		request := progressRequest{Epochs: slices.Collect(maps.Keys(round.progress))}
		progress, responseCount := n.fetchWatermarks(ctx, request)
		n.poller.finishRound(round, request.Epochs, progress, responseCount)
	}
}

// fetchWatermarks returns the merged progress of request.Epochs, and how many collectors responded. It does
// not wait for a slow collector if the others suffice to show that a range has not been acknowledged.
func (n *Node) fetchWatermarks(ctx context.Context, request progressRequest) (merged []epochProgress, responseCount int) {
	merged, _ = n.getLocalProgress(ctx, request) // cannot fail without a fence
	responseCount = 1
	members := n.catalog.GetState().Roster.Members
	peers := slices.DeleteFunc(slices.Clone(members), func(member api.Member) bool { return n.isSelf(member) || n.peers.isDown(member) })
	for call := range n.reads.watermarks.CallAll(ctx, peers, rpc.EncodeJSON(request), func(member api.Member, elapsed time.Duration) bool {
		return len(members)-responseCount < placement.AcknowledgeCount || n.hasTimedOut(member, elapsed)
	}) {
		if progress, err := rpc.DecodeJSON[[]epochProgress](call.Data, call.Err); err == nil {
			mergeProgress(merged, progress)
			responseCount++
		}
	}
	return merged, responseCount
}

// concludeNotFlushed reports whether the watermarks show that no collector that is up holds any of
// what builder lacks. It then gives builder their progress in place of responses.
func (n *Node) concludeNotFlushed(ctx context.Context, builder *windowBuilder) bool {
	request := builder.getRequest()
	if len(request.Epochs) != 1 || time.Since(time.Unix(0, request.Span.Start)) > liveEdgeLength {
		return false
	}
	round := n.poller.joinRound(request.Epochs[0], request.Span.Start)
	if round == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	select {
	case <-round.done:
	case <-ctx.Done():
		return false
	}
	return builder.acceptWatermark(round.progress[request.Epochs[0]], round.responseCount)
}
