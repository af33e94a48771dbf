package agent

import (
	"context"
	"net"
	"time"

	"kilntrace/internal/base/wait"
)

const (
	// rosterPollInterval is how soon a new collector is excluded, and lookupInterval how often the name of each is resolved again.
	rosterPollInterval = 100 * time.Millisecond
	lookupInterval     = time.Minute
	lookupTimeout      = 2 * time.Second
)

// collectorLister is an Uploader that knows all collectors.
type collectorLister interface{ ListCollectorAddresses() []string }

// excludeCollectors excludes the endpoint of every collector until ctx is done. A tap on a collector's host or link would otherwise
// capture the uploads of other agents and the replicas of its own, and upload them again.
func (e *uploadExcluder) excludeCollectors(ctx context.Context, lister collectorLister) {
	lookupTimes := map[string]time.Time{}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, rosterPollInterval) {
		for _, address := range lister.ListCollectorAddresses() {
			if time.Since(lookupTimes[address]) >= lookupInterval {
				lookupTimes[address] = time.Now()
				e.addAddress(ctx, address)
			}
		}
	}
}

// addAddress adds the endpoints of address, whose host may be a name. One that does not resolve now is added once it is dialled.
func (e *uploadExcluder) addAddress(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(address)
	resolved, _ := net.DefaultResolver.LookupHost(ctx, host)
	for _, literal := range resolved {
		e.addEndpoint("tcp", net.JoinHostPort(literal, port))
	}
}
