package collector_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/store"
)

const testVariant = 5

func makeRecordData(tile int) []byte { return fmt.Appendf(nil, "record of tile %d", tile) }

// putRecords stores one derived record for each tile through the collector at index.
func (f *fixture) putRecords(index, startTile, endTile int) {
	for tile := startTile; tile < endTile; tile++ {
		f.Nodes[index].Derived().Put("host", makeRange(tile, tile+1), testVariant, makeRecordData(tile))
	}
}

// countRecords returns the number of records in the tiles on the disks of all collectors together.
func (f *fixture) countRecords(startTile, endTile int) (count int) {
	for _, node := range f.Nodes {
		entries, err := node.Derived().Records.Lookup(store.HashHost("host"), makeRange(startTile, endTile))
		requireSuccess(f.t, err)
		count += len(entries)
	}
	return count
}

func (f *fixture) waitForRecordCount(startTile, endTile, expected int) {
	f.t.Helper()
	collectortest.WaitUntil(f.t, fmt.Sprintf("the disks hold %d derived records", expected), func() bool {
		return f.countRecords(startTile, endTile) == expected
	})
}

func TestDerivedRecordsLiveBesideTheirSegments(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const tileCount = 80
		f := startFixture(t, 5, collectortest.Options{})
		f.uploadTiles(makeImportEpoch(1, 0, tileCount), 0, tileCount)
		f.Nodes[0].Derived().Put("host", makeRange(3, 4), testVariant, []byte("replaced"))
		if data, _ := f.Nodes[0].Derived().Get("host", makeRange(3, 4), testVariant); string(data) != "replaced" {
			t.Errorf("a new record reads as %q", data)
		}
		f.waitForRecordCount(0, tileCount, 3)
		f.putRecords(0, 0, tileCount)
		f.waitForRecordCount(0, tileCount, 3*tileCount)
		f.Stop(0, 1, 2, 3, 4)
		f.Restart(0, 1, 2, 3, 4)
		f.WaitUntilReady()
		for index, node := range f.Nodes {
			listed := node.Derived().List("host", makeRange(0, tileCount), testVariant)
			for tile := range tileCount {
				span := makeRange(tile, tile+1)
				if slices.Contains(listed, span) && len(f.readLocalSegments(index, span)) == 0 {
					t.Errorf("collector %d has the record of tile %d without its segment", index, tile)
				}
				if data, _ := node.Derived().Fetch(t.Context(), "host", span, testVariant); !bytes.Equal(data, makeRecordData(tile)) {
					t.Errorf("collector %d fetches %q as the record of tile %d", index, data, tile)
				}
			}
			if _, found := node.Derived().Fetch(t.Context(), "host", makeRange(0, 1), testVariant+1); found {
				t.Errorf("collector %d found a record of another variant", index)
			}
		}
	})
}

func TestDamagedDerivedRecordsAreAbsentAndComeBack(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const tileCount = 40
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeImportEpoch(1, 0, tileCount), 0, tileCount)
		f.putRecords(0, 0, tileCount)
		f.waitForRecordCount(0, tileCount, 3*tileCount)
		path := filepath.Join(f.Directories[1], "derived/records/0000000000.data")
		data, err := os.ReadFile(path)
		requireSuccess(t, err)
		requireSuccess(t, os.WriteFile(path, bytes.Replace(data, makeRecordData(7), makeRecordData(8), 1), 0o600))
		requireSuccess(t, os.RemoveAll(filepath.Join(f.Directories[2], "derived")))
		for tile := range tileCount {
			_, isIntact := f.Nodes[1].Derived().Get("host", makeRange(tile, tile+1), testVariant)
			_, isUndeleted := f.Nodes[2].Derived().Get("host", makeRange(tile, tile+1), testVariant)
			if isIntact != (tile != 7) || isUndeleted {
				t.Errorf("tile %d is found on the damaged disk: %t; on the emptied one: %t", tile, isIntact, isUndeleted)
			}
		}
		f.putRecords(0, 7, 8)
		f.waitForRecordCount(0, tileCount, 2*tileCount+1)
		f.wipeDisks(2)
		f.Restart(2)
		f.waitForRecordCount(0, tileCount, 3*tileCount) // repair copies them with the segments
	})
}

// No segment is stored, so repair never copies the records to the collector that has returned.
func TestRecordsOfAnOutageAreFoundBeforeRepair(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const hostCount, stoppedIndex = 40, 4
		f := startFixture(t, 5, collectortest.Options{})
		f.Stop(stoppedIndex)
		time.Sleep(10 * time.Second)
		for host := range hostCount {
			f.Nodes[0].Derived().Put(fmt.Sprint("host-", host), makeRange(0, 1), testVariant, makeRecordData(host))
		}
		time.Sleep(2 * time.Second)
		f.Restart(stoppedIndex)
		f.WaitUntilReady()
		time.Sleep(10 * time.Second)
		for index, node := range f.Nodes {
			for host := range hostCount {
				data, _ := node.Derived().Fetch(t.Context(), fmt.Sprint("host-", host), makeRange(0, 1), testVariant)
				if !bytes.Equal(data, makeRecordData(host)) {
					t.Errorf("collector %d fetches %q as the record of host %d", index, data, host)
				}
			}
		}
	})
}
