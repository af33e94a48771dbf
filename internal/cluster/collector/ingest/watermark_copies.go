package ingest

import (
	"context"
	"maps"
	"net/http"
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

// A takeover tolerates one silent collector, since the second holder of each acknowledged segment responds. That fails if
// the second holder has left the roster, or has restarted, possibly with an old disk. After either event, each collector
// therefore copies the watermarks of every other, and a takeover tolerates only a collector whose watermarks were copied.

const (
	watermarkCopyInterval = 50 * time.Millisecond
	progressTimeout       = 5 * time.Second
)

// watermarkCopies is what this process has copied from the other collectors. Its zero value is empty.
type watermarkCopies struct {
	mutex   sync.Mutex
	indexes map[string]uint64 // by member id: the catalog index before the last copy
	ends    map[store.EpochKey]int64
}

// copiedEndsRequest asks a collector what it knows about the watermarks of a silent one.
type copiedEndsRequest struct {
	SilentID string
	Epochs   []store.EpochKey
}

type copiedEndsResponse struct {
	// IsComplete says that the responder's watermarks and Ends include all that it has acknowledged together with the silent one.
	IsComplete bool
	CopyIndex  uint64  // the catalog index before the last copy, or 0
	Ends       []int64 // by epoch
}

func (w *watermarkCopies) getCopyIndex(id string) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.indexes[id]
}

func (w *watermarkCopies) addCopy(id string, index uint64, epochs []store.EpochKey, progress []replica.Progress) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.indexes == nil {
		w.indexes, w.ends = map[string]uint64{}, map[store.EpochKey]int64{}
	}
	w.indexes[id] = index
	for i, key := range epochs {
		w.ends[key] = max(w.ends[key], progress[i].End)
	}
}

func (s *Service) listCopiedEnds(_ context.Context, request copiedEndsRequest) (response copiedEndsResponse, _ error) {
	s.copies.mutex.Lock()
	defer s.copies.mutex.Unlock()
	response.CopyIndex = s.copies.indexes[request.SilentID]
	response.IsComplete = response.CopyIndex != 0 || s.cluster.IsNew()
	for _, key := range request.Epochs {
		response.Ends = append(response.Ends, s.copies.ends[key])
	}
	return response, nil
}

// copyWatermarks copies the watermarks of each other collector after the start and after each departure, until ctx ends.
func (s *Service) copyWatermarks(ctx context.Context) {
	for interval := time.Duration(0); wait.Sleep(ctx, interval); {
		interval = watermarkCopyInterval
		if s.HasCopiedWatermarks() {
			interval *= 4
			continue
		}
		state, err := s.cluster.SyncState(ctx)
		if err != nil {
			continue
		}
		request := replica.ProgressRequest{Epochs: listUnsettledEpochs(state)}
		for member, progress := range s.fetchProgress(ctx, s.listUncopied(state), request) {
			s.copies.addCopy(member.ID, state.Index, request.Epochs, progress)
		}
	}
}

func (s *Service) listUncopied(state *catalog.State) []api.Member {
	return slices.DeleteFunc(slices.Clone(state.Roster.Members), func(member api.Member) bool {
		return s.cluster.IsSelf(member) || s.cluster.IsDown(member) ||
			s.copies.getCopyIndex(member.ID) >= max(1, state.DepartureIndex)
	})
}

// boundPeerWatermarks implements replica.Replica.BoundPeerWatermarks.
func (s *Service) boundPeerWatermarks(key store.EpochKey) int64 {
	state := s.cluster.GetState()
	if state.DepartureIndex == 0 {
		return 0
	}
	s.copies.mutex.Lock()
	defer s.copies.mutex.Unlock()
	for _, member := range state.Roster.Members {
		if s.copies.indexes[member.ID] < state.DepartureIndex && !s.cluster.IsSelf(member) {
			return api.OpenEnd
		}
	}
	return max(1, s.copies.ends[key]) // 0 would state no bound
}

// HasCopiedWatermarks reports whether this collector has the watermarks that a takeover needs of each one that is up.
func (s *Service) HasCopiedWatermarks() bool { return len(s.listUncopied(s.cluster.GetState())) == 0 }

func listUnsettledEpochs(state *catalog.State) []store.EpochKey {
	keys := map[store.EpochKey]bool{}
	for name, host := range state.Hosts {
		spans := slices.DeleteFunc(host.ListReadable(timeline.Range{End: api.OpenEnd}),
			func(span catalog.Span) bool { return span.Settled })
		for _, key := range replica.ListEpochKeys(name, spans) {
			keys[key] = true
		}
	}
	return slices.Collect(maps.Keys(keys))
}

// fetchProgress returns the valid responses of members.
func (s *Service) fetchProgress(ctx context.Context, members []api.Member,
	request replica.ProgressRequest) map[api.Member][]replica.Progress {
	responses := map[api.Member][]replica.Progress{}
	for result := range hedge.RunAll(ctx, members, func(member api.Member) ([]replica.Progress, error) {
		ctx, cancel := s.cluster.BindToPeer(ctx, member, progressTimeout)
		defer cancel()
		return s.replica.Progress.Call(ctx, member, request)
	}) {
		if result.Err == nil && len(result.Value) == len(request.Epochs) {
			responses[result.Target] = result.Value
		}
	}
	return responses
}

// gatherWatermarks returns the merged progress of request.Epochs. The error says why an acknowledged segment may lie above
// those watermarks.
func (s *Service) gatherWatermarks(ctx context.Context, state *catalog.State,
	request replica.ProgressRequest) ([]replica.Progress, error) {
	merged := make([]replica.Progress, len(request.Epochs))
	responses := s.fetchProgress(ctx, state.Roster.Members, request)
	var silent []api.Member
	for _, member := range state.Roster.Members {
		if replica.MergeProgress(merged, responses[member]); responses[member] == nil {
			silent = append(silent, member)
		}
	}
	if len(silent) == 0 {
		return merged, nil
	}
	if len(silent) >= placement.AcknowledgeCount {
		return merged, api.Errorf(http.StatusServiceUnavailable,
			"%d unreachable collectors may hold later segments of the host's previous epoch", len(silent))
	}
	responders := slices.Collect(maps.Keys(responses))
	completeCount, copyIndex := 0, uint64(0)
	for result := range hedge.RunAll(ctx, responders, func(member api.Member) (copiedEndsResponse, error) {
		ctx, cancel := s.cluster.BindToPeer(ctx, member, progressTimeout)
		defer cancel()
		return s.copiedEnds.Call(ctx, member, copiedEndsRequest{silent[0].ID, request.Epochs})
	}) {
		if response := result.Value; result.Err == nil && response.IsComplete && len(response.Ends) == len(merged) {
			completeCount, copyIndex = completeCount+1, max(copyIndex, response.CopyIndex)
			for i, end := range response.Ends {
				merged[i].End = max(merged[i].End, end)
			}
		}
	}
	if completeCount < len(responders) || copyIndex < state.DepartureIndex {
		return merged, api.Errorf(http.StatusServiceUnavailable,
			"the unreachable collector %s may hold the only copy of later segments of the host's previous epoch, since another "+
				"has restarted or left; if its disk is lost, remove it with `kilntrace decommission --force`", silent[0].Address)
	}
	return merged, nil
}
