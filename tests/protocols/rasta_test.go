package protocols

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/sim/workload/workloadtest"
)

// writeInterlockingProfile profiles a cycle per second: the signal goes to stop, the point moves for
// 400 ms, and the signal goes to proceed unless the movement failed.
func writeInterlockingProfile(w *profileWriter) {
	random := rand.New(rand.NewPCG(1, 1))
	for cycle := range 300 {
		now := capturetest.StartTime + int64(cycle)*int64(time.Second)
		add := func(parent any, kind, name, from, to string, fields map[string]any) string {
			now += int64(50*time.Microsecond) + int64(random.ExpFloat64()*float64(300*time.Microsecond))
			return w.writeMessage(profileMessage{parent: parent, kind: kind, name: name, from: from, to: to, time: now, fields: fields})
		}
		indicateAspect := func(parent string, aspect int) {
			fields := map[string]any{"aspect": aspect}
			add(add(parent, "call", "IndicateAspect", "IXL01", "S04", fields), "reply", "AspectIndicated", "S04", "IXL01", fields)
		}
		timer := add(nil, "timer", "timer:cycle", "IXL01", "IXL01", nil)
		position := map[string]any{"position": 1 + cycle%2}
		indicateAspect(timer, 1)
		command := add(timer, "call", "MovePoint", "IXL01", "W17", position)
		add(command, "reply", "MoveAccepted", "W17", "IXL01", map[string]any{"position": 3})
		now += int64(400 * time.Millisecond)
		if random.IntN(6) == 0 {
			add(command, "event", "MovementFailed", "W17", "IXL01", nil)
		} else {
			indicateAspect(add(command, "event", "PointPosition", "W17", "IXL01", position), 4)
		}
	}
}

// explainRecording returns the answers for every message of a recording, and for its failures.
func explainRecording(t *testing.T, name, checkCode string, safetyCodeSize int) (all, failures *trace.Answer) {
	directory := capturetest.FindShared(t, "captures/rasta/"+name)
	text, err := os.ReadFile("../../examples/rasta/protocol.yaml")
	testutil.NoError(t, err)
	replacer := strings.NewReplacer("check_code: A", "check_code: "+checkCode, "safety_code_size: 8",
		fmt.Sprint("safety_code_size: ", safetyCodeSize))
	profile := newProfileWriter(t, "../../examples/rasta/deployment.yaml")
	writeInterlockingProfile(profile)
	engine := profile.newEngine(capturetest.WriteFile(t, filepath.Join(t.TempDir(), "protocol.yaml"),
		[]byte(replacer.Replace(string(text)))),
		directory)
	recording, err := capture.OpenRecording(filepath.Join(directory, "interlocking.pcap"))
	testutil.NoError(t, err)
	defer recording.Close()
	request := trace.Query{Start: trace.Time(recording.Coverage()[0].Start), End: trace.Time(recording.Coverage()[0].End)}
	all = workloadtest.Explain(t, engine, request)
	request.Failures = true
	failures = workloadtest.Explain(t, engine, request)
	testutil.NoError(t, render.WriteAnswer(t.Output(), failures, render.Options{Location: time.UTC}))
	return all, failures
}

// listCausePaths returns the types on the path to each cause of answer, with the outcome of the last.
func listCausePaths(answer *trace.Answer) string {
	var paths []string
	for _, explained := range answer.Traces {
		names := map[string]string{}
		for _, step := range explained.Steps {
			names[step.ID] = strings.TrimSpace(step.Type + " " + step.Outcome)
		}
		var path []string
		for i := 0; explained.Cause != nil && i < len(explained.Cause.Path); i++ {
			path = append(path, names[explained.Cause.Path[i]])
		}
		paths = append(paths, strings.Join(path, " > "))
	}
	return strings.Join(paths, "; ")
}

func TestRaSTATelegramIsOneStepDespiteChannelLossAndRetransmission(t *testing.T) {
	for _, recording := range []struct {
		name, checkCode string
		safetyCodeSize  int
	}{{"normal", "A", 8}, {"channel-loss", "C", 16}, {"retransmission", "B", 8}} {
		t.Run(recording.name, func(t *testing.T) {
			all, failures := explainRecording(t, recording.name, recording.checkCode, recording.safetyCodeSize)
			observedCount := 0
			evidenceCount := 0
			gapCount := 0
			for _, explained := range all.Traces {
				gapCount += len(explained.Gaps)
				for _, step := range explained.Steps {
					evidenceCount += len(step.Evidence)
					if step.Label == trace.Observed {
						observedCount++
					}
				}
			}
			if observedCount != 52 || evidenceCount != 2*52 || gapCount != 0 {
				t.Errorf("%d observed steps with %d records of evidence and %d gaps, expected 52 steps at both taps",
					observedCount, evidenceCount, gapCount)
			}
			if actual, expected := listCausePaths(failures), "timer:cycle > MovePoint > MovementFailed"; actual != expected {
				t.Errorf("causes are %q, expected %q", actual, expected)
			}
		})
	}
}

func TestSilentRaSTAControllerIsExplainedByAnUnansweredCommand(t *testing.T) {
	for _, recording := range []struct {
		name, checkCode string
		safetyCodeSize  int
	}{{"controller-stopped", "D", 8}, {"controller-killed", "E", 0}} {
		t.Run(recording.name, func(t *testing.T) {
			_, failures := explainRecording(t, recording.name, recording.checkCode, recording.safetyCodeSize)
			if actual, expected := listCausePaths(failures), "timer:cycle > IndicateAspect unanswered"; actual != expected {
				t.Errorf("causes are %q, expected %q", actual, expected)
			}
		})
	}
}
