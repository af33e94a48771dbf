package membership

import (
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
)

func TestMemberIsUnreachableOnlyIfEveryRunningCollectorReportsIt(t *testing.T) {
	down, reporting := Peer{downSince: time.Now()}, Peer{Heartbeat: Heartbeat{Unreachable: []string{"member"}}}
	for name, test := range map[string]struct {
		member, other Peer
		expected      bool
	}{
		"member has stopped":  {down, reporting, true},
		"member has returned": {Peer{}, reporting, false},
		"one link is down":    {down, Peer{}, false},
		"self is isolated":    {down, down, false},
	} {
		var cluster Cluster
		for id, peer := range map[string]Peer{"self": reporting, "member": test.member, "other": test.other} {
			cluster.peers.byID.Store(id, peer)
		}
		if actual := cluster.IsUnreachable(api.Member{ID: "member"}); actual != test.expected {
			t.Errorf("%s: IsUnreachable is %t, expected %t", name, actual, test.expected)
		}
	}
}
