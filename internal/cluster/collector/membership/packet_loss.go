package membership

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
)

// A collector whose link loses packets still sends heartbeats, but each loss delays one by a retransmission. Every collector
// publishes the peer whose heartbeats are most often delayed, and all avoid a member of which these reports add up to a high rate.

const (
	// retransmissionDelay is the extra transit time from which a heartbeat counts as retransmitted. TCP's least timeout is 200 ms.
	retransmissionDelay = heartbeatInterval * 3 / 4
	// A score counts the recent retransmissions on one link. The loss of one heartbeat in five gives about 4, and of one in a hundred 0.2.
	// A member is avoided once the sum over its links exceeds minLossyScore, and lossyScorePerLink for each, which one short outage
	// does not reach. It is used again below a third of that.
	minLossyScore, lossyScorePerLink = 3.5, 1.1
	scoreHalfLife                    = 3 * time.Second
)

// linkQuality is what the heartbeats of one peer show about its link. The zero value has seen none.
type linkQuality struct {
	transitTime time.Duration // of the latest heartbeat; it includes the offset of the clocks
	score       float64
}

// addHeartbeat returns the quality after a heartbeat that arrived elapsed after the previous one. Only a rise of the transit time
// counts, so neither the heartbeats that queue behind a lost one, nor a pause of their sender do.
func (q linkQuality) addHeartbeat(transitTime, elapsed time.Duration) linkQuality {
	q.score *= math.Exp2(-elapsed.Seconds() / scoreHalfLife.Seconds())
	if q.transitTime != 0 && transitTime-q.transitTime > retransmissionDelay {
		q.score++
	}
	q.transitTime = cmp.Or(transitTime, 1)
	return q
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
		if peer := c.GetPeer(member.ID); !peer.IsDown() {
			if secondScore = max(secondScore, min(worst.Score, peer.link.score)); peer.link.score > worst.Score {
				worst = LossReport{member.ID, peer.link.score}
			}
		}
	}
	if worst.Score < max(2*secondScore, minLossyScore/100) {
		return LossReport{}
	}
	return worst
}

// electLossyMember returns the id of the member to avoid, or "". It takes the reports of two collectors.
func (c *Cluster) electLossyMember(members []api.Member) string {
	scores := map[string]float64{}
	for _, member := range members {
		peer := c.GetPeer(member.ID)
		if id := peer.Loss.PeerID; id != "" && !peer.IsDown() {
			limit, earlierScore := max(minLossyScore, lossyScorePerLink*float64(len(members)-1)), scores[id]
			if scores[id] += peer.Loss.Score; earlierScore > 0 && scores[id] > limit || c.isLossy(id) && scores[id] > limit/3 {
				return id
			}
		}
	}
	return ""
}

func (c *Cluster) updateLossyMember() {
	id := c.electLossyMember(c.GetState().Roster.Members)
	if previous := c.peers.lossyID.Swap(&id); id != "" && (previous == nil || *previous != id) {
		c.Logger.Warn("avoiding a collector whose link loses packets", "id", id)
	}
}

// isLossy reports whether the member with the given id is avoided for its packet loss.
func (c *Cluster) isLossy(id string) bool {
	lossyID := c.peers.lossyID.Load()
	return lossyID != nil && *lossyID == id
}

// cannotReceive reports whether the peer gets no heartbeats of this collector, as when large packets are lost only on the way to it.
func (c *Cluster) cannotReceive(peer Peer) bool {
	return slices.Contains(peer.Unreachable, c.Self().ID)
}

// CheckLink fails if the link of this collector loses packets. Call it after a majority of the voters has confirmed the catalog:
// if their heartbeats do not arrive, only small packets pass.
func (c *Cluster) CheckLink() error {
	voters := slices.DeleteFunc(slices.Clone(c.GetState().Roster.Members), func(member api.Member) bool { return !c.IsVoter(member.ID) })
	voterCount := len(voters)
	if upCount := len(slices.DeleteFunc(voters, c.IsDown)); 2*upCount <= voterCount {
		return api.Errorf(http.StatusServiceUnavailable, "collector %s receives the heartbeats of only %d of %d voters; check the MTU of its link",
			c.Self().Address, upCount, voterCount)
	} else if c.isLossy(c.Self().ID) {
		return api.Errorf(http.StatusServiceUnavailable, "the link of collector %s loses packets, as the other collectors report", c.Self().Address)
	}
	return nil
}
