package collector_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestFullDerivedStoreKeepsTheLatestRecords(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const limit, recordSize = 1 << 20, 8 << 10
		f := startFixture(t, 1, collectortest.Options{Configure: func(_ int, config *collector.Config) { config.MaxStoredBytes = 4 * limit }})
		records, data := f.Nodes[0].Derived(), make([]byte, recordSize)
		var spans []timeline.Range
		for index := range 4 * limit / recordSize {
			now := time.Now().UnixNano()
			spans = append(spans, timeline.Range{Start: now - int64(time.Second), End: now})
			records.Put("host", spans[index], 1, data)
			if index > limit/recordSize { // a backfill, which is faster than the live records
				for tile := 8 * index; tile < 8*index+8; tile++ {
					records.Put("host", makeRange(tile, tile+1), 1, data)
				}
			}
			time.Sleep(time.Second)
		}
		for index, span := range spans[len(spans)-limit/recordSize/2:] {
			if _, found := records.Get("host", span, 1); !found {
				t.Fatalf("record %d of the latest that fill half of the limit is absent", index)
			}
		}
		if size := records.Records.GetUsage().StoredBytes; size > limit {
			t.Errorf("the records have %d bytes, expected at most %d", size, limit)
		}
	})
}
