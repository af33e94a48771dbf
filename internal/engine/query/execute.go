package query

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
)

// MaxSelected limits the messages that one query selects, counted once for each tap.
const MaxSelected = 200_000

// The greatest Cost of a small query. A query of one instant scans one or two tiles of every host.
const (
	smallTileCount     = 4096
	smallSelectedCount = 100
	// estimateTolerance is the factor by which an estimated SelectedCount may exceed that, since most sites are
	// quieter.
	estimateTolerance = 10
)

// moderateSelectedCount is the greatest Cost.SelectedCount of a query that is cheap to repeat.
const moderateSelectedCount = 2000

// Work is counted in computed results, of about 0.2 ms each.
const (
	// smallQueryWork is the work after which a query is no longer urgent, whatever its Cost.
	smallQueryWork = 2500
	// derivedTileWork is the work of solving a tile, or of deriving it on another collector.
	derivedTileWork = 20
)

// typicalMessageInterval is the time between two messages at one tap, in a site at full load.
const typicalMessageInterval = int64(400 * time.Microsecond)

// Cost is the size of a query, as far as it is known.
type Cost struct {
	TileCount     int64 // that the selection scans
	SelectedCount int   // an estimate, unless IsSelected
	IsSelected    bool
}

// IsSmall reports whether a query of cost c usually takes milliseconds.
func (c Cost) IsSmall() bool { return c.selectsAtMost(smallSelectedCount) }

// IsModerate reports whether a query of cost c takes well under a second once its tiles are derived.
func (c Cost) IsModerate() bool { return c.selectsAtMost(moderateSelectedCount) }

// selectsAtMost reports whether c has at most smallTileCount tiles and maxCount selected messages.
func (c Cost) selectsAtMost(maxCount int) bool {
	if !c.IsSelected {
		c.SelectedCount /= estimateTolerance
	}
	return c.TileCount <= smallTileCount && c.SelectedCount <= maxCount
}

// Limits bounds one query.
type Limits struct {
	MaxTileCount     int64
	MaxSelectedCount int
	// Admit, if set, is called before the selection and again before the traces are followed. It may wait, and its
	// error ends the query.
	Admit func(ctx context.Context, cost Cost) error
	// OnDemotion, if set, is called when a query that was admitted as small turns out to need much more work, mostly since it
	// lacks records. It must not wait.
	OnDemotion func()
	// DemotesEarly allows a small query only a fifth of its usual work, for a caller that would then refuse it.
	DemotesEarly bool
}

// ExecutePlan returns the complete or partial answer of plan, which has passed the checker. A query beyond a limit ends
// with a *Refusal, and one that awaits data with a *PendingError. Any other error that is not an input.Error or one of
// the source is a defect.
func (s *Session) ExecutePlan(ctx context.Context, plan *Plan, limits Limits) (*trace.Answer, error) {
	if s.workBudget.Store(smallQueryWork); limits.DemotesEarly {
		s.workBudget.Store(smallQueryWork / 5)
	}
	s.onDemotion.Store(&limits.OnDemotion)
	defer s.onDemotion.Store(nil)
	s.isExecuting.Store(true)
	defer s.engine.resources.releaseRestored(&s.restored)
	defer s.isExecuting.Store(false)
	scans, err := s.listScans(ctx, plan, limits.MaxTileCount)
	if err != nil {
		return nil, err
	}
	cost := Cost{TileCount: scans.tileCount}
	if plan.locator == nil && plan.filter.acceptsAll() {
		cost.SelectedCount = int(scans.length / typicalMessageInterval)
	}
	if err := s.admitCost(ctx, limits, cost); err != nil {
		return nil, err
	}
	selected, err := s.selectMessages(ctx, plan, scans, limits.MaxSelectedCount, s.newSpread(plan, cost))
	if err != nil {
		return nil, err
	}
	if plan.locator != nil && len(selected.probes) == 0 {
		if selected, err = s.selectOnOtherHosts(ctx, plan, selected); err != nil {
			return nil, err
		}
	}
	var summary trace.LocalSummary
	if plan.Query.IsLocal {
		if summary, err = s.selectRecovered(ctx, plan, scans.scans, &selected); err != nil {
			return nil, err
		}
	}
	cost.SelectedCount, cost.IsSelected = len(selected.probes), true
	if err := s.admitCost(ctx, limits, cost); err != nil {
		return nil, err
	}
	answer, err := s.buildAnswer(ctx, plan, selected, s.newSpread(plan, cost))
	if err == nil {
		answer.Local = summary
	}
	return answer, err
}

func (s *Session) admitCost(ctx context.Context, limits Limits, cost Cost) error {
	if !cost.IsSmall() {
		s.SetPriority(schedule.LargeQuery)
	}
	if limits.Admit == nil {
		return nil
	}
	return limits.Admit(ctx, cost)
}

// chargeWork demotes the query in progress once it has exhausted its budget.
func (s *Session) chargeWork(amount int64) {
	if remaining := s.workBudget.Add(-amount); remaining <= 0 && remaining+amount > 0 {
		s.demoteQuery()
	}
}

func (s *Session) demoteQuery() {
	s.SetPriority(schedule.LargeQuery)
	if notify := s.onDemotion.Swap(nil); notify != nil && *notify != nil {
		(*notify)()
	}
}

// buildAnswer follows the selected messages to their traces. workers may be nil.
func (s *Session) buildAnswer(ctx context.Context, plan *Plan, selected selection, workers *spread) (*trace.Answer, error) {
	steps := reservation{resources: s.engine.resources}
	defer steps.releaseSteps()
	steps.transferToHold(ctx) // frees those of an earlier attempt
	site, checker := s.engine.site, s.engine.checker
	if plan.Query.IsLocal && len(plan.hosts) == 1 {
		site, checker = site.RestrictToTap(plan.hosts[0]), checker.RestrictToTap(plan.Query.Host)
	}
	stitcher := stitch.New(ctx, site, s, func(count int) error {
		if steps.stepCount > smallQuerySteps {
			s.demoteQuery()
		}
		return steps.addSteps(count)
	})
	stitcher.LooksUpEveryEnd, stitcher.CauseOnly = s.engine.reproducibleReads, plan.Query.CauseOnly
	stitcher.Component, stitcher.Type = plan.filter.component, plan.filter.messageType
	if workers != nil {
		stitcher.SetRemoteSource(workers)
	}
	stitcher.Select(selected.probes...)
	traces, missing, err := stitcher.Finish()
	if err != nil {
		return nil, err
	}
	linkMissing, err := stitcher.ResolveLinks(ctx)
	if err != nil {
		return nil, err
	}
	missing = timeline.NormalizeMissing(slices.Concat(selected.missing, missing, linkMissing))
	answer := &trace.Answer{
		ModelVersion: s.engine.version, Status: trace.Complete, Missing: trace.ConvertMissing(missing),
		Selected: stitcher.ListSelectedFailures(traces), Traces: traces,
	}
	if len(missing) > 0 {
		answer.Status = trace.Partial
	}
	if err := s.runTask(ctx, func(context.Context) error { return checker.CheckAnswer(answer) }); err != nil {
		return nil, err
	}
	steps.transferToHold(ctx)
	return answer, nil
}
