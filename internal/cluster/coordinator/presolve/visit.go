package presolve

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

// maxArrivingDivisor gives the share of all hosts whose backlog postpones a block for as long as it takes.
const maxArrivingDivisor = 32

// stragglerTimeout is how long fewer hosts postpone it after the latest change of their number.
const stragglerTimeout = 10 * time.Second

// The errors that end a visit early.
var (
	errCoverageChanged = errors.New("the coverage of the block has changed, as during an import")
	errBacklogArriving = errors.New("agents are delivering their backlog of the block")
)

// visit is one attempt at a block.
type visit struct {
	*Presolver
	*block
	span                     timeline.Range // the block's, or a start of it
	snapshot                 *snapshot
	hasDerived, isUnfinished atomic.Bool
	isPostponed              bool
	isDemanded               bool                       // see completeDemandedDeltas
	hasDeferred              bool                       // the decisions of the deltas that it has derived
	hasBacklog               [slotsPerBlock]atomic.Bool // by slot: some host has yet to deliver it
}

// cutBeforeBacklog ends the span of v one slot before the first with a backlog, since a slot reads into the next.
func (v *visit) cutBeforeBacklog() {
	for index := range slotsPerBlock {
		if v.hasBacklog[index].Load() {
			v.span.End = min(v.span.End, v.span.Start+int64(max(index-1, 0))*timeline.SlotLength)
		}
	}
}

// hostPlan is the records that a visit derives for one host.
type hostPlan struct {
	host     deployment.HostIndex
	isAbsent [query.ColumnCount][slotsPerBlock]atomic.Bool
	// The fields below are set by sweepHosts. stepTime is how long its latest tile took.
	isHot    bool
	stepTime time.Duration
}

func (p *hostPlan) lacksColumn(column query.Column) bool {
	for index := range slotsPerBlock {
		if p.isAbsent[column][index].Load() {
			return true
		}
	}
	return false
}

// visitEngine derives the absent records of the slots to which engine applies.
func (v *visit) visitEngine(ctx context.Context, engine *query.Engine) {
	session := v.snapshot.getSession(engine, schedule.Backlog, 0)
	plans, arrivingCount, err := v.planHosts(ctx, session)
	if arrivingCount != v.arrivingCount {
		v.arrivingCount = arrivingCount
		v.arrivalChangedAt = time.Now()
	}
	// A backlog outdates the records of all its host's peers when it arrives.
	if errors.Is(err, errBacklogArriving) || arrivingCount > 0 && time.Since(v.arrivalChangedAt) < stragglerTimeout {
		v.isPostponed = true
		v.isUnfinished.Store(true)
		v.cutBeforeBacklog()
		plans, _, err = v.planHosts(ctx, session)
	}
	if err == nil {
		err = v.derivePlans(ctx, session, plans)
	}
	if err == nil {
		v.visitFailureIndexes(ctx, session)
	}
	// A hole can close without a change of the signature.
	if err != nil || session.CountHoles() > 0 {
		v.isUnfinished.Store(true)
	}
}

// checkCoverage returns an error if the visit should end.
func (v *visit) checkCoverage(ctx context.Context) error {
	if v.cluster.CoverageGeneration() != v.generation &&
		v.cluster.GetCoverageVersion(v.block.span.Widen(blockMargin)) != v.version {
		return errCoverageChanged
	}
	return context.Cause(ctx)
}

// planHosts returns a plan for each host, and the number of running agents that have a backlog in the span. It returns
// errBacklogArriving as soon as those are many.
func (v *visit) planHosts(ctx context.Context, session *query.Session) ([]hostPlan, int64, error) {
	if v.span.IsEmpty() {
		return nil, 0, nil
	}
	hosts := session.Engine().Model().Deployment.Hosts
	plans := make([]hostPlan, len(hosts))
	var arrivingCount atomic.Int64
	err := schedule.RunAll(ctx, len(hosts), tasksPerCore*session.Engine().Scheduler().CoreCount(),
		func(ctx context.Context, index int) error {
			plans[index].host = deployment.HostIndex(index)
			hasBacklog := hosts[index].IsCaptured() && v.planHost(ctx, session, &plans[index])
			if hasBacklog && arrivingCount.Add(1) > int64(1+len(hosts)/maxArrivingDivisor) {
				return errBacklogArriving
			}
			return v.checkCoverage(ctx)
		})
	return plans, arrivingCount.Load(), err
}

// planHost fills in plan, and reports whether it has left out a slot that a running agent has yet to deliver.
func (v *visit) planHost(ctx context.Context, session *query.Session, plan *hostPlan) (hasBacklog bool) {
	engine := session.Engine()
	name := engine.Model().Deployment.Hosts[plan.host].Name
	var stored [query.ColumnCount][]timeline.Range
	if v.isTrusted {
		for column := range query.ColumnCount {
			stored[column] = v.cluster.ListRecords(name, v.span, engine.GetVariant(column))
		}
	}
	pending := v.snapshot.listPending(name)
	isRunning := slices.ContainsFunc(pending, func(next api.PendingRange) bool { return !next.IsSilent() })
	for _, covered := range v.listCovered(ctx, name, pending) {
		for slot := timeline.SlotAt(covered.Start); slot.Range().Start < covered.End; slot++ {
			absent := v.listAbsentColumns(ctx, session, plan.host, slot, stored)
			if len(absent) == 0 {
				continue
			}
			index := slot - timeline.SlotAt(v.span.Start)
			holeEnd, reason := v.findHoleEnd(ctx, name, slot, covered.End)
			if holeEnd >= min(slot.Range().End, covered.End) {
				v.isUnfinished.Store(true)
				if isRunning && reason == timeline.NotFlushed {
					hasBacklog = true
					v.hasBacklog[index].Store(true)
				}
				slot = max(slot, timeline.SlotAt(holeEnd)-1)
				continue
			}
			for _, column := range absent {
				plan.isAbsent[column][index].Store(true)
			}
		}
	}
	return hasBacklog
}

// listAbsentColumns returns the columns of slot that this collector should derive. The records in trusted are not read.
//
// A collector that is new, or was down, ranks first for slots that others have derived. It takes their records, and
// skips the trusted slots of which it holds no segment.
func (v *visit) listAbsentColumns(ctx context.Context, session *query.Session, host deployment.HostIndex,
	slot timeline.Slot, trusted [query.ColumnCount][]timeline.Range) (absent []query.Column) {
	engine := session.Engine()
	name := engine.Model().Deployment.Hosts[host].Name
	isUntrusted := func(spans []timeline.Range) bool { return !slices.Contains(spans, slot.Range()) }
	if !slices.ContainsFunc(trusted[:], isUntrusted) || !v.isResponsible(engine, name, slot) ||
		v.isTrusted && !v.cluster.HoldsSegments(name, slot.Range()) {
		return nil
	}
	for column := range query.ColumnCount {
		if !isUntrusted(trusted[column]) || v.isDemanded && (column != query.Deltas || v.costs.isAheadOfPass(name, slot)) {
			continue
		}
		if found, _ := v.findSlot(ctx, session, host, slot, column); !found { // deriveTile returns the same error
			absent = append(absent, column)
		}
	}
	return absent
}

// findHoleEnd returns the end of the time from the start of slot, up to limit, of which no collector serves any segment
// yet, and the reason of its last part.
func (v *visit) findHoleEnd(ctx context.Context, host string, slot timeline.Slot, limit int64) (end int64, reason timeline.Reason) {
	span := timeline.Range{Start: slot.Range().Start, End: slot.Range().Start + 1}
	for ; span.Start < limit; span = (timeline.Range{Start: span.End, End: limit}) {
		window, err := v.cluster.ReadWindow(ctx, host, span)
		if err != nil || len(window.Missing) == 0 || window.Missing[0].Start > span.Start ||
			!window.Missing[0].IsTransient() {
			break
		}
		span.End, reason = window.Missing[0].End, window.Missing[0].Reason
	}
	return span.Start, reason
}

// listCovered returns the time in the block that host has delivered, given its pending ranges.
func (v *visit) listCovered(ctx context.Context, host string, pending []api.PendingRange) []timeline.Range {
	uncovered, _ := v.cluster.ListUncovered(ctx, host, v.span) // the time counts as covered after an error
	var absent []timeline.Range
	for _, missing := range uncovered {
		absent = append(absent, missing.Range)
	}
	for _, next := range pending {
		absent = append(absent, next.Range)
	}
	return timeline.SubtractRanges([]timeline.Range{v.span}, absent)
}

func (v *visit) isResponsible(engine *query.Engine, host string, slot timeline.Slot) bool {
	applicable, err := v.cluster.FindEngine("", slot.Range().Start)
	return err == nil && applicable.ModelVersion() == engine.ModelVersion() && v.cluster.OwnsSlot(host, slot)
}
