package catalog

import (
	"runtime"
	"testing"

	"kilntrace/internal/base/timeline"
)

func TestBoundCoverageVersionEqualsTheLookedUpOne(t *testing.T) {
	state := &State{Hosts: map[string]Host{"host": {
		Spans: []Span{
			{Range: timeline.Range{Start: 1, End: 4}, Epoch: 1}, {Range: timeline.Range{Start: 5, End: 9}, Epoch: 2},
		},
		Expired:  []timeline.Range{{Start: 1, End: 2}},
		Repeated: []timeline.Range{{Start: 7, End: 8}},
	}}}
	for _, name := range []string{"host", "absent"} {
		getVersion := state.BindCoverageVersion(name)
		for start := range int64(10) {
			span := timeline.Range{Start: start, End: start + 2}
			if actual, expected := getVersion(span), state.GetCoverageVersion(span, name); actual != expected {
				t.Errorf("host %s has version %x in %v, expected %x", name, actual, span, expected)
			}
		}
	}
}

func TestListReadableIsLinearInTheExpiredImports(t *testing.T) {
	const importCount = 2000
	var host Host
	for index := range int64(importCount) {
		r := timeline.Range{Start: 2 * index, End: 2*index + 1}
		host.Spans, host.Expired = append(host.Spans, Span{Range: r, Epoch: uint64(index)}), append(host.Expired, r)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	readable := host.ListReadable(timeline.Range{End: 2 * importCount})
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; len(readable) > 0 || size > 4000*importCount {
		t.Errorf("%d readable spans after allocating %d bytes", len(readable), size)
	}
}
