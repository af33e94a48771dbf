package query

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// selection is selected messages, and the absent coverage that can hide others.
type selection struct {
	probes  []stitch.Probe
	missing []timeline.Missing
}

func (s *selection) addSelection(part selection) {
	s.probes = append(s.probes, part.probes...)
	s.missing = append(s.missing, part.missing...)
}

// selectionLimit counts selected messages. It is safe for concurrent use.
type selectionLimit struct {
	maxCount int
	count    atomic.Int64
}

// addMessages returns a Refusal once the messages exceed the limit.
func (l *selectionLimit) addMessages(count int) error {
	if l.count.Add(int64(count)) > int64(l.maxCount) {
		return Refusef("the query selects more than %d messages; narrow the window or add a filter", l.maxCount)
	}
	return nil
}

// selectMessages returns a Refusal as soon as more than maxCount messages are selected. workers may be nil.
func (s *Session) selectMessages(ctx context.Context, plan *Plan, list scanList, maxCount int,
	workers *spread) (selection, error) {
	scans, err := s.filterScans(ctx, plan, list.scans)
	if err != nil {
		return selection{}, err
	}
	groups := workers.groupScans(scans)
	limit := &selectionLimit{maxCount: maxCount}
	parts := make([]selection, len(groups))
	err = schedule.RunAll(ctx, len(groups), maxConcurrentScans, func(ctx context.Context, index int) (err error) {
		if selected, found := workers.selectRemotely(ctx, plan, groups[index]); found {
			parts[index] = selected
			return limit.addMessages(len(selected.probes))
		}
		parts[index], err = s.newLoader(ctx).runScans(plan, groups[index], limit)
		return err
	})
	whole := selection{missing: list.skipped}
	for _, part := range parts {
		whole.addSelection(part)
	}
	if err != nil {
		return whole, err
	}
	signs, err := s.consultWitnesses(ctx, plan)
	whole.addSelection(selection{missing: signs})
	return whole, err
}

// runScans performs each of scans in a task.
func (l tileLoader) runScans(plan *Plan, scans []scan, limit *selectionLimit) (whole selection, err error) {
	parts := make([]selection, len(scans))
	err = l.runTasks(l.ctx, len(scans), maxConcurrentJobTasks, func(ctx context.Context, index int) error {
		next := scans[index]
		reader := l.withContext(ctx).newHostReader(next.host)
		for tile := timeline.TileAt(next.span.Start); tile.Range().Start < next.span.End; tile++ {
			probes, err := reader.selectInTile(plan, tile)
			if err := l.ignoreUnneededBadFile(ctx, plan, scan{next.host, tile.Range()}, err); err != nil {
				return err
			}
			if err := limit.addMessages(len(probes)); err != nil {
				return err
			}
			parts[index].probes = append(parts[index].probes, probes...)
		}
		parts[index].missing = reader.missing
		return nil
	})
	for _, part := range parts {
		whole.addSelection(part)
	}
	return whole, err
}

// selectInTile returns the selected messages of tile. In a query of all hosts, a tile that its tap excludes has none,
// and makes the answer depend on no coverage. That test is cheaper than an observation, but costlier than a delta.
func (r *hostReader) selectInTile(plan *Plan, tile timeline.Tile) (probes []stitch.Probe, err error) {
	if r.engine.records == nil {
		if isExcluded, err := r.excludeByTap(plan, tile); isExcluded || err != nil {
			return nil, err
		}
		return r.selectObserved(plan, tile)
	}
	missingCount := len(r.missing)
	probes, err = r.selectObserved(plan, tile)
	if err != nil || len(probes) > 0 || len(r.missing) == missingCount {
		return probes, err
	}
	isExcluded, err := r.excludeByTap(plan, tile)
	if isExcluded {
		r.missing = r.missing[:missingCount]
	}
	return nil, err
}

func (r *hostReader) excludeByTap(plan *Plan, tile timeline.Tile) (isExcluded bool, err error) {
	filter := plan.filter
	if len(plan.hosts) == 1 || filter.component == deployment.UnknownComponent && filter.messageType == wire.UnknownType {
		return false, nil // nearly every tile has a match, or a call that may be unanswered
	}
	canMatch := func(event *wire.Event) bool {
		return (!filter.failures || event.Failure || event.Kind == wire.KindCall) &&
			filter.canMatchContent(filter.widenComponent(r.host, &event.Message))
	}
	return r.engine.observer.ExcludeByTap(r.tileLoader, r.host, plan.window.Intersect(tile.Range()), canMatch,
		filter.matchesCalls)
}

// selectObserved is selectInTile by the delta or the observation.
func (r *hostReader) selectObserved(plan *Plan, tile timeline.Tile) (probes []stitch.Probe, err error) {
	if plan.locator == nil {
		isPossible, tapMissing, err := r.engine.observer.ScreenTile(r.tileLoader, r.host,
			plan.window.Intersect(tile.Range()), plan.filter.screen)
		// Screening looks at the replies to all calls of the tile, which the window may not need to await.
		if _, isPending := errors.AsType[*PendingError](err); !isPending && (err != nil || !isPossible) {
			r.addTapMissing(tapMissing, plan)
			return nil, err
		}
	}
	observation, err := r.loadObservation(tile)
	if err != nil {
		return nil, err
	}
	events := sliceEvents(observation.Events, plan.window)
	for index := range events {
		if isSelected, err := r.isSelected(plan, &events[index]); err != nil {
			return nil, err
		} else if isSelected {
			probes = append(probes, stitch.NewProbe(r.host, &events[index]))
		}
	}
	r.addTapMissing(observation.TapMissing, plan)
	if len(observation.Awaited) > 0 && plan.filter.needsCoverage(r.host) {
		r.missing = append(r.missing, observation.Awaited...) // the tile may later be classified as not understood
	}
	if plan.locator != nil && len(probes) == 0 { // only a peer's tap may hold the message
		r.addMissing(observation.Missing, false)
	}
	return probes, nil
}

func (r *hostReader) addTapMissing(missing []timeline.Missing, plan *Plan) {
	for _, absent := range missing {
		if absent.Overlaps(plan.window) && (observe.ConcernsAllHosts(absent) || plan.filter.needsCoverage(r.host)) {
			absent.Range = absent.Intersect(plan.window)
			r.missing = append(r.missing, absent)
		}
	}
}

func (r *hostReader) isSelected(plan *Plan, event *wire.Event) (bool, error) {
	if plan.locator != nil {
		return (event.Origin != wire.Lost || event.LostFailure != 0) && stitch.NewLocator(plan.locator.Host, &event.Message) == *plan.locator, nil
	}
	filter := plan.filter
	message := filter.widenType(filter.widenComponent(r.host, &event.Message))
	isLostFailure := event.LostFailure != 0 && filter.screen.Failures
	if isLostFailure {
		message = new(*message)
		message.Type, message.Failure = event.GetLostFailureType(), true
		if event.Kind != wire.KindReply && filter.needsFieldsOf(message) {
			r.addMissing([]timeline.Missing{r.engine.site.DescribeLostFailure(r.host, event)}, false)
		}
	}
	switch {
	case event.Origin != wire.Captured && !event.IsPartlyCaptured && !isLostFailure || !filter.canMatchContent(message):
		return false, nil
	case filter.failures && !message.Failure && !event.IsConnectionAttempt():
		if event.Kind != wire.KindCall || !filter.MatchContent(message, nil) {
			return false, nil
		}
		return r.mayLackReply(event)
	case filter.MatchContent(message, nil):
		return true, nil
	case event.Call == nil:
		return false, r.requireCall(event)
	}
	call, err := r.findEvent(stitch.Probe{ID: event.Call.ID, Time: event.Call.Time, Outbound: !event.Outbound}, true)
	return call != nil && filter.MatchContent(message, &call.Message), err
}

// requireCall names the absent coverage that may hold the call of reply, which was not found.
func (r *hostReader) requireCall(reply *wire.Event) error {
	observation, err := r.loadObservation(timeline.TileAt(reply.Time))
	if err == nil {
		r.requireEarlier(slices.Concat(observation.Missing, observation.OptionalMissing), reply.Time)
	}
	return err
}
