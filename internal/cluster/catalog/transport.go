package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

const (
	appendPath   = PathPrefix + "append"
	snapshotPath = PathPrefix + "snapshot"
	votePath     = PathPrefix + "vote"
	preVotePath  = PathPrefix + "pre-vote"
	electPath    = PathPrefix + "elect"

	rpcTimeout        = 2 * time.Second
	rpcTimeoutPerByte = time.Microsecond
	maxAppendEntries  = 32
	// transferTimeoutPerByte admits a link of about 100 kbit/s. A transfer cannot be resumed, so one that times out never ends. With
	// TLS, the pings of the connection detect a dead link sooner.
	transferTimeoutPerByte = 100 * time.Microsecond
	// maxControlSize is the payload, in bytes, above which a request would delay the heartbeats and probes on its connection.
	maxControlSize = 16 << 10
)

// transport carries Raft's RPCs over the collector's HTTP port, so that they have its TLS, its
// access control and its check of the receiver's identity. It implements raft.Transport.
type transport struct {
	catalog          *Catalog
	bulkClient       *api.Client // for payloads above maxControlSize
	requests         chan raft.RPC
	processHeartbeat atomic.Pointer[func(raft.RPC)] // set while Raft is created
	// pendingServer is the server that Raft is adding to its configuration, or whose address it is replacing.
	pendingServer atomic.Pointer[raft.Server]
}

func (t *transport) Consumer() <-chan raft.RPC { return t.requests }

func (t *transport) LocalAddr() raft.ServerAddress { return raft.ServerAddress(t.catalog.self.Address) }

func (t *transport) EncodePeer(_ raft.ServerID, address raft.ServerAddress) []byte {
	return []byte(address)
}

func (t *transport) DecodePeer(data []byte) raft.ServerAddress { return raft.ServerAddress(data) }

func (t *transport) SetHeartbeatHandler(handler func(raft.RPC)) { t.processHeartbeat.Store(&handler) }

func (t *transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

type snapshotRequest struct {
	raft.InstallSnapshotRequest
	State []byte
}

func (t *transport) InstallSnapshot(id raft.ServerID, address raft.ServerAddress, request *raft.InstallSnapshotRequest,
	response *raft.InstallSnapshotResponse, data io.Reader) error {
	state, err := io.ReadAll(data)
	if err != nil {
		return err
	}
	return t.callPeer(id, address, snapshotPath, len(state), snapshotRequest{*request, state}, response)
}

func (t *transport) TimeoutNow(id raft.ServerID, address raft.ServerAddress, request *raft.TimeoutNowRequest,
	response *raft.TimeoutNowResponse) error {
	return t.callPeer(id, address, electPath, 0, request, response)
}

// AppendEntries retries for as long as the request is relevant. If it returned errors, the library
// would back off for up to 10 s, and a collector that returns would wait that long to catch up.
func (t *transport) AppendEntries(id raft.ServerID, address raft.ServerAddress, request *raft.AppendEntriesRequest,
	response *raft.AppendEntriesResponse) error {
	if isHeartbeat(request) { // the library would send ten in each heartbeatTimeout, to each follower at another time
		wait.SleepUntilTick(t.catalog.lifetime, idleInterval)
	}
	payloadSize := 0
	for _, entry := range request.Entries {
		payloadSize += len(entry.Data)
	}
	isTarget := func(server raft.Server) bool { return server.ID == id && server.Address == address }
	path := appendPath
	if stamp := t.catalog.log.findStamp(logPosition{request.PrevLogTerm, request.PrevLogEntry}); stamp != 0 {
		path += "?previous=" + strconv.FormatInt(stamp, 10)
	}
	for node := t.catalog.raft.Load(); ; {
		err := t.callPeer(id, address, path, payloadSize, request, response)
		// After a success, the library reads its record of the follower without the lock under which it replaces the address.
		if pending := t.pendingServer.Load(); pending != nil && pending.ID == id && pending.Address != address && !isHeartbeat(request) {
			return fmt.Errorf("collector %s has moved from %s to %s", id, address, pending.Address)
		}
		if err == nil || !wait.Sleep(t.catalog.lifetime, retryInterval) || node == nil || node.State() != raft.Leader ||
			t.catalog.log.getTerm() != request.Term || !slices.ContainsFunc(t.catalog.listServers(), isTarget) {
			return err
		}
	}
}

func isHeartbeat(request *raft.AppendEntriesRequest) bool {
	return request.PrevLogEntry == 0 && len(request.Entries) == 0 && request.LeaderCommitIndex == 0
}

func (t *transport) RequestVote(id raft.ServerID, address raft.ServerAddress, request *raft.RequestVoteRequest,
	response *raft.RequestVoteResponse) error {
	return t.callPeer(id, address, votePath, 0, request, response)
}

func (t *transport) RequestPreVote(id raft.ServerID, address raft.ServerAddress, request *raft.RequestPreVoteRequest,
	response *raft.RequestPreVoteResponse) error {
	return t.callPeer(id, address, preVotePath, 0, request, response)
}

func (t *transport) callPeer(id raft.ServerID, address raft.ServerAddress, path string, payloadSize int, request,
	response any) error {
	if err := t.catalog.checkLeadership(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.catalog.lifetime, getTransferTimeout(int64(payloadSize)))
	defer cancel()
	target := api.Member{ID: string(id), Address: string(address)}
	client := t.catalog.getClient(target)
	if payloadSize > maxControlSize {
		client = t.bulkClient.ForMember(t.catalog.addresses.resolveMember(target))
	}
	return client.CallJSON(ctx, http.MethodPost, path, request, response)
}

func getTransferTimeout(size int64) time.Duration {
	return rpcTimeout + time.Duration(size)*transferTimeoutPerByte
}

// checkLeadership returns an error while this replica cannot serve as the leader. It then sends no heartbeat and no request
// for a vote, so that the others elect another.
func (c *Catalog) checkLeadership() error {
	if err := cmp.Or(c.checkDurable(), c.checkStall(), c.checkDivergence()); err != nil || c.config.CannotConnect == nil {
		return err
	}
	voters := c.listVoters()
	cutOff := removeMatches(voters, func(voter api.Member) bool { return !c.config.CannotConnect(voter.ID) })
	if len(cutOff) >= countMajority(voters) {
		return fmt.Errorf("%d of %d voters cannot connect to collector %s", len(cutOff), len(voters), c.self.Address)
	}
	return nil
}

// serveRPC returns the handler of the Raft RPC with the given request type.
func serveRPC[Request any](t *transport) api.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.ContentLength > maxControlSize { // the timeouts of the server would end a transfer on a slow link
			deadline, controller := time.Now().Add(getTransferTimeout(r.ContentLength)), http.NewResponseController(w)
			if err := errors.Join(controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline.Add(api.SendTimeout))); err != nil {
				return err
			}
		}
		request := new(Request)
		if err := api.ReadJSON(w, r, maxAppendEntries*2*MaxCommandSize, request); err != nil {
			return err
		}
		previousStamp, _ := strconv.ParseInt(r.URL.Query().Get("previous"), 10, 64) // an earlier release sends none
		stall := t.catalog.log.getStall()
		if r, ok := any(request).(*raft.AppendEntriesRequest); ok && isHeartbeat(r) && r.Term == t.catalog.log.getTerm() {
			stall = nil // it needs no write
		}
		if err := cmp.Or(stall, t.catalog.checkHistory(request, previousStamp)); err != nil {
			return err
		}
		response, err := t.deliverRPC(r.Context(), request)
		if err == nil {
			err = t.catalog.checkDurable()
		}
		if err == nil {
			api.WriteJSON(w, response)
		}
		return err
	}
}

// isDisplacedCandidate reports whether request asks for a vote for another process than the one at the address of its voter.
// That process has a copy of the voter's data directory, and lacks what the voter has acknowledged.
func (c *Catalog) isDisplacedCandidate(ctx context.Context, request any) bool {
	var header raft.RPCHeader
	switch r := request.(type) {
	case *raft.RequestVoteRequest:
		header = r.RPCHeader
	case *raft.RequestPreVoteRequest:
		header = r.RPCHeader
	default:
		return false
	}
	return slices.ContainsFunc(c.listVoters(), func(voter api.Member) bool {
		return voter.ID == string(header.ID) && !c.isSameProcess(ctx, c.addresses.resolveMember(voter).Address, string(header.Addr))
	})
}

// isSameProcess reports whether two addresses are equal, or one process responds at both, as after a change of --advertise.
func (c *Catalog) isSameProcess(ctx context.Context, address, otherAddress string) bool {
	if address == otherAddress {
		return true
	}
	result, err := c.probeReplica(ctx, api.Member{Address: address}, "")
	if err != nil {
		return false
	}
	other, err := c.probeReplica(ctx, api.Member{Address: otherAddress}, "")
	return err == nil && other.NodeID == result.NodeID && other.Incarnation == result.Incarnation
}

// deliverRPC passes a request to Raft, unless the vote guard refuses it, and returns the response.
func (t *transport) deliverRPC(ctx context.Context, request any) (any, error) {
	node, floor := t.catalog.raft.Load(), t.catalog.floor.Load()
	if node == nil || floor == nil || !floor.permitsVote(request) || t.catalog.isDisplacedCandidate(ctx, request) {
		return nil, api.Errorf(http.StatusServiceUnavailable, "collector %s is withholding its vote",
			t.catalog.self.Address)
	}
	if _, isTransfer := request.(*raft.TimeoutNowRequest); isTransfer &&
		(node.ReloadableConfig().HeartbeatTimeout == noElection || t.catalog.checkLeadership() != nil) {
		return nil, api.Errorf(http.StatusServiceUnavailable, "collector %s cannot lead", t.catalog.self.Address)
	}
	// Raft refuses votes while it knows a leader, and forgets one only when it may call an election itself.
	if node.ReloadableConfig().HeartbeatTimeout == noElection && time.Since(node.LastContact()) > heartbeatTimeout {
		switch r := request.(type) {
		case *raft.RequestVoteRequest:
			r.LeadershipTransfer = true
		case *raft.RequestPreVoteRequest: // permitsVote has compared the logs
			term := t.catalog.log.getTerm()
			return &raft.RequestPreVoteResponse{Term: max(r.Term, term), Granted: r.Term >= term}, nil
		}
	}
	responses := make(chan raft.RPCResponse, 1)
	rpc, requests := raft.RPC{Command: request, RespChan: responses}, t.requests
	if r, ok := request.(*snapshotRequest); ok {
		rpc.Command = &r.InstallSnapshotRequest
		rpc.Reader = bytes.NewReader(r.State)
	}
	if r, ok := request.(*raft.AppendEntriesRequest); ok && isHeartbeat(r) {
		(*t.processHeartbeat.Load())(rpc) // does not queue behind disk writes
		requests = nil
	}
	for {
		select {
		case requests <- rpc:
			requests = nil
		case response := <-responses:
			return response.Response, response.Error
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
