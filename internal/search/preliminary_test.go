package search

import (
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/scenario"
)

var smallStorm = scenario.Options{Scenario: "storm", HostCount: 6, HostRate: 400, Seed: 4, Duration: 12 * time.Second, ProfileMessages: 20_000}

// indexSlots calls IndexDeltas for the slots that satisfy isSkipped, and IndexSlot for the others.
func (f *presolvingFixture) indexSlots(t *testing.T, isSkipped func(deployment.HostIndex, timeline.Slot) bool) {
	f.presolveSlots(func(session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
		if isSkipped(host, slot) {
			f.IndexDeltas(t.Context(), session, host, slot)
		} else {
			f.IndexSlot(t.Context(), session, host, slot)
		}
	})
}

func skipAll(deployment.HostIndex, timeline.Slot) bool { return true }

// buildBlocks builds every block in the background.
func (f *presolvingFixture) buildBlocks(t *testing.T) {
	builder := indexContext{f.Service, f.getStore(f.node.Engine.Model()), background}
	for _, block := range f.listCapturedBlocks(t.Context(), f.node.Extents, getHull(f.node.Extents)) {
		_, err := builder.ensureBlock(t.Context(), newBlockRequest(block))
		testutil.NoError(t, err)
	}
}

// scanSpan returns the result of the blocks that service has stored.
func scanSpan(t *testing.T, service *Service, span timeline.Range) (*resultBuilder, *Result) {
	builder, err := service.scanStoredBlocks(t.Context(), &index.Scan{Span: span, BucketLength: int64(time.Hour), Limit: 100_000, ListsSymptoms: true})
	testutil.NoError(t, err)
	return builder, builder.buildResult(nil)
}

func listFailureIDs(result *Result) (ids []string) {
	for _, finding := range result.Findings {
		if finding.Kind == index.Failure.String() {
			ids = append(ids, finding.Trace)
		}
	}
	return ids
}

func TestDeltasAloneGiveEveryFailureMessage(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, smallStorm)
	f.indexSlots(t, skipAll)
	if stateCount, _ := f.node.Engine.CountSolverWork(); stateCount != 0 {
		t.Errorf("the solver has built %d states, expected none", stateCount)
	}
	f.buildBlocks(t)
	_, result := scanSpan(t, f.Service, timeline.Range{Start: int64(f.expected.Start), End: int64(f.expected.End)})
	if actual, expected := listFailureIDs(result), listFailureIDs(f.expected); len(expected) == 0 || !slices.Equal(actual, expected) {
		t.Errorf("the blocks have %d failure messages, expected the %d of the whole index", len(actual), len(expected))
	}
	if !result.IsIndexing() || !reflect.DeepEqual(result.Hosts, f.expected.Hosts) {
		t.Errorf("the result lacks %v and has the traffic %v, expected unindexed ranges and %v", result.Missing, result.Hosts, f.expected.Hosts)
	}
	for _, finding := range result.Findings {
		if finding.Kind == index.Failure.String() && !finding.Cause.Unresolved {
			t.Fatalf("finding %+v has the cause %+v, expected an unresolved one", finding, finding.Cause)
		}
	}
	f.checkSearch(t)
}

func TestPreliminaryEntryUsesStoredDecisionsAndSolvesNoOthers(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, smallStorm)
	const solvedHostCount = 3
	f.presolveSlots(func(session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
		if host < solvedHostCount && slot != timeline.SlotAt(int64(f.expected.Start))+2 {
			testutil.NoError(t, session.StoreSlot(t.Context(), host, slot, query.Decisions))
		}
	})
	before := f.resources.CheckedMessageCount.Load()
	f.indexSlots(t, skipAll)
	if after := f.resources.CheckedMessageCount.Load(); before == 0 || after != before {
		t.Errorf("the solved tiles had %d messages before the entries and %d after, expected equal positive counts", before, after)
	}
	f.buildBlocks(t)
	_, result := scanSpan(t, f.Service, timeline.Range{Start: int64(f.expected.Start), End: int64(f.expected.End)})
	causes, resolvedCount := map[string]Cause{}, 0
	for _, finding := range f.expected.Findings {
		if finding.Kind == index.Failure.String() {
			causes[finding.Trace] = finding.Cause.Cause
		}
	}
	for _, finding := range result.Findings {
		if finding.Kind == index.Failure.String() && !finding.Cause.Unresolved {
			if resolvedCount++; finding.Cause.Cause != causes[finding.Trace] {
				t.Errorf("finding %s has the cause %+v, expected %+v", finding.Trace, finding.Cause.Cause, causes[finding.Trace])
			}
		}
	}
	if resolvedCount == 0 {
		t.Error("no failure has a resolved cause")
	}
}

func TestPreliminaryCausesAreNotCounted(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, smallStorm)
	builder := indexContext{f.Service, f.getStore(f.node.Engine.Model()), background}
	f.indexSlots(t, skipAll)
	f.buildBlock(t, background, 0)
	if counts := builder.countCauses(t.Context(), f.block); slices.ContainsFunc(slices.Collect(maps.Keys(counts)), func(cause Cause) bool { return cause.Unresolved }) {
		t.Errorf("the counted causes are %v, expected no unresolved one", counts)
	}
}

func TestCompleteResultDoesNotDependOnAPreliminaryEntry(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, smallStorm)
	skipped := timeline.SlotAt(int64(f.expected.Start)) + 2
	f.indexSlots(t, func(host deployment.HostIndex, slot timeline.Slot) bool { return slot == skipped && host%2 == 0 })
	f.buildBlocks(t)
	const length = int64(200 * time.Millisecond)
	completeCount := 0
	for start := int64(f.expected.Start); start+length <= int64(f.expected.End); start += length {
		span := timeline.Range{Start: start, End: start + length}
		if _, actual := scanSpan(t, f.Service, span); actual.Status == trace.Complete {
			completeCount++
			if _, expected := scanSpan(t, f.eager, span); span.Overlaps(skipped.Range()) || !reflect.DeepEqual(actual, expected) {
				t.Errorf("the complete result of %v has %d findings and differs from that of the whole index, with %d", span, actual.Total, expected.Total)
			}
		}
	}
	if completeCount == 0 {
		t.Error("no result is complete")
	}
}

func TestPreliminaryEntryDoesNotReplaceAWholeOne(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, smallStorm)
	f.checkSearch(t)
	f.entries.putCount.Store(0)
	if f.indexSlots(t, skipAll); f.entries.putCount.Load() != 0 {
		t.Errorf("%d entries are replaced, expected none", f.entries.putCount.Load())
	}
}

func TestDeltasAloneShowADeadHost(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, scenario.Options{Scenario: "host-death", HostCount: 12, HostRate: 200, Seed: 4, ProfileMessages: 20_000})
	f.indexSlots(t, skipAll)
	f.buildBlocks(t)
	listHosts := func(service *Service) (hosts []string) {
		builder, result := scanSpan(t, service, getHull(f.node.Extents))
		incidents, err := builder.groupIncidents(t.Context(), result)
		testutil.NoError(t, err)
		for _, found := range incidents {
			if found.Kind == incident.HostUnreachable || service == f.Service {
				hosts = append(hosts, found.ListHosts()...)
			}
		}
		slices.Sort(hosts)
		return slices.Compact(hosts)
	}
	// Only runs show the calls that a blocked flow never transmits, so a host with few callers has too few failed requests.
	actual, dead := listHosts(f.Service), listHosts(f.eager)
	if len(actual) == 0 || slices.ContainsFunc(actual, func(host string) bool { return !slices.Contains(dead, host) }) {
		t.Errorf("the incidents name %v, expected some of the unreachable hosts %v and no other", actual, dead)
	}
}

func TestDeltasAloneShowAHungComponent(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, scenario.Options{Scenario: "visible-hang", HostCount: 12, HostRate: 200, Seed: 4, ProfileMessages: 20_000})
	f.indexSlots(t, skipAll)
	f.buildBlocks(t)
	countIncidents := func(service *Service) int {
		builder, result := scanSpan(t, service, getHull(f.node.Extents))
		incidents, err := builder.groupIncidents(t.Context(), result)
		testutil.NoError(t, err)
		return len(incidents)
	}
	actual, expected := countIncidents(f.Service), countIncidents(f.eager)
	testutil.ExpectFailure(t, "search-lags-in-overload", func(t testing.TB) {
		if actual < expected {
			t.Errorf("there are %d incidents, expected the %d of the whole index", actual, expected)
		}
	})
}

// readCounter counts the reads of entries.
type readCounter struct {
	EntryStore
	count atomic.Int64
}

func (c *readCounter) Get(key EntryKey) ([]byte, bool) {
	c.count.Add(1)
	return c.EntryStore.Get(key)
}

func TestUnfinishedBlockIsRolledUpWhenItsEntriesHaveArrivedOrItIsDue(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, smallStorm)
	reads := &readCounter{EntryStore: f.Entries}
	f.Entries = reads
	key := blockKey{f.node.Engine.Model().Version(), f.block}
	setAge := func(age time.Duration) {
		latest, _ := f.unfinishedBlocks.Get(key)
		latest.interval, latest.builtAt = time.Hour, time.Now().Add(-age)
		f.unfinishedBlocks.Add(key, latest)
	}
	isPreliminary := func(missing timeline.Missing) bool { return missing.Detail == index.PreliminaryDetail }
	f.buildBlock(t, background, 0)
	f.indexSlots(t, skipAll)

	setAge(0)
	reads.count.Store(0)
	if missing := f.buildBlock(t, background, 0); slices.ContainsFunc(missing, isPreliminary) || reads.count.Load() != 1 {
		t.Errorf("an early build reads %d entries and lacks %v, expected 1 read and the stored block", reads.count.Load(), missing)
	}
	setAge(time.Hour)
	if missing := f.buildBlock(t, background, 0); !slices.ContainsFunc(missing, isPreliminary) {
		t.Errorf("a due build lacks %v, expected the ranges of preliminary entries", missing)
	}
	if latest, _ := f.unfinishedBlocks.Get(key); latest.interval != 2*time.Hour {
		t.Errorf("the next interval is %s, expected 2h", latest.interval)
	}
	f.indexSlots(t, func(deployment.HostIndex, timeline.Slot) bool { return false })
	if missing := f.buildBlock(t, background, 0); timeline.HasReason(missing, NotIndexed) || f.unfinishedBlocks.Contains(key) {
		t.Errorf("with all entries the block lacks %v, expected no range that is not indexed", missing)
	}
}

func TestLiveBlockIsBuiltWithoutAFreeCore(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, smallStorm)
	f.indexSlots(t, skipAll)
	scheduler := f.node.Engine.Scheduler()
	ctx, release := context.WithCancel(t.Context())
	var started, tasks sync.WaitGroup
	defer tasks.Wait()
	defer release()
	started.Add(scheduler.CoreCount())
	for range scheduler.CoreCount() {
		tasks.Go(func() {
			_ = scheduler.Run(ctx, schedule.LateDelta, func(ctx context.Context) error {
				started.Done()
				<-ctx.Done()
				return nil
			})
		})
	}
	started.Wait()
	f.buildBlock(t, liveIndex, 0)
	if _, result := scanSpan(t, f.Service, f.block.Range()); result.Total == 0 {
		t.Errorf("the block has no finding and lacks %v, expected the findings of the preliminary entries", result.Missing)
	}
}

func TestLiveBuildComputesNoEntryAfterItsTime(t *testing.T) {
	t.Parallel()
	f := newWorkloadFixture(t, smallStorm)
	if f.buildBlock(t, liveIndex, -time.Hour); f.entries.putCount.Load() != 0 {
		t.Errorf("%d entries are computed, expected none", f.entries.putCount.Load())
	}
}

func TestArrivingEntriesDoNotPostponeALiveBlock(t *testing.T) {
	queue, live := newBlockQueue(), index.BlockAt(time.Now().UnixNano())
	old := live - 1000
	for _, block := range []index.Block{live, old} {
		queue.scheduleBlock(block, 0)
		queue.scheduleBlock(block, time.Hour)
	}
	if block, found := queue.takeLatestDue(false); found {
		t.Errorf("block %d is due, expected no earlier block than %d", block, live)
	}
	if block, found := queue.takeLatestDue(true); !found || block != live {
		t.Errorf("block %d is due: %t, expected block %d", block, found, live)
	}
}
