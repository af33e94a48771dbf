package decode

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
)

// clientRecordings describes testdata/clients. Each file is the client's tap, and the counts are those of the client's program.
var clientRecordings = []struct {
	name, codec                         string
	callCount, replyCount, failureCount int
}{
	{"grpc-header", "grpc", 100, 100, 10},  // grpc-go, whose handler calls SetHeader before it fails
	{"grpc-message", "grpc", 100, 100, 10}, // grpc-go, with an empty response before a failure
	{"grpc-stream", "grpc", 130, 130, 13},  // grpc-go, with a failure after two messages of a stream
	{"redis", "opaque", 80, 80, 0},         // two short commands on each connection
	{"postgresql", "opaque", 120, 120, 0},  // libpq: SSLRequest, the login, a query and Terminate
	{"node-go", "opaque", 14, 14, 0},       // Node.js to net/http over TLS 1.3, with equal responses
	{"nginx", "opaque", 80, 72, 0},         // nginx to nginx with resumed sessions; 8 requests hang
	{"java-socket", "opaque", 14, 13, 0},   // HttpsURLConnection to the JDK's SSLServerSocket; 1 request hangs, as in the next two
	{"java-engine", "opaque", 14, 13, 0},   // HttpsURLConnection to the JDK's HttpsServer, which joins its flight in one record
	{"node-node", "opaque", 14, 13, 0},     // https.get of Node.js, which sends its request with Finished and resumes its sessions
}

func readRecording(t *testing.T, name string) (frames []capture.Packet) {
	reader, err := capture.OpenFile("testdata/clients/" + name + ".pcap.gz")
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

func newRecordingDecoder(t *testing.T, codec string) *Decoder {
	description, err := protocol.Load("testdata/clients/" + codec + ".yaml")
	testutil.NoError(t, err)
	return NewDecoder(description, &deployment.Deployment{
		Hosts: []deployment.Host{
			{Name: "client", Addresses: []netip.Addr{netip.MustParseAddr("198.51.100.2")}}, {Name: "server", Addresses: []netip.Addr{netip.MustParseAddr("198.51.100.3")}},
		},
		Components: []deployment.Component{{ID: 1, Name: "client", Host: "client"}, {ID: 2, Name: "server", Host: "server", Ports: []uint16{9001}}},
	})
}

// Each variant starts at a random packet, and has its own position against the tile grid.
func TestLaterCaptureOfARealClientGivesTheSameOutcomesOrADoubt(t *testing.T) {
	t.Parallel()
	for _, recording := range clientRecordings {
		frames, decoder, random := readRecording(t, recording.name), newRecordingDecoder(t, recording.codec), rand.New(rand.NewPCG(13, 1))
		decodeReplies := func(first int, shift int64) (callCount int, replies map[wire.ID]wire.Event, calls map[uint64]bool) {
			tap := &serverTap{TB: t, decoder: decoder, frames: slices.Clone(frames[first:])}
			for i := range tap.frames {
				tap.frames[i].Time += shift
			}
			replies, calls = map[wire.ID]wire.Event{}, map[uint64]bool{}
			for _, event := range tap.decodeAll().Events {
				if event.Time -= shift; event.Kind == wire.KindCall {
					callCount, calls[event.CallID] = callCount+1, true
				} else if event.Kind == wire.KindReply {
					replies[event.ID] = event
				}
			}
			return callCount, replies, calls
		}
		callCount, expected, _ := decodeReplies(0, 0)
		failureCount := 0
		for _, reply := range expected {
			if reply.Failure {
				failureCount++
			}
		}
		if callCount != recording.callCount || len(expected) != recording.replyCount || failureCount != recording.failureCount {
			t.Errorf("%d calls, %d replies and %d failures, expected %+v", callCount, len(expected), failureCount, recording)
			continue
		}
		cutDuration := dissect.MaxWriteGap * 4
		if strings.HasPrefix(recording.name, "java") { // its first exchanges, with the handshake, take up to 120 ms
			cutDuration = int64(120 * millisecond)
		}
		for variant := range 40 {
			first, shift := random.IntN(len(frames))*min(variant%4, 1), random.Int64N(250e6)
			_, replies, calls := decodeReplies(first, shift)
			for id, reply := range replies {
				whole, exists := expected[id]
				isDoubted := reply.TypeDoubt > dissect.MaxSettledDoubt || reply.IsBodyUnfinished || reply.CallID == dissect.UnpairedCallID
				// The start can cut a call or a handshake, whose rest is then a call of its own.
				if isCut := reply.Time < frames[first].Time+cutDuration && first > 0; !isCut && !isDoubted && (!exists || reply.Failure != whole.Failure) {
					t.Errorf("%s from packet %d, shifted by %d ns: the reply %+v, expected %+v", recording.name, first, shift, reply, whole)
				}
			}
			for id, whole := range expected {
				if _, exists := replies[id]; !exists && (calls[whole.CallID] || first == 0) && (first == 0 || whole.Time >= frames[first].Time+cutDuration) {
					t.Errorf("%s from packet %d, shifted by %d ns: the reply %+v is absent", recording.name, first, shift, whole)
				}
			}
		}
	}
}
