//go:build unix

package query_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/check"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// BenchmarkWindowAnswer times one window query whose tiles are cached. execute includes check, and
// transfer includes encode.
func BenchmarkWindowAnswer(b *testing.B) {
	w := workloadtest.OpenOrSimulate(b, *workloadDirectory, scenario.Options{HostCount: 60, Seed: 1})
	engine := w.NewEngine(b, w.Captures, query.Options{})
	request := w.ReadQueries(b, workload.WindowQueriesFile)[0]
	answer := workloadtest.Explain(b, engine, request)
	handler := api.NewExplainHandler(func(context.Context, trace.Query, string) (*trace.Answer, error) {
		return answer, nil
	})
	var encoding atomic.Value // a client on loopback requests no compression itself
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("Accept-Encoding", encoding.Load().(string))
		handler.ServeHTTP(w, r)
	}))
	defer server.Close()
	client, err := api.NewClient(server.URL, nil)
	if err != nil {
		b.Fatal(err)
	}
	defer client.Close()
	runStage := func(name string, stage func() error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			start := readProcessorTime(b)
			for b.Loop() {
				if err := stage(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(readProcessorTime(b)-start)/1e6/float64(b.N), "cpu-ms/op")
		})
	}
	runStage("execute", func() error {
		_, err := engine.Explain(b.Context(), request)
		return err
	})
	runStage("check", func() error { return check.NewChecker(w.Model.Deployment).CheckAnswer(answer) })
	runStage("encode", func() error { return answer.WriteJSON(io.Discard) })
	for _, name := range []string{"identity", "zstd"} {
		encoding.Store(name)
		runStage("transfer-"+name,
			func() error {
				_, _, err := client.ExplainJSON(b.Context(), request, "")
				return err
			})
	}
	runStage("transfer-and-decode", func() error {
		_, err := client.Explain(b.Context(), request, "")
		return err
	})
	runStage("render", func() error { return render.WriteAnswer(io.Discard, answer, render.Options{}) })
}

// readProcessorTime returns the user and system time of the process, in nanoseconds.
func readProcessorTime(b *testing.B) int64 {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return usage.Utime.Nano() + usage.Stime.Nano()
}
