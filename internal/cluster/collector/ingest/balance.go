package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/packets/segment"
)

const (
	balanceInterval = 4 * time.Second
	// loadSmoothing is the weight of the latest interval in a host's load.
	loadSmoothing = 0.25
	// ownerReplacementDelay is the downtime after which a collector's hosts get new owners in the catalog. Until then
	// they have their default owners, so that a restart moves nothing permanently.
	ownerReplacementDelay = 30 * time.Second
	// segmentLoad is the cost of a segment, in packets. It spreads idle hosts too.
	segmentLoad = 20
	// A host becomes heavy above startHeavyShare times the mean load of a collector, and stays so above endHeavyShare.
	startHeavyShare = 1.2
	endHeavyShare   = 1.0
)

// trafficReport is the live uploads that one collector has acknowledged since its previous report, by host.
type trafficReport map[string]hostTraffic

type hostTraffic struct {
	Load int64 // in packets
	End  int64 // of the latest segment
}

// trafficCounter accumulates a trafficReport. Its zero value is empty.
type trafficCounter struct {
	mutex  sync.Mutex
	report trafficReport
}

func (t *trafficCounter) addSegment(header *segment.Header) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.report == nil {
		t.report = trafficReport{}
	}
	t.report.addTraffic(header.Host, hostTraffic{int64(header.PacketCount) + segmentLoad, header.Range.End})
}

func (r trafficReport) addTraffic(host string, added hostTraffic) {
	r[host] = hostTraffic{r[host].Load + added.Load, max(r[host].End, added.End)}
}

func (t *trafficCounter) takeReport(context.Context, struct{}) (trafficReport, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report := t.report
	t.report = nil
	return report, nil
}

// balanceOwners, while this collector leads the catalog, assigns each host to an owner so that all have a similar load.
func (s *Service) balanceOwners(ctx context.Context) {
	var history *loadHistory
	for wait.SleepUntilTick(ctx, balanceInterval) {
		state := s.cluster.GetState()
		if !s.cluster.IsLeader() {
			history = nil
			continue
		}
		if history == nil {
			history = &loadHistory{loads: map[string]float64{}, ends: map[string]int64{}}
		}
		history.addReports(membership.GatherResponses(ctx, s.cluster, state, s.trafficMethod, struct{}{}))
		candidates := slices.DeleteFunc(state.ListStorageMembers(), func(member api.Member) bool {
			return s.cluster.GetPeer(member.ID).GetDowntime() > ownerReplacementDelay
		})
		history.times.addReports(membership.GatherResponses(ctx, s.cluster, state, s.passTimesMethod, struct{}{}), history.loads,
			func(host string) string { return s.cluster.GetOwner(host).ID })
		changes := history.planAssignments(candidates, state.Owners)
		if len(changes) == 0 {
			continue
		}
		if _, err := s.cluster.ProposeCommand(ctx, catalog.Command{Assign: changes}); err == nil {
			s.cluster.Logger.Info("assigned hosts to owners", "hosts", len(changes))
		}
	}
}

// loadHistory is the leader's moving average of the traffic of each host that has uploaded recently.
type loadHistory struct {
	loads map[string]float64
	ends  map[string]int64
	times timeHistory
}

func (h *loadHistory) addReports(reports []trafficReport) {
	total := trafficReport{}
	for _, report := range reports {
		for host, traffic := range report {
			total.addTraffic(host, traffic)
		}
	}
	for host, load := range h.loads {
		h.loads[host] = load + loadSmoothing*(float64(total[host].Load)-load)
		if h.loads[host] < 1 {
			delete(h.loads, host)
			delete(h.ends, host)
		}
	}
	for host, traffic := range total {
		if _, found := h.loads[host]; !found {
			h.loads[host] = float64(traffic.Load)
		}
		h.ends[host] = traffic.End
	}
}

// planAssignments returns the assignments that differ from current.
func (h *loadHistory) planAssignments(candidates []api.Member,
	current map[string]placement.Assignment) map[string]placement.Assignment {
	if len(candidates) == 0 {
		return nil
	}
	meanLoad := 0.0
	for _, load := range h.loads {
		meanLoad += load / float64(len(candidates))
	}
	changes := map[string]placement.Assignment{}
	speeds, costs := h.times.getCosts(h.loads)
	for host, owner := range placement.BalanceOwners(candidates, speeds, costs, current) {
		previous := current[host]
		isHeavy := h.loads[host] > startHeavyShare*meanLoad ||
			previous.IsHeavy && h.loads[host] > endHeavyShare*meanLoad
		if owner != previous.CollectorID || isHeavy != previous.IsHeavy {
			since := timeline.SlotAt(h.ends[host]).Range().End // the current slot keeps its holders
			changes[host] = placement.Assignment{CollectorID: owner, Since: since, IsHeavy: isHeavy}
		}
	}
	return changes
}
