package search

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// A block of the simulated site at full load has about this many findings and groups.
const (
	findingsPerBlock = 16_000
	groupsPerBlock   = 8_000
)

func generateBlock(m *model.Model, block index.Block) *index.Content {
	random := rand.New(rand.NewPCG(1, 1))
	site := m.Deployment
	content := &index.Content{Block: block, Traffic: slices.Repeat([]index.Traffic{{MessageCount: 30_000}}, len(site.Hosts))}
	for range findingsPerBlock {
		group := random.IntN(groupsPerBlock)
		from, to := deployment.ComponentIndex(group%len(site.Components)), deployment.ComponentIndex(random.IntN(len(site.Components)))
		typeIndex := wire.TypeIndex(group / len(site.Components))
		content.Findings = append(content.Findings, index.Finding{Record: index.Record{
			Time: block.Range().Start + random.Int64N(index.BlockLength), Key: random.Uint64() >> 20,
			Host: site.GetComponentHost(from), Peer: site.GetComponentHost(to), From: from, To: to,
			Type: typeIndex, CallType: wire.UnknownType,
			Fields: slices.Repeat([]wire.Value{wire.NewNumberValue(random.Uint64N(1000))}, len(m.Types[typeIndex].Fields)),
			Origin: index.Origin{Cause: index.Cause{CallType: wire.UnknownType, Component: from / 2}},
		}})
	}
	return content
}

// linkBlocks fills span with hard links to one synthetic block.
func linkBlocks(b *testing.B, service *Service, m *model.Model, span timeline.Range) {
	testutil.NoError(b, service.getStore(m).WriteBlock(generateBlock(m, index.BlockAt(span.Start))))
	sources, err := filepath.Glob(filepath.Join(service.Directory, "*", "blocks", "*", "*"))
	testutil.NoError(b, err)
	for start := span.Start + index.BlockLength; start < span.End; start += index.BlockLength {
		directory := filepath.Join(sources[0], "..", "..", strconv.FormatInt(start/int64(time.Hour), 10))
		testutil.NoError(b,
			errors.Join(os.MkdirAll(directory, 0o700), os.Link(sources[0], filepath.Join(directory, strconv.FormatInt(start, 10)))))
	}
}

// BenchmarkFullRetention searches and sweeps the index of 600 hosts on one node, which holds the blocks of three collectors.
func BenchmarkFullRetention(b *testing.B) {
	w := workloadtest.Simulate(b, scenario.Options{HostCount: 600, HostRate: 100, Seed: 1, QueryCount: 1, ProfileMessages: 20_000})
	engine := w.NewEngine(b, w.Captures, query.Options{})
	end := time.Now().Truncate(time.Hour)
	for _, retention := range []time.Duration{time.Hour, 72 * time.Hour} {
		node := &FileNode{Source: w.Captures, Engine: engine, Extents: map[string]timeline.Range{}}
		span := timeline.Range{Start: end.Add(-retention).UnixNano(), End: end.UnixNano()}
		for _, host := range w.Model.Deployment.Hosts {
			node.Extents[host.Name] = span
		}
		service := NewService(b.Context(), node, Options{Directory: b.TempDir()})
		linkBlocks(b, service, w.Model, span)
		measureSearch := func(name string, length time.Duration, filter index.Filter) {
			b.Run(fmt.Sprintf("%g h stored/%s", retention.Hours(), name), func(b *testing.B) {
				request := Request{Filter: filter}
				request.Start, request.End = end.Add(-length).Format(time.RFC3339), end.Format(time.RFC3339)
				b.ReportAllocs()
				for b.Loop() {
					result, err := service.Search(b.Context(), request, nil)
					if err != nil || result.Status != trace.Complete || result.Total == 0 {
						b.Fatalf("the search is not complete, or finds nothing: %v", err)
					}
				}
			})
		}
		measureSearch("hour", time.Hour, index.Filter{})
		measureSearch("hour by host", time.Hour, index.Filter{Host: w.Model.Deployment.Hosts[0].Name})
		measureSearch("all", retention, index.Filter{})
		b.Run(fmt.Sprintf("%g h stored/sweep", retention.Hours()), func(b *testing.B) {
			for b.Loop() {
				service.sweepIndex(b.Context(), retention+time.Hour)
			}
		})
		service.Close()
	}
}
