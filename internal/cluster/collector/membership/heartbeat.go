package membership

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
)

// HeartbeatPath is the route of ServeHeartbeat. Heartbeats carry the protocol version, so their format never changes.
const HeartbeatPath = "/peer/v1/heartbeat"

const (
	heartbeatInterval = 200 * time.Millisecond
	// maxSilentTickCount is the number of heartbeat intervals without a heartbeat that a collector may take.
	// Counting intervals instead of time keeps a collector that was itself paused from marking its peers down.
	maxSilentTickCount = 4
	heartbeatTimeout   = maxSilentTickCount * heartbeatInterval
	// suspectSilence is the time without a heartbeat after which reads and tasks prefer other collectors.
	suspectSilence = heartbeatInterval * 7 / 4
	// unreachableDelay is the downtime after which a collector tells a member that it cannot connect to it.
	unreachableDelay = 2 * time.Second
	// Every paddingPeriod-th heartbeat follows paddingSize bytes of white space, which exceed a jumbo frame. A link that loses only
	// large packets then stops the heartbeats too.
	paddingPeriod, paddingSize = 5, 9216
)

var padding = bytes.Repeat([]byte{' '}, paddingSize)

// Heartbeat is a collector's report on itself.
type Heartbeat struct {
	Status      api.CollectorStatus `json:"status"`
	Joined      bool                `json:"joined"`
	Incarnation string              `json:"incarnation"`
	Time        time.Time           `json:"time"`
	Protocol    int                 `json:"protocol"` // api.ProtocolVersion; version 1 sends none
	// DepartureIndex is that of its catalog.State.
	DepartureIndex uint64 `json:"departure_index,omitempty"`
	// IsIsolated says that its catalog is not current, or that it cannot connect to most voters, so its tasks would fail.
	IsIsolated bool `json:"isolated,omitempty"`
	// Unreachable lists the ids of the members that have been down for unreachableDelay.
	Unreachable []string   `json:"unreachable,omitempty"`
	Loss        LossReport `json:"loss,omitzero"`
	// SoleZone, in a cluster with a tiebreaker, is the zone of all collectors that take its writes, or "" if they are in several.
	SoleZone string `json:"sole_zone,omitempty"`
	ZoneRepair
	// Capacity is about the bytes that its segments may take, or 0 if that is unknown.
	Capacity int64 `json:"capacity,omitempty"`
	// RecountRequests counts the calls of Cluster.RequestRecount.
	RecountRequests uint64 `json:"recount_requests,omitempty"`
}

// monitorPeers is the collector's only failure detector. It runs monitorPeer for each member of the roster.
func (c *Cluster) monitorPeers(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	for running := true; running; running = wait.SleepUntilTick(ctx, heartbeatInterval) {
		for _, member := range c.GetState().ListReplicas() {
			if _, exists := c.peers.byID.Load(member.ID); !exists {
				c.peers.byID.Store(member.ID, Peer{lossSigns: make(chan struct{}, 1)})
				loops.Go(func() { c.monitorPeer(ctx, member.ID) })
			}
		}
		c.updateLossyMember()
		c.updateWeights()
	}
}

func (c *Cluster) monitorPeer(ctx context.Context, id string) {
	defer c.peers.byID.Delete(id)
	defer c.Health.DeletePeers(func(member api.Member) bool { return member.ID == id })
	ctx, cancel := context.WithCancel(ctx)
	var probing sync.WaitGroup
	defer probing.Wait()
	defer cancel()
	probing.Go(func() { c.probeLink(ctx, id) })
	for running := true; running; running = wait.SleepUntilTick(ctx, heartbeatInterval) {
		member, found := c.GetState().FindMember(id)
		if !found {
			return
		} else if id == c.Self().ID {
			c.recordHeartbeat(member, c.DescribeSelf(), "")
		} else if err := c.receiveHeartbeats(ctx, member); err != nil && ctx.Err() == nil {
			c.recordFailure(member, err)
		}
	}
}

// receiveHeartbeats records the heartbeats of one response, until it ends or member changes in the roster.
func (c *Cluster) receiveHeartbeats(ctx context.Context, member api.Member) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var silentTickCount atomic.Int32
	if c.IsDown(member) { // a collector that is only slow must not stay down until its copies are replaced
		silentTickCount.Store(-maxSilentTickCount)
	}
	go func() {
		for wait.SleepUntilTick(ctx, heartbeatInterval) && silentTickCount.Add(1) <= maxSilentTickCount {
		}
		cancel(context.DeadlineExceeded)
	}()
	response, err := c.heartbeatClient.ForMember(member).Send(ctx, http.MethodGet, HeartbeatPath+"?follow", nil)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer response.Body.Close()
	var serial string
	if response.TLS != nil {
		serial = credentials.GetSerial(response.TLS.PeerCertificates[0])
	}
	for lines, current := bufio.NewScanner(response.Body), member; current == member; current, _ = c.GetState().FindMember(member.ID) {
		if !lines.Scan() {
			return cmp.Or(context.Cause(ctx), lines.Err())
		}
		var report Heartbeat
		if err := json.Unmarshal(bytes.TrimPrefix(lines.Bytes(), padding), &report); err != nil {
			return cmp.Or(context.Cause(ctx), lines.Err(), err)
		}
		if err := c.checkCertificate(serial); err != nil {
			return err
		}
		silentTickCount.Store(0)
		c.recordHeartbeat(member, report, serial)
	}
	return nil
}

func (c *Cluster) recordHeartbeat(member api.Member, report Heartbeat, serial string) {
	previous := c.GetPeer(member.ID)
	state := Peer{Heartbeat: report, serial: serial, lossSigns: previous.lossSigns, receivedAt: time.Now(), transitTime: time.Since(report.Time)}
	if !previous.IsDown() && !previous.receivedAt.IsZero() && !c.IsSelf(member) {
		// Only a rise of the transit time counts, so neither the heartbeats that queue behind a lost one, nor a pause of their sender do.
		c.Health.RecordTransmission(member, 1, state.transitTime-previous.transitTime > retransmissionDelay)
	}
	if report.Status.CatalogError != "" {
		state.catalogErrorSince = cmp.Or(previous.catalogErrorSince, state.receivedAt)
	}
	if c.IsSelf(member) && !previous.receivedAt.IsZero() && state.receivedAt.Sub(previous.receivedAt) > longPause {
		c.peers.resumedAt.Store(new(state.receivedAt))
	}
	if previous.IsDown() {
		c.Logger.Info("collector is up", "id", member.ID, "address", member.Address)
		for _, endpoint := range c.endpoints {
			endpoint.Reconnect(member)
		}
	} else if previous.isSuspect() && !c.IsSelf(member) {
		c.peers.suspicionCount.Add(1)
	}
	c.peers.byID.Store(member.ID, state)
	if report.Incarnation != previous.Incarnation || c.Health.GetLossScore(member) > 0 {
		state.startProbes()
	}
	if report.Loss != previous.Loss {
		c.updateLossyMember()
	}
	if previous.RefusesWrites() && !state.RefusesWrites() {
		c.peers.recoveryCount.Add(1)
	}
}

func (c *Cluster) recordFailure(member api.Member, err error) {
	state := c.GetPeer(member.ID)
	if !state.IsDown() {
		c.Logger.Warn("collector is down", "id", member.ID, "address", member.Address, "error", err)
		state.downSince = time.Now()
		c.peers.suspicionCount.Add(1)
	}
	failure, isNetworkError := errors.AsType[net.Error](err) // a dial has three kinds of timeout
	state.HasTimedOut = isNetworkError && failure.Timeout()
	c.peers.byID.Store(member.ID, state)
}

// FetchHeartbeat asks member for its current heartbeat.
func (c *Cluster) FetchHeartbeat(ctx context.Context, member api.Member) (report Heartbeat, err error) {
	if c.IsSelf(member) {
		return c.DescribeSelf(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, heartbeatTimeout)
	defer cancel()
	err = c.controlClient.ForMember(member).CallJSON(ctx, http.MethodGet, HeartbeatPath, nil, &report)
	return report, err
}

// ServeHeartbeat responds with a heartbeat, and with the parameter follow, with another in each interval.
func (c *Cluster) ServeHeartbeat(w http.ResponseWriter, r *http.Request) error {
	if !r.URL.Query().Has("follow") {
		api.WriteJSON(w, c.DescribeSelf())
		return nil
	}
	controller := http.NewResponseController(w)
	err := errors.Join(controller.SetReadDeadline(time.Time{}), controller.SetWriteDeadline(time.Time{}))
	for count := 0; err == nil && (count == 0 || wait.SleepUntilTick(r.Context(), heartbeatInterval)); count++ {
		if count%paddingPeriod == 0 {
			_, _ = w.Write(padding) // the next write fails too
		}
		_, err = w.Write(c.encodeHeartbeat())
		err = errors.Join(err, controller.Flush())
	}
	return nil // the response has begun
}

// encodedHeartbeat is the line that all streams send at one tick.
type encodedHeartbeat struct {
	mutex     wait.RWMutex // DescribeSelf may wait for a disk
	line      []byte
	createdAt time.Time
}

func (c *Cluster) encodeHeartbeat() []byte {
	latest := &c.latestHeartbeat
	latest.mutex.Lock()
	defer latest.mutex.Unlock()
	if time.Since(latest.createdAt) > conditionInterval {
		latest.createdAt = time.Now()
		line, _ := json.Marshal(c.DescribeSelf()) // it has only finite numbers
		latest.line = append(line, '\n')
	}
	return latest.line
}

// DescribeSelf returns this collector's current heartbeat.
func (c *Cluster) DescribeSelf() Heartbeat {
	status := c.DescribeStorage()
	status.Member = c.Self()
	status.Leader = c.IsLeader()
	if err := c.GetDiskError(); err != nil {
		status.CatalogError = err.Error()
	}
	switch {
	case c.GetState().IsDraining(status.ID):
		status.State = api.CollectorDraining
	case status.State != api.CollectorReady:
	case status.CatalogError != "":
		status.State = api.CollectorCatalogError
	case !c.IsCurrent():
		status.State = api.CollectorNotReady
	case c.isLossy(status.ID):
		status.State = api.CollectorPacketLoss
	}
	var unreachable []string
	state := c.GetState()
	soleZone := ""
	if len(state.Tiebreakers) > 0 {
		soleZone = c.findSoleZone(state)
	}
	for _, member := range state.ListReplicas() {
		if c.GetPeer(member.ID).GetDowntime() > unreachableDelay {
			unreachable = append(unreachable, member.ID)
		}
	}
	upCount, voterCount := c.countVoters()
	return Heartbeat{
		Unreachable:     unreachable,
		Loss:            c.findLossyLink(state.Roster.Members),
		SoleZone:        soleZone,
		ZoneRepair:      *cmp.Or(c.peers.zoneRepair.Load(), &ZoneRepair{}),
		Capacity:        c.peers.capacity.Load(),
		RecountRequests: c.peers.recountRequests.Load(),
		DepartureIndex:  c.GetState().DepartureIndex,
		IsIsolated:      !c.IsCurrent() || status.CatalogError != "" || 2*upCount < voterCount,
		Status:          status,
		Joined:          c.HasJoined(),
		Incarnation:     c.incarnation,
		Time:            time.Now().Round(0),
		Protocol:        api.ProtocolVersion,
	}
}
