package membership

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
)

// upgradeInterval is the time between checks for the end of a rolling upgrade.
const upgradeInterval = time.Second

// retirementDelay lets a decommissioned collector of an earlier release learn that it has left, before CheckProtocol refuses it.
const retirementDelay = 6 * time.Second

// retirementTimer holds when the number of retired collectors last changed.
type retirementTimer struct {
	retiredCount int
	changedAt    time.Time
}

func (r *retirementTimer) isRecent(retiredCount int, now time.Time) bool {
	if retiredCount != r.retiredCount {
		r.retiredCount, r.changedAt = retiredCount, now
	}
	return now.Sub(r.changedAt) < retirementDelay
}

// upgradeCatalog waits until every member runs this protocol version, and then enables its catalog commands.
func (c *Cluster) upgradeCatalog(ctx context.Context) {
	isOutdated := func(member api.Member) bool { return c.GetPeer(member.ID).Protocol < api.ProtocolVersion }
	var retirements retirementTimer
	for c.GetState().Protocol < api.ProtocolVersion && wait.SleepUntilTick(ctx, upgradeInterval) {
		state := c.GetState()
		roster := state.Roster
		if retirements.isRecent(len(state.Retired), time.Now()) || !c.IsLeader() || slices.ContainsFunc(state.ListReplicas(), isOutdated) {
			continue
		}
		upgrade := catalog.Upgrade{Protocol: api.ProtocolVersion, RosterVersion: roster.Version}
		if !state.HasCurrentProtocol() {
			upgrade.Removed = c.ListUpgradeRemovals(state)
		}
		if _, err := c.ProposeCommand(ctx, catalog.Command{Upgrade: &upgrade}); err == nil {
			c.Logger.Info("every collector is upgraded", "protocol", api.ProtocolVersion)
		}
	}
}

// CheckProtocol refuses the request of a collector that is too old for the commands in the catalog.
func (c *Cluster) CheckProtocol(r *http.Request) error {
	version, err := strconv.Atoi(r.Header.Get(api.ProtocolHeader))
	if err != nil {
		version = 1
	}
	if required := c.GetState().Protocol; version < required {
		return api.Errorf(http.StatusForbidden,
			"the sender has peer protocol %d, but this cluster requires %d; upgrade that collector", version, required)
	}
	return nil
}
