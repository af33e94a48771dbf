package archive

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/engine/query"
)

const deleterCount = 8

// expirePeriods expires the periods whose last addition is older than the retention, by the median of at least two clocks. It waits for
// the unreadable backups that may hold them, and for the unreadable objects whose time may be held.
func (s *Service) expirePeriods(ctx context.Context) (failure error) {
	clocks := s.cluster.ListClocks()
	state := s.cluster.GetState()
	if len(clocks) < 2 || state.GetArchive().MayLackHolds() {
		return nil
	}
	now, _ := membership.FindMedians(clocks)
	periods := state.GetArchive().Periods
	previous := s.sweptSizes
	s.sweptSizes = map[catalog.PeriodVersion]int64{}
	for _, start := range slices.Sorted(maps.Keys(periods)) {
		if periods[start].ArchivedAt >= now.Add(-s.Retention).Unix() || slices.Contains(state.Archive.Unscanned[state.ClusterID], start) {
			continue
		}
		version := catalog.PeriodVersion{Start: start, Index: periods[start].Index}
		if size, err := s.expirePeriod(ctx, version, previous[version]); err == nil {
			s.sweptSizes[version] = size
		} else if failure = cmp.Or(failure, err); s.checkLocation(ctx, state) != nil {
			break // an outage, and not a fault of this period
		}
	}
	return failure
}

// expirePeriod expires what no hold keeps of a period, and deletes the objects that are then without archived time. It returns the length
// of the time that remains. If that equals sweptSize, no object has become obsolete.
func (s *Service) expirePeriod(ctx context.Context, version catalog.PeriodVersion, sweptSize int64) (size int64, err error) {
	state, span := s.cluster.GetState(), catalog.GetPeriod(version.Start)
	for name := range state.Hosts {
		if len(state.ListArchiveExpiring(name, span)) > 0 {
			if state, err = s.proposeUpdate(ctx, catalog.ArchiveUpdate{Expire: &version}); err != nil {
				return 0, err
			}
			break
		}
	}
	if _, size = listArchived(state, span); size > 0 && size == sweptSize {
		return size, nil
	}
	// The listing precedes the state, so an addition of a listed object shows in the state's Period.Index, unless it is in progress.
	// Its time then fails the verification before its eviction, and is archived again.
	directory := getPeriodDirectory(state.ClusterID, version.Start)
	names, err := s.listNames(ctx, directory)
	if err == nil {
		state, err = s.cluster.SyncState(ctx)
	}
	if err != nil || state.GetArchive().Periods[version.Start].Index != version.Index {
		return 0, err
	}
	archived, size := listArchived(state, span)
	var group errgroup.Group
	group.SetLimit(deleterCount)
	for _, name := range names {
		if listed, isValid := parseObjectName(directory, name); size == 0 || isValid && !slices.ContainsFunc(archived[listed.host], listed.Overlaps) {
			group.Go(func() error { return s.deleteObject(ctx, path.Join(directory, name)) })
		}
	}
	if err = group.Wait(); err == nil && size == 0 {
		_, err = s.proposeUpdate(ctx, catalog.ArchiveUpdate{Forget: &version})
	}
	return size, err
}

// listArchived returns the archived time in span by host, and its total length. query.SiteName has that of all hosts.
func listArchived(state *catalog.State, span timeline.Range) (archived map[store.HostKey][]timeline.Range, size int64) {
	archived = map[store.HostKey][]timeline.Range{}
	var site []timeline.Range
	for name, host := range state.Hosts {
		for _, part := range host.ClipArchive(span).Archived {
			archived[store.HashHost(name)] = append(archived[store.HashHost(name)], part)
			site, size = append(site, part), size+part.End-part.Start
		}
	}
	archived[store.HashHost(query.SiteName)] = timeline.MergeRanges(site)
	return archived, size
}
