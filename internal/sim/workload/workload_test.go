package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/truth"
)

func readFile(t *testing.T, elements ...string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(elements...))
	testutil.NoError(t, err)
	return content
}

func writeWorkload(t *testing.T, options scenario.Options) (*scenario.Plan, string, *truth.File) {
	t.Helper()
	options.HostCount = 6
	options.Duration = scenario.MinDuration
	options.ProfileMessages = 5000
	plan, err := scenario.Build(options)
	testutil.NoError(t, err)
	directory := t.TempDir()
	_, err = Write(t.Context(), plan, directory)
	testutil.NoError(t, err)
	file, err := truth.Load(filepath.Join(directory, TruthFile))
	testutil.NoError(t, err)
	return plan, directory, file
}

func TestEqualOptionsGiveEqualFiles(t *testing.T) {
	t.Parallel()
	options := scenario.Options{Application: "random", Scenario: "controller-death", Seed: 3, HostRate: 1000}
	plan, first, _ := writeWorkload(t, options)
	_, second, _ := writeWorkload(t, options)
	testutil.NoError(t, fs.WalkDir(os.DirFS(first), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !bytes.Equal(readFile(t, first, path), readFile(t, second, path)) {
			t.Errorf("%s differs between two runs", path)
		}
		return err
	}))
	if _, err := Write(t.Context(), plan, first); !input.IsError(err) {
		t.Errorf("writing over existing captures: error %v, expected an input error", err)
	}
}

func TestProvokedRefusalHasHiddenCauseAndLockHolder(t *testing.T) {
	t.Parallel()
	plan, _, file := writeWorkload(t, scenario.Options{Seed: 1, Provoke: true, HostRate: 500})
	selected := file.Queries[0].Selected[0]
	findSteps := func(id int) []truth.Step {
		return file.Traces[slices.IndexFunc(file.Traces, func(trace truth.Trace) bool { return trace.ID == id })].Steps
	}
	steps := findSteps(selected.Trace)
	cause := steps[*steps[selected.Step].Cause]
	if cause.Label != truth.Inferred || cause.Link == nil ||
		findSteps(cause.Link.Steps[0].Trace)[0].Fields["route"] != plan.Production.Provocation.First.Key {
		t.Errorf("the first query has the cause %+v", cause)
	}
}

// tapContent holds what a capture file has at each position of each flow: a TCP byte or a UDP message.
type tapContent map[truth.Wire]capturedData

type capturedData struct {
	data []byte
	time int64
}

func readCapture(t *testing.T, system *app.System, content []byte) tapContent {
	reader, err := pcapgo.NewReader(bytes.NewReader(content))
	testutil.NoError(t, err)
	captured := tapContent{}
	for {
		frame, info, err := reader.ReadPacketData()
		if errors.Is(err, io.EOF) {
			return captured
		}
		testutil.NoError(t, err)
		packet := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.Lazy)
		addresses := packet.NetworkLayer().NetworkFlow()
		transport := packet.TransportLayer()
		position := truth.Wire{
			Source:      fmt.Sprintf("%v:%v", addresses.Src(), transport.TransportFlow().Src()),
			Destination: fmt.Sprintf("%v:%v", addresses.Dst(), transport.TransportFlow().Dst()),
		}
		payload := transport.LayerPayload()
		for offset, size := 0, 1; offset < len(payload) && size > 0; offset += size {
			if tcp, isTCP := transport.(*layers.TCP); isTCP {
				position.Transport, position.Sequence = "tcp", uint64(tcp.Seq+uint32(offset))
			} else {
				position.Transport = "udp"
				_, position.Sequence, size, _ = system.DecodeMessage(system.Protocols[1], payload[offset:])
			}
			if _, found := captured[position]; !found {
				captured[position] = capturedData{payload[offset : offset+size], info.Timestamp.UnixNano()}
			}
		}
	}
}

// decodeAt returns the whole message at position and the time of its first packet, or nil.
func (c tapContent) decodeAt(system *app.System, position truth.Wire) (*app.Message, int64) {
	protocol := system.Protocols[slices.Index([]string{"tcp", "udp"}, position.Transport)]
	var data []byte
	for first := c[position].time; len(c[position].data) > 0; position.Sequence = uint64(uint32(position.Sequence + 1)) {
		data = append(data, c[position].data...)
		first = min(first, c[position].time)
		if message, _, _, _ := system.DecodeMessage(protocol, data); message != nil {
			return message, first
		}
	}
	return nil, 0
}

func TestTruthAgreesWithCapturesAndQueries(t *testing.T) {
	t.Parallel()
	plan, directory, file := writeWorkload(t, scenario.Options{Scenario: "loss", Seed: 4, HostRate: 1500})
	system, missedCount := plan.Production, 0
	for _, host := range system.Hosts[:system.CountCapturedHosts()] {
		captured := readCapture(t, system, readFile(t, directory, CaptureDirectory, host.Name+".pcap"))
		for _, trace := range file.Traces {
			for _, step := range trace.Steps {
				if step.Wire != nil {
					checkEvidence(t, system, step, host.Name, captured)
					missedCount += len(step.MissedBy)
				}
			}
		}
	}
	if missedCount == 0 || len(file.Queries) < 5 {
		t.Errorf("the workload has %d missed messages and %d queries", missedCount, len(file.Queries))
	}
	for _, expected := range file.Queries {
		checkSelection(t, file, expected, bytes.Split(readFile(t, directory, expected.File), []byte("\n"))[expected.Index])
	}
}

func checkEvidence(t *testing.T, system *app.System, step truth.Step, host string, captured tapContent) {
	message, captureTime := captured.decodeAt(system, *step.Wire)
	index := slices.IndexFunc(step.Evidence, func(e truth.Evidence) bool { return e.Host == host })
	switch {
	case (message != nil) != (index >= 0), slices.Contains(step.MissedBy, host) && len(captured[*step.Wire].data) > 0:
		t.Fatalf("%s holds %+v, but the truth is %+v", host, message, step)
	case message == nil:
	case message.Type.Name != step.Type || system.Components[message.From].Name != step.From ||
		system.Components[message.To].Name != step.To ||
		!maps.Equal(message.DescribeFields(), step.Fields) || captureTime != step.Evidence[index].CaptureTime:
		t.Fatalf("%s holds %+v at %d, but the truth is %+v", host, message, captureTime, step)
	}
}

// checkSelection evaluates a query line on the steps of the truth file.
func checkSelection(t *testing.T, file *truth.File, expected truth.Query, line []byte) {
	var q struct {
		Start, End            time.Time
		Host, Component, Type string
		Fields                map[string]uint64
		Failures              bool
	}
	testutil.NoError(t, json.Unmarshal(line, &q))
	for _, trace := range file.Traces {
		for index, step := range trace.Steps {
			matches := slices.ContainsFunc(step.Evidence, func(e truth.Evidence) bool {
				return (q.Host == "" || q.Host == e.Host) && q.Start.UnixNano() <= e.CaptureTime && e.CaptureTime < q.End.UnixNano()
			}) && slices.Contains([]string{"", step.From, step.To}, q.Component) &&
				(q.Type == "" || q.Type == step.Type) && (!q.Failures || step.Cause != nil)
			for name, value := range q.Fields {
				matches = matches && step.Fields[name] == value
			}
			reference := truth.StepRef{Trace: trace.ID, Step: index}
			if matches != slices.Contains(expected.Selected, reference) && !slices.Contains(expected.Optional, reference) {
				t.Fatalf("query %s: the truth disagrees with selected=%v for %+v", line, matches, step)
			}
		}
	}
}

func BenchmarkLoopOfFullSite(b *testing.B) {
	for b.Loop() {
		plan, err := scenario.Build(scenario.Options{HostCount: 600, Duration: scenario.MinDuration, Loop: true})
		testutil.NoError(b, err)
		_, err = Write(b.Context(), plan, b.TempDir())
		testutil.NoError(b, err)
	}
}
