package catalog

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/memnet"
)

// startReplica runs a replica on loopback until the test ends. Without join addresses it creates a cluster.
func startReplica(t *testing.T, join ...string) *Catalog {
	return startReplicaOn(t, api.SystemNetwork{}, "127.0.0.1:0", join...)
}

// runVirtual runs test in virtual time, with an in-memory network.
func runVirtual(t *testing.T, test func(*testing.T, *memnet.Network)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // the remaining packets and timers must end within the bubble
		test(t, memnet.New(1))
	})
}

// startServer serves handler on listener until the test ends.
func startServer(t *testing.T, listener net.Listener, handler http.Handler) {
	server := &http.Server{Handler: handler}
	go server.Serve(listener) // returns when the server is closed
	t.Cleanup(func() { server.Close() })
}

// newClient returns a client of address on network, which is closed when the test ends.
func newClient(t *testing.T, network api.Network, address string) *api.Client {
	client, err := api.NewClient(address, nil)
	testutil.NoError(t, err)
	client.SetNetwork(network)
	t.Cleanup(client.Close)
	return client
}

func startReplicaOn(t *testing.T, network api.Network, listenAddress string, join ...string) *Catalog {
	listener, err := network.Listen(listenAddress)
	testutil.NoError(t, err)
	address := listener.Addr().String()
	c, err := Open(Config{
		Directory: t.TempDir(), Address: address, Bootstrap: join == nil, Join: join, Client: newClient(t, network, address),
		Logger: slog.New(slog.DiscardHandler), GetDowntime: func(string) time.Duration { return 0 },
	})
	testutil.NoError(t, err)
	startServer(t, listener, c.Handler())
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error)
	go func() { stopped <- c.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		<-stopped
	})
	for !c.HasJoined() && wait.Sleep(t.Context(), retryInterval) {
	}
	return c
}

// faultyFile calls beforeWrite before each write, and returns its error.
type faultyFile struct {
	fileutil.File
	beforeWrite func() error
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.beforeWrite(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func injectWriteFault(log *logStore, beforeWrite func() error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.file = faultyFile{log.file, beforeWrite}
}

func TestLeaderWithAHungDiskIsReplaced(t *testing.T) {
	t.Parallel()
	leader := startReplica(t)
	follower := startReplica(t, leader.self.Address)
	startReplica(t, leader.self.Address)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	injectWriteFault(leader.log, func() error {
		<-ctx.Done()
		return nil
	})
	_, err := follower.Propose(ctx, Command{AddHold: &api.Hold{ID: "h"}})
	testutil.NoError(t, err)
}

func serveProbeResult(result probeResult) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { api.WriteJSON(w, result) }
}

func TestJoinFromACopyIsRefusedIfTheProbeOfTheOriginalFails(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                 string
		downtime             time.Duration // of the original
		isCanceled, expected bool
	}{
		{name: "timeout while its heartbeats arrive"},
		{name: "canceled request", downtime: time.Second, isCanceled: true},
		{name: "timeout while it is down", downtime: time.Second, expected: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runVirtual(t, func(t *testing.T, network *memnet.Network) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				startMachine := func(handler http.HandlerFunc) (address string) {
					machine := network.AddMachine()
					listener, err := machine.Listen(machine.Address)
					testutil.NoError(t, err)
					startServer(t, listener, handler)
					return machine.Address
				}
				original := startMachine(func(_ http.ResponseWriter, r *http.Request) {
					if test.isCanceled {
						cancel()
					}
					<-r.Context().Done()
				})
				copied := startMachine(serveProbeResult(probeResult{NodeID: "a", Incarnation: "copy"}))
				c := &Catalog{self: api.Member{ID: "leader"}}
				c.config = Config{Client: newClient(t, network.AddMachine(), original), GetDowntime: func(string) time.Duration { return test.downtime }}
				state := &State{}
				state.Roster.Members = []api.Member{{ID: "a", Address: original}}
				err := c.checkJoin(ctx, state, Command{Join: &api.Member{ID: "a", Address: copied}})
				if (err == nil) != test.expected || api.IsPermanent(err) {
					t.Errorf("checkJoin returned %v, expected acceptance %t and no permanent error", err, test.expected)
				}
			})
		})
	}
}

func TestVoterThatCatchesUpForgetsASilentLeader(t *testing.T) {
	t.Parallel()
	client, err := api.NewClient("127.0.0.1:1", nil)
	testutil.NoError(t, err)
	c, err := Open(Config{Directory: t.TempDir(), Address: "127.0.0.1:1", Client: client, Logger: slog.New(slog.DiscardHandler)})
	testutil.NoError(t, err)
	defer c.log.file.Close()
	testutil.NoError(t, c.adoptFloor(&voteFloor{1, logPosition{1, 9}}))
	defer c.raft.Load().Shutdown()
	makeHeader := func(id string) raft.RPCHeader {
		return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(id), Addr: []byte(id)}
	}
	_, err = c.transport.deliverRPC(t.Context(), &raft.AppendEntriesRequest{RPCHeader: makeHeader("lost"), Term: 1})
	testutil.NoError(t, err)
	time.Sleep(heartbeatTimeout + retryInterval)
	preVote, err := c.transport.deliverRPC(t.Context(),
		&raft.RequestPreVoteRequest{RPCHeader: makeHeader("next"), Term: 2, LastLogTerm: 1, LastLogIndex: 9})
	testutil.NoError(t, err)
	vote, err := c.transport.deliverRPC(t.Context(),
		&raft.RequestVoteRequest{RPCHeader: makeHeader("next"), Term: 2, LastLogTerm: 1, LastLogIndex: 9})
	testutil.NoError(t, err)
	if !preVote.(*raft.RequestPreVoteResponse).Granted || !vote.(*raft.RequestVoteResponse).Granted {
		t.Errorf("pre-vote %+v and vote %+v", preVote, vote)
	}
}

func TestFailedAppendAfterATruncationIsHiddenFromRaft(t *testing.T) {
	directory := t.TempDir()
	log := openTestLog(t, directory)
	testutil.NoError(t, log.StoreLogs([]*raft.Log{{Index: 1, Term: 1}, {Index: 2, Term: 1}}))
	testutil.NoError(t, log.DeleteRange(2, 2))
	injectWriteFault(log, func() error { return syscall.ENOSPC })
	if err := log.StoreLog(&raft.Log{Index: 2, Term: 2}); err != nil || log.getFailure() == nil {
		t.Fatalf("error %v and failure %v, expected only a failure", err, log.getFailure())
	}
	testutil.NoError(t, log.rewriteFile())
	if position := openTestLog(t, directory).getLastPosition(); position != (logPosition{2, 2}) {
		t.Errorf("the log ends at %+v", position)
	}
}

func TestHandoverServesOnlyTheNextProcess(t *testing.T) {
	c := &Catalog{}
	c.handovers.updateProcess("b", func(process *knownProcess) { *process = knownProcess{incarnation: "first", final: &voteFloor{Term: 7}} })
	for index, incarnation := range []string{"second", "second", "third"} {
		floor := c.recordRestart(map[string][]string{"for": {"b"}, "incarnation": {incarnation}})
		if (floor != nil) != (index < 2) {
			t.Errorf("the %s process has the floor %v", incarnation, floor)
		}
	}
}

func TestUpgradedLogHasARecordThatEarlierReleasesCannotApply(t *testing.T) {
	t.Parallel()
	c := startReplica(t)
	hasNullEntry := func() bool {
		data, err := os.ReadFile(filepath.Join(c.config.Directory, logName))
		testutil.NoError(t, err)
		for len(data) > logHeaderSize {
			end := min(len(data), logHeaderSize+int(binary.LittleEndian.Uint32(data)))
			var record struct{ Entries []*raft.Log }
			if json.Unmarshal(data[logHeaderSize:end], &record) == nil && slices.Contains(record.Entries, nil) {
				return true
			}
			data = data[end:]
		}
		return false
	}
	for deadline := time.Now().Add(30 * time.Second); !hasNullEntry(); time.Sleep(retryInterval) {
		if time.Now().After(deadline) {
			t.Fatal("the log has no such record")
		}
	}
	if testutil.NoError(t, c.log.rewriteFile()); !hasNullEntry() {
		t.Error("a compaction has dropped the record")
	}
}

func TestSecondVoterNamesTheThirdBeforeItsPromotion(t *testing.T) {
	runVirtual(t, func(t *testing.T, network *memnet.Network) {
		machines := []*memnet.Machine{network.AddMachine(), network.AddMachine(), network.AddMachine()}
		first := startReplicaOn(t, machines[0], machines[0].Address)
		second := startReplicaOn(t, machines[1], machines[1].Address, first.self.Address)
		third := startReplicaOn(t, machines[2], machines[2].Address, first.self.Address)
		time.Sleep(time.Second)
		_, configured := second.log.findConfiguration()
		if promotion := second.GetState().Promotion; promotion == nil || promotion.Member != third.self || promotion.Index > configured.Index {
			t.Errorf("promotion %+v, expected one of %v before index %d", promotion, third.self, configured.Index)
		}
		checkPromoted := func(isExpected bool) {
			result, err := first.probeReplica(t.Context(), second.self, "?"+first.describeRestart().Encode())
			if err != nil || (result.Promoted != nil) != isExpected {
				t.Errorf("the probe names %v (%v), expected a member: %t", result.Promoted, err, isExpected)
			}
		}
		checkPromoted(false)
		_, err := first.submitCommand(t.Context(), Command{Promote: &third.self}, false)
		testutil.NoError(t, err)
		time.Sleep(time.Second)
		checkPromoted(true)
	})
}
