package probe

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

const (
	// requestTimeout exceeds the promised 10 s, so that the history shows a late answer.
	requestTimeout = 12 * time.Second
	// overloadFactor is the rate of queries in an overload, as a multiple of the measured capacity.
	overloadFactor = 10
	// minOverloadInterval applies if the measured queries failed at once, which says nothing about capacity.
	minOverloadInterval = 500 * time.Microsecond
	queriesPerSearch    = 10
	searchRadius        = int64(500 * time.Millisecond)
	timelineRadius      = int64(100 * time.Millisecond)
	// The positions, among queriesPerSearch queries, of those that come with a timeline and with an export.
	timelineOffset, exportOffset = 3, 7
	// edgeMargin is the distance from the ends of the captures at which an answer can be complete.
	edgeMargin = int64(1500 * time.Millisecond)
	// finalWindowLength is the time of which the final queries select every message.
	finalWindowLength = 2 * time.Second
)

var answerCompressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2))

// User sends the requests of engineers and administrators. It is safe for concurrent use.
type User struct {
	config *Config
	client *api.Client
	// Span is the time that the hosts' packets have in the cluster.
	Span         timeline.Range
	answerHashes sync.Map
	components   []deployment.Component
}

// NewUser returns a User with the fixture's credentials.
func NewUser(config *Config) (*User, error) {
	described, err := deployment.Load(config.Fixture.GetPath(workload.DeploymentFile))
	if err != nil {
		return nil, err
	}
	components := slices.DeleteFunc(slices.Clone(described.Components), func(component deployment.Component) bool {
		host, _ := described.FindHost(component.Host)
		return config.Previous != "" && !described.Hosts[host].IsCaptured() // earlier releases refuse its timeline
	})
	client, err := config.Fixture.NewClient(config.Collectors[0], fixture.AdminCredentials)
	return &User{config: config, client: client, Span: config.Fixture.Span, components: components}, err
}

// Close closes idle connections.
func (u *User) Close() { u.client.Close() }

// SetReplayStart moves Span to where Host.Replay puts the packets.
func (u *User) SetReplayStart(start int64) {
	u.Span = timeline.Range{Start: start, End: start + u.Span.End - u.Span.Start}
}

// GetClient returns a client of the collector at address.
func (u *User) GetClient(address string) *api.Client {
	return u.client.ForMember(api.Member{Address: address})
}

// PublishModel publishes a model of the fixture for all time.
func (u *User) PublishModel(ctx context.Context, entry string, collectors []string) error {
	return u.PublishModelFrom(ctx, entry, collectors, api.AllTime.UnixNano())
}

// PublishModelFrom publishes a model of the fixture for the queries that start at or after from.
func (u *User) PublishModelFrom(ctx context.Context, entry string, collectors []string, from int64) error {
	data, err := os.ReadFile(u.config.Fixture.GetPath(entry))
	if err != nil {
		return err
	}
	start := history.Now()
	return u.retryRequest(ctx, collectors, func(ctx context.Context, client *api.Client) error {
		info, err := client.PublishModel(ctx, data, time.Unix(0, from).UTC())
		if err == nil {
			u.config.Recorder.Record(history.History{
				Publications: []history.Publication{{Interval: history.Since(start), Version: info.Version, From: from}},
			})
		}
		return err
	})
}

// retryRequest tries collectors in turn until send succeeds.
func (u *User) retryRequest(ctx context.Context, collectors []string, send func(context.Context, *api.Client) error) error {
	attemptCount := 0
	return testbed.WaitUntil(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		attemptCount++
		return send(ctx, u.GetClient(collectors[attemptCount%len(collectors)]))
	})
}

// SendQuery sends event.Query to event.Collector and records the result. It returns the answer, or nil.
func (u *User) SendQuery(ctx context.Context, event history.Query) []byte {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := history.Now()
	answer, _, err := u.GetClient(event.Collector).ExplainJSON(ctx, event.Query, "")
	event.Interval = history.Since(start)
	if err != nil {
		event.Error = err.Error()
		event.StatusCode = api.GetStatusCode(err)
	} else {
		event.AnswerHash = xxhash.Sum64(answer)
		if _, isRecorded := u.answerHashes.LoadOrStore(event.AnswerHash, true); !isRecorded {
			event.Answer = answerCompressor.EncodeAll(answer, nil)
		}
	}
	u.config.Recorder.Record(history.History{Queries: []history.Query{event}})
	return answer
}

// drawQuery returns a query for failures, for one host or for everything, that starts in starts.
func (u *User) drawQuery(random *rand.Rand, starts timeline.Range) trace.Query {
	query := trace.Query{Start: trace.Time(starts.Start + random.Int64N(max(1, starts.End-starts.Start)))}
	length := 10 * time.Millisecond
	switch hosts := u.config.Fixture.Hosts; random.IntN(3) {
	case 0:
		query.Failures, length = true, 300*time.Millisecond
	case 1:
		query.Host = hosts[random.IntN(len(hosts))]
		length = 50 * time.Millisecond
	}
	query.End = query.Start + trace.Time(length)
	return query
}

// SendQueries sends a query to a random collector at each interval, for the length of Span. Half of them
// ask about the two seconds that are being flushed.
func (u *User) SendQueries(ctx context.Context, random *rand.Rand, collectors []string, interval time.Duration) {
	shift := u.Span.Start - history.Now()
	u.sendQueryStream(ctx, random, collectors, interval, func() (starts timeline.Range, isDone bool) {
		starts = timeline.Range{Start: u.Span.Start, End: history.Now() + shift}
		if random.IntN(2) == 0 {
			starts.Start = max(starts.Start, starts.End-int64(2*time.Second))
		}
		return starts, starts.End >= u.Span.End
	})
}

// SendQueriesUntil is like SendQueries, with queries about all of Span until isDone is set.
func (u *User) SendQueriesUntil(ctx context.Context, random *rand.Rand, collectors []string, interval time.Duration,
	isDone *atomic.Bool) {
	u.sendQueryStream(ctx, random, collectors, interval, func() (timeline.Range, bool) { return u.Span, isDone.Load() })
}

// sendQueryStream sends a query at each interval, whether or not earlier ones have been answered, and
// sometimes a search or a timeline around it, or an export of one of its traces.
func (u *User) sendQueryStream(ctx context.Context, random *rand.Rand, collectors []string, interval time.Duration,
	getStarts func() (starts timeline.Range, isDone bool)) {
	var queries sync.WaitGroup
	defer queries.Wait()
	for queryCount := 1; wait.Sleep(ctx, interval); queryCount++ {
		starts, isDone := getStarts()
		if isDone {
			return
		}
		event := history.Query{Collector: collectors[random.IntN(len(collectors))], Query: u.drawQuery(random, starts)}
		queries.Go(func() {
			if answer := u.SendQuery(ctx, event); queryCount%queriesPerSearch == exportOffset {
				u.exportTrace(ctx, event.Collector, answer, false)
			}
		})
		switch window := event.Query.Range(); queryCount % queriesPerSearch {
		case 0:
			queries.Go(func() { u.sendSearch(ctx, event.Collector, window.Widen(searchRadius), false) })
		case timelineOffset:
			queries.Go(func() { u.sendTimeline(ctx, event.Collector, window.Widen(timelineRadius), false) })
		}
	}
}

// GetInnerWindow returns a window of the given length that is far enough from the start of the captures
// for a complete answer.
func (u *User) GetInnerWindow(length time.Duration) timeline.Range {
	start := u.Span.Start + edgeMargin
	return timeline.Range{Start: start, End: start + int64(length)}
}

// SendFinalQueries sends the same queryCount queries, spread over Span, to each of collectors, and asks each
// for every message of its share of finalWindowLength. It sends each a search, a timeline and an export, and repeats all that
// once presolving has ended.
func (u *User) SendFinalQueries(ctx context.Context, random *rand.Rand, collectors []string, queryCount int64) {
	events := u.drawFinalQueries(random, collectors, queryCount)
	u.repeatAfterPresolving(ctx, collectors, func() {
		u.sendConcurrently(ctx, events)
		for _, collector := range collectors {
			u.sendSearch(ctx, collector, u.Span.Widen(-edgeMargin), true)
			query := u.drawQuery(random, u.Span.Widen(-edgeMargin))
			u.sendTimeline(ctx, collector, query.Range().Widen(timelineRadius), true)
			u.exportTrace(ctx, collector, u.SendQuery(ctx, history.Query{Collector: collector, Query: query, Final: true}), true)
		}
	})
}

func (u *User) drawFinalQueries(random *rand.Rand, collectors []string, queryCount int64) []history.Query {
	var events []history.Query
	stride := (u.Span.End - u.Span.Start) / queryCount
	for index := range queryCount {
		query := u.drawQuery(random, timeline.Range{
			Start: u.Span.Start + index*stride, End: u.Span.Start + (index+1)*stride,
		})
		for _, collector := range collectors {
			events = append(events, history.Query{Collector: collector, Query: query, Final: true})
		}
	}
	share := trace.Time(finalWindowLength) / trace.Time(len(collectors))
	for index, collector := range collectors {
		start := trace.Time(u.GetInnerWindow(finalWindowLength).Start) + trace.Time(index)*share
		events = append(events, history.Query{
			Collector: collector, Query: trace.Query{Start: start, End: start + share}, Final: true,
		})
	}
	return events
}

func (u *User) sendConcurrently(ctx context.Context, events []history.Query) {
	const maxConcurrency = 8 // more would be an overload
	for batch := range slices.Chunk(events, maxConcurrency) {
		var queries sync.WaitGroup
		for _, event := range batch {
			queries.Go(func() { u.SendQuery(ctx, event) })
		}
		queries.Wait()
	}
}

// Overload measures at what rate collector answers queries for all of window. Then it sends
// overloadFactor times that rate for duration, and waits for the responses.
func (u *User) Overload(ctx context.Context, collector string, window timeline.Range, duration time.Duration) {
	const clientCount, measurementDuration = 4, 500 * time.Millisecond
	var queries sync.WaitGroup
	var queryCount atomic.Int64
	sendQuery := func() { // no two queries are equal, so none can be answered from another
		query := trace.Query{Start: trace.Time(window.Start + queryCount.Add(1)), End: trace.Time(window.End)}
		u.SendQuery(ctx, history.Query{Collector: collector, Query: query})
	}
	sendQuery() // waits for the flush and fills the caches
	start := time.Now()
	for range clientCount {
		queries.Go(func() {
			for ctx.Err() == nil && time.Since(start) < measurementDuration {
				sendQuery()
			}
		})
	}
	queries.Wait()
	interval := max(minOverloadInterval, time.Since(start)/time.Duration(overloadFactor*queryCount.Load()))
	start = time.Now()
	for due := interval; due < duration && wait.Sleep(ctx, due-time.Since(start)); due += interval {
		queries.Go(sendQuery)
	}
	queries.Wait()
}
