package index

import (
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// BenchmarkIndexing indexes six seconds of 60 simulated hosts from capture files, on one goroutine.
func BenchmarkIndexing(b *testing.B) {
	w := workloadtest.Simulate(b, scenario.Options{HostCount: 60, Seed: 1, QueryCount: 1})
	rules := NewRules(w.Model)
	entries := map[timeline.Slot]EntrySet{}
	rollUp := func(b *testing.B) {
		session := w.NewEngine(b, w.Captures, query.Options{}).NewSession(query.SessionOptions{})
		content, err := Rollup(rules, testBlock,
			RollupSource{ReadEntries: func(slot timeline.Slot, hosts []deployment.HostIndex) (_ EntrySet, err error) {
				if entries[slot] == nil {
					entries[slot] = EntrySet{}
				}
				for _, host := range hosts {
					if entries[slot][host] == nil && err == nil {
						entries[slot][host], err = BuildEntry(b.Context(), rules, session, host, slot.Range())
					}
				}
				return entries[slot], err
			}})
		if err != nil || len(content.Findings) == 0 {
			b.Fatalf("the block has no finding: %v", err)
		}
	}
	rollUp(b)
	b.Run("rollup", func(b *testing.B) {
		for b.Loop() {
			rollUp(b)
		}
	})
	b.Run("entries and rollup", func(b *testing.B) {
		for b.Loop() {
			clear(entries)
			rollUp(b)
		}
	})
}

// BenchmarkBuildEntry builds the entries of one slot of 60 hosts from cached tiles, as a collector's pass does.
func BenchmarkBuildEntry(b *testing.B) {
	w := workloadtest.Simulate(b, scenario.Options{HostCount: 60, Seed: 1, QueryCount: 1})
	rules := NewRules(w.Model)
	session := w.NewEngine(b, w.Captures, query.Options{}).NewSession(query.SessionOptions{})
	buildEntries := func() {
		for host := range deployment.HostIndex(60) {
			if _, err := BuildEntry(b.Context(), rules, session, host, (timeline.SlotAt(testBlock.Range().Start) + 1).Range()); err != nil {
				b.Fatal(err)
			}
		}
	}
	buildEntries()
	for b.Loop() {
		buildEntries()
	}
}
