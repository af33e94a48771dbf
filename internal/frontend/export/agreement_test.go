package export

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// idleSource replaces the frames of one host in a range by one ARP frame in each tile.
type idleSource struct {
	capture.Source
	host string
	idle timeline.Range // whole tiles
}

func (s idleSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if host != s.host || !span.Overlaps(s.idle) {
		return s.Source.ReadWindow(ctx, host, span)
	}
	arp := slices.Concat(make([]byte, 12), []byte{0x08, 0x06}, make([]byte, 28))
	return capture.Window{Frames: packet.Frames{{Time: span.Start, LinkType: packet.LinkEthernet, Data: arp}}}, nil
}

func TestBundleOfAHostWithOnlyOtherTrafficHasTheAnswerOfExplain(t *testing.T) {
	original := simulateSubject(t)
	idleStart := tracetest.Start + trace.Time(3*time.Second)
	source := idleSource{original.Source, "ctl-002", timeline.Range{Start: int64(idleStart), End: int64(idleStart) + int64(time.Second)}}
	for offset := -time.Second; offset < 2*time.Second; offset += 300 * time.Millisecond {
		start := idleStart + trace.Time(offset)
		queries := []trace.Query{{Start: start, End: start + trace.Time(20*time.Millisecond)}}
		expected, err := explainQueries(t.Context(), original.Model, source, queries)
		testutil.NoError(t, err)
		bundle := exportBytes(t, "bundle", &Subject{Model: original.Model, Source: source, Queries: queries, Answers: slices.Clone(expected)})
		result, err := Verify(t.Context(), bundle, "")
		testutil.NoError(t, err)
		if !bytes.Equal(result.Answers[0].AppendJSON(nil), expected[0].AppendJSON(nil)) {
			t.Errorf("at %s the bundle lacks %v, and explain %v", offset, result.Answers[0].Missing, expected[0].Missing)
		}
	}
}

func TestReplacedFileIsPrivate(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	path := filepath.Join(t.TempDir(), "trace.otlp.json")
	testutil.NoError(t, os.WriteFile(path, nil, 0o600))
	testutil.NoError(t, os.Chmod(path, 0o644))
	format, err := FindFormat("", path)
	testutil.NoError(t, err)
	_, err = format.WriteFile(t.Context(), path, &Subject{Answers: []*trace.Answer{answer}}, false)
	testutil.NoError(t, err)
	if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
		t.Errorf("the file is %+v with the error %v, expected mode 0600", info, err)
	}
}

// exportSpans returns the attributes of each span by its step id, and the names of all events.
func exportSpans(t *testing.T, answer *trace.Answer) (spans map[any]map[string]any, eventNames []string) {
	decoded, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(exportBytes(t, "otlp", &Subject{Answers: []*trace.Answer{answer}}))
	testutil.NoError(t, err)
	spans = map[any]map[string]any{}
	for _, resource := range decoded.ResourceSpans().All() {
		for _, span := range resource.ScopeSpans().At(0).Spans().All() {
			spans[span.Attributes().AsRaw()["kilntrace.id"]] = span.Attributes().AsRaw()
			for _, event := range span.Events().All() {
				eventNames = append(eventNames, event.Name())
			}
		}
	}
	return spans, eventNames
}

func TestPartialAnswerWithoutATraceKeepsItsStatus(t *testing.T) {
	answer := &trace.Answer{Status: trace.Partial, Missing: []trace.Missing{{Host: "ctl-019", Start: 1, End: 2, Reason: "expired"}}}
	if spans, events := exportSpans(t, answer); spans[nil]["kilntrace.trace.status"] != "partial" || !slices.Contains(events, "kilntrace.missing") {
		t.Errorf("the OTLP file has the spans %v and the events %v", spans, events)
	}
	file := string(exportBytes(t, "pcapng", &Subject{Answers: []*trace.Answer{answer}}))
	if !strings.Contains(file, "status partial") || !strings.Contains(file, "missing: host ctl-019") {
		t.Errorf("the pcapng file is %q", file)
	}
}

func TestPcapngStatesTheConfidenceOfEachCause(t *testing.T) {
	subject := simulateSubject(t)
	file := string(exportBytes(t, "pcapng", subject))
	failure := slices.IndexFunc(subject.Answers[0].Traces[0].Steps, func(step trace.Step) bool { return step.Failure && step.Wire != nil })
	expected := fmt.Sprintf("cause confidence %v; the answer is partial", subject.Answers[0].Traces[0].Steps[failure].CauseConfidence)
	if !strings.Contains(file, expected) {
		t.Errorf("no comment has %q", expected)
	}
}

func TestOTLPStatesTheCauseOfTheSelectedFailure(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	selected := &answer.Traces[0].Steps[4]
	selected.Failure, selected.Cause, selected.CauseConfidence, selected.Recovered = true, selected.ID, 0.6, true
	answer.Selected = []trace.Selection{{Trace: answer.Traces[0].ID, Steps: []string{selected.ID}}}
	spans, _ := exportSpans(t, answer)
	if root := spans["s1"]; root["kilntrace.trace.cause"] != selected.ID || root["kilntrace.trace.cause_confidence"] != 0.6 {
		t.Errorf("the root has the attributes %v, expected the cause %s", root, selected.ID)
	}
	if span := spans[selected.ID]; span["kilntrace.selected"] != true || span["kilntrace.recovered"] != true {
		t.Errorf("the selected failure has the attributes %v", span)
	}
}

func TestExportsStateTheOriginInASharedCall(t *testing.T) {
	answer := tracetest.NewSharedCall()
	if spans, _ := exportSpans(t, answer); spans["s1"]["kilntrace.trace.cause_type"] != "LampFailed" || spans["s1"]["kilntrace.trace.cause"] != nil {
		t.Errorf("the root has the attributes %v, expected only the cause in the other trace", spans["s1"])
	}
	for index := range answer.Traces[0].Steps {
		answer.Traces[0].Steps[index].Evidence = nil
	}
	if file := exportBytes(t, "pcapng", &Subject{Answers: []*trace.Answer{answer}}); !bytes.Contains(file, []byte("LampFailed")) {
		t.Errorf("the pcapng file is %q", file)
	}
}

// framesSource has the same frames on every host.
type framesSource packet.Frames

func (s framesSource) ReadWindow(_ context.Context, _ string, span timeline.Range) (capture.Window, error) {
	return capture.Window{Frames: packet.Frames(s)}.Clip(span), nil
}

// newFragment returns half of a UDP datagram from 10.0.0.1:9 to 10.0.0.2, whose IP id and payload bytes are marker.
func newFragment(at trace.Time, port uint16, marker byte, isLast bool) packet.Frame {
	header := []byte{0x45, 0, 0, 36, 0, marker, 0x20, 0, 64, 17, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2}
	payload := bytes.Repeat([]byte{marker}, 16)
	if isLast {
		header[6], header[7] = 0, 2
	} else {
		copy(payload, []byte{0, 9, byte(port >> 8), byte(port), 0, 32, 0, 0})
	}
	return packet.Frame{Time: int64(at), LinkType: packet.LinkEthernet, Data: slices.Concat(make([]byte, 12), []byte{8, 0}, header, payload)}
}

func TestPcapngHasEveryCommentAndOnlyTheFragmentsOfItsSteps(t *testing.T) {
	const stepCount = 1000
	at := tracetest.Start + trace.Time(time.Second)
	frames := framesSource{
		newFragment(at-3e6, 7000, 1, false), newFragment(at-2e5, syslogPort, 2, false), newFragment(at, 7000, 1, true),
		newFragment(at+1e5, syslogPort, 2, true),
	}
	step := trace.Step{
		ID: "s1", Wire: &trace.Wire{Source: "10.0.0.1:9", Destination: "10.0.0.2:7000"}, Evidence: []trace.Evidence{{Host: "a", CaptureTime: at}},
	}
	answer := &trace.Answer{Traces: []trace.Trace{{ID: "0123456789abcdef0123456789abcdef", Steps: slices.Repeat([]trace.Step{step}, stepCount)}}}
	file := exportBytes(t, "pcapng", &Subject{Model: &model.Model{Protocol: &protocol.Description{}},
		Source: frames, Answers: []*trace.Answer{answer}})
	if count := bytes.Count(file, []byte("step s1:")); count != stepCount {
		t.Errorf("the file has %d comments, expected %d", count, stepCount)
	}
	for index, frame := range frames {
		if isExpected := index%2 == 0; bytes.Contains(file, frame.Data) != isExpected {
			t.Errorf("fragment %d is in the file: %t, expected %t", index, !isExpected, isExpected)
		}
	}
}
