package catalog

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(retryInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout until %s", description)
		}
	}
}

func TestVoterIsFoundAtItsRecordedAddressAgain(t *testing.T) {
	t.Parallel()
	leader := startReplica(t)
	voter := startReplica(t, leader.self.Address).self
	startReplica(t, leader.self.Address)
	leader.addresses.locateVoters([]api.Member{voter}, map[string]probeResult{"127.0.0.1:1": {NodeID: voter.ID}})
	waitUntil(t, "the leader forgets the temporary address", func() bool { return leader.addresses.resolveMember(voter) == voter })
}

func TestVoterMayBeACandidateAtASecondAddressButItsCopyMayNot(t *testing.T) {
	t.Parallel()
	leader := startReplica(t)
	voter := startReplica(t, leader.self.Address)
	isRefused := func(server *httptest.Server) bool {
		header := raft.RPCHeader{
			ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(voter.self.ID), Addr: []byte(server.Listener.Addr().String()),
		}
		_, err := leader.transport.deliverRPC(t.Context(), &raft.RequestPreVoteRequest{RPCHeader: header})
		return err != nil
	}
	alias := httptest.NewServer(voter.Handler())
	defer alias.Close()
	waitUntil(t, "Raft gets the request from the second address", func() bool { return !isRefused(alias) })

	copied := httptest.NewServer(serveProbeResult(probeResult{NodeID: voter.self.ID, Incarnation: "copy"}))
	defer copied.Close()
	waitUntil(t, "the replica is a voter", func() bool { return leader.IsVoter(voter.self.ID) })
	if !isRefused(copied) {
		t.Error("Raft got the request of another process with the voter's id")
	}
}

// A second holder would not learn of a process that starts with the handover of the first, and would vouch for its successor.
func TestHandoverHasOneHolder(t *testing.T) {
	t.Parallel()
	leader := startReplica(t)
	others := []*Catalog{startReplica(t, leader.self.Address), startReplica(t, leader.self.Address)}
	waitUntil(t, "there are three voters", func() bool { return len(leader.listVoters()) == handoverVoterCount })
	_, err := leader.Propose(t.Context(), Command{Upgrade: &Upgrade{Protocol: api.ProtocolVersion, RosterVersion: leader.GetState().Roster.Version}})
	testutil.NoError(t, err)
	leader.sendHandover()
	holderCount := 0
	for _, other := range others {
		if other.handovers.updateProcess(leader.self.ID, func(*knownProcess) {}).final != nil {
			holderCount++
		}
	}
	if holderCount > 1 {
		t.Errorf("%d voters hold the handover, expected at most 1", holderCount)
	}
}

// Other voters can give a process its floor without the holder, which then takes that process's successor for the next one.
func TestHandoverEndsWithAChangeOfTheConfiguration(t *testing.T) {
	checkHandoverEnds(t, func(holder *Catalog) { startReplica(t, holder.self.Address) })
}

func TestHandoverEndsWithAChangeOfTheRoster(t *testing.T) {
	checkHandoverEnds(t, func(holder *Catalog) {
		_, err := holder.Propose(t.Context(), Command{Remove: "b"})
		testutil.NoError(t, err)
	})
}

func checkHandoverEnds(t *testing.T, changeMembership func(holder *Catalog)) {
	t.Parallel()
	holder := startReplica(t)
	floor := &voteFloor{holder.log.getTerm(), holder.log.getLastPosition()}
	holder.handovers.updateProcess("a", func(process *knownProcess) { process.final = floor })
	fetchHandover := func() *voteFloor {
		var result probeResult
		recorder := httptest.NewRecorder()
		testutil.NoError(t, holder.serveProbe(recorder, httptest.NewRequest(http.MethodGet, probePath+"?for=a&incarnation=next", nil)))
		testutil.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &result))
		return result.HandedOver
	}
	_, err := holder.Propose(t.Context(), Command{AddHold: &api.Hold{ID: "h"}})
	testutil.NoError(t, err)
	if fetchHandover() == nil {
		t.Error("a command has ended the handover")
	}
	changeMembership(holder)
	if actual := fetchHandover(); actual != nil {
		t.Errorf("the handover is %+v after a change of the membership, expected none", actual)
	}
}
