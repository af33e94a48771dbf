package collector

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

const (
	// A write also goes to a spare collector after spareDelay, plus spareDelayPerByte for each byte
	// of the uploads in progress.
	spareDelay        = 250 * time.Millisecond
	spareDelayPerByte = 10 * time.Nanosecond
	// spareCount bounds the extra copies, and so the extra load when every collector is slow.
	spareCount       = 2
	replicateTimeout = 10 * time.Second
)

var errSkipped = errors.New("collector is down")

// replicationLink has connections of its own, so that queries never delay a copy.
type replicationLink struct {
	*rpc.Endpoint
	session *rpc.Session
}

func (n *Node) newReplicationLink(client *api.Client) replicationLink {
	const serviceName = "replicate"
	endpoint := rpc.NewEndpoint(client, replicatePath)
	endpoint.RegisterService(serviceName, rpc.NewService(n.storeReplica))
	return replicationLink{endpoint, endpoint.NewSession(context.Background(), serviceName, nil)}
}

// replicate writes segments to three collectors and returns once two have synced them.
// The third write continues in the background.
func (n *Node) replicate(ctx context.Context, header replicaHeader, segments []parsedSegment) ([]api.Outcome, error) {
	if len(segments) == 0 {
		return nil, nil
	}
	acknowledgement, failure := make(chan []api.Outcome, 1), make(chan error, 1)
	go func() {
		if err := n.writeCopies(context.WithoutCancel(ctx), header, segments, acknowledgement); err != nil {
			failure <- err
		}
	}()
	select {
	case outcomes := <-acknowledgement:
		return outcomes, nil
	case err := <-failure:
		return nil, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// writeCopies sends the outcomes to acknowledgement after the second copy, or returns an error.
func (n *Node) writeCopies(ctx context.Context, header replicaHeader, segments []parsedSegment, acknowledgement chan<- []api.Outcome) error {
	ctx, cancel := context.WithTimeout(ctx, replicateTimeout)
	defer cancel()
	request, err := encodeReplica(header, segments)
	if err != nil {
		return err
	}
	targets := n.rankWriteTargets(segments[0].header.Host, timeline.SlotAt(segments[0].Start))
	initialCount := placement.CopyCount
	if len(targets) >= initialCount && n.peers.isDown(targets[initialCount-1]) {
		initialCount = placement.AcknowledgeCount
	}
	var copyCount atomic.Int32
	var failures []string
	outcomes := slices.Repeat([]api.Outcome{api.Stored}, len(segments))
	start := time.Now()
	delay := n.ingest.latency.GetDelay(spareDelay) + time.Duration(n.ingest.uploads.used.Load())*spareDelayPerByte
	for result := range hedge.Run(ctx, targets, initialCount, delay, func(target api.Member) ([]api.Outcome, error) {
		if copyCount.Load() >= placement.AcknowledgeCount && n.peers.isDown(target) {
			return nil, errSkipped
		}
		return n.writeCopy(ctx, target, header, segments, request)
	}) {
		if result.Err != nil {
			failures = append(failures, fmt.Sprintf("; %s: %v", result.Target.Address, result.Err))
			continue
		}
		for i, outcome := range result.Value {
			if outcome != api.Stored {
				outcomes[i] = outcome
			}
		}
		if !n.isSelf(result.Target) && slices.Index(targets, result.Target) < initialCount && copyCount.Load() < placement.AcknowledgeCount {
			n.ingest.latency.Observe(time.Since(start))
		}
		switch copyCount.Add(1) {
		case placement.AcknowledgeCount:
			acknowledgement <- slices.Clone(outcomes)
		case placement.CopyCount:
			return nil
		}
	}
	if copyCount.Load() >= placement.AcknowledgeCount {
		return nil
	}
	return api.Errorf(http.StatusServiceUnavailable, "an acknowledgement requires %d collectors, but %d of %d stored the segments%s",
		placement.AcknowledgeCount, copyCount.Load(), len(targets), strings.Join(failures, ""))
}

// rankWriteTargets returns distinct collectors in placement order, shedding ones and then down ones last.
func (n *Node) rankWriteTargets(host string, slot timeline.Slot) []api.Member {
	ranked := placement.Rank(n.catalog.GetState().ListStorageMembers(), host, slot)
	ranked = placement.Defer(ranked, func(member api.Member) bool { return n.peers.getPeer(member.ID).isShedding() })
	return placement.Defer(ranked, n.peers.isDown)[:min(len(ranked), placement.CopyCount+spareCount)]
}

func (n *Node) writeCopy(ctx context.Context, target api.Member, header replicaHeader, segments []parsedSegment, request []byte) ([]api.Outcome, error) {
	release, err := n.ingest.getTargetBudget(target.ID).reserve(int64(len(request)), maxTargetBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	if n.isSelf(target) {
		return n.storeUpload(header, segments, true)
	}
	if !header.Report.Backlog { // live segments are small, and those of many agents arrive together
		ctx = rpc.WithBatching(ctx)
	}
	result, err := n.replication.session.Call(ctx, target, request)
	if err == nil && len(result) != len(segments) {
		err = fmt.Errorf("%d outcomes for %d segments", len(result), len(segments))
	}
	return decodeOutcomes(result), err
}

// storeReplica stores a copy of another collector's upload.
func (n *Node) storeReplica(_ context.Context, request []byte) ([]byte, error) {
	header, segments, err := decodeReplica(request)
	if err != nil {
		return nil, err
	}
	release, err := n.ingest.replicas.admitRequest(int64(len(request)), header.Report.Backlog)
	if err != nil {
		return nil, err
	}
	defer release()
	outcomes, err := n.storeUpload(header, segments, false)
	return encodeOutcomes(outcomes), err
}

// storeUpload makes segments durable on this collector, unless a takeover forbids it. An epoch
// that the local catalog does not know yet is accepted: the first collector has checked it.
func (n *Node) storeUpload(header replicaHeader, segments []parsedSegment, isFirst bool) ([]api.Outcome, error) {
	key := store.EpochKey{Host: segments[0].Host, Epoch: segments[0].Epoch}
	lock := n.ingest.getHostLock(key.Host)
	lock.RLock()
	defer lock.RUnlock()
	if host := n.catalog.GetState().Hosts[segments[0].header.Host]; host.Version > header.HostVersion {
		for _, parsed := range segments {
			if ownership := host.GetOwnership(key.Epoch, parsed.Range); host.Fenced || ownership.Contested || !ownership.Owned {
				return nil, api.Errorf(http.StatusServiceUnavailable, "another epoch is taking over host %q", segments[0].header.Host)
			}
		}
	}
	n.ingest.setReport(key, header.Report)
	return n.storeSegments(segments, isFirst)
}

// storeSegments appends those segments that this collector lacks.
func (n *Node) storeSegments(segments []parsedSegment, isFirst bool) ([]api.Outcome, error) {
	if n.catalog.GetState().IsDraining(n.Self().ID) {
		return nil, api.Errorf(http.StatusServiceUnavailable, "collector is being decommissioned")
	}
	outcomes, absent, err := n.compareWithStored(segments)
	if err != nil || len(absent) == 0 {
		return outcomes, err
	}
	records := make([]store.Record, len(absent))
	for i, parsed := range absent {
		records[i] = parsed.Record
	}
	if err := n.appendRecords(records); err != nil {
		return nil, err
	}
	for _, parsed := range absent {
		n.metrics.storedPackets.Add(float64(parsed.header.PacketCount))
		for _, observe := range n.observers {
			observe(parsed.header, isFirst)
		}
	}
	return outcomes, nil
}

func (n *Node) appendRecords(records []store.Record) error {
	start, slowTimer := time.Now(), time.AfterFunc(slowAppendDuration, n.ingest.markSlow)
	partition, err := n.store.Append(records)
	if !slowTimer.Stop() {
		n.ingest.markSlow()
	}
	if errors.Is(err, store.ErrFull) {
		n.ingest.freeBytesAtRefusal.Store(min(n.store.GetUsage().FreeBytes, api.MaxUploadSize))
		return api.Errorf(http.StatusInsufficientStorage, "%v", err)
	} else if err != nil {
		return err
	}
	n.metrics.appendDuration.Observe(time.Since(start).Seconds())
	n.repair.addRecent(partition, records)
	return nil
}

// compareWithStored returns the outcome that each segment has once the absent ones are appended.
// A copy that was received much earlier counts as absent, so that a resent segment is kept for the
// whole retention period.
func (n *Node) compareWithStored(segments []parsedSegment) (outcomes []api.Outcome, absent []parsedSegment, err error) {
	keys := make([]store.Key, len(segments))
	for i, parsed := range segments {
		keys[i] = parsed.Key
	}
	entries, err := n.store.Find(keys)
	outcomes = slices.Repeat([]api.Outcome{api.Stored}, len(segments))
	for i, parsed := range segments {
		switch entry, found := entries[parsed.Key]; {
		case found && entry.Digest != parsed.Digest:
			outcomes[i] = api.Conflict
		case !found || int64(parsed.ReceivedAt)-int64(entry.ReceivedAt) > int64(n.getRetentionMargin().Seconds()):
			absent = append(absent, parsed)
		}
	}
	return outcomes, absent, err
}
