package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/sim/testbed"
)

var (
	firstSeed     = flag.Uint64("first-seed", 70000, "seed of the first fault schedule")
	scheduleCount = flag.Uint64("schedule-count", 1, "number of fault schedules")
)

// startProxy returns store behind a proxy, whose handler calls serveRequest with the handler that forwards.
func startProxy(t testing.TB, store objectStore, serveRequest func(w http.ResponseWriter, r *http.Request, forward http.Handler)) objectStore {
	name, endpoint, _ := strings.Cut(store.environment[len(store.environment)-1], "=")
	target, err := url.Parse(endpoint)
	testutil.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 256}
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serveRequest(w, r, proxy) }))
	t.Cleanup(server.Close)
	store.environment = append(slices.Clip(store.environment), name+"="+server.URL)
	return store
}

// requestFaults makes a share of the requests to an object store fail.
type requestFaults struct {
	mutex  sync.Mutex
	random *rand.Rand
	share  float64
	count  int // of the affected requests
}

func (f *requestFaults) setShare(share float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.share = share
}

func (f *requestFaults) serveRequest(w http.ResponseWriter, r *http.Request, forward http.Handler) {
	f.mutex.Lock()
	isAffected, kind, position := f.random.Float64() < f.share, f.random.IntN(6), f.random.Int()
	if isAffected {
		f.count++
	}
	f.mutex.Unlock()
	damageData := func(data []byte) []byte {
		if len(data) == 0 {
			return nil
		} else if kind == 4 {
			return data[:position%len(data)]
		}
		data[position%len(data)]++
		return data
	}
	switch recorder := httptest.NewRecorder(); {
	case !isAffected:
		forward.ServeHTTP(w, r)
	case kind == 0:
		w.WriteHeader(http.StatusInsufficientStorage)
	case kind == 1: // slow
		time.Sleep(3 * time.Second)
		forward.ServeHTTP(w, r)
	case kind == 2: // the response is lost
		forward.ServeHTTP(recorder, r)
		w.WriteHeader(http.StatusServiceUnavailable)
	case kind == 3: // acknowledged, but not executed
		w.WriteHeader(http.StatusOK)
	case r.Method == http.MethodPut: // the object is truncated or corrupt
		data, _ := io.ReadAll(r.Body) // after an error it is truncated, too
		data = damageData(data)
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(data)), int64(len(data))
		forward.ServeHTTP(w, r)
	default: // the response is truncated or corrupt
		forward.ServeHTTP(recorder, r)
		for name, values := range recorder.Header() {
			w.Header()[name] = values
		}
		w.WriteHeader(recorder.Code)
		w.Write(damageData(recorder.Body.Bytes()))
	}
}

// schedule is one cluster under seeded faults.
type schedule struct {
	fixture
	random   *rand.Rand
	faults   *requestFaults
	expected map[int]answer // from the capture files, by the index of a window
	// statusCounts counts the checked answers.
	statusCounts map[trace.Status]int
}

const windowCount = 6

func makeQueryArgs(index int) []string {
	start := captureStart.Add(time.Second + time.Duration(index)*500*time.Millisecond)
	return []string{"explain", "--format", "json", "--start", start.Format(time.RFC3339Nano), "--end", start.Add(100 * time.Millisecond).Format(time.RFC3339Nano)}
}

// checkAnswer returns the status of a window's answer, which must equal that of the files if it is complete.
func (s *schedule) checkAnswer(index int, addresses string) trace.Status {
	output, err := s.Kilntrace.Run(s.t.Context(), append(makeQueryArgs(index), "--server", addresses)...)
	var actual answer
	if testbed.IgnoreIncomplete(err) != nil || json.Unmarshal(output, &actual) != nil {
		return "" // the collector is down
	}
	if actual.Status == trace.Complete && !reflect.DeepEqual(actual, s.expected[index]) {
		s.t.Errorf("window %d: a complete answer with %d traces differs from the %d of the files", index, len(actual.Traces), len(s.expected[index].Traces))
	}
	s.statusCounts[actual.Status]++
	return actual.Status
}

// runFaults kills and pauses collectors and fails requests for duration, while it checks answers. It then ends every fault.
func (s *schedule) runFaults(duration time.Duration, collectorArgs ...string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	var queries sync.WaitGroup
	queries.Go(func() {
		for index := 0; wait.Sleep(ctx, 100*time.Millisecond); index++ {
			s.checkAnswer(index/3%windowCount, s.Collectors[index%3].Address)
		}
	})
	for wait.Sleep(ctx, time.Duration(s.random.Int64N(int64(time.Second)))) {
		s.faults.setShare([]float64{0, 0, 0.05, 0.2, 1}[s.random.IntN(5)])
		switch collector := s.Collectors[s.random.IntN(3)]; s.random.IntN(4) {
		case 0:
			testutil.NoError(s.t, collector.Restart(collectorArgs...))
			testutil.NoError(s.t, collector.WaitReady(s.t.Context()))
		case 1:
			collector.Pause()
			time.Sleep(time.Duration(s.random.Int64N(int64(2 * time.Second))))
			collector.Resume()
		}
	}
	s.faults.setShare(0)
	queries.Wait()
}

func (s *schedule) waitForCompleteAnswers() {
	for index := range windowCount {
		testutil.NoError(s.t, testbed.WaitUntil(s.t.Context(), func(context.Context) error {
			if status := s.checkAnswer(index, s.JoinAddresses()); status != trace.Complete {
				return fmt.Errorf("window %d is %q", index, status)
			}
			return nil
		}))
	}
}

// waitForExpiry waits until span has expired on exactly the hosts other than heldHost.
func (s *schedule) waitForExpiry(heldHost string, span timeline.Range) {
	testutil.NoError(s.t, testbed.WaitUntil(s.t.Context(), func(ctx context.Context) error {
		for number := 1; number <= testHostCount; number++ {
			host := fmt.Sprintf("ctl-%03d", number)
			window, err := s.Collectors[0].Client.ReadWindow(ctx, host, span)
			if err != nil || timeline.HasReason(window.Missing, timeline.Expired) != (host != heldHost) {
				return fmt.Errorf("%s lacks %v (%v)", host, window.Missing, err)
			}
		}
		return nil
	}))
}

// checkPackets checks that the cluster has the packets of the capture files.
func (f fixture) checkPackets(site workload, host string, span timeline.Range) {
	files, err := capture.OpenDirectory(site.captureDirectory, host)
	testutil.NoError(f.t, err)
	expected, err := capture.ReadFrames(f.t.Context(), files, host, span)
	testutil.NoError(f.t, err)
	actual, err := capture.ReadFrames(f.t.Context(), f.Collectors[0].Client, host, span)
	testutil.NoError(f.t, err)
	capturetest.RequireEqualFrames(f.t, actual, expected)
}

func runSchedule(t *testing.T, site workload, server objectStore, seed uint64, expected map[int]answer) {
	ctx, faults := t.Context(), &requestFaults{random: rand.New(rand.NewPCG(seed, 1))}
	server.url += fmt.Sprint("/", seed)
	s := &schedule{startFixture(t, site.kilntrace, startProxy(t, server, faults.serveRequest)), rand.New(rand.NewPCG(seed, 0)), faults, expected, map[trace.Status]int{}}
	testutil.NoError(t, s.PublishModel(ctx, site.modelPath))
	imported := make(chan error)
	go func() { imported <- s.ImportCaptures(ctx, site.captureDirectory) }()
	s.runFaults(4 * retention)
	testutil.NoError(t, <-imported)
	s.waitForEviction()
	s.waitForCompleteAnswers()

	successor := *s
	successor.fixture = startFixture(t, site.kilntrace, server)
	successor.waitForCompleteAnswers()
	successor.Close()

	const heldHost = "ctl-002"
	span := timeline.Range{Start: captureStart.Add(time.Second).UnixNano(), End: captureStart.Add(4 * time.Second).UnixNano()}
	_, err := s.Collectors[0].Client.AddHold(ctx, api.Hold{Hosts: []string{heldHost}, Start: time.Unix(0, span.Start), End: time.Unix(0, span.End)})
	testutil.NoError(t, err)
	shortRetention := []string{"--archive-retention", (retention + time.Second).String()}
	faults.setShare(0.5)
	for _, collector := range s.Collectors {
		testutil.NoError(t, collector.Restart(shortRetention...))
	}
	s.runFaults(2*retention, shortRetention...)
	s.waitForExpiry(heldHost, span)
	testutil.NoError(t, s.RestartCold(ctx))
	s.checkPackets(site, heldHost, span)
	t.Logf("%d failed requests; answers by status: %v", faults.count, s.statusCounts)
}

// runSchedules checks that no schedule loses data or gives a wrong answer.
func runSchedules(t *testing.T, site workload, server objectStore) {
	expected := map[int]answer{}
	for index := range windowCount {
		output, err := site.kilntrace.Run(t.Context(), append(makeQueryArgs(index), "--model", site.modelPath, "--captures", site.captureDirectory)...)
		testutil.NoError(t, err)
		expected[index] = fixture{t: t}.decodeAnswer(output)
	}
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSchedule(t, site, server, seed, expected) })
	}
}
