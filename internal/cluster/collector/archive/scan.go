package archive

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/segment"
)

// restoreUnlisted adds the time of a cluster's objects that the catalog lacks. It lists every period, but reads only such objects.
// Unless periods is nil, it scans only those. It returns the cluster's catalog.Ancestry.Unscanned.
func (r *restoration) restoreUnlisted(ctx context.Context, clusterID string, periods []int64, disputes catalog.KnownDisputes) (unscanned []int64, _ error) {
	directories, err := r.listNames(ctx, path.Join(segmentDirectory, clusterID))
	if err != nil {
		return nil, err
	}
	state, reader := r.cluster.GetState(), r.newVerificationReader()
	hostNames := replica.IndexHostNames(state)
	unlisted := state.NewFoundObjects(disputes)
	var mutex sync.Mutex
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(verifierCount)
	for _, directory := range directories {
		start, err := time.Parse(periodLayout, directory)
		if err != nil || periods != nil && !slices.Contains(periods, start.UnixNano()) {
			continue
		}
		period, isKnown := state.GetArchive().Periods[start.UnixNano()]
		hasExpired := isKnown && period.ArchivedAt < time.Unix(0, r.now).Add(-r.Retention).Unix()
		if period.Clusters = []string{clusterID}; !isKnown {
			period.ArchivedAt = time.Unix(0, r.now).Unix()
		}
		group.Go(func() error {
			directory := getPeriodDirectory(clusterID, start.UnixNano())
			names, err := r.listNames(groupCtx, directory)
			for _, name := range names {
				source, isValid := parseObjectName(directory, name)
				host := state.Hosts[hostNames[source.host]]
				listed := host.ClipArchive(source.Range).Archived
				if hasExpired { // a hold keeps the whole object
					listed = slices.Concat(listed, host.Expired)
				}
				lacking := timeline.SubtractRanges([]timeline.Range{source.Range}, listed)
				if !isValid || source.host == store.HashHost(query.SiteName) || len(lacking) == 0 {
					continue
				}
				found, err := r.readRanges(groupCtx, reader, source, host, lacking)
				if err != nil && !errors.Is(err, ErrDamaged) {
					return err
				}
				mutex.Lock()
				if errors.Is(err, errMayReturn) {
					unscanned = append(unscanned, start.UnixNano())
				}
				for _, next := range found {
					unlisted.AddFound(next, period)
				}
				mutex.Unlock()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// It is not IsOwn, since an object does not show that its epoch has replaced another.
	err = r.commitBackup(ctx, catalog.Restoration{Backup: unlisted.MakeBackup(), MayBeStored: clusterID == r.state.ClusterID})
	return slices.Compact(slices.Sorted(slices.Values(unscanned))), err
}

// scanObjects scans every period of r.scannedIDs, and the periods that an earlier series could not finish.
func (r *restoration) scanObjects(ctx context.Context) error {
	periodsByID, remaining := map[string][]int64{}, map[string][]int64{}
	maps.Copy(periodsByID, r.ancestry.Unscanned)
	for _, id := range r.scannedIDs {
		periodsByID[id] = nil
	}
	var disputes catalog.KnownDisputes
	if len(periodsByID) > 0 {
		backups, err := r.readAllLatest(ctx)
		if err != nil {
			return err
		}
		disputes = r.cluster.GetState().CollectDisputes(backups)
	}
	for _, id := range slices.Sorted(maps.Keys(periodsByID)) {
		if unscanned, err := r.restoreUnlisted(ctx, id, periodsByID[id], disputes); err != nil {
			return err
		} else if len(unscanned) > 0 {
			remaining[id] = unscanned
		}
	}
	r.ancestry.Unscanned = remaining
	return nil
}

// readRanges returns, by epoch, the time in lacking of the readable segments of source, and the error of readOrClassify.
func (r *restoration) readRanges(ctx context.Context, reader *objectReader, source object, host catalog.Host,
	lacking []timeline.Range) (found []catalog.EpochRanges, _ error) {
	addSegment := func(kind byte, data []byte) {
		header, err := segment.ParseHeader(data)
		if kind != segmentItem || err != nil || header.Uncovered || store.HashHost(header.Host) != source.host {
			return
		}
		index := slices.IndexFunc(found, func(next catalog.EpochRanges) bool { return next.Epoch == header.Epoch })
		if index < 0 {
			index, found = len(found), append(found, catalog.EpochRanges{Host: header.Host, Epoch: header.Epoch})
		}
		found[index].Ranges = append(found[index].Ranges, host.ListUnlisted(header.Epoch, header.Range, lacking)...)
	}
	err := r.readOrClassify(ctx, func() error {
		return reader.visitObject(ctx, source, itemVisitor{
			isNeeded: func(span timeline.Range) bool { return slices.ContainsFunc(lacking, span.Overlaps) }, visitItem: addSegment,
		})
	})
	return found, err
}
