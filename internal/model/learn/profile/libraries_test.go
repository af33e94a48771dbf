package profile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// libraryFiles describes a gateway that calls a service of each codec.
var libraryFiles = map[string]string{
	"rail.proto": `syntax = "proto3"; package rail; message Train { int32 train = 1; } service Timetable { rpc FindTrain(Train) returns (Train); }`,
	"protocol.yaml": `protocols:
  - {name: front, codec: http1, transport: tcp, ports: [8080], messages: [{name: Plan, kind: call, path: /plan}, {name: Success, kind: reply, status: [200]}]}
  - {name: back, codec: http1, transport: tcp, ports: [9001-9002], messages: [
      {name: GetTrain, kind: call, path: /trains}, {name: GetDepot, kind: call, path: /depots}, {name: Success, kind: reply, status: [200]}]}
  - {name: services, codec: grpc, transport: tcp, ports: [9003], proto_files: [rail.proto]}
  - {name: store, codec: opaque, transport: tcp, ports: [6379], messages: [{name: Query, kind: call}, {name: Rows, kind: reply}]}`,
	"deployment.yaml": `hosts: [{name: app, addresses: [10.0.0.1]}]
components:
  - {name: gateway, id: 1, class: Gateway, host: app, ports: [8080]}
  - {name: trains, id: 2, class: Trains, host: app, ports: [9001]}
  - {name: depot, id: 3, class: Depot, host: app, ports: [9002]}
  - {name: timetable, id: 4, class: Timetable, host: app, ports: [9003]}
  - {name: store, id: 5, class: Store, host: app, ports: [6379]}`,
}

const gatewaySpan = "1 0 gateway server Plan 1 90000"

func loadLibrarySpans(t *testing.T, traces ...string) *Profile {
	t.Helper()
	directory := t.TempDir()
	for name, text := range libraryFiles {
		testutil.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(text), 0o600))
	}
	path := filepath.Join(directory, "spans.json")
	testutil.NoError(t, os.WriteFile(path, []byte(strings.Join(traces, "\n")), 0o600))
	description, err := protocol.Load(filepath.Join(directory, "protocol.yaml"))
	testutil.NoError(t, err)
	site, err := deployment.Load(filepath.Join(directory, "deployment.yaml"))
	testutil.NoError(t, err)
	result, err := Load([]string{path}, description, site)
	testutil.NoError(t, err)
	return result
}

// formatCalls returns the receiver, the type and the outcome of each call of root.
func formatCalls(root *Message) string {
	var calls []string
	for _, call := range root.Children {
		if call.Kind == wire.KindCall {
			outcome := [...]string{"abandoned", "timeout", "aborted"}[call.AbandonReason]
			if call.IsAnswered() {
				outcome = call.Reply.Type
			}
			calls = append(calls, fmt.Sprint(call.To.Class, ".", call.Type, "=", outcome))
		}
	}
	return strings.Join(calls, " ")
}

func TestSpansOfLibraries(t *testing.T) {
	const (
		trainCall   = "2 1 gateway client get 100 900 http.method=GET http.path=/trains peer.ipv4=10.0.0.1 peer.port=9001"
		trainServer = "3 2 trains server get 200 800"
		depotCall   = "4 1 gateway client get 1000 1900 http.method=GET http.path=/depots "
		bothCalls   = "Trains.GetTrain=Success Depot.GetDepot=Success"
		grpcCall    = "2 1 gateway client rail.Timetable/FindTrain 100 900 rpc.system=grpc rpc.service=rail.Timetable rpc.method=FindTrain "
		transport   = "3 2 gateway client POST 110 890 http.method=POST http.url=http://timetable/rail.Timetable/FindTrain http.status_code=200"
		httpServer  = "4 3 timetable server /rail.Timetable/FindTrain 200 800 http.method=POST http.status_code=200"
		store       = " server.address=store"
		statement   = store + " db.statement=SELECT"
	)
	listPluginSpans := func(errorText string) []string {
		return []string{
			"2 1 gateway client Sent.rail.Timetable.FindTrain 100 900 error=" + errorText,
			"3 2 gateway internal Attempt.rail.Timetable.FindTrain 110 890 error=" + errorText,
			"4 3 timetable server Recv.rail.Timetable.FindTrain 200 800 error=" + errorText,
		}
	}
	for _, test := range []struct {
		name     string
		spans    []string
		expected string
	}{
		{"a reply that two protocols list", []string{trainCall, trainServer}, "Trains.GetTrain=Success"},
		{"Jaeger's address", []string{trainCall, trainServer, depotCall + "peer.ipv4=167772161 peer.port=9002"}, bothCalls},
		{"a socket address", []string{trainCall, trainServer, depotCall + "network.peer.address=10.0.0.1 network.peer.port=9002"}, bothCalls},
		{"a host name", []string{trainCall, trainServer, depotCall + "peer.hostname=depot.internal"}, bothCalls},
		{"another request without an address", []string{trainCall, trainServer, depotCall}, "Trains.GetTrain=Success"},
		{
			"the same request without an address",
			[]string{trainCall, trainServer, "4 1 gateway client get 1000 1900 http.method=GET http.path=/trains error=EOF"},
			"Trains.GetTrain=Success Trains.GetTrain=aborted",
		},
		{"a status around an HTTP span", []string{grpcCall + "rpc.grpc.status_code=5 error=true", transport, httpServer}, "Timetable.FindTrain=NotFound"},
		{"a deadline around an HTTP span", []string{grpcCall + "rpc.grpc.status_code=4 error=true", transport, httpServer}, "Timetable.FindTrain=timeout"},
		{"a success around an HTTP span", []string{grpcCall + "rpc.grpc.status_code=0", transport, httpServer}, "Timetable.FindTrain=OK"},
		{"a status in the description", listPluginSpans("NOT_FOUND,~no~train"), "Timetable.FindTrain=NotFound"},
		{"a status in a Go error", listPluginSpans("rpc~error:~code~=~NotFound~desc~=~no~train"), "Timetable.FindTrain=NotFound"},
		{"a status in an OpenTracing tag", listPluginSpans("true grpc.code=NotFound"), "Timetable.FindTrain=NotFound"},
		{
			"a connection from a pool",
			[]string{"2 1 gateway client pg-pool.connect 100 150" + store, "3 1 gateway client select 200 900" + statement, "4 1 gateway client commit 950 1500" + store},
			"Store.Query=Rows Store.Query=Rows",
		},
		{
			"a pool that cannot connect",
			[]string{"2 1 gateway client select 100 900" + statement, "3 1 gateway client pg-pool.connect 1000 1500 error=ECONNREFUSED" + store},
			"Store.Query=Rows Store.Query=aborted",
		},
		{"a fast login", []string{"2 1 gateway client pg.connect 100 400" + store, "3 1 gateway client select 500 9000" + statement}, "Store.Query=Rows Store.Query=Rows"},
		{"a pool that logs in", []string{"2 1 gateway client pg-pool.connect 100 3000" + store, "3 1 gateway client select 3100 4000" + statement}, "Store.Query=Rows Store.Query=Rows"},
		{"no span has a statement", []string{"2 1 gateway client get 100 900" + store}, "Store.Query=Rows"},
		{
			"a batch with a span for each statement",
			[]string{"2 1 gateway client batch~start 100 2000 db.operation.batch.size=2" + store, "3 2 gateway client insert 1800 1810" + statement, "4 2 gateway client insert 1900 1910" + statement},
			"Store.Query=Rows",
		},
		{
			"a batch in a transaction",
			[]string{"2 1 gateway client transaction 50 2100" + store, "3 2 gateway client batch 100 2000 pgx.batch.size=2" + store, "4 3 gateway client insert 1800 1810" + statement, "5 3 gateway client insert 1900 1910" + statement},
			"Store.Query=Rows",
		},
		{
			"a client span around two queries",
			[]string{"2 1 gateway client transaction 100 2000" + store, "3 2 gateway client select 200 900" + statement, "4 2 gateway client select 1000 1900" + statement},
			"Store.Query=Rows Store.Query=Rows",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			result := loadLibrarySpans(t, formatZipkinSpans(1, append(test.spans, gatewaySpan)...))
			if actual := formatCalls(result.Messages[0]); actual != test.expected {
				t.Errorf("the calls are %q, expected %q", actual, test.expected)
			}
		})
	}
	t.Run("Zipkin's remote endpoint", func(t *testing.T) {
		text := strings.Replace(formatZipkinSpans(1, gatewaySpan, trainCall, trainServer, depotCall),
			`"id":"4"`, `"id":"4","remoteEndpoint":{"ipv4":"10.0.0.1","port":9002}`, 1)
		if actual := formatCalls(loadLibrarySpans(t, text).Messages[0]); actual != bothCalls {
			t.Errorf("the calls are %q, expected %q", actual, bothCalls)
		}
	})
}

// drawDelay returns a log-normal delay in microseconds.
func drawDelay(random *rand.Rand, median float64) int {
	return int(median * math.Exp(0.3*random.NormFloat64()))
}

// formatTimes returns the start and the end of a span whose SDK truncates starts to resolution.
func formatTimes(start, end, resolution int) string {
	return fmt.Sprint(start-start%resolution, " ", end-start%resolution)
}

func TestCallsThatMayBePipelinedAreLearnedInBothForms(t *testing.T) {
	for _, resolution := range []int{1, 1000} {
		for _, test := range []struct {
			attributes          string
			sharesRoundTrip     bool
			expectedMergedCount int
		}{
			{"db.system=redis", true, 50},
			{"db.system=redis otel.scope.name=@opentelemetry/instrumentation-ioredis", true, 50},
			{"db.system=redis", false, 0},
			{"db.system=redis otel.scope.name=io.opentelemetry.jedis-4.0", true, 0},
			{"db.system=postgresql", true, 0},
		} {
			random := rand.New(rand.NewPCG(1, 2))
			var traces []string
			for trace := 1; trace <= 100; trace++ {
				start, roundTrip := 1000+random.IntN(1000), drawDelay(random, 2000)
				lines := []string{"1 0 gateway server Plan " + formatTimes(start, start+20000, resolution)}
				for index := range 3 {
					if start += drawDelay(random, 40); !test.sharesRoundTrip {
						roundTrip = drawDelay(random, 2000)
					}
					lines = append(lines, fmt.Sprint(index+2, " 1 gateway client get ", formatTimes(start, start+roundTrip+drawDelay(random, 30), resolution),
						" server.address=store db.statement=get ", test.attributes))
				}
				traces = append(traces, formatZipkinSpans(trace, lines...))
			}
			traceCounts := map[int]int{} // by the number of calls
			for _, message := range loadLibrarySpans(t, traces...).Messages {
				if message.Parent == nil {
					traceCounts[len(message.Children)-1]++
				}
			}
			if traceCounts[1] != test.expectedMergedCount || traceCounts[3] != 100-test.expectedMergedCount {
				t.Errorf("resolution %d µs, %+v: the traces by their number of calls are %v",
					resolution, test, traceCounts)
			}
		}
	}
}

func TestTruncatedStartsKeepTheMedianDelays(t *testing.T) {
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 3))
		medians := []float64{200 + 600*random.Float64(), 300 + 3000*random.Float64(), 200 + 600*random.Float64()}
		for _, server := range []struct {
			host       string
			resolution int
		}{{"a", 1000}, {"a", 1}, {"b", 1000}, {"b", 1}} {
			var traces []string
			for trace := 1; trace <= 500; trace++ {
				start := 1000 + random.IntN(1000)
				send := start + drawDelay(random, medians[0])
				receive := send + drawDelay(random, medians[1]) + 200
				traces = append(traces, formatZipkinSpans(trace,
					"1 0 gateway server Plan "+formatTimes(start, receive+drawDelay(random, medians[2]), 1000)+" host.name=a",
					"2 1 gateway client GetTrain "+formatTimes(send, receive, 1000)+" host.name=a",
					"3 2 trains server GetTrain "+formatTimes(send+100, receive-100, server.resolution)+" host.name="+server.host))
			}
			var delays [3][]int64
			for _, call := range loadLibrarySpans(t, traces...).Messages {
				if call.Type == "GetTrain" {
					for index, delay := range []int64{
						call.SendTime - call.Parent.ReceiveTime, call.Reply.SendTime - call.ReceiveTime, call.Parent.Reply.SendTime - call.Reply.ReceiveTime,
					} {
						delays[index] = append(delays[index], delay)
					}
				}
			}
			for index, expected := range medians {
				slices.Sort(delays[index])
				if actual := float64(delays[index][len(delays[index])/2]) / 1000; actual < expected*0.75 || actual > expected*1.25 {
					t.Errorf("seed %d, server %v: delay %d has the median %.0f µs, expected %.0f", seed, server, index, actual, expected)
				}
			}
		}
	}
}

func TestCallsOfAnInternalSpanStayInSequenceBesideAParallelCall(t *testing.T) {
	const store = " server.address=store"
	result := loadLibrarySpans(t, formatZipkinSpans(1, "1 0 gateway server Plan 1000 9500", "2 1 gateway client get 1000 9200"+store,
		"3 1 gateway internal load 2000 5300", "4 3 gateway client GetTrain 2000 3400 peer.service=trains",
		"5 3 gateway client GetDepot 3000 4400 peer.service=depot"))
	if calls := result.Messages[0].Children; calls[2].SendTime <= calls[1].Reply.ReceiveTime {
		t.Errorf("the messages are %q, expected GetDepot after the reply to GetTrain", formatLastTrace(result))
	}
}

func TestExactSpansKeepTheirTimesBesideATruncatingService(t *testing.T) {
	var traces []string
	for trace := 1; trace <= 4; trace++ {
		traces = append(traces, formatZipkinSpans(trace, gatewaySpan, "2 1 gateway client GetTrain 100 600", "3 2 trains server GetTrain 0 400",
			"4 1 gateway client GetTrain 150 650", "5 4 trains server GetTrain 0 400"))
	}
	result := loadLibrarySpans(t, traces...)
	if calls := result.Messages[0].Children; calls[1].SendTime-calls[0].SendTime != 50_000 {
		t.Errorf("the messages are %q, expected calls that are 50 µs apart", formatLastTrace(result))
	}
}

func TestClosedCallsOfEqualDurationHaveTimedOut(t *testing.T) {
	const hangUp = "socket~hang~up"
	for name, test := range map[string]struct {
		errorText string
		durations []int // in microseconds; answered calls take 2,000
		expected  string
	}{
		"a timer destroys the requests":        {hangUp, []int{50_300, 51_000, 54_000, 50_100}, "timeout"},
		"the server dies at random times":      {hangUp, []int{9000, 23_000, 50_000, 81_000}, "aborted"},
		"the server dies within its usual run": {hangUp, []int{1900, 1950, 2000, 2050}, "aborted"},
		"too few":                              {hangUp, []int{50_300, 51_000}, "aborted"},
		"connection attempts expire":           {"connect~ETIMEDOUT", []int{50_300, 51_000, 54_000, 50_100}, "aborted"},
	} {
		var traces []string
		for index, duration := range append(slices.Repeat([]int{2000}, 20), test.durations...) {
			outcome := "http.status_code=200"
			if index >= 20 {
				outcome = "error=" + test.errorText
			}
			traces = append(traces, formatZipkinSpans(index+1, gatewaySpan,
				fmt.Sprint("2 1 gateway client get 100 ", 100+duration, " http.method=GET http.path=/trains peer.ipv4=10.0.0.1 peer.port=9001 ", outcome)))
		}
		roots := slices.DeleteFunc(loadLibrarySpans(t, traces...).Messages, func(message *Message) bool { return message.Parent != nil })
		for _, root := range roots[20:] {
			if actual := formatCalls(root); actual != "Trains.GetTrain="+test.expected {
				t.Errorf("%s: the call is %q, expected %s", name, actual, test.expected)
			}
		}
	}
}

func TestHiddenCallFailsByItsStatusWithoutAnErrorTag(t *testing.T) {
	for status, expected := range map[string]bool{"200": false, "404": false, "500": true, "503": true} {
		attributes := " http.method=GET http.path=/undescribed http.status_code=" + status
		result := loadLibrarySpans(t, formatZipkinSpans(1, gatewaySpan, "2 1 gateway client lookup 100 900"+attributes, "3 2 trains server lookup 200 800"+attributes))
		if reply := result.Messages[0].Children[0].Reply; reply.Failure != expected {
			t.Errorf("with the status %s, the reply %q has Failure %v, expected %v", status, reply.Type, reply.Failure, expected)
		}
	}
}

func TestFailedGRPCSpanWithoutAStatusGetsNone(t *testing.T) {
	result := loadLibrarySpans(t, formatZipkinSpans(1, gatewaySpan,
		"2 1 gateway client rail.Timetable/FindTrain 100 900 error=true", "3 2 timetable server rail.Timetable/FindTrain 200 800 error=true"))
	if actual := formatCalls(result.Messages[0]); actual != "Timetable.FindTrain="+protocol.GRPCError {
		t.Errorf("the call is %q, expected the failure that stands for any status", actual)
	}
}
