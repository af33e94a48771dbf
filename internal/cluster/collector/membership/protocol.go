package membership

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
)

// minProtocol is the earliest peer protocol that can share a cluster with this release. Earlier ones apply commands differently.
const minProtocol = 3

// upgradeWarningInterval is the time between the warnings about an unfinished upgrade.
const upgradeWarningInterval = time.Minute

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
	var retirements retirementTimer
	warning := rate.Sometimes{Interval: upgradeWarningInterval}
	for wait.SleepUntilTick(ctx, upgradeInterval) {
		state := c.GetState()
		if state.Protocol >= api.ProtocolVersion {
			return
		}
		isRetiring, outdated := retirements.isRecent(len(state.Retired), time.Now()), c.listOutdated(state)
		if len(outdated) > 0 {
			warning.Do(func() {
				c.Logger.Warn("the upgrade waits for collectors that run an earlier release or are down",
					"collectors", outdated, "is_serving", state.Protocol >= minProtocol)
			})
		}
		if isRetiring || len(outdated) > 0 || !c.IsLeader() {
			continue
		}
		upgrade := catalog.Upgrade{Protocol: api.ProtocolVersion, RosterVersion: state.Roster.Version}
		if state.Protocol < minProtocol {
			upgrade.Removed = c.ListUpgradeRemovals(state)
		}
		if _, err := c.proposeWithTimeout(ctx, catalog.Command{Upgrade: &upgrade}); err == nil {
			c.Logger.Info("every collector is upgraded", "protocol", api.ProtocolVersion)
		}
	}
}

// listOutdated returns the addresses of the replicas that have sent no heartbeat of this protocol version.
func (c *Cluster) listOutdated(state *catalog.State) (addresses []string) {
	for _, member := range state.ListReplicas() {
		if c.GetPeer(member.ID).Protocol < api.ProtocolVersion {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

// CheckUpgraded fails if state has a protocol before minProtocol. Such a catalog permits no upload, query or change.
func (c *Cluster) CheckUpgraded(state *catalog.State) error {
	if state.Index == 0 || state.Protocol >= minProtocol {
		return nil
	}
	cause := "the upgrade of the catalog is not committed yet"
	if outdated := c.listOutdated(state); len(outdated) > 0 {
		cause = fmt.Sprintf("start this release on %s", strings.Join(outdated, ", "))
	}
	return api.Errorf(http.StatusServiceUnavailable,
		"this cluster is of the third release or earlier, and serves nothing until every collector is upgraded; %s", cause)
}

// CheckProtocol refuses the request of a collector that is too old for this release or for the commands in the catalog.
func (c *Cluster) CheckProtocol(r *http.Request) error {
	version, err := strconv.Atoi(r.Header.Get(api.ProtocolHeader))
	if err != nil {
		version = 1
	}
	if required := max(minProtocol, c.GetState().Protocol); version < required {
		return api.Errorf(http.StatusForbidden,
			"the sender has peer protocol %d, but this cluster requires %d; upgrade that collector", version, required)
	}
	return nil
}
