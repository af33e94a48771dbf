package holds

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
)

const (
	// gridLength is the unit of the recorded time. It bounds the ranges in the catalog.
	gridLength = int64(time.Minute)
	// resourceDivisor gives the limits of a recording, from those of a query on files.
	resourceDivisor = 16
	cacheSize       = 256 << 20
)

// recording is a Node that remembers the time of each packet and each stored record that an engine takes from it.
type recording struct {
	Node
	hold      api.Hold
	startedAt time.Time
	remaining []windowQuery  // the next is last
	state     *catalog.State // at its start
	// isRecheck says that an earlier recording has awaited the same packets in vain.
	isRecheck    bool
	lacksPackets bool // some answer lacks packets that may yet arrive

	mutex sync.Mutex
	reads map[string]map[int64]bool // by host and multiple of gridLength
}

// windowQuery asks for every trace of a window.
type windowQuery struct {
	timeline.Range
	modelVersion string
}

func newRecording(node Node, hold api.Hold, modelVersions []string) *recording {
	r := &recording{Node: node, hold: hold, startedAt: time.Now(), reads: map[string]map[int64]bool{}}
	for _, version := range modelVersions {
		r.remaining = append(r.remaining, windowQuery{hold.Window(), version})
	}
	for _, held := range listRecorded(hold) { // a query can still name an earlier model
		r.recordRead(held.Host, held.Range())
	}
	return r
}

func (r *recording) recordRead(host string, span timeline.Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reads[host] == nil {
		r.reads[host] = map[int64]bool{}
	}
	for index := span.Start / gridLength; index*gridLength < span.End; index++ {
		r.reads[host][index] = true
	}
}

func (r *recording) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	r.recordRead(host, span)
	defer schedule.Block(ctx)()
	return r.Node.ReadWindow(schedule.Detach(ctx), host, span)
}

// GetCoverageVersion is called with the inputs of each stored record.
func (r *recording) GetCoverageVersion(span timeline.Range, hosts ...string) uint64 {
	for _, host := range hosts {
		r.recordRead(host, span)
	}
	return r.Node.GetCoverageVersion(span, hosts...)
}

// listInputs returns the recorded time of the hold's hosts outside its range.
func (r *recording) listInputs() (inputs []api.HeldRange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, host := range slices.Sorted(maps.Keys(r.reads)) {
		var ranges []timeline.Range
		for index := range r.reads[host] {
			ranges = append(ranges, timeline.Range{Start: index * gridLength, End: (index + 1) * gridLength})
		}
		for _, span := range timeline.SubtractRanges(ranges, []timeline.Range{r.hold.Range()}) {
			if r.hold.IncludesHost(host) {
				inputs = append(inputs, api.NewHeldRange(host, span))
			}
		}
	}
	return inputs
}

// newEngine returns an engine with one core, and a cache of its own, which hides no read.
func (r *recording) newEngine(modelVersion string, records query.RecordStore) (*query.Engine, error) {
	found, err := r.FindModel(modelVersion, 0)
	if err != nil {
		return nil, err
	}
	resources := query.NewResources(cacheSize, query.DefaultMaxSteps/resourceDivisor)
	resources.Scheduler = schedule.New(1)
	return query.NewEngine(found, r, query.Options{Resources: resources, History: r, Records: records})
}

// runQueries works on r.remaining until deadline, or until an answer lacks packets that may still arrive. It splits a window that
// exceeds the limits of a query.
func (r *recording) runQueries(ctx context.Context, records query.RecordStore, deadline time.Time) (err error) {
	defer panics.Recover(&err)
	var engine *query.Engine
	for engineVersion := ""; len(r.remaining) > 0 && (engine == nil || time.Now().Before(deadline)); {
		last := len(r.remaining) - 1
		next := r.remaining[last]
		if next.modelVersion != engineVersion {
			if engine, err = r.newEngine(next.modelVersion, records); err != nil {
				return err
			}
			engineVersion = next.modelVersion
		}
		answer, err := explainWindow(ctx, engine, next.Range)
		if _, isRefused := errors.AsType[*query.Refusal](err); isRefused && next.End-next.Start > 1 {
			next.End -= (next.End - next.Start) / 2
			r.remaining[last].Start = next.End
			r.remaining = append(r.remaining, next)
			continue
		}
		if err != nil || slices.ContainsFunc(answer.Missing, r.isAwaited) {
			return err
		}
		r.lacksPackets = r.lacksPackets || slices.ContainsFunc(answer.Missing, mayArrive)
		r.remaining = r.remaining[:last]
	}
	return nil
}

// isAwaited gives an absent agent or collector one retention period to return.
func (r *recording) isAwaited(missing trace.Missing) bool {
	return mayArrive(missing) && !r.isRecheck && min(time.Since(r.startedAt), time.Since(r.hold.End)) < r.Retention()
}

func mayArrive(missing trace.Missing) bool {
	reason := timeline.Reason(missing.Reason)
	return reason == timeline.NotFlushed || reason == timeline.Unavailable
}

func explainWindow(ctx context.Context, engine *query.Engine, window timeline.Range) (*trace.Answer, error) {
	plan, err := engine.PlanQuery(trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End)})
	if err != nil {
		return nil, err
	}
	return engine.NewSession(query.SessionOptions{}).ExecutePlan(ctx, plan, query.Limits{
		MaxTileCount: query.DefaultMaxScannedTiles / resourceDivisor, MaxSelectedCount: query.MaxSelected / resourceDivisor,
	})
}
