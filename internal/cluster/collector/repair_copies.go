package collector

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

const (
	repairTimeout = 30 * time.Second
	// maxBatchBytes is the size at which a batch of records for repair, scrubbing or a hold ends.
	maxBatchBytes = 2 << 20
	// receiptSize is the size of the time of receipt that precedes the segment in a repair frame.
	receiptSize = 4
)

// copyCensus records which collectors hold one segment, as indexes into those that are up and not draining.
type copyCensus struct {
	key             store.Key
	ranked, holders []int
}

// restoreCopies counts the copies of local segments and sends the missing ones to the best-ranked
// collectors. Copies anywhere count, so adding a collector moves no data. It reports whether every
// segment now has enough copies.
func (n *Node) restoreCopies(ctx context.Context, state *catalog.State, keys []store.Key) (isComplete bool, err error) {
	members := state.ListStorageMembers()
	requiredCount := min(placement.CopyCount, max(len(members), placement.AcknowledgeCount))
	members = slices.DeleteFunc(members, n.peers.isDown)
	censuses := n.newCensuses(members, keys)
	topCount := min(len(members), placement.CopyCount)
	for _, ranks := range [][2]int{{0, topCount}, {topCount, len(members)}} {
		if err := n.countCopies(ctx, members, censuses, ranks[0], ranks[1]); err != nil {
			return false, err
		}
		censuses = slices.DeleteFunc(censuses, func(census *copyCensus) bool { return len(census.holders) >= requiredCount })
	}
	isComplete = true
	transfers := map[api.Member][]store.Key{}
	for _, census := range censuses {
		for _, index := range census.ranked {
			if member := members[index]; len(census.holders) < requiredCount && !slices.Contains(census.holders, index) && !n.peers.getPeer(member.ID).refusesWrites() {
				transfers[member], census.holders = append(transfers[member], census.key), append(census.holders, index)
			}
		}
		isComplete = isComplete && len(census.holders) >= requiredCount
	}
	var group errgroup.Group
	for member, keys := range transfers {
		group.Go(func() error { return n.sendCopies(ctx, member, keys) })
	}
	return isComplete, group.Wait()
}

// newCensuses returns a census of each key that counts only the local copy. The keys of one slot share a ranking.
func (n *Node) newCensuses(members []api.Member, keys []store.Key) []*copyCensus {
	type hostSlot struct {
		host store.HostKey
		slot timeline.Slot
	}
	censuses, rankings := make([]*copyCensus, len(keys)), map[hostSlot][]int{}
	ownIndex := slices.Index(members, n.Self())
	for i, key := range keys {
		group := hostSlot{key.Host, timeline.SlotAt(key.Start)}
		if rankings[group] == nil {
			for _, member := range placement.RankByHash(members, uint64(key.Host), group.slot) {
				rankings[group] = append(rankings[group], slices.Index(members, member))
			}
		}
		censuses[i] = &copyCensus{key: key, ranked: rankings[group], holders: make([]int, 0, placement.CopyCount)}
		if ownIndex >= 0 {
			censuses[i].holders = append(censuses[i].holders, ownIndex)
		}
	}
	return censuses
}

// countCopies asks the collectors at the ranks [firstRank, endRank) of each census whether they hold its segment.
func (n *Node) countCopies(ctx context.Context, members []api.Member, censuses []*copyCensus, firstRank, endRank int) error {
	questions, ownIndex := map[int][]*copyCensus{}, slices.Index(members, n.Self())
	for _, census := range censuses {
		for _, index := range census.ranked[firstRank:endRank] {
			if index != ownIndex {
				questions[index] = append(questions[index], census)
			}
		}
	}
	for result := range hedge.RunAll(ctx, slices.Collect(maps.Keys(questions)), func(index int) ([]byte, error) {
		return n.findOnPeer(ctx, members[index], questions[index])
	}) {
		if result.Err != nil {
			return result.Err
		}
		for i, census := range questions[result.Target] {
			if result.Value[i] != 0 {
				census.holders = append(census.holders, result.Target)
			}
		}
	}
	return ctx.Err()
}

// findOnPeer returns one byte per census, which is not 0 if member holds the segment.
func (n *Node) findOnPeer(ctx context.Context, member api.Member, censuses []*copyCensus) ([]byte, error) {
	if len(censuses) == 0 {
		return nil, nil
	}
	var body []byte
	for _, census := range censuses {
		body = store.AppendKey(body, census.key)
	}
	ctx, cancel := n.bindToPeer(ctx, member, repairTimeout)
	defer cancel()
	found, err := n.PeerClient(member).Call(ctx, http.MethodPost, findPath, body)
	if err == nil && len(found) != len(censuses) {
		err = fmt.Errorf("collector %s returned %d results for %d keys", member.Address, len(found), len(censuses))
	}
	return found, err
}

func (n *Node) serveFind(w http.ResponseWriter, r *http.Request) error {
	body, err := api.ReadBody(w, r, maxCheckedKeys*store.KeySize)
	if err != nil {
		return err
	}
	keys := make([]store.Key, len(body)/store.KeySize)
	for i := range keys {
		keys[i] = store.DecodeKey(body[i*store.KeySize:])
	}
	entries, err := n.store.Find(keys)
	if err != nil {
		return err
	}
	response := make([]byte, len(keys))
	for i, key := range keys {
		if _, found := entries[key]; found {
			response[i] = 1
		}
	}
	api.WriteBytes(w, response)
	return nil
}

func (n *Node) sendCopies(ctx context.Context, member api.Member, keys []store.Key) error {
	found, err := n.store.Find(keys)
	if err != nil {
		return err
	}
	var entries []store.Entry
	for _, key := range keys {
		if entry, exists := found[key]; exists {
			entries = append(entries, entry)
		}
	}
	return n.readBatches(entries, func(records []store.Record) error { return n.sendRecords(ctx, member, records) })
}

// sendRecords stores the Data of records on member, with their times of receipt.
func (n *Node) sendRecords(ctx context.Context, member api.Member, records []store.Record) error {
	frames := make([][]byte, len(records))
	for i, record := range records {
		frames[i] = append(binary.LittleEndian.AppendUint32(nil, record.ReceivedAt), record.Data...)
	}
	ctx, cancel := n.bindToPeer(ctx, member, repairTimeout)
	defer cancel()
	_, err := n.PeerClient(member).Call(ctx, http.MethodPost, repairPath, api.EncodeFrames(frames))
	if err == nil {
		n.metrics.repairedSegments.Add(float64(len(records)))
	}
	return err
}

func (n *Node) serveRepair(w http.ResponseWriter, r *http.Request) error {
	return admitFrames(w, r, &n.ingest.replicas, true, func(frames [][]byte) (err error) {
		segments := make([]parsedSegment, len(frames))
		for i, frame := range frames {
			if len(frame) < receiptSize {
				return input.Errorf("repair frame %d is truncated", i)
			}
			if segments[i], err = parseSegment(frame[receiptSize:], int64(binary.LittleEndian.Uint32(frame))); err != nil {
				return input.Errorf("repair frame %d: %w", i, err)
			}
		}
		_, err = n.storeSegments(segments, false)
		return err
	})
}

// readBatches calls visit with the intact records of entries, in batches that fit in one request.
func (n *Node) readBatches(entries []store.Entry, visit func([]store.Record) error) error {
	for len(entries) > 0 {
		count := 0
		for size := 0; count < min(len(entries), api.MaxUploadSegments) && size < maxBatchBytes; count++ {
			size += int(entries[count].Size)
		}
		records, err := n.store.Read(entries[:count])
		if err == nil && len(records) > 0 {
			err = visit(records)
		}
		if err != nil {
			return err
		}
		entries = entries[count:]
	}
	return nil
}
