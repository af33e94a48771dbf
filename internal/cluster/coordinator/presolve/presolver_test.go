package presolve

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// These tests run on the virtual clock of package synctest.

const captureLength = 12 * time.Second

type recordKey struct {
	host    string
	span    timeline.Range
	variant uint64
}

// liveCluster is one collector whose agents deliver capture files as the clock passes their times.
type liveCluster struct {
	*capture.Directory
	engine   *query.Engine
	captured timeline.Range

	mutex                 sync.Mutex
	stoppedAt             map[string]int64 // the watermarks of the silent agents
	records               map[recordKey][]byte
	remoteRecords         map[recordKey][]byte               // of the other holders
	isEmpty               bool                               // other collectors hold all segments
	isLost                bool                               // every range is a hole
	backlogs              map[string]timeline.Range          // by host: a hole below its watermark
	agentDelays           map[string]int64                   // by host: how far its running agent is behind
	getOwnership          func() (isOwner bool, since int64) // of every host; nil owns them all
	isBackfilledElsewhere bool
	expiredEnd            int64
	putCount              int
	readCounts            map[recordKey]int
}

func newLiveCluster(t *testing.T, w *workloadtest.Workload, resources *query.Resources) *liveCluster {
	start := int64(w.ReadQueries(t, workload.WindowQueriesFile)[0].Start)
	start -= start % int64(time.Minute)
	c := &liveCluster{
		Directory: w.Captures, captured: timeline.Range{Start: start, End: start + int64(captureLength)},
		stoppedAt: map[string]int64{}, records: map[recordKey][]byte{}, readCounts: map[recordKey]int{},
	}
	c.engine = w.NewEngine(t, c, query.Options{Resources: resources, Records: c})
	return c
}

func (c *liveCluster) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	c.mutex.Lock()
	c.readCounts[recordKey{host: host, span: span}]++
	isLost := c.isLost || c.backlogs[host].Overlaps(span)
	c.mutex.Unlock()
	if isLost {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}}, nil
	}
	return c.Directory.ReadWindow(ctx, host, span)
}

func (c *liveCluster) ListUncovered(ctx context.Context, host string, span timeline.Range) ([]timeline.Missing, error) {
	uncovered, err := c.Directory.ListUncovered(ctx, host, span)
	if expired := span.Intersect(timeline.Range{End: c.expiredEnd}); !expired.IsEmpty() {
		uncovered = append(uncovered, timeline.Missing{Host: host, Range: expired, Reason: timeline.Expired})
	}
	return uncovered, err
}

func (c *liveCluster) Put(host string, span timeline.Range, variant uint64, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.records[recordKey{host, span, variant}] = data
	c.putCount++
}

func (c *liveCluster) Get(host string, span timeline.Range, variant uint64) ([]byte, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data, found := c.records[recordKey{host, span, variant}]
	return data, found
}

func (c *liveCluster) ListRecords(host string, span timeline.Range, variant uint64) (spans []timeline.Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key := range c.records {
		if key.host == host && key.variant == variant && key.span.Overlaps(span) {
			spans = append(spans, key.span)
		}
	}
	return spans
}

func (c *liveCluster) CopyRecord(_ context.Context, host string, slot timeline.Slot, variant uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := recordKey{host, slot.Range(), variant}
	if data, found := c.remoteRecords[key]; found {
		c.records[key] = data
	}
	return c.records[key] != nil
}

func (c *liveCluster) HoldsSegments(string, timeline.Range) bool { return !c.isEmpty }

func (c *liveCluster) ListPending(context.Context, time.Duration) (pending []api.PendingRange, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now().UnixNano()
	for _, host := range c.Hosts() {
		next := api.PendingRange{Missing: timeline.Missing{Host: host,
			Range: timeline.Range{Start: timeline.TileAt(now - c.agentDelays[host]).Range().Start, End: api.OpenEnd}}}
		if watermark, isSilent := c.stoppedAt[host]; isSilent && watermark < now {
			next.Start, next.Silence = watermark, time.Duration(now-watermark)
		}
		if next.Start < c.captured.End+2*timeline.SlotLength || len(c.backlogs) > 0 { // later, the agent has ended its epoch
			pending = append(pending, next)
		}
	}
	return pending, nil
}

func (c *liveCluster) NewPresolveSession(engine *query.Engine, pending []api.PendingRange,
	timeout time.Duration, _ bool) *query.Session {
	var options query.SessionOptions
	for _, next := range pending {
		host, _ := engine.Model().Deployment.FindHost(next.Host)
		converted := query.PendingRange{Host: host, Range: next.Range, IsSilent: next.IsSilent()}
		if !converted.IsSilent && timeout > 0 {
			converted.AwaitEnd = next.Start + int64(timeout)
		}
		options.Pending = append(options.Pending, converted)
	}
	return engine.NewSession(options)
}

func (c *liveCluster) FindEngine(string, int64) (*query.Engine, error)     { return c.engine, nil }
func (c *liveCluster) FindModelVersion(int64) string                       { return c.engine.ModelVersion() }
func (c *liveCluster) CoverageGeneration() uint64                          { return 0 }
func (c *liveCluster) GetCoverageVersion(timeline.Range, ...string) uint64 { return 0 }
func (c *liveCluster) OwnsSlot(string, timeline.Slot) bool                 { return !c.isBackfilledElsewhere }
func (c *liveCluster) Scheduler() *schedule.Scheduler                      { return c.engine.Scheduler() }
func (c *liveCluster) Logger() *slog.Logger                                { return slog.Default() }

func (c *liveCluster) OwnsLiveHost(string) (isOwner bool, since int64) {
	if c.getOwnership == nil {
		return true, 0
	}
	return c.getOwnership()
}

func (c *liveCluster) sleepUntil(offset time.Duration) {
	time.Sleep(time.Until(time.Unix(0, c.captured.Start).Add(offset)))
	synctest.Wait()
}

// startPresolver runs a Presolver until the test ends.
func startPresolver(t *testing.T, c *liveCluster, handlers ...SlotHandler) *Presolver {
	p := New(c)
	p.Handlers = handlers
	go p.Run(t.Context())
	return p
}

// countValidSlots returns how many hosts have valid decisions for the slot at offset.
func (c *liveCluster) countValidSlots(t *testing.T, offset time.Duration) (count int) {
	pending, _ := c.ListPending(t.Context(), 0)
	session := c.NewPresolveSession(c.engine, pending, 0, false)
	for host := range deployment.HostIndex(len(c.Hosts())) {
		found, err := session.HasSlot(t.Context(), host, timeline.SlotAt(c.captured.Start+int64(offset)),
			query.Decisions)
		testutil.NoError(t, err)
		if found {
			count++
		}
	}
	return count
}

// expectStoredAnswers requires the answers of the capture files from the records alone.
func (c *liveCluster) expectStoredAnswers(t *testing.T, w *workloadtest.Workload) {
	resources := query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps)
	stored := w.NewEngine(t, w.Captures, query.Options{Resources: resources, Records: c})
	offline := w.NewEngine(t,
		w.Captures, query.Options{})
	for _, request := range w.ReadQueries(t, workload.QueriesFile) {
		if !bytes.Equal(workloadtest.Explain(t, stored, request).AppendJSON(nil),
			workloadtest.Explain(t, offline, request).AppendJSON(nil)) {
			t.Errorf("the records change the answer to %+v", request)
		}
	}
	if solvedCount := resources.SolvedTileCount.Load(); solvedCount > 0 {
		t.Errorf("queries solved %d tiles", solvedCount)
	}
}

func runWithCluster(t *testing.T, test func(t *testing.T, w *workloadtest.Workload, c *liveCluster)) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "loss", HostCount: 6, HostRate: 200,
		Duration: captureLength, Seed: 5, QueryCount: 10, ProfileMessages: 10_000})
	for _, host := range w.Captures.Hosts() {
		_, err := w.Captures.Recording(host)
		testutil.NoError(t, err)
	}
	synctest.Test(t, func(t *testing.T) {
		c := newLiveCluster(t, w, query.NewResources(query.DefaultCacheSize, query.DefaultMaxSteps))
		c.sleepUntil(0)
		test(t, w, c)
	})
}

func TestPassesReadEachTileOnceAndKeepUp(t *testing.T) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		var handled sync.Map
		p := startPresolver(t, c,
			func(_ context.Context, _ *query.Session, host deployment.HostIndex, slot timeline.Slot) {
				handled.Store([2]int64{int64(host), slot.Range().Start - c.captured.Start}, nil)
			})
		c.sleepUntil(11 * time.Second)
		if _, found := handled.Load([2]int64{0, int64(4 * time.Second)}); !found ||
			c.countValidSlots(t, 6*time.Second) != len(c.Hosts()) {
			t.Errorf("3 s after a slot, %d hosts have its decisions; handler called: %t",
				c.countValidSlots(t, 6*time.Second), found)
		}
		c.sleepUntil(time.Minute)
		if len(c.records) != c.putCount || p.skippedCount.Load() > 0 {
			t.Errorf("%d writes for %d records, and %d skipped tiles", c.putCount, len(c.records),
				p.skippedCount.Load())
		}
		readCount := 0
		for _, count := range c.readCounts {
			readCount += count
		}
		if readCount > len(c.readCounts)*11/10 {
			t.Errorf("%d reads of %d tiles", readCount, len(c.readCounts))
		}
		c.expectStoredAnswers(t, w)
	})
}

func TestSilentAgentStopsNoOtherPassAndItsReturnIsBackfilled(t *testing.T) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		c.stoppedAt[c.Hosts()[0]] = c.captured.Start + int64(3*time.Second)
		startPresolver(t, c)
		c.sleepUntil(11 * time.Second)
		if count := c.countValidSlots(t, 6*time.Second); count != len(c.Hosts())-1 {
			t.Errorf("%d of %d hosts have valid decisions while one is silent", count, len(c.Hosts()))
		}
		c.sleepUntil(time.Minute)
		c.mutex.Lock()
		clear(c.stoppedAt)
		c.mutex.Unlock()
		if count := c.countValidSlots(t, 6*time.Second); count >= len(c.Hosts())-1 {
			t.Errorf("%d hosts still have valid decisions after the silent one has delivered", count)
		}
		c.sleepUntil(2 * time.Minute)
		c.expectStoredAnswers(t, w)
	})
}

func TestBackfillAfterARestartDerivesOnlyWhatIsAbsent(t *testing.T) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(time.Hour)
		runUntil := func(offset time.Duration) {
			ctx, cancel := context.WithDeadline(t.Context(), time.Unix(0, c.captured.Start).Add(offset))
			defer cancel()
			New(c).Run(ctx)
		}
		runUntil(time.Hour + time.Minute)
		recordCount := len(c.records)
		delete(c.records, recordKey{c.Hosts()[1], timeline.SlotAt(c.captured.Start + 5e9).Range(),
			c.engine.GetVariant(query.Decisions)})
		c.putCount, c.engine = 0, w.NewEngine(t, c, query.Options{Records: c})
		runUntil(time.Hour + 2*time.Minute)
		if c.putCount != 1 || len(c.records) != recordCount {
			t.Errorf("%d writes restored %d of %d records, expected one write", c.putCount, len(c.records), recordCount)
		}
		c.expectStoredAnswers(t, w)
	})
}

func TestTimeBeforeACrashIsDerivedAtOnceAfterTheRestart(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(8 * time.Second)
		startPresolver(t, c)
		c.sleepUntil(10 * time.Second)
		if count := c.countValidSlots(t, 4*time.Second); count != len(c.Hosts()) {
			t.Errorf("2 s after the start, %d of %d hosts have the decisions of an earlier slot", count, len(c.Hosts()))
		}
	})
}

func TestLongBackfillDerivesTheDeltasOfABlockFirst(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(time.Hour)
		p := New(c)
		next := &block{span: timeline.Range{Start: c.captured.Start / blockLength * blockLength}}
		next.span.End = next.span.Start + blockLength
		p.backlogCount.Store(maxUndeferredCount + 1)
		countRecords := func(column query.Column) int {
			return len(c.ListRecords(c.Hosts()[0], next.span, c.engine.GetVariant(column)))
		}
		p.visitBlock(t.Context(), p.newSnapshot(nil), next, next.span)
		if countRecords(query.Deltas) == 0 || countRecords(query.Decisions) > 0 || next.isDone {
			t.Errorf("%d deltas and %d decisions after the first visit; done: %t", countRecords(query.Deltas),
				countRecords(query.Decisions), next.isDone)
		}
		p.visitBlock(t.Context(), p.newSnapshot(nil), next, next.span)
		if countRecords(query.Decisions) != countRecords(query.Deltas) || !next.isDone {
			t.Errorf("%d deltas and %d decisions after the second visit; done: %t", countRecords(query.Deltas),
				countRecords(query.Decisions), next.isDone)
		}
	})
}

func TestEmptyCollectorDerivesNothingThatOthersHold(t *testing.T) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		runForAMinute := func(offset time.Duration) {
			c.sleepUntil(offset)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			c.putCount, c.engine = 0, w.NewEngine(t, c, query.Options{Records: c})
			New(c).Run(ctx)
		}
		runForAMinute(time.Minute)
		c.remoteRecords, c.isEmpty = c.records, true
		for _, test := range []struct {
			age           time.Duration
			expectedCount int
		}{{3 * time.Minute, len(c.records)}, {time.Hour, 0}} {
			c.records = map[recordKey][]byte{}
			runForAMinute(test.age)
			if c.putCount > 0 || len(c.records) != test.expectedCount {
				t.Errorf("data of age %s: %d records derived and %d held, expected 0 and %d", test.age, c.putCount,
					len(c.records), test.expectedCount)
			}
		}
	})
}

func TestBackfillDerivesNothingForAHoleUntilItCloses(t *testing.T) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(time.Hour)
		c.isLost = true
		startPresolver(t, c)
		c.sleepUntil(time.Hour + 4*time.Second)
		c.mutex.Lock()
		if c.putCount > 0 || len(c.readCounts) > 8*len(c.Hosts()) {
			t.Errorf("%d writes and %d distinct reads for time without segments", c.putCount, len(c.readCounts))
		}
		c.isLost = false
		c.mutex.Unlock()
		c.sleepUntil(2 * time.Hour)
		c.expectStoredAnswers(t, w)
	})
}

func TestReconnectingAgentsCostNoRecordTwice(t *testing.T) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		outage := timeline.Range{Start: c.captured.Start + 4e9, End: c.captured.Start + 10e9}
		c.backlogs = map[string]timeline.Range{}
		for _, host := range c.Hosts() {
			c.stoppedAt[host], c.backlogs[host] = outage.Start, outage
		}
		startPresolver(t, c)
		c.sleepUntil(12 * time.Second)
		c.mutex.Lock()
		clear(c.stoppedAt)
		c.mutex.Unlock()
		for index, host := range c.Hosts() { // the backlogs arrive one after another
			c.sleepUntil(time.Duration(30+4*index) * time.Second)
			c.mutex.Lock()
			delete(c.backlogs, host)
			c.mutex.Unlock()
		}
		c.sleepUntil(2 * time.Minute)
		// The records of the slot before the outage read the start of the backlog.
		if maxCount := len(c.records) + 2*len(c.Hosts()); c.putCount > maxCount {
			t.Errorf("%d writes for %d records, expected at most %d", c.putCount, len(c.records), maxCount)
		}
		c.expectStoredAnswers(t, w)
	})
}

func TestBackfillReadsEachTileOnceWithACacheOfAFewSeconds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, w *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(time.Hour)
		c.engine = w.NewEngine(t, c, query.Options{Resources: query.NewResources(8<<20, query.DefaultMaxSteps), Records: c})
		startPresolver(t, c)
		c.sleepUntil(time.Hour + time.Minute)
		// A fast clock starts the captures in the preceding block, whose visit reads the tiles around its last slot again.
		sharedEnd := c.captured.Start + timeline.SlotLength
		for key, count := range c.readCounts {
			if key.span.Start >= sharedEnd && count > 1 || count > 3 {
				t.Errorf("%d reads of %s at %s", count, key.host, time.Duration(key.span.Start-c.captured.Start))
			}
		}
		c.expectStoredAnswers(t, w)
	})
}

func TestBackfillDerivesNothingBesideExpiredTime(t *testing.T) {
	runWithCluster(t, func(t *testing.T, _ *workloadtest.Workload, c *liveCluster) {
		c.sleepUntil(time.Hour)
		c.expiredEnd = c.captured.Start + int64(time.Second)
		startPresolver(t, c)
		c.sleepUntil(2 * time.Hour)
		if c.putCount > 0 {
			t.Errorf("%d writes for the time that expires next, expected none", c.putCount)
		}
	})
}
