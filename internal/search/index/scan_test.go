package index

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// generateContent returns random failures and timeouts among the components of a test model.
func generateContent(random *rand.Rand, block Block, hostCount, findingCount int) *Content {
	content := &Content{Block: block, Traffic: slices.Repeat([]Traffic{{50_000, 40, 7, block.Range().End - 1}}, hostCount)}
	for range findingCount {
		from := random.IntN(hostCount)
		to := random.IntN(hostCount)
		route := []wire.Value{wire.NewNumberValue(random.Uint64N(20))}
		finding := Finding{Kind: Timeout, Record: Record{
			Time:     block.Range().Start + random.Int64N(BlockLength),
			Key:      random.Uint64() >> 20,
			Outbound: true,
			Host:     deployment.HostIndex(from),
			Peer:     deployment.HostIndex(to),
			From:     deployment.ComponentIndex(from),
			To:       deployment.ComponentIndex(to),
			Type:     moveType,
			Fields:   route,
			CallType: wire.UnknownType,
		}}
		if random.IntN(4) > 0 {
			finding.Kind = Failure
			finding.Type = jammedType
			finding.Fields = []wire.Value{wire.NewNumberValue(random.Uint64N(3))}
			finding.CallType, finding.CallFields = moveType, route
		}
		finding.Origin = finding.getOwnOrigin()
		if finding.Kind == Failure { // one of four devices causes each failure of a component
			finding.Origin.Component = deployment.ComponentIndex((from + random.IntN(4)) % hostCount)
		}
		content.Findings = append(content.Findings, finding)
	}
	return content
}

func writeBlock(t testing.TB, store *Store, content *Content) {
	if err := store.WriteBlock(content); err != nil {
		t.Fatal(err)
	}
}

func TestScanMatchesLinearSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	store := NewStore(t.TempDir(), NewRules(newTestModel(t, 5)))
	var blocks []Block
	var findings []Finding
	for block := testBlock; block < testBlock+40; block++ {
		content := generateContent(random, block, 5, random.IntN(60))
		writeBlock(t, store, content)
		blocks = append(blocks, block)
		findings = append(findings, content.Findings...)
	}
	slices.SortFunc(findings, func(a, b Finding) int { return a.Position().Compare(b.Position()) })
	cases := []struct {
		filter  Filter
		matches func(Finding) bool
	}{
		{Filter{}, func(Finding) bool { return true }},
		{Filter{Kinds: "Timeout, reset"}, func(f Finding) bool { return f.Kind == Timeout }},
		{Filter{Type: "Jammed", Component: "point-2"}, func(f Finding) bool { return f.Type == jammedType && (f.From == 2 || f.To == 2) }},
		{Filter{Responsible: "point-2"}, func(f Finding) bool { return f.getGroup().Component == 2 }},
		{Filter{Cause: "Jammed", CauseComponent: "point-1"},
			func(f Finding) bool { return f.Origin.Type == jammedType && f.Origin.Component == 1 }},
		{Filter{Host: "host-3"}, func(f Finding) bool { return f.Host == 3 || f.Peer == 3 }},
		{Filter{Fields: []string{"reason=Ice", "route=7"}}, func(f Finding) bool {
			return f.Kind == Failure && f.Fields[0].Number == 1 && f.CallFields[0].Number == 7
		}},
	}
	for iteration := range 100 {
		testCase := cases[iteration%len(cases)]
		start := convertTime(random.Int64N(100_000))
		scan := &Scan{
			Filter:       testCase.filter,
			Span:         timeline.Range{Start: start, End: start + 1 + random.Int64N(30*BlockLength)},
			BucketLength: BlockLength / 2 * (1 + random.Int64N(4)),
			After:        findings[random.IntN(len(findings)/2)].Position(),
			Limit:        1 + random.IntN(20),
		}
		expected := store.NewTally(scan)
		for _, finding := range findings {
			if scan.Span.Contains(finding.Time) && testCase.matches(finding) {
				expected.Buckets[scan.BucketAt(finding.Time)][finding.Kind]++
				expected.addGroup(finding.getGroup(), CauseCount{1, finding.Time, finding.GetLocator()})
				if finding.Position().Compare(scan.After) > 0 && len(expected.Findings) < scan.Limit {
					expected.Findings = append(expected.Findings, finding)
				}
			}
		}
		actual, err := store.ScanBlocks(t.Context(), scan, blocks)
		if err != nil || !slices.Equal(actual.Buckets, expected.Buckets) || !maps.Equal(actual.Types, expected.Types) ||
			!slices.Equal(actual.Components, expected.Components) || !reflect.DeepEqual(actual.Causes, expected.Causes) ||
			fmt.Sprint(actual.Findings) != fmt.Sprint(expected.Findings) {
			t.Fatalf("scan %+v returned %+v, %v; expected %+v", scan, actual, err, expected)
		}
	}
}

func TestDamagedBlockCountsAsAbsent(t *testing.T) {
	store := NewStore(t.TempDir(), NewRules(newTestModel(t, 2)))
	writeBlock(t, store, generateContent(rand.New(rand.NewPCG(2, 2)), testBlock, 2, 5))
	path := store.getBlockPath(testBlock)
	original, _ := os.ReadFile(path)
	for offset := range original {
		damaged := slices.Clone(original)
		damaged[offset] ^= 0x10
		for _, data := range [][]byte{damaged, original[:offset]} {
			if err := os.WriteFile(path, data, 0o600); err != nil {
				t.Fatal(err)
			}
			tally, err := store.ScanBlocks(t.Context(), &Scan{
				Span:         testBlock.Range(),
				BucketLength: BlockLength,
				Limit:        9,
			}, []Block{testBlock})
			_, readErr := store.ReadDependencies(testBlock)
			if err != nil || len(tally.AbsentBlocks) != 1 || len(tally.Types) > 0 || readErr == nil {
				t.Fatalf("damage at offset %d: tally %+v, %v; expected the block to be absent and removed", offset, tally, err)
			}
		}
	}
}

func TestRemoveExpiredKeepsNewerFiles(t *testing.T) {
	root := t.TempDir()
	cutoff := time.Now().Add(-time.Hour)
	store := NewStore(root, NewRules(newTestModel(t, 2)))
	writeBlock(t, store, &Content{Block: testBlock})
	writeBlock(t, store, &Content{Block: testBlock + 1})
	err := errors.Join(os.Chtimes(store.getBlockPath(testBlock), time.Time{}, cutoff.Add(-time.Minute)), RemoveExpired(root, cutoff))
	if err != nil {
		t.Fatal(err)
	}
	stored := slices.Collect(maps.Keys(maps.Collect(store.ListBlocks([]Block{testBlock, testBlock + 1}))))
	if !slices.Equal(stored, []Block{testBlock + 1}) {
		t.Errorf("blocks %v remain, expected only the newer one", stored)
	}
}

// FuzzScanSections checks that sections with valid checksums and any content yield only valid indexes.
func FuzzScanSections(f *testing.F) {
	store := NewStore(f.TempDir(), NewRules(newTestModel(f, 2)))
	sections := encodeContent(generateContent(rand.New(rand.NewPCG(3, 3)), testBlock, 2, 3))
	f.Add(sections[dependencySection], sections[summarySection], sections[rowSection])
	f.Fuzz(func(t *testing.T, dependencies, summary, rows []byte) {
		_, _ = decodeDependencies(dependencies, testBlock)
		_, _ = store.DecodeEntry(slices.Concat(dependencies, []byte{0, 0, 0}, rows), 1)
		if err := writeSections(store.getBlockPath(testBlock), dependencies, summary, rows); err != nil {
			t.Fatal(err)
		}
		tally, _ := store.ScanBlocks(t.Context(), &Scan{Span: testBlock.Range(), BucketLength: 1e9, Limit: 9}, []Block{testBlock})
		for _, finding := range tally.Findings {
			if finding.Type > heartbeatType || max(finding.From, finding.To) > 1 || max(finding.Host, finding.Peer) > 1 ||
				finding.Host < 0 {
				t.Errorf("finding %+v has an index outside the model", finding)
			}
		}
	})
}

// BenchmarkScanBlocks lists and scans the blocks of 600 hosts with 2,000 findings a second: an hour, all of
// 72 hours, and the twelfth of it that one of 12 collectors holds. Beyond the first hour the files are hard
// links, so every read hits the page cache.
func BenchmarkScanBlocks(b *testing.B) {
	const hostCount, blocksPerHour = 600, int(time.Hour) / int(BlockLength)
	random := rand.New(rand.NewPCG(4, 4))
	store := NewStore(b.TempDir(), NewRules(newTestModel(b, hostCount)))
	var blocks []Block
	for offset := range 72 * blocksPerHour {
		blocks = append(blocks, testBlock+Block(offset))
		if path := store.getBlockPath(blocks[offset]); offset < blocksPerHour {
			writeBlock(b, store, generateContent(random, blocks[offset], hostCount, 20_000))
		} else if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700),
			os.Link(store.getBlockPath(blocks[offset%blocksPerHour]), path)); err != nil {
			b.Fatal(err)
		}
	}
	for _, hours := range []int{1, 6, 72} {
		for _, filter := range []Filter{{Type: "Jammed"}, {Fields: []string{"route=7"}}} {
			b.Run(fmt.Sprintf("hours=%d/fields=%d", hours, len(filter.Fields)), func(b *testing.B) {
				length := int64(hours) * int64(time.Hour)
				scan := &Scan{
					Filter:       filter,
					Span:         timeline.Range{Start: convertTime(0), End: convertTime(0) + length},
					BucketLength: length / 120,
					Limit:        51,
				}
				for b.Loop() {
					stored := slices.Sorted(maps.Keys(maps.Collect(store.ListBlocks(blocks[:hours*blocksPerHour]))))
					if tally, err := store.ScanBlocks(b.Context(), scan, stored); err != nil || len(tally.Findings) != scan.Limit {
						b.Fatalf("the scan did not fill a page: %v", err)
					}
				}
			})
		}
	}
}
