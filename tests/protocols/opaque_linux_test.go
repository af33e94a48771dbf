package protocols

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload/workloadtest"
)

var recordsOpaque = flag.Bool("record-opaque", false, "record testdata/opaque again, with Redis, PostgreSQL and nginx; needs root and a network namespace")

const opaqueDirectory = "testdata/opaque/"

// opaquePhase is a series of requests. The number of a request's train divided by trainsPerPhase is the index of its phase.
// Without a fault, each call to service opens a new connection.
type opaquePhase struct{ service, fault string }

const trainsPerPhase, requestsPerPhase = 100, 8

var opaquePhases = []opaquePhase{
	{}, {"redis", "hung"}, {"postgres", "hung"}, {"nginx", "hung"}, {}, {"postgres", "cut off"}, {"postgres", "error"}, {"planner", "locked"},
	{"nginx", ""}, {"postgres", ""}, {"nginx", "dead"}, {"postgres", "dead"}, {"redis", "dead"},
}

// explainOpaqueRecording returns the traces of the recorded requests by phase. The names of the files start with prefix.
func explainOpaqueRecording(t *testing.T, prefix string) (traces map[int][]*trace.Trace) {
	built, warnings, err := learn.BuildFromFiles(learn.Files{
		Protocol: opaqueDirectory + "protocol.yaml", Deployment: opaqueDirectory + "deployment.yaml",
		Structure: opaqueDirectory + "structure.yaml", Profiles: []string{opaqueDirectory + prefix + "spans.json.gz"},
	}, model.Parameters{})
	testutil.NoError(t, err)
	t.Log(warnings)
	recording, err := filepath.Abs(opaqueDirectory + prefix + "loopback.pcapng.gz")
	testutil.NoError(t, err)
	directory := t.TempDir()
	for _, host := range []string{"front", "back-1", "back-2"} {
		testutil.NoError(t, os.Symlink(recording, filepath.Join(directory, host+".pcapng.gz")))
	}
	captures, err := capture.OpenDirectory(directory)
	testutil.NoError(t, err)
	defer captures.Close()
	engine, err := query.NewEngine(built, captures, query.Options{})
	testutil.NoError(t, err)
	extents, err := captures.ReadExtents(t.Context(), []string{"front"})
	testutil.NoError(t, err)
	span := extents["front"].Widen(-recordingMargin)
	answer := workloadtest.Explain(t, engine, trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End), Type: "SetRoute"})
	if answer.Status != trace.Complete {
		t.Errorf("the answer is %s, and misses %+v", answer.Status, answer.Missing)
	}
	traces = map[int][]*trace.Trace{}
	for index := range answer.Traces {
		train, err := strconv.Atoi(fmt.Sprint(answer.Traces[index].Steps[0].Fields["train"]))
		testutil.NoError(t, err)
		traces[train/trainsPerPhase] = append(traces[train/trainsPerPhase], &answer.Traces[index])
	}
	return traces
}

func findStepByID(explained *trace.Trace, id string) trace.Step {
	for _, gap := range explained.Gaps {
		if gap.ID == id {
			return trace.Step{Kind: trace.KindCall, From: gap.From, To: gap.To}
		}
	}
	return explained.Steps[slices.IndexFunc(explained.Steps, func(step trace.Step) bool { return step.ID == id })]
}

// hasExpectedCause reports whether explained, a request of phase, has the fault of that phase as its cause.
func (phase opaquePhase) hasExpectedCause(explained *trace.Trace) bool {
	if phase.fault == "" || explained.Cause == nil {
		opaqueTypes := map[string]bool{}
		for _, step := range explained.Steps {
			opaqueTypes[step.Type] = step.IsOpaque
		}
		return phase.fault == "" && explained.Cause == nil && opaqueTypes["CacheResponse"] && opaqueTypes["Rows"] && opaqueTypes["Response"]
	}
	switch cause := findStepByID(explained, explained.Cause.Step); phase.fault {
	case "error": // the captures allow both the planner and the database
		return explained.Cause.Confidence <= 0.5 &&
			slices.ContainsFunc(cause.CauseCandidates, func(candidate trace.Candidate) bool { return candidate.From == phase.service })
	case "locked":
		return len(cause.Links) == 1 && cause.Links[0].Relation == trace.HeldBy &&
			fmt.Sprint(cause.Links[0].Target.Fields["route"]) == fmt.Sprint(explained.Steps[0].Fields["route"])
	default:
		return cause.Kind == trace.KindCall && cause.To == phase.service
	}
}

func TestFaultOfRedisPostgreSQLOrATLSServiceIsTheStatedCause(t *testing.T) {
	t.Parallel()
	if *recordsOpaque {
		recordOpaqueServices(t)
	}
	traces := explainOpaqueRecording(t, "")
	for index, phase := range opaquePhases {
		rightCount := 0
		for _, explained := range traces[index] {
			if phase.hasExpectedCause(explained) {
				rightCount++
			} else {
				logTrace(t, explained)
			}
		}
		if rightCount != requestsPerPhase {
			t.Errorf("phase %d %v: %d of %d traces have the expected cause, expected %d", index, phase, rightCount, len(traces[index]), requestsPerPhase)
		}
	}
}

// This recording has the three hangs with a request exactly every 37 ms, a quarter of the timeout. No field tells a retry from
// the call of the next request.
func TestPeriodicCallsToAHungServerAreNoRetries(t *testing.T) {
	t.Parallel()
	traces := explainOpaqueRecording(t, "periodic-")
	checkRightCount := func(t testing.TB, minCount int) {
		rightCount := 0
		for index := 1; index <= 3; index++ {
			for _, explained := range traces[index] {
				if opaquePhases[index].hasExpectedCause(explained) {
					rightCount++
				}
			}
		}
		if rightCount < minCount {
			t.Errorf("%d causes are right, expected at least %d", rightCount, minCount)
		}
	}
	checkRightCount(t, 19)
	testutil.ExpectFailure(t, "periodic-calls", func(t testing.TB) { checkRightCount(t, 3*requestsPerPhase) })
}

func logTrace(t *testing.T, explained *trace.Trace) {
	answer := &trace.Answer{Status: trace.Complete, Traces: []trace.Trace{*explained}}
	testutil.NoError(t, render.WriteAnswer(t.Output(), answer, render.Options{Location: time.UTC}))
}
