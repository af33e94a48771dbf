package protocols

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/gopacket/gopacket/afpacket"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/workload/workloadtest"
)

const (
	clientCount       = 30
	requestsPerClient = 30
	trainCount        = 200
)

// recordClients returns the packets of the concurrent clients.
func recordClients(t *testing.T, seed uint64) []capture.Packet {
	return recordPackets(t, func() {
		var clients sync.WaitGroup
		for index := range uint64(clientCount) {
			clients.Go(func() {
				client := newHTTPClient("127.0.1.1")
				random := rand.New(rand.NewPCG(seed, index))
				for request := range requestsPerClient {
					time.Sleep(time.Duration(random.IntN(5000)) * time.Microsecond)
					train := strconv.Itoa(random.IntN(trainCount))
					sendRequest(client, http.MethodGet, "http://127.0.1.2:8080/trains/"+train,
						fmt.Sprintf("%d-%d-%d/%s", seed, index, request, train), train)
				}
			})
		}
		clients.Wait()
	})
}

// recordPackets runs sendTraffic, and returns the packets of the namespace's loopback interface. They
// include each packet twice, as it leaves and as it arrives.
func recordPackets(t *testing.T, sendTraffic func()) (frames []capture.Packet) {
	// The kernel retires a block after its timeout however empty it is, so the ring holds at most 128 s.
	ring, err := afpacket.NewTPacket(afpacket.OptInterface("lo"), afpacket.OptNumBlocks(512), afpacket.OptBlockTimeout(250*time.Millisecond),
		afpacket.OptPollTimeout(time.Second))
	testutil.NoError(t, err)
	defer ring.Close()
	sendTraffic()
	for {
		data, info, err := ring.ReadPacketData()
		if errors.Is(err, afpacket.ErrTimeout) {
			if _, statistics, err := ring.SocketStats(); err != nil || statistics.Drops() > 0 {
				t.Fatalf("the test's ring has dropped %d packets; error: %v", statistics.Drops(), err)
			}
			capture.SortPackets(frames)
			return frames
		}
		testutil.NoError(t, err)
		frames = append(frames, capture.Packet{
			Time:     info.Timestamp.UnixNano(),
			Data:     data,
			Length:   uint32(info.Length),
			LinkType: packet.LinkEthernet,
		})
	}
}

// labelledMessage is an HTTP message with its ground truth.
type labelledMessage struct {
	wire                  trace.Wire
	time                  int64
	requestID             string
	train                 int
	port                  uint16 // of the server
	isResponse, isFailure bool
}

var requestHeaderPattern = regexp.MustCompile(requestHeader + `: (\S+/(\d+))`)

// labelMessages finds the messages by their request header, without the decoder under test.
func labelMessages(frames []capture.Packet) (messages []labelledMessage) {
	var parser packet.Parser
	var parsed packet.Packet
	seen := map[trace.Wire]bool{}
	for i := range frames {
		if !parser.Parse(&frames[i], &parsed) {
			continue
		}
		key := trace.Wire{
			Transport:   "tcp",
			Source:      parsed.Source.String(),
			Destination: parsed.Destination.String(),
			Sequence:    uint64(parsed.Sequence),
		}
		if match := requestHeaderPattern.FindSubmatch(parsed.Payload); match != nil && !seen[key] {
			seen[key] = true
			train, _ := strconv.Atoi(string(match[2]))
			messages = append(messages, labelledMessage{
				wire:       key,
				time:       frames[i].Time,
				requestID:  string(match[1]),
				train:      train,
				port:       min(parsed.Source.Port(), parsed.Destination.Port()),
				isResponse: bytes.HasPrefix(parsed.Payload, []byte("HTTP/")),
				isFailure: bytes.HasPrefix(parsed.Payload,
					[]byte("HTTP/1.1 5")),
			})
		}
	}
	return messages
}

// writeServiceProfile writes messages. Without tracesProxy, the client seems to call the planner.
func writeServiceProfile(w *profileWriter, messages []labelledMessage, tracesProxy bool) {
	hops := map[uint16]struct{ name, caller, callee string }{
		8080: {"GetTrain", "client", "nginx"}, 8081: {"PlanJourney", "nginx", "planner"},
		8082: {"FindTimetable", "planner", "timetable"}, 8083: {"ReserveVehicle", "planner", "fleet"},
	}
	calls := map[string]any{} // by request id and callee
	for _, message := range messages {
		hop, id := hops[message.port], message.requestID
		if !tracesProxy && hop.callee == "nginx" {
			continue
		} else if !tracesProxy && hop.caller == "nginx" {
			hop.caller = "client"
		}
		if message.isResponse {
			name := map[bool]string{false: "Ok", true: "ServerError"}[message.isFailure]
			w.writeMessage(profileMessage{
				parent: calls[id+hop.callee],
				kind:   "reply",
				name:   name,
				from:   hop.callee,
				to:     hop.caller,
				time:   message.time,
				fields: nil,
			})
		} else {
			calls[id+hop.callee] = w.writeMessage(profileMessage{
				parent: calls[id+hop.caller],
				kind:   "call",
				name:   hop.name,
				from:   hop.caller,
				to:     hop.callee,
				time:   message.time,
				fields: map[string]any{"train": message.train},
			})
		}
	}
}

// writeHostCaptures gives every host the same packets. The decoder ignores those of other hosts.
func writeHostCaptures(t *testing.T, frames []capture.Packet, covered timeline.Range) (directory string) {
	var content bytes.Buffer
	writer := capture.NewWriter(&content)
	for _, frame := range frames {
		writer.WritePacket("lo", frame, "")
	}
	writer.WriteStatistics("lo", covered, 0)
	testutil.NoError(t, writer.Flush())
	directory = t.TempDir()
	for _, host := range []string{"front", "back-1", "back-2"} {
		capturetest.WriteFile(t, filepath.Join(directory, host+".pcapng"), content.Bytes())
	}
	return directory
}

// isExactTrace reports whether explained holds the six captured messages of one request, the hidden hop
// with the right reply, and the right cause.
func isExactTrace(explained trace.Trace, labels map[trace.Wire]labelledMessage) bool {
	var requestIDs, hidden []string
	cause := ""
	expectedCause := ""
	expectedReply := "Ok"
	for _, step := range explained.Steps {
		if explained.Cause != nil && explained.Cause.Step == step.ID {
			cause = step.From
		}
		if step.Wire == nil {
			hidden = append(hidden, step.Type)
			continue
		}
		requestIDs = append(requestIDs, labels[*step.Wire].requestID)
		if labels[*step.Wire].isFailure {
			expectedCause, expectedReply = "fleet", "ServerError"
		}
	}
	return len(requestIDs) == 6 && len(slices.Compact(requestIDs)) == 1 && len(explained.Gaps) == 0 &&
		slices.Equal(hidden, []string{"PlanJourney", expectedReply}) && cause == expectedCause
}

func findNginx(t *testing.T) (path string) {
	path, err := exec.LookPath("nginx")
	if err != nil {
		t.Skipf("nginx is absent: %v", err)
	}
	return path
}

// runWithServices starts the services in a namespace, and runs body with a profile of their normal work.
func runWithServices(t *testing.T, injectFault func(service, id string), body func(profile *profileWriter)) {
	runWithProfile(t, true, injectFault, body)
}

// runWithProfile is runWithServices with the argument tracesProxy of writeServiceProfile.
func runWithProfile(t *testing.T, tracesProxy bool, injectFault func(service, id string), body func(profile *profileWriter)) {
	nginxPath := findNginx(t)
	capturetest.RunInNamespace(t, func() {
		capturetest.RunIP(t, "link set lo up")
		startServices(t, nginxPath, injectFault)
		profile := newProfileWriter(t, "testdata/nginx/deployment.yaml")
		writeServiceProfile(profile, labelMessages(recordClients(t, 1)), tracesProxy)
		body(profile)
	})
}

// explainRequests returns the traces of the clients' requests in frames.
func explainRequests(t *testing.T, profile *profileWriter, frames []capture.Packet) *trace.Answer {
	span := timeline.Range{Start: frames[0].Time, End: frames[len(frames)-1].Time + 1}
	engine := profile.newEngine("testdata/nginx/protocol.yaml", writeHostCaptures(t, frames, span.Widen(int64(2*time.Second))))
	return workloadtest.Explain(t, engine, trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End), Type: "GetTrain"})
}

func TestRequestsThroughNginxAreReconstructedWithTheirHiddenHop(t *testing.T) {
	checkRequestsThroughNginx(t, true)
}

func TestNginxThatTheProfileLacksNeedsNoRule(t *testing.T) { checkRequestsThroughNginx(t, false) }

func checkRequestsThroughNginx(t *testing.T, tracesProxy bool) {
	runWithProfile(t, tracesProxy, func(string, string) {}, func(profile *profileWriter) {
		frames := recordClients(t, 2)
		labels := map[trace.Wire]labelledMessage{}
		for _, message := range labelMessages(frames) {
			labels[message.wire] = message
		}
		answer := explainRequests(t, profile, frames)
		exactCount := 0
		for _, explained := range answer.Traces {
			if isExactTrace(explained, labels) {
				exactCount++
			}
		}
		const requestCount = clientCount * requestsPerClient
		t.Logf("%d of %d traces are exact", exactCount, requestCount)
		if answer.Status != trace.Complete || len(answer.Traces) != requestCount || exactCount < requestCount*9/10 {
			t.Errorf("answer is %s with %d traces; expected %d, at least 90%% of them exact",
				answer.Status, len(answer.Traces), requestCount)
		}
	})
}
