package membership

import (
	"slices"
	"time"
)

// ListClocks returns the current time on the clock of each collector that is up.
func (c *Cluster) ListClocks() []time.Time {
	roster := c.GetState().Roster.Members
	clocks := append(make([]time.Time, 0, len(roster)), time.Now().Round(0))
	for _, member := range roster {
		if peer := c.GetPeer(member.ID); !c.IsSelf(member) && !peer.IsDown() && !peer.receivedAt.IsZero() {
			clocks = append(clocks, peer.Time.Add(time.Since(peer.receivedAt)))
		}
	}
	return clocks
}

// FindMedians returns the lower and upper median of clocks. Of two or more clocks, one wrong clock
// can move neither lower into the future nor upper into the past.
func FindMedians(clocks []time.Time) (lower, upper time.Time) {
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
}

// GetTime returns the upper median of the collectors' clocks.
func (c *Cluster) GetTime() time.Time {
	_, now := FindMedians(c.ListClocks())
	return now
}

// GetReceiptTime returns the Unix second from which the retention of a new segment counts.
func (c *Cluster) GetReceiptTime() int64 { return c.GetTime().Unix() + 1 }
