package protocols

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/workload/workloadtest"
)

// sendShortRequests sends requestCount requests through nginx, each on a connection of its own.
func sendShortRequests(t *testing.T, requestCount int) {
	const concurrency = 8
	var clients sync.WaitGroup
	for index := range concurrency {
		clients.Go(func() {
			client := newHTTPClient("127.0.1.1")
			client.Transport.(*http.Transport).DisableKeepAlives = true
			for train := index; train < requestCount; train += concurrency {
				status := sendRequest(client, http.MethodGet, fmt.Sprint("http://127.0.1.2:8080/timetable?train=", train), "", "")
				if status != http.StatusOK {
					t.Errorf("request %d has status %d", train, status)
					return
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	clients.Wait()
}

func writeProxyProfile(w *profileWriter) {
	for train := range 200 {
		start := capturetest.StartTime + int64(train)*int64(10*time.Millisecond)
		step, fields := int64(50+train)*int64(time.Microsecond), map[string]any{"train": train}
		outer := w.writeMessage(profileMessage{
			parent: nil,
			kind:   "call",
			name:   "FindTimetable",
			from:   "client",
			to:     "nginx",
			time:   start,
			fields: fields,
		})
		inner := w.writeMessage(profileMessage{
			parent: outer,
			kind:   "call",
			name:   "FindTimetable",
			from:   "nginx",
			to:     "timetable",
			time:   start + step,
			fields: fields,
		})
		w.writeMessage(profileMessage{
			parent: inner,
			kind:   "reply",
			name:   "Ok",
			from:   "timetable",
			to:     "nginx",
			time:   start + 2*step,
			fields: nil,
		})
		w.writeMessage(profileMessage{
			parent: outer,
			kind:   "reply",
			name:   "Ok",
			from:   "nginx",
			to:     "client",
			time:   start + 3*step,
			fields: nil,
		})
	}
}

// countResets returns the number of distinct RST segments in frames; loopback shows each twice.
// Without TIME-WAIT, the kernel at times drops a socket in FIN-WAIT-2, and then answers the peer's FIN with one.
func countResets(frames []packet.Frame) int {
	const protocolOffset, flagsOffset = 23, 47 // after an Ethernet header, and an IPv4 header without options
	resets := map[string]bool{}
	for _, frame := range frames {
		if data := frame.Data; len(data) > flagsOffset && data[protocolOffset] == byte(packet.TCP) && packet.Flags(data[flagsOffset])&packet.RST != 0 {
			resets[string(data)] = true
		}
	}
	return len(resets)
}

// TestHealthyShortConnectionsGiveNoFinding makes 12,000 connections from 500 ports.
func TestHealthyShortConnectionsGiveNoFinding(t *testing.T) {
	const requestCount = 6000
	nginxPath := findNginx(t)
	capturetest.RunInNamespace(t, func() {
		capturetest.RunIP(t, "link set lo up")
		// Both settings belong to the namespace. Without TIME-WAIT, a port is free again at once.
		for name, value := range map[string]string{"ip_local_port_range": "40000 40499", "tcp_max_tw_buckets": "0"} {
			testutil.NoError(t, os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0))
		}
		listener, err := net.Listen("tcp", "127.0.1.3:8082")
		testutil.NoError(t, err)
		defer listener.Close()
		go http.Serve(listener, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			io.WriteString(response, "departures")
			response.(http.Flusher).Flush() // so that the response has no Content-Length
		}))
		startNginx(t, nginxPath)
		frames := recordPackets(t, func() { sendShortRequests(t, requestCount) })
		span := timeline.Range{Start: frames[0].Time, End: frames[len(frames)-1].Time + 1}
		profile := newProfileWriter(t, "testdata/churn/deployment.yaml")
		writeProxyProfile(profile)
		engine, captures := profile.openCaptures("testdata/nginx/protocol.yaml",
			writeHostCaptures(t, frames, span.Widen(int64(3*time.Second))))

		request := trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End), Failures: true}
		if answer := workloadtest.Explain(t, engine, request); answer.Status != trace.Complete || len(answer.Traces) > 0 {
			t.Errorf("explain is %s (missing %v) with %d failing traces", answer.Status, answer.Missing, len(answer.Traces))
		}
		request.Failures = false
		stepCount, gapCount := 0, 0
		for _, explained := range workloadtest.Explain(t, engine, request).Traces {
			stepCount, gapCount = stepCount+len(explained.Steps), gapCount+len(explained.Gaps)
		}
		if stepCount != 4*requestCount || gapCount > 0 {
			t.Errorf("the traces have %d steps and %d gaps, expected %d steps", stepCount, gapCount, 4*requestCount)
		}

		node, err := search.NewFileNode(t.Context(), engine, captures)
		testutil.NoError(t, err)
		service := search.NewService(t.Context(), node, search.Options{Directory: t.TempDir()})
		defer service.Close()
		result, err := service.Search(t.Context(), search.Request{}, nil)
		testutil.NoError(t, err)
		resetCount := countResets(frames)
		isOnlyResets := len(result.Types) == 0 || len(result.Types) == 1 && result.Types[0].Kind == "reset"
		if int(result.Total) != resetCount || !isOnlyResets {
			t.Errorf("search has %d findings, expected only the %d resets of the capture: %+v", result.Total, resetCount, result.Types)
		}
	})
}
