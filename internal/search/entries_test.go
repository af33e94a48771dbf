package search

import (
	"context"
	"math"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/scenario"
)

// memoryRecords is a query.RecordStore.
type memoryRecords struct{ byKey sync.Map }

func (m *memoryRecords) Put(host string, span timeline.Range, variant uint64, data []byte) {
	m.byKey.Store(EntryKey{host, timeline.SlotAt(span.Start), variant}, data)
}

func (m *memoryRecords) Get(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	value, found := m.byKey.Load(EntryKey{host, timeline.SlotAt(span.Start), variant})
	data, _ := value.([]byte)
	return data, found
}

// countedEntries counts the entries that are computed.
type countedEntries struct {
	memoryEntries
	putCount atomic.Int64
	remote   EntryStore // of another holder; may be nil
}

func (c *countedEntries) Fetch(_ context.Context, key EntryKey) ([]byte, bool) {
	if c.remote == nil {
		return c.Get(key)
	}
	return c.remote.Get(key)
}

func (c *countedEntries) Put(key EntryKey, data []byte) {
	c.putCount.Add(1)
	c.memoryEntries.Put(key, data)
}

// changingNode is capture files whose catalog changes one range of one host.
type changingNode struct {
	*FileNode
	changedHost      string
	changed, expired timeline.Range
	generation       atomic.Uint64
}

func (n *changingNode) CoverageGeneration() uint64 { return n.generation.Load() }

func (n *changingNode) GetCoverageVersion(span timeline.Range, hosts ...string) uint64 {
	if n.changed.Overlaps(span) && (len(hosts) == 0 || slices.Contains(hosts, n.changedHost)) {
		return n.generation.Load()
	}
	return 0
}

func (n *changingNode) ListExpired(_ context.Context, _ string, span timeline.Range) []timeline.Range {
	return timeline.MergeRanges([]timeline.Range{n.expired.Intersect(span)})
}

// presolvingFixture is a presolving node whose presolver has not run.
type presolvingFixture struct {
	*Service
	node      *changingNode
	entries   *countedEntries
	eager     *Service // has the whole index
	resources *query.Resources
	expected  *Result
	block     index.Block
}

func newPresolvingFixture(t *testing.T) *presolvingFixture {
	return newWorkloadFixture(t, getScenarioOptions("full"))
}

func newWorkloadFixture(t *testing.T, options scenario.Options) *presolvingFixture {
	w, files, eager := openWorkload(t, options)
	f := &presolvingFixture{eager: eager, expected: searchAllPages(t, eager, Request{}), entries: &countedEntries{memoryEntries: newMemoryEntries()}}
	f.node = &changingNode{FileNode: new(*files)}
	f.block = index.BlockAt(int64(f.expected.Start))
	f.resources = query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
	f.node.Engine = w.NewEngine(t, w.Captures, query.Options{Resources: f.resources, History: f.node, Records: &memoryRecords{}})
	f.Service = NewService(t.Context(), f.node, Options{Directory: t.TempDir(), Entries: f.entries, IsPresolving: true})
	t.Cleanup(f.Close)
	return f
}

// presolveSlots calls handle for every host and every slot with a capture.
func (f *presolvingFixture) presolveSlots(handle func(*query.Session, deployment.HostIndex, timeline.Slot)) {
	session := f.node.Engine.NewSession(query.SessionOptions{})
	for name, extent := range f.node.Extents {
		host, _ := f.node.Engine.Model().Deployment.FindHost(name)
		for slot := timeline.SlotAt(extent.Start); slot.Range().Start < extent.End; slot++ {
			handle(session, host, slot)
		}
	}
}

// buildBlock returns the missing ranges of the fixture's block after a build of class.
func (f *presolvingFixture) buildBlock(t *testing.T, class workClass, wait time.Duration) []timeline.Missing {
	t.Helper()
	request := newBlockRequest(f.block)
	request.Limits.Wait = wait
	stored, err := indexContext{f.Service, f.getStore(f.node.Engine.Model()), class}.ensureBlock(t.Context(), request)
	testutil.NoError(t, err)
	return stored.Missing
}

func (f *presolvingFixture) checkSearch(t *testing.T) {
	t.Helper()
	if actual := searchAllPages(t, f.Service, Request{}); !reflect.DeepEqual(actual, f.expected) {
		t.Errorf("a search gives %d findings with status %s, expected %d with %s",
			actual.Total, actual.Status, f.expected.Total, f.expected.Status)
	}
}

func TestBackgroundBuildLeavesAbsentEntriesToThePresolver(t *testing.T) {
	f := newPresolvingFixture(t)
	if missing := f.buildBlock(t, background, 0); !timeline.HasReason(missing, NotIndexed) {
		t.Fatalf("the block lacks %v, expected ranges that are not indexed", missing)
	}
	f.checkSearch(t)
}

// A collector that stops between the decisions of a slot and its entry never calls IndexSlot for it.
func TestBackgroundBuildComputesTheEntriesOfStoredDecisions(t *testing.T) {
	t.Parallel()
	f := newPresolvingFixture(t)
	f.presolveSlots(func(session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
		testutil.NoError(t, session.StoreSlot(t.Context(), host, slot, query.Decisions))
	})
	if missing := f.buildBlock(t, background, 0); timeline.HasReason(missing, NotIndexed) {
		t.Fatalf("the block lacks %v, expected no range that is not indexed", missing)
	}
	f.checkSearch(t)
}

func TestEntriesOfAnotherHolderAreNotComputedAgain(t *testing.T) {
	t.Parallel()
	f := newPresolvingFixture(t)
	f.checkSearch(t)
	f.entries.remote = f.entries.memoryEntries
	f.entries.memoryEntries = newMemoryEntries()
	f.entries.putCount.Store(0)
	testutil.NoError(t, os.RemoveAll(f.Directory))
	f.checkSearch(t)
	if count := f.entries.putCount.Load(); count != 0 {
		t.Errorf("%d entries are computed, expected none", count)
	}
}

func TestBuildWaitsForThePresolver(t *testing.T) {
	f := newPresolvingFixture(t)
	var presolver sync.WaitGroup
	presolver.Go(func() {
		for f.entries.putCount.Load() == 0 { // until the build has stored the entry of an uncaptured slot
			time.Sleep(time.Millisecond)
		}
		f.presolveSlots(func(session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
			f.IndexSlot(t.Context(), session, host, slot)
		})
	})
	missing := f.buildBlock(t, background, time.Minute)
	presolver.Wait()
	if timeline.HasReason(missing, NotIndexed) {
		t.Fatalf("the block lacks %v, expected no range that is not indexed", missing)
	}
	f.checkSearch(t)
}

func TestChangedCoverageOutdatesOnlyTheEntriesThatReadIt(t *testing.T) {
	t.Parallel()
	f := newPresolvingFixture(t)
	f.checkSearch(t)
	allCount := f.entries.putCount.Load()
	countRecomputed := func(changed timeline.Range) int64 {
		f.node.changedHost = f.node.Engine.Model().Deployment.Hosts[0].Name
		f.node.changed = changed
		f.node.generation.Add(1)
		f.entries.putCount.Store(0)
		f.checkSearch(t)
		return f.entries.putCount.Load()
	}
	// An agent registers, within the longest activation after the block.
	if count := countRecomputed(timeline.Range{Start: f.block.Range().End + int64(38*time.Second), End: math.MaxInt64}); count != 0 {
		t.Errorf("a later epoch outdates %d entries, expected none", count)
	}
	start := int64(f.expected.Start) + int64(3*time.Second)
	if count := countRecomputed(timeline.Range{Start: start, End: start + 1}); count == 0 || count > allCount/2 {
		t.Errorf("a replaced instant outdates %d of %d entries, expected at least 1 and at most half", count, allCount)
	}
}

func TestBlockDependsOnAllThatItsEntriesRead(t *testing.T) {
	t.Parallel()
	f := newPresolvingFixture(t)
	f.checkSearch(t)
	builder := indexContext{f.Service, f.getStore(f.node.Engine.Model()), historySearch}
	slot := timeline.SlotAt(f.block.Range().Start)
	data, _ := f.entries.Get(builder.getEntryKey(0, slot))
	entry, err := builder.store.DecodeEntry(data, slot)
	testutil.NoError(t, err)
	if entry.Reach.Intersect(slot.Range()) != slot.Range() {
		t.Fatalf("the entry has read %v, expected at least its slot %v", entry.Reach, slot.Range())
	}
	entry.Reach.Start -= int64(10 * time.Minute) // as the search for the original of a retransmission does
	f.entries.Put(builder.getEntryKey(0, slot), index.EncodeEntry(entry, slot))
	dependencies, err := builder.buildBlock(t.Context(), newBlockRequest(f.block))
	testutil.NoError(t, err)
	wasCurrent := f.hasCurrentVersion(dependencies)
	f.node.changed = timeline.Range{Start: entry.Reach.Start, End: entry.Reach.Start + 1}
	f.node.generation.Add(1)
	if !wasCurrent || f.hasCurrentVersion(dependencies) {
		t.Errorf("the block with the reach %v is not outdated exactly by the change of %v", dependencies.Reach, f.node.changed)
	}
}

func TestNoSlotBesideExpiredTimeIsSolved(t *testing.T) {
	t.Parallel()
	f := newPresolvingFixture(t)
	f.node.expired = timeline.Range{End: f.block.Range().Start}
	result := searchAllPages(t, f.Service, Request{})
	end := f.block.Range().Start + expiryReach
	inWindowCount, hasMargin := 0, map[string]bool{}
	for _, missing := range result.Missing {
		isInWindow := missing.End > result.Start // the others are the expired margin before it
		if missing.Reason != string(timeline.Expired) || isInWindow && int64(missing.End) != end {
			t.Errorf("the search lacks %+v, expected only expired ranges up to %d", missing, end)
		}
		if isInWindow {
			inWindowCount++
		} else if hasMargin[missing.Host] || int64(result.Start-missing.Start) != wire.MaxSkew || int64(missing.End) != f.block.Range().Start {
			t.Errorf("the search lacks %+v, expected for each host at most one margin, of wire.MaxSkew before the window", missing)
		}
		hasMargin[missing.Host] = true
	}
	if inWindowCount != len(f.node.Extents) || result.Total == 0 || int64(result.Findings[0].Time) < end {
		t.Errorf("the search has %d findings and lacks %v, expected one range for each host", result.Total, result.Missing)
	}
}

// pendingCluster has only watermarks.
type pendingCluster struct {
	Cluster
	pending []api.PendingRange
}

func (c pendingCluster) ListPending(context.Context, time.Duration) ([]api.PendingRange, error) {
	return c.pending, nil
}

// coveredNode has a capture of every instant, and counts its reads.
type coveredNode struct {
	Node
	readCount int
}

func (n *coveredNode) ReadWindow(context.Context, string, timeline.Range) (capture.Window, error) {
	n.readCount++
	return capture.Window{}, nil
}

func TestRangeAboveTheWatermarkIsUnchangedWithoutARead(t *testing.T) {
	unflushed := func(host string, start, end int64) timeline.Missing {
		return timeline.Missing{Host: host, Range: timeline.Range{Start: start, End: end}, Reason: timeline.NotFlushed}
	}
	node := &coveredNode{}
	service := &Service{node: node}
	service.Cluster = pendingCluster{pending: []api.PendingRange{{Missing: unflushed("stopped", 100, api.OpenEnd), Silence: time.Hour}}}
	probe := service.newCoverageProbe(t.Context())
	if probe.hasChanged(unflushed("stopped", 100, 200)) || probe.isUploading("stopped") || node.readCount != 0 {
		t.Errorf("a stopped agent's range has changed, or took %d reads", node.readCount)
	}
	for _, delivered := range []timeline.Missing{unflushed("stopped", 99, 200), unflushed("other", 100, 200)} {
		if !probe.hasChanged(delivered) {
			t.Errorf("%+v is unchanged, although its start has arrived", delivered)
		}
	}
}

func TestBackgroundBuildAwaitsTheBacklogOfOnlyARunningAgent(t *testing.T) {
	f := newPresolvingFixture(t)
	m := f.node.Engine.Model()
	slot := timeline.SlotAt(f.block.Range().Start)
	backlog := timeline.Missing{Host: m.Deployment.Hosts[0].Name, Range: timeline.Range{End: api.OpenEnd}, Reason: timeline.NotFlushed}
	for silence, isAwaited := range map[time.Duration]bool{0: true, time.Hour: false} {
		f.Cluster = pendingCluster{pending: []api.PendingRange{{Missing: backlog, Silence: silence}}}
		attempt := &entryAttempt{
			indexContext: indexContext{f.Service, f.getStore(m), background},
			probe:        f.newCoverageProbe(t.Context()),
			session:      f.node.Engine.NewSession(query.SessionOptions{}),
			slot:         slot,
		}
		attempt.classifyHost(t.Context(), 0, false)
		if (len(attempt.awaited) == 1) != isAwaited || (len(attempt.computable) == 1) == isAwaited {
			t.Errorf("after a silence of %s the hosts %v are awaited and %v computed", silence, attempt.awaited, attempt.computable)
		}
	}
}

func TestLagIsTheAgeOfTheEarliestUnindexedBlock(t *testing.T) {
	queue := newBlockQueue()
	now := time.Now()
	current := index.BlockAt(now.UnixNano())
	for _, block := range []index.Block{current, current - 3, current - 1000} {
		queue.scheduleBlock(block, 0)
	}
	for _, earliest := range []index.Block{current - 3, current} {
		if lag, expected := queue.measureLag(now), now.Sub(time.Unix(0, earliest.Range().Start)); lag != expected {
			t.Errorf("lag is %s, expected %s", lag, expected)
		}
		queue.markIndexed(earliest)
	}
	if lag := queue.measureLag(now); lag != 0 {
		t.Errorf("lag is %s with every recent block indexed, expected 0", lag)
	}
}

// hookedEntries calls onPut after each Put.
type hookedEntries struct {
	EntryStore
	onPut func(EntryKey)
}

func (h hookedEntries) Put(key EntryKey, data []byte) {
	h.EntryStore.Put(key, data)
	h.onPut(key)
}

func TestBlockIsStaleIfAChangeWasUndoneDuringItsBuild(t *testing.T) {
	t.Parallel()
	f := newPresolvingFixture(t)
	f.IsPresolving = false // the slots are then read in time order
	f.node.changedHost, f.node.changed = "ctl-002", f.node.Extents["ctl-002"]
	changedSlot := timeline.SlotAt(f.node.changed.Start) + 1
	f.Entries = hookedEntries{f.entries, func(key EntryKey) {
		if key.Slot == changedSlot-1 || key.Slot == changedSlot {
			f.node.generation.Store(1)
		} else {
			f.node.generation.Store(0)
		}
	}}
	f.buildBlock(t, historySearch, 0)
	dependencies, err := f.getStore(f.node.Engine.Model()).ReadDependencies(f.block)
	testutil.NoError(t, err)
	if f.node.generation.Load() != 0 || f.hasCurrentVersion(dependencies) {
		t.Errorf("at generation %d, the block with entries of generation 1 is current", f.node.generation.Load())
	}
}
