package protocols

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/workload/workloadtest"
)

var (
	grpcDirectory = flag.String("grpc-directory", "testdata/grpc", "the recording of examples/grpc")
	recordsGRPC   = flag.Bool("record-grpc", false, "make that recording first; needs root and a network namespace")
	grpcSeed      = flag.Uint64("grpc-seed", 1, "seed of that recording; with an even one, the calls carry deadlines")
	grpcRate      = flag.Float64("grpc-rate", 60, "its requests per second")
	grpcLength    = flag.Duration("grpc-length", 4*time.Second, "the length of its profile and of its traffic before the outages")
	logsWrong     = flag.Bool("grpc-log-wrong", false, "print the traces with a wrong cause")
)

const grpcExample = "../../examples/grpc/"

// tapCondition says what the taps lack of a recording.
type tapCondition struct {
	name       string
	startDelay time.Duration // after the first packet
	lossShare  float64
}

var (
	wholeCapture = tapCondition{name: "whole"}
	// The connections are open, and the desk has sent its first requests.
	lossyCapture = tapCondition{"mid-connection with loss", 1300 * time.Millisecond, 0.005}
)

func readCapture(t *testing.T, path string) (frames []capture.Packet) {
	reader, err := capture.OpenFile(path)
	testutil.NoError(t, err)
	defer reader.Close()
	for {
		frame, err := reader.Next()
		if err == io.EOF {
			return frames
		}
		testutil.NoError(t, err)
		frame.Data = bytes.Clone(frame.Data)
		frames = append(frames, frame)
	}
}

// writeTaps writes the frames of each captured host of built, and returns their directory and the time that they cover.
// Each tap loses bursts of 1 to 3 packets of its own.
func (c tapCondition) writeTaps(t *testing.T, built *model.Model, frames []capture.Packet) (directory string, covered timeline.Range) {
	directory, covered = t.TempDir(), timeline.Range{Start: frames[0].Time + int64(c.startDelay), End: frames[len(frames)-1].Time + recordingMargin}
	if c.startDelay == 0 {
		covered.Start -= recordingMargin
	}
	var parser packet.Parser
	var parsed packet.Packet
	for index, host := range built.Deployment.Hosts {
		var content bytes.Buffer
		writer, random, lostCount := capture.NewWriter(&content), rand.New(rand.NewPCG(*grpcSeed, uint64(index))), 0
		for _, frame := range frames {
			if !parser.Parse(&frame, &parsed) || !covered.Contains(frame.Time) ||
				parsed.Source.Addr() != host.Addresses[0] && parsed.Destination.Addr() != host.Addresses[0] {
				continue
			}
			if random.Float64() < c.lossShare/2 {
				lostCount = 1 + random.IntN(3)
			}
			if lostCount--; lostCount < 0 {
				writer.WritePacket("lo", frame, "")
			}
		}
		writer.WriteStatistics("lo", covered, 0)
		if testutil.NoError(t, writer.Flush()); host.IsCaptured() {
			capturetest.WriteFile(t, filepath.Join(directory, host.Name+".pcapng"), content.Bytes())
		}
	}
	return directory, covered
}

func buildGRPCModel(t *testing.T) *model.Model {
	built, warnings, err := learn.BuildFromFiles(learn.Files{
		Protocol: grpcExample + "protocol.yaml", Deployment: grpcExample + "deployment.yaml",
		Profiles: []string{filepath.Join(*grpcDirectory, "spans.pb.gz")},
	}, model.Parameters{})
	testutil.NoError(t, err)
	t.Log(warnings)
	return built
}

// explainGRPCRecording returns the answer to filters for the whole recording, after the first second that the taps cover.
func explainGRPCRecording(t *testing.T, built *model.Model, condition tapCondition, filters trace.Query) (answer *trace.Answer, start int64) {
	directory, covered := condition.writeTaps(t, built, readCapture(t, filepath.Join(*grpcDirectory, "loopback.pcapng.gz")))
	captures, err := capture.OpenDirectory(directory)
	testutil.NoError(t, err)
	defer captures.Close()
	engine, err := query.NewEngine(built, captures, query.Options{})
	testutil.NoError(t, err)
	filters.Start, filters.End = trace.Time(covered.Start+int64(time.Second)), trace.Time(covered.End-recordingMargin)
	return workloadtest.Explain(t, engine, filters), int64(filters.Start)
}

// causeScore counts the failures of one kind.
type causeScore struct{ count, rightCount, confidentWrongCount int }

// scoreGRPCCauses compares the causes of answer with those that the desk has printed, for the requests from start on.
// A request without a trace counts as wrong. The result is by period, and by kind and origin. The outage lasts from the first call
// without a reply to the end, and so includes refusals.
func scoreGRPCCauses(t *testing.T, answer *trace.Answer, start int64) map[string]causeScore {
	traces, firstTrain := map[int]*trace.Trace{}, 1<<30
	for index := range answer.Traces {
		for _, step := range answer.Traces[index].Steps {
			var train int
			if _, err := fmt.Sscan(fmt.Sprint(step.Fields["train"]), &train); err == nil && (traces[train] == nil || step.Type == "RequestRoute") {
				traces[train] = &answer.Traces[index]
			}
			if train > 0 && step.Type == "RequestRoute" && int64(step.SendTime) >= start {
				firstTrain = min(firstTrain, train)
			}
		}
	}
	failures, err := os.ReadFile(filepath.Join(*grpcDirectory, "failures.txt"))
	testutil.NoError(t, err)
	scores, period := map[string]causeScore{}, "healthy"
	for line := range strings.Lines(string(failures)) {
		var train int
		var origin, kind string
		_, err := fmt.Sscanf(line, "%d origin %s %s", &train, &origin, &kind)
		if testutil.NoError(t, err); train < firstTrain {
			continue
		}
		if kind == "silent" {
			period = "outage"
		}
		explained, isRight := traces[train], false
		if explained != nil && explained.Cause != nil {
			cause := findStepByID(explained, explained.Cause.Step)
			isRight = kind == "refusal" && cause.Kind == trace.KindReply && cause.From == origin ||
				kind == "silent" && cause.Kind == trace.KindCall && cause.To == origin
		}
		for _, key := range []string{period, kind + " " + origin} {
			score := scores[key]
			if score.count++; isRight {
				score.rightCount++
			} else if explained != nil && explained.Cause != nil && explained.Cause.Confidence >= trace.Confident {
				score.confidentWrongCount++
			}
			scores[key] = score
		}
		if !isRight && *logsWrong {
			if t.Log("WRONG ", line); explained != nil {
				logTrace(t, explained)
			}
		}
	}
	return scores
}

func TestCausesInTheGRPCExample(t *testing.T) {
	if *recordsGRPC {
		recordGRPCExample(t, *grpcDirectory)
	}
	t.Parallel()
	built := buildGRPCModel(t)
	for _, condition := range []tapCondition{wholeCapture, lossyCapture} {
		answer, start := explainGRPCRecording(t, built, condition, trace.Query{})
		checkGRPCCauses(t, condition, answer, start)
	}
}

func checkGRPCCauses(t *testing.T, condition tapCondition, answer *trace.Answer, start int64) {
	scores := scoreGRPCCauses(t, answer, start)
	t.Logf("%s: %s, %v", condition.name, answer.Status, scores)
	if answer.Status != trace.Complete {
		t.Errorf("%s: the answer is %s, and misses %+v", condition.name, answer.Status, answer.Missing)
	}
	for period, minPercent := range map[string]int{"healthy": 99, "outage": 95} {
		if score := scores[period]; score.count == 0 || 100*score.rightCount < minPercent*score.count {
			t.Errorf("%s: %d of %d causes in the period %s are right, expected %d%%", condition.name, score.rightCount, score.count, period, minPercent)
		}
	}
}

// listTsharkMessages returns, sorted, the method of each call and the status of each reply in the capture at path, with its ports.
func listTsharkMessages(t *testing.T, path string) (messages []string) {
	if _, err := exec.LookPath("tshark"); err != nil {
		t.Skipf("tshark is absent: %v", err)
	}
	output, err := exec.Command("tshark", "-r", path, "-d", "tcp.port==9000-9009,http2", "-Y", "http2.type == 1", "-T", "fields", "-E", "aggregator=|",
		"-e", "tcp.srcport", "-e", "tcp.dstport", "-e", "http2.header.name", "-e", "http2.header.value").Output()
	testutil.NoError(t, err)
	for line := range strings.Lines(string(output)) {
		columns := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		values := strings.Split(columns[3], "|")
		for index, name := range strings.Split(columns[2], "|") {
			if name == ":path" {
				messages = append(messages, fmt.Sprintln(columns[0], columns[1], filepath.Base(values[index])))
			} else if code, _ := protocol.ParseGRPCStatus(values[index]); name == "grpc-status" {
				messages = append(messages, fmt.Sprintln(columns[0], columns[1], protocol.GRPCStatuses[code]))
			}
		}
	}
	slices.Sort(messages)
	return messages
}

func TestGRPCMessagesEqualThoseOfTshark(t *testing.T) {
	t.Parallel()
	built := buildGRPCModel(t)
	answer, _ := explainGRPCRecording(t, built, wholeCapture, trace.Query{})
	var actual []string
	for _, explained := range answer.Traces {
		for _, step := range explained.Steps {
			// tshark has no reply for a stream that never ends.
			isFeedReply := step.Kind == trace.KindReply && explained.Steps[0].Type == "WatchDelays"
			if step.Wire != nil && step.Kind != trace.KindEvent && step.Wire.Ordinal == 0 && !isFeedReply {
				source, destination := netip.MustParseAddrPort(step.Wire.Source), netip.MustParseAddrPort(step.Wire.Destination)
				actual = append(actual, fmt.Sprintln(source.Port(), destination.Port(), step.Type))
			}
		}
	}
	slices.Sort(actual)
	expected := listTsharkMessages(t, filepath.Join(*grpcDirectory, "loopback.pcapng.gz"))
	if t.Logf("tshark has %d messages", len(expected)); len(expected) == 0 || !slices.Equal(actual, expected) {
		counts := map[string]int{}
		for side, messages := range [][]string{expected, actual} {
			for _, message := range messages {
				counts[message] += 2*side - 1
			}
		}
		maps.DeleteFunc(counts, func(_ string, count int) bool { return count == 0 })
		t.Errorf("the answer differs from the %d messages of tshark by %v", len(expected), counts)
	}
}
