package presolve

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
)

// visitFailureIndexes stores the failure indexes of the slots of the visit for which this collector is responsible.
func (v *visit) visitFailureIndexes(ctx context.Context, session *query.Session) {
	engine := session.Engine()
	var trusted []timeline.Range
	if v.isTrusted {
		trusted = v.cluster.ListRecords(query.SiteName, v.span, engine.GetVariant(query.FailureIndex))
	}
	for slot := timeline.SlotAt(v.span.Start); slot.Range().Start < v.span.End; slot++ {
		if slices.Contains(trusted, slot.Range()) || !v.isResponsible(engine, query.SiteName, slot) {
			continue
		}
		v.cluster.CopyRecord(ctx, query.SiteName, slot, engine.GetVariant(query.FailureIndex))
		// Another collector may have yet to store a delta.
		isComplete, err := session.StoreFailureIndex(ctx, slot)
		if !isComplete && !v.reportDefect(query.SiteName, getFirstTile(slot), err) {
			v.isUnfinished.Store(true)
		}
	}
}
