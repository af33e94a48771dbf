package membership

import (
	"context"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/health"
)

// A collector whose link loses packets still sends heartbeats, but each loss delays one by a retransmission. That is too little
// evidence, so it starts probes of the link. Every collector publishes its worst link, and all avoid a member that two report.

const (
	// retransmissionDelay is the extra time from which a packet counts as retransmitted. TCP's least timeout is 200 ms.
	retransmissionDelay = heartbeatInterval * 3 / 4
	// probeInterval separates probes, so that one burst of loss does not decide several.
	probeInterval = heartbeatInterval / 10
	// roundTripCount is the number of probes of which the fastest gives the round trip without a retransmission.
	roundTripCount = 8
	// One short outage gives each link one retransmission. A link with a higher score is reported, and then every collector probes
	// that member. It is avoided once two reports add up to over lossyScore, and until none is reported.
	reportedScore, lossyScore = health.RetransmissionScore, 4 * health.RetransmissionScore
)

func (p Peer) startProbes() {
	select {
	case p.lossSigns <- struct{}{}:
	default:
	}
}

// probeLink measures the loss on the link to a member after each sign of it, until ctx ends.
func (c *Cluster) probeLink(ctx context.Context, id string) {
	var roundTrips []time.Duration
	var connectedIncarnation string
	var probingEnd time.Time
	for lossSigns := c.GetPeer(id).lossSigns; ctx.Err() == nil; wait.Sleep(ctx, probeInterval) {
		if time.Now().After(probingEnd) {
			select {
			case <-lossSigns:
			case <-ctx.Done():
			}
		}
		state, peer := c.GetState(), c.GetPeer(id)
		member, found := state.FindMember(id)
		if !found || c.IsSelf(member) || member.IsTiebreaker || c.Self().IsTiebreaker || peer.IsDown() || peer.Protocol < 4 {
			continue
		}
		if c.Health.GetLossScore(member) > 0 || c.isReported(id) { // the fewer links there are, the more each must show
			probingEnd = time.Now().Add(2 * heartbeatTimeout / time.Duration(len(state.Roster.Members)))
		}
		limited, cancel := context.WithTimeout(ctx, heartbeatTimeout)
		start := time.Now()
		_, err := c.probe.Call(limited, member, struct{}{})
		cancel()
		if err != nil && time.Since(start) < heartbeatTimeout {
			continue
		}
		// The first probe of each process only opens the connection, which would take seconds under loss.
		roundTrips = append(roundTrips[max(0, len(roundTrips)-roundTripCount):], time.Since(start))
		if peer.Incarnation == connectedIncarnation {
			c.Health.RecordTransmission(member, 2, time.Since(start)-slices.Min(roundTrips) > retransmissionDelay)
		}
		connectedIncarnation = peer.Incarnation
	}
}

// LossReport is the link of one collector with the most retransmissions.
type LossReport struct {
	PeerID string  `json:"peer"`
	Score  float64 `json:"score"`
}

// findLossyLink returns the zero value unless one link has twice the score of each other. Otherwise the cause is probably this
// collector's own link or load.
func (c *Cluster) findLossyLink(members []api.Member) (worst LossReport) {
	secondScore := 0.0
	for _, member := range members {
		if score := c.Health.GetLossScore(member); !c.IsDown(member) {
			if secondScore = max(secondScore, min(worst.Score, score)); score > worst.Score {
				worst = LossReport{member.ID, score}
			}
		}
	}
	if worst.Score <= max(2*secondScore, reportedScore) {
		return LossReport{}
	}
	return worst
}

// updateLossyMember collects the reports of all collectors. At most one member is avoided.
func (c *Cluster) updateLossyMember() {
	verdict := &lossVerdict{maxScores: map[string]float64{}}
	for _, member := range c.GetState().Roster.Members {
		peer := c.GetPeer(member.ID)
		id := peer.Loss.PeerID
		if id == "" || peer.IsDown() {
			continue
		}
		defer c.GetPeer(id).startProbes() // after the verdict is stored
		earlierScore := verdict.maxScores[id]
		verdict.maxScores[id] = max(earlierScore, peer.Loss.Score)
		if c.isLossy(id) || earlierScore > 0 && earlierScore+peer.Loss.Score > lossyScore && verdict.lossyID == "" {
			verdict.lossyID = id
		}
	}
	if verdict.lossyID != "" && !c.isLossy(verdict.lossyID) {
		c.Logger.Warn("avoiding a collector whose link loses packets", "id", verdict.lossyID)
	}
	c.peers.lossVerdict.Store(verdict)
}

// lossVerdict is the latest LossReport of every collector.
type lossVerdict struct {
	maxScores map[string]float64 // by the id of each reported member
	lossyID   string             // the member to avoid, or ""
}

func (c *Cluster) isReported(id string) bool {
	verdict := c.peers.lossVerdict.Load()
	return verdict != nil && verdict.maxScores[id] > 0
}

// isLossy reports whether the member with the given id is avoided for its packet loss.
func (c *Cluster) isLossy(id string) bool {
	verdict := c.peers.lossVerdict.Load()
	return verdict != nil && verdict.lossyID == id
}

// cannotReceive reports whether the peer gets no heartbeats of this collector, as when large packets are lost only on the way to it.
func (c *Cluster) cannotReceive(peer Peer) bool {
	return slices.Contains(peer.Unreachable, c.Self().ID)
}

// CheckLink fails if the link of this collector loses packets. Call it after a majority of the voters has confirmed the catalog:
// if their heartbeats do not arrive, only small packets pass.
func (c *Cluster) CheckLink() error {
	if upCount, voterCount := c.countVoters(); 2*upCount <= voterCount {
		return api.Errorf(http.StatusServiceUnavailable, "collector %s receives the heartbeats of only %d of %d voters; check the MTU of its link",
			c.Self().Address, upCount, voterCount)
	} else if c.isLossy(c.Self().ID) {
		return api.Errorf(http.StatusServiceUnavailable, "the link of collector %s loses packets, as the other collectors report", c.Self().Address)
	}
	return nil
}
