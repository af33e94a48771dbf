package collector

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// maxSilentTickCount is the number of heartbeat intervals without a heartbeat that a collector may take.
	// Counting intervals instead of time keeps a collector that was itself paused from blaming its peers.
	maxSilentTickCount = 4
	heartbeatTimeout   = maxSilentTickCount * heartbeatInterval
	// minFreeBytes is the free space below which a collector reports its disk as full.
	minFreeBytes = 64 << 10
)

// heartbeat is a collector's report on itself.
type heartbeat struct {
	Status      api.CollectorStatus `json:"status"`
	Joined      bool                `json:"joined"`
	Incarnation string              `json:"incarnation"`
	Time        time.Time           `json:"time"`
}

// monitorPeers runs monitorPeer for each member of the roster.
func (n *Node) monitorPeers(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	for running := true; running; running = wait.SleepUntilTick(ctx, heartbeatInterval) {
		for _, member := range n.catalog.GetState().Roster.Members {
			if _, exists := n.peers.byID.LoadOrStore(member.ID, peer{}); !exists {
				loops.Go(func() { n.monitorPeer(ctx, member.ID) })
			}
		}
	}
}

func (n *Node) monitorPeer(ctx context.Context, id string) {
	defer n.peers.byID.Delete(id)
	for running := true; running; running = wait.SleepUntilTick(ctx, heartbeatInterval) {
		member, found := n.catalog.GetState().FindMember(id)
		if !found {
			return
		} else if id == n.Self().ID {
			n.recordHeartbeat(member, n.describeSelf())
		} else if err := n.receiveHeartbeats(ctx, member); err != nil && ctx.Err() == nil {
			n.recordFailure(member, err)
		}
	}
}

// receiveHeartbeats records the heartbeats of one response, until it ends or member changes in the roster.
func (n *Node) receiveHeartbeats(ctx context.Context, member api.Member) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var silentTickCount atomic.Int32
	if n.peers.isDown(member) { // a collector that is only slow must not stay down until its copies are replaced
		silentTickCount.Store(-maxSilentTickCount)
	}
	go func() {
		for wait.SleepUntilTick(ctx, heartbeatInterval) && silentTickCount.Add(1) <= maxSilentTickCount {
		}
		cancel(context.DeadlineExceeded)
	}()
	response, err := n.clients.heartbeat.ForMember(member).Send(ctx, http.MethodGet, heartbeatPath+"?follow", nil)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	for decoder, current := json.NewDecoder(response.Body), member; current == member; current, _ = n.catalog.GetState().FindMember(member.ID) {
		var report heartbeat
		if err := decoder.Decode(&report); err == io.EOF {
			return nil
		} else if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		silentTickCount.Store(0)
		n.recordHeartbeat(member, report)
	}
	return nil
}

func (n *Node) recordHeartbeat(member api.Member, report heartbeat) {
	previous, state := n.peers.getPeer(member.ID), peer{heartbeat: report, receivedAt: time.Now()}
	if previous.isDown() {
		n.logger.Info("collector is up", "id", member.ID, "address", member.Address)
	}
	n.peers.byID.Store(member.ID, state)
	if previous.refusesWrites() && !state.refusesWrites() {
		n.peers.hasRecovered.Store(true)
	}
}

func (n *Node) recordFailure(member api.Member, err error) {
	state := n.peers.getPeer(member.ID)
	if !state.isDown() {
		n.logger.Warn("collector is down", "id", member.ID, "address", member.Address, "error", err)
		state.downSince = time.Now()
	}
	state.timedOut = errors.Is(err, context.DeadlineExceeded)
	n.peers.byID.Store(member.ID, state)
}

func (n *Node) fetchHeartbeat(ctx context.Context, member api.Member) (report heartbeat, err error) {
	if n.isSelf(member) {
		return n.describeSelf(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	err = n.clients.control.ForMember(member).CallJSON(ctx, http.MethodGet, heartbeatPath, nil, &report)
	return report, err
}

// serveHeartbeat responds with a heartbeat, and with the parameter follow, with another in each interval.
func (n *Node) serveHeartbeat(w http.ResponseWriter, r *http.Request) error {
	api.WriteJSON(w, n.describeSelf())
	controller, encoder := http.NewResponseController(w), json.NewEncoder(w)
	if !r.URL.Query().Has("follow") || errors.Join(controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{})) != nil {
		return nil
	}
	for controller.Flush() == nil && wait.SleepUntilTick(r.Context(), heartbeatInterval) && encoder.Encode(n.describeSelf()) == nil {
	}
	return nil
}

func (n *Node) describeSelf() heartbeat {
	usage := n.store.GetUsage()
	status := api.CollectorStatus{
		Member: n.Self(), State: api.CollectorReady, Leader: n.catalog.IsLeader(),
		SegmentCount: usage.SegmentCount, StoredBytes: usage.StoredBytes, FreeBytes: usage.FreeBytes,
		RepairBacklog: n.repair.countBacklog(), CorruptRecords: usage.CorruptCount,
	}
	switch {
	case n.catalog.GetState().IsDraining(status.ID):
		status.State = api.CollectorDraining
	case usage.FreeBytes < minFreeBytes+n.ingest.freeBytesAtRefusal.Load():
		status.State = api.CollectorFull
	case n.ingest.isSlow():
		status.State = api.CollectorSlow
	case !n.catalog.HasJoined():
		status.State = api.CollectorNotReady
	}
	return heartbeat{status, n.catalog.HasJoined(), n.incarnation, time.Now().Round(0)}
}
