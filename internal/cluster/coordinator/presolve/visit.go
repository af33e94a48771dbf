package presolve

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

// maxArrivingDivisor gives the share of all hosts whose backlog postpones a block for as long as it takes.
const maxArrivingDivisor = 32

// The errors that end a visit early.
var (
	errCoverageChanged = errors.New("the coverage of the block has changed, as during an import")
	errBacklogArriving = errors.New("agents are delivering their backlog of the block")
)

// visit is one attempt at a block.
type visit struct {
	*Presolver
	*block
	snapshot                 *snapshot
	hasDerived, isUnfinished atomic.Bool
	isPostponed              bool
	hasAbsentRecord          [slotsPerBlock]atomic.Bool // by slot
}

// getCompleteEnd returns the start of the first slot in which planHost has found a record absent.
func (v *visit) getCompleteEnd() int64 {
	end := v.span.Start
	for index := 0; index < slotsPerBlock && !v.hasAbsentRecord[index].Load(); index++ {
		end += timeline.SlotLength
	}
	return end
}

// hostPlan is the records that a visit derives for one host.
type hostPlan struct {
	host     deployment.HostIndex
	isAbsent [query.ColumnCount][slotsPerBlock]bool
}

func (p *hostPlan) lacksColumn(column query.Column) bool {
	return slices.Contains(p.isAbsent[column][:], true)
}

// visitEngine derives the absent records of the slots to which engine applies.
func (v *visit) visitEngine(ctx context.Context, engine *query.Engine) {
	session := v.snapshot.getSession(engine, schedule.Backlog, 0)
	plans, err := v.planHosts(ctx, session)
	if err == nil {
		err = v.derivePlans(ctx, session, plans)
	}
	if err == nil {
		v.visitFailureIndexes(ctx, session, v.span.End)
	} else if errors.Is(err, errBacklogArriving) {
		v.isPostponed = true
		v.visitFailureIndexes(ctx, session, v.getCompleteEnd())
	}
	// A hole can close without a change of the signature.
	if err != nil || session.CountHoles() > 0 {
		v.isUnfinished.Store(true)
	}
}

// checkCoverage returns an error if the visit should end.
func (v *visit) checkCoverage(ctx context.Context) error {
	if v.cluster.CoverageGeneration() != v.generation &&
		v.cluster.GetCoverageVersion(v.span.Widen(blockMargin)) != v.version {
		return errCoverageChanged
	}
	return context.Cause(ctx)
}

// planHosts returns a plan for each host. A backlog outdates the records of all its host's peers when it arrives, so it
// returns errBacklogArriving while many running agents have one in the block, or fewer than at the previous visit.
func (v *visit) planHosts(ctx context.Context, session *query.Session) ([]hostPlan, error) {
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
	previousCount := v.arrivingCount
	v.arrivingCount = arrivingCount.Load()
	if err == nil && v.arrivingCount > 0 && v.arrivingCount != previousCount {
		return nil, errBacklogArriving
	}
	return plans, err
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
			v.hasAbsentRecord[index].Store(true)
			holeEnd, reason := v.findHoleEnd(ctx, name, slot, covered.End)
			if holeEnd >= min(slot.Range().End, covered.End) {
				v.isUnfinished.Store(true)
				hasBacklog = hasBacklog || isRunning && reason == timeline.NotFlushed
				slot = max(slot, timeline.SlotAt(holeEnd)-1)
				continue
			}
			for _, column := range absent {
				plan.isAbsent[column][index] = true
			}
		}
	}
	return hasBacklog
}

// listAbsentColumns returns the columns of slot that this collector should derive. The records in trusted are not read.
//
// A collector that is new, or was down, ranks first for slots that others have derived. It takes their records, and
// leaves the trusted slots of which it holds no segment alone.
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
		hasSlot := func() bool {
			found, _ := session.HasSlot(ctx, host, slot, column) // deriveTile returns the same error
			return found
		}
		if !isUntrusted(trusted[column]) || hasSlot() {
			continue
		}
		if !v.cluster.CopyRecord(ctx, name, slot, engine.GetVariant(column)) || !hasSlot() {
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
	applicable, _ := v.cluster.FindEngine("", slot.Range().Start)
	return applicable == engine && v.cluster.OwnsSlot(host, slot)
}
