package verify

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
)

// importHistory builds the history of a cluster that has imported a fixture, and that responds like the oracle.
type importHistory struct {
	*history.History
	*oracle
	t     *testing.T
	files *fixture.Fixture
	query trace.Query
	// earlierVersion, if set, is the model version of the reduced answers.
	earlierVersion string
}

// The first host uploads the time from the middle of the query's window at lateUpload, and all else is uploaded at firstUpload.
var firstUpload, earlyRequest, lateUpload, lateRequest = makeRange(1, 2), makeRange(5, 6), makeRange(7, 8), makeRange(9, 10)

func newImportHistory(t *testing.T, files *fixture.Fixture, o *oracle) *importHistory {
	start := trace.Time(files.Span.Start + 2*second)
	h := &importHistory{&history.History{}, o, t, files, trace.Query{Start: start, End: start + trace.Time(second)}, ""}
	h.Publications = []history.Publication{{Interval: makeRange(0, 1), Version: o.model.Version()}}
	for _, host := range files.Hosts {
		covered, err := files.GetCoverage(host)
		testutil.NoError(t, err)
		if late := h.getLateRanges()[host]; late != nil {
			h.addUpload(host, covered.Intersect(late[0]), lateUpload)
			covered.End = late[0].Start
		}
		h.addUpload(host, covered, firstUpload)
	}
	return h
}

func (h *importHistory) getLateRanges() hostRanges {
	return hostRanges{h.files.Hosts[0]: makeTail(int64(h.query.Start) + second/2)}
}

func (h *importHistory) addUpload(host string, span, interval timeline.Range) {
	data, err := segment.Encode(segment.Header{Host: host, Epoch: 1, Range: span}, nil)
	testutil.NoError(h.t, err)
	header, err := segment.ParseHeader(data)
	testutil.NoError(h.t, err)
	h.Add(history.History{
		Segments: []history.Segment{{Time: interval.Start, Data: data}},
		Uploads: []history.Upload{{
			Interval: interval, Segments: []history.SegmentID{history.GetSegmentID(header)}, Outcomes: []api.Outcome{api.Stored},
		}},
	})
}

func (h *importHistory) addAnswer(interval timeline.Range, change func(*trace.Answer), masks ...hostRanges) {
	answer, err := h.explainWithout(h.t.Context(), h.query, masks...)
	testutil.NoError(h.t, err)
	change(answer)
	compressor, err := zstd.NewWriter(nil)
	testutil.NoError(h.t, err)
	h.Queries = append(h.Queries, history.Query{
		Interval: interval, Query: h.query, AnswerHash: uint64(len(h.Queries) + 1), Answer: compressor.EncodeAll(answer.AppendJSON(nil), nil),
	})
}

// addReducedAnswer records the answer of an overloaded collector to a query for failures.
func (h *importHistory) addReducedAnswer(interval timeline.Range, change func(*trace.Answer), masks ...hostRanges) {
	h.Faults = append(h.Faults, history.Fault{Interval: interval, Overload: true})
	h.query.Failures, h.query.CauseOnly = true, true
	h.addAnswer(interval, func(answer *trace.Answer) {
		answer.ModelVersion = cmp.Or(h.earlierVersion, answer.ModelVersion)
		omissions := h.listOmissions(answer)
		if len(omissions) == 0 {
			h.t.Fatal("the answer has no unexpanded step")
		}
		for _, host := range slices.Sorted(maps.Keys(omissions)) {
			for _, span := range omissions[host] {
				answer.Missing = append(answer.Missing, trace.ConvertMissing([]timeline.Missing{{Host: host, Range: span, Reason: stitch.NotSearched}})...)
			}
		}
		answer.Status = trace.Partial
		change(answer)
	}, masks...)
	h.Queries[len(h.Queries)-1].Query.CauseOnly = false
}

func (h *importHistory) addSearchAndTimeline(changeSearch func(*search.Result), changeTimeline func(*search.Timeline)) {
	extents, err := h.files.Captures.ReadExtents(h.t.Context(), h.files.Hosts)
	testutil.NoError(h.t, err)
	node := &search.FileNode{Source: h.source, Engine: h.engine, Extents: extents}
	service := search.NewService(h.t.Context(), node, search.Options{Directory: h.t.TempDir()})
	defer service.Close()
	request := search.Request{Window: timespec.Window{Start: trace.Time(h.files.Span.Start).String(), End: trace.Time(h.files.Span.End).String()}}
	makeEvent := func(result any) history.Search {
		encoded, err := json.Marshal(result)
		testutil.NoError(h.t, err)
		return history.Search{Interval: lateRequest, Parameters: request.Encode(), Final: true, Result: encoded}
	}
	result, err := service.Search(h.t.Context(), request, nil)
	testutil.NoError(h.t, err)
	component := result.Findings[0].From
	changeSearch(result)
	h.Searches = append(h.Searches, makeEvent(result))
	request.Component = component
	visits, err := service.BuildTimeline(h.t.Context(), request, node.Explain)
	testutil.NoError(h.t, err)
	changeTimeline(visits)
	h.Timelines = append(h.Timelines, makeEvent(visits))
}

// addExport records the bundle of the query's trace at index as the response to a request for its first.
func (h *importHistory) addExport(index int) {
	all, err := h.engine.Explain(h.t.Context(), h.query)
	testutil.NoError(h.t, err)
	query := trace.Query{Trace: all.Traces[index].ID}
	answer, err := h.engine.Explain(h.t.Context(), query)
	testutil.NoError(h.t, err)
	format, err := export.FindFormat("bundle", "")
	testutil.NoError(h.t, err)
	path := filepath.Join(h.t.TempDir(), "bundle.zip")
	_, err = format.WriteFile(h.t.Context(), path,
		&export.Subject{Model: h.model, Source: h.source, Queries: []trace.Query{query}, Answers: []*trace.Answer{answer}}, false)
	testutil.NoError(h.t, err)
	data, err := os.ReadFile(path)
	testutil.NoError(h.t, err)
	h.Exports = append(h.Exports, history.Search{Interval: lateRequest, Parameters: all.Traces[0].ID, Final: true, Result: data})
}

// addExpiry records that the time of getLateRanges has expired before lateRequest.
func (h *importHistory) addExpiry() {
	host := h.files.Hosts[0]
	makeAudits := func(end int64) []history.Audit {
		return []history.Audit{{Host: host, Pieces: []history.Piece{{Range: timeline.Range{Start: h.files.Span.Start, End: end}}}}}
	}
	h.Audits = makeAudits(h.files.Span.End)
	h.Deletions = []history.Deletion{{Start: lateUpload.End, Reason: timeline.Expired, Audits: makeAudits(h.getLateRanges()[host][0].Start)}}
}

func keepUnchanged[T any](T) {}

func TestPlantedWrongResultsAreViolations(t *testing.T) {
	directory := t.TempDir()
	kilntrace, err := testbed.BuildProgram(t.Context(), "kilntrace", t.TempDir())
	testutil.NoError(t, err)
	testutil.NoError(t, fixture.Write(t.Context(), kilntrace, scenario.Options{Scenario: "storm", Seed: 1, HostCount: 6, HostRate: 150, ProfileMessages: 10_000}, directory))
	files, err := fixture.Open(directory)
	testutil.NoError(t, err)
	defer files.Close()
	o, err := newOracle(files.GetPath(fixture.FirstModelFile), &agentSource{files: files.Captures})
	testutil.NoError(t, err)
	for name, test := range map[string]struct {
		expected []Rule // sorted
		record   func(*importHistory)
	}{
		"right results": {nil, func(h *importHistory) {
			h.addAnswer(earlyRequest, keepUnchanged, h.getLateRanges())
			h.addAnswer(lateRequest, keepUnchanged)
			h.addSearchAndTimeline(keepUnchanged, keepUnchanged)
			h.addExport(0)
		}},
		"changed confidence": {[]Rule{WrongAnswer}, func(h *importHistory) {
			h.addAnswer(lateRequest, func(answer *trace.Answer) { answer.Traces[0].Confidence = 0.123 })
		}},
		"absent traces": {[]Rule{TraceInvariant, WrongAnswer}, func(h *importHistory) {
			h.addAnswer(lateRequest, func(answer *trace.Answer) { answer.Traces = answer.Traces[:1] })
		}},
		"wrong parents": {[]Rule{WrongAnswer, WrongInference}, func(h *importHistory) {
			h.addAnswer(lateRequest, func(answer *trace.Answer) {
				for _, answered := range answer.Traces {
					for index := 0; index < len(answered.Steps) && len(answered.Gaps) == 0; index++ {
						answered.Steps[index].Parent = nil
					}
				}
			})
		}},
		"changed partial answer": {[]Rule{WrongAnswer}, func(h *importHistory) {
			h.addAnswer(earlyRequest, func(answer *trace.Answer) { answer.Traces = answer.Traces[1:] }, h.getLateRanges())
		}},
		"unnamed dependency": {[]Rule{WrongMissing}, func(h *importHistory) {
			h.addAnswer(earlyRequest, func(answer *trace.Answer) { answer.Missing[0].End = h.query.End }, h.getLateRanges())
		}},
		"unnamed dependency beside an unavailable range": {[]Rule{WrongMissing}, func(h *importHistory) {
			h.Faults = []history.Fault{{Interval: earlyRequest, Collectors: testCollectors}}
			h.addAnswer(earlyRequest, func(answer *trace.Answer) {
				answer.Missing[0].End, answer.Missing[0].Reason = h.query.End, string(timeline.Unavailable)
			}, h.getLateRanges())
		}},
		"causes under overload": {nil, func(h *importHistory) {
			h.addReducedAnswer(lateRequest, keepUnchanged)
			h.addReducedAnswer(earlyRequest, keepUnchanged, h.getLateRanges())
		}},
		"causes without overload": {[]Rule{Availability}, func(h *importHistory) {
			h.addReducedAnswer(lateRequest, keepUnchanged)
			h.Faults = nil
		}},
		"causes with a changed confidence": {[]Rule{WrongAnswer}, func(h *importHistory) {
			h.addReducedAnswer(lateRequest, func(answer *trace.Answer) { answer.Traces[0].Confidence = 0.123 })
		}},
		"causes with an unnamed omission": {[]Rule{WrongMissing}, func(h *importHistory) {
			h.addReducedAnswer(lateRequest, func(answer *trace.Answer) { answer.Missing = answer.Missing[1:] })
		}},
		"causes of an earlier release name only tiles": {nil, func(h *importHistory) {
			h.earlierVersion = h.model.ComputeVersion(lastTileOmissionRevision)
			h.addReducedAnswer(lateRequest, keepUnchanged)
		}},
		"causes of an earlier release with an unnamed tile": {[]Rule{WrongMissing}, func(h *importHistory) {
			h.earlierVersion = h.model.ComputeVersion(lastTileOmissionRevision)
			h.addReducedAnswer(lateRequest, func(answer *trace.Answer) { answer.Missing = answer.Missing[1:] })
		}},
		"causes of this release name only tiles": {[]Rule{WrongMissing}, func(h *importHistory) {
			h.earlierVersion = h.model.ComputeVersion(lastTileOmissionRevision)
			h.addReducedAnswer(lateRequest, func(answer *trace.Answer) { answer.ModelVersion = h.model.Version() })
		}},
		"causes from expired time": {[]Rule{DeletedData, WrongMissing}, func(h *importHistory) {
			h.addExpiry()
			h.addReducedAnswer(lateRequest, keepUnchanged)
		}},
		"refusal": {[]Rule{Availability}, func(h *importHistory) {
			h.addAnswer(lateRequest, func(answer *trace.Answer) { answer.Status = trace.Refused })
		}},
		"model for later time is not used": {nil, func(h *importHistory) {
			h.Publications = append(h.Publications, history.Publication{Interval: lateUpload, From: int64(h.query.Start) + 1})
			h.addAnswer(lateRequest, keepUnchanged)
		}},
		"model for later time is used": {[]Rule{StaleModel}, func(h *importHistory) {
			h.Publications[0].From = int64(h.query.Start) + 1
			h.addAnswer(lateRequest, keepUnchanged)
		}},
		"absent finding": {[]Rule{WrongSearch}, func(h *importHistory) {
			h.addSearchAndTimeline(func(result *search.Result) { result.Findings = result.Findings[1:] }, keepUnchanged)
		}},
		"absent visit": {[]Rule{WrongTimeline}, func(h *importHistory) {
			h.addSearchAndTimeline(keepUnchanged, func(visits *search.Timeline) { visits.Requests = visits.Requests[1:] })
		}},
		"bundle of another trace": {[]Rule{WrongExport}, func(h *importHistory) { h.addExport(1) }},
		"damaged bundle": {[]Rule{WrongExport}, func(h *importHistory) {
			h.addExport(0)
			h.Exports[0].Result[100]++
		}},
		"expired time is named": {nil, func(h *importHistory) {
			h.addExpiry()
			h.addAnswer(lateRequest, func(answer *trace.Answer) { answer.Missing[0].Reason = string(timeline.Expired) }, h.getLateRanges())
		}},
		"expired time has another reason": {[]Rule{WrongMissing}, func(h *importHistory) {
			h.addExpiry()
			h.addAnswer(lateRequest, keepUnchanged, h.getLateRanges())
		}},
		"expired time is served": {[]Rule{DeletedData, WrongMissing}, func(h *importHistory) {
			h.addExpiry()
			h.addAnswer(lateRequest, keepUnchanged)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			events := newImportHistory(t, files, o)
			test.record(events)
			c, err := newChecker(events.History)
			testutil.NoError(t, err)
			testutil.NoError(t, c.checkAnswers(t.Context(), files))
			if actual := slices.Sorted(maps.Keys(c.report.Violations)); !slices.Equal(actual, test.expected) {
				t.Errorf("the violated rules are %q, expected %q: %.300q", actual, test.expected, c.report.Examples)
			}
		})
	}
}
