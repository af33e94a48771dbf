package repair

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
)

// FindPath is the route of ServeFind.
const FindPath = "/peer/v1/find"

// maxBatchesInFlight lets one batch travel while the target syncs another.
const maxBatchesInFlight = 2

// For queryPresence after a query, batches travel one at a time, each followed by a pause of pauseFactor times its
// duration. Whatever limits the repair, the network or the target's disk, then has capacity left for queries.
const (
	queryPresence = 2 * time.Second
	pauseFactor   = 2
	maxPause      = time.Second
)

// recheckedKeyCount is how many keys of the other holders are sent after one check.
const recheckedKeyCount = 512

// transfer is the copies that one collector lacks. Every holder notices that at about the same time, so they split the
// work: own is this collector's part, and shared that of the others.
type transfer struct {
	own         []store.Key
	shared      []sharedKey
	usesReserve bool // of the space for ingest
}

type sharedKey struct {
	store.Key
	sender api.Member
}

// runTransfer sends its own part, and then whatever a holder that has stopped repairing has not sent. Sending the part of any
// other would take the target's link twice, so the result is then awaitsSender.
func (s *Service) runTransfer(ctx context.Context, member api.Member, planned transfer) (remaining shortage, err error) {
	if err := s.sendCopies(ctx, member, planned.own, planned.usesReserve); err != nil {
		return remaining, err
	}
	var abandoned []store.Key
	for _, next := range planned.shared {
		if s.isOtherSender(next.sender) {
			remaining = awaitsSender
		} else {
			abandoned = append(abandoned, next.Key)
		}
	}
	return remaining, s.sendAbsent(ctx, member, abandoned, planned.usesReserve)
}

// sendAbsent is sendCopies for those of allKeys that member lacks.
func (s *Service) sendAbsent(ctx context.Context, member api.Member, allKeys []store.Key, usesReserve bool) error {
	for keys := range slices.Chunk(allKeys, recheckedKeyCount) {
		found, err := s.findOnPeer(ctx, member, FindPath, keys)
		if err != nil {
			return err
		}
		var absent []store.Key
		for i, key := range keys {
			if found[i] == NoCopy {
				absent = append(absent, key)
			}
		}
		if err := s.sendCopies(ctx, member, absent, usesReserve); err != nil {
			return err
		}
	}
	return nil
}

// findOnPeer returns the CopyAge of each key on member. path is FindPath, with any parameters.
func (s *Service) findOnPeer(ctx context.Context, member api.Member, path string, keys []store.Key) ([]CopyAge, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	var body []byte
	for _, key := range keys {
		body = store.AppendKey(body, key)
	}
	ctx, cancel := s.cluster.BindToDisk(ctx, member, replica.TransferTimeout)
	defer cancel()
	found, err := s.cluster.GetBulkClient(member).Call(ctx, http.MethodPost, path, body)
	if err == nil && len(found) != len(keys) {
		err = fmt.Errorf("collector %s returned %d results for %d keys", member.Address, len(found), len(keys))
	}
	return found, err
}

// ServeFind responds with the CopyAge of each key of the request.
func (s *Service) ServeFind(w http.ResponseWriter, r *http.Request) error {
	body, err := api.ReadBody(w, r, maxCheckedKeys*store.KeySize)
	if err != nil {
		return err
	}
	keys := make([]store.Key, len(body)/store.KeySize)
	for i := range keys {
		keys[i] = store.DecodeKey(body[i*store.KeySize:])
	}
	// The marks are read first: they end only after the deletion.
	markedKeys := s.markedKeys.Load()
	entries, err := s.replica.Find(keys)
	if err != nil {
		return err
	}
	if markedKeys != nil && r.URL.Query().Has(stayingParameter) {
		maps.DeleteFunc(entries, func(key store.Key, _ store.Entry) bool { return (*markedKeys)[key] })
	}
	cutoff, parseErr := strconv.ParseInt(r.URL.Query().Get(cutoffParameter), 10, 64)
	response := make([]CopyAge, len(keys))
	for i, key := range keys {
		if entry, found := entries[key]; found && parseErr == nil {
			response[i] = s.classifyCopy(entry, cutoff)
		} else if found {
			response[i] = UnknownAge
		}
	}
	api.WriteBytes(w, response)
	return nil
}

// findEntries returns the entries of those keys that are stored, in their order.
func (s *Service) findEntries(keys []store.Key) (entries []store.Entry, err error) {
	found, err := s.replica.Find(keys)
	for _, key := range keys {
		if entry, exists := found[key]; exists {
			entries = append(entries, entry)
		}
	}
	return entries, err
}

// sendCopies stores the segments of keys, and their derived records, on member.
func (s *Service) sendCopies(ctx context.Context, member api.Member, keys []store.Key, usesReserve bool) error {
	entries, err := s.findEntries(keys)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchesInFlight)
	readErr := s.replica.ReadBatches(entries, func(records []store.Record) error {
		if s.scheduler.GetTimeSinceQuery() > queryPresence {
			group.Go(func() error { return s.sendBatch(ctx, member, records, usesReserve) })
			return ctx.Err()
		}
		start := time.Now()
		err := s.sendBatch(ctx, member, records, usesReserve)
		wait.Sleep(ctx, min(pauseFactor*time.Since(start), maxPause))
		return cmp.Or(err, ctx.Err())
	})
	return cmp.Or(group.Wait(), readErr)
}

func (s *Service) sendBatch(ctx context.Context, member api.Member, records []store.Record, usesReserve bool) error {
	send := s.replica.SendSpareCopies
	if usesReserve {
		send = s.replica.SendCopies
	}
	err := send(ctx, member, records)
	if err == nil {
		s.derived.CopyRecords(ctx, member, records)
	}
	return err
}
