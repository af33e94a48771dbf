package audit

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
)

func openWriter(t testing.TB, directory string, maxSize int64) *writer {
	files, err := openFileSet(directory, maxSize, slog.New(slog.DiscardHandler))
	testutil.NoError(t, err)
	opened := &writer{files: files}
	t.Cleanup(opened.close)
	return opened
}

func writeRecords(t testing.TB, w *writer, body string, ids ...string) {
	for _, id := range ids {
		testutil.NoError(t, w.writeRecord(t.Context(), api.AuditRecord{RequestID: id, Body: body}))
	}
}

// scanIDs returns the request ids of the records from start on, and checks their order.
func scanIDs(t testing.TB, files *fileSet, start int64) (ids []string, summary api.AuditSummary) {
	var previous api.AuditRecord
	summary, err := files.scanRecords(recordFilter{Range: timeline.Range{Start: start, End: math.MaxInt64}}, func(record api.AuditRecord) error {
		if record.Time < previous.Time {
			t.Errorf("record %+v follows the later record %+v", record, previous)
		}
		ids, previous = append(ids, record.RequestID), record
		return nil
	})
	testutil.NoError(t, err)
	return ids, summary
}

func TestRecoveryKeepsEveryWholeRecordOfATruncatedFile(t *testing.T) {
	t.Parallel()
	original := openWriter(t, t.TempDir(), MaxSize)
	writeRecords(t, original, "", "a")
	writeRecords(t, original, strings.Repeat("x", tailSize), "b")
	writeRecords(t, original, "line\nbreak", "c")
	name := original.files.listFiles()[0].Name
	data, err := original.files.readLines(name, 0)
	testutil.NoError(t, err)
	for length := len(data); length >= 0; length -= 97 {
		directory := t.TempDir()
		// After a power loss, a file can end in zeros.
		testutil.NoError(t, os.WriteFile(filepath.Join(directory, name), slices.Concat(data[:length], make([]byte, length%3*100)), 0o600))
		recovered := openWriter(t, directory, MaxSize)
		writeRecords(t, recovered, "", "d")
		expected := append([]string{"a", "b", "c"}[:strings.Count(string(data[:length]), "\n")], "d")
		if ids, summary := scanIDs(t, recovered.files, 0); !slices.Equal(ids, expected) || summary.DamagedCount != 0 {
			t.Errorf("a prefix of %d bytes gives %v and %+v, expected %v", length, ids, summary, expected)
		}
	}
}

func TestScanMergesOverlappingFilesAndReportsDamage(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first, second := openWriter(t, directory, MaxSize), openWriter(t, directory, MaxSize)
	writeRecords(t, first, "", "a", "damaged")
	writeRecords(t, second, "", "b", "a") // the copy of a hedged write
	writeRecords(t, first, "", "c")
	writeRecords(t, second, "", "d")
	path := filepath.Join(directory, first.files.listFiles()[0].Name)
	data, err := os.ReadFile(path)
	testutil.NoError(t, err)
	testutil.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(data), "damaged", "\x00amaged", 1)), 0o600))
	if ids, summary := scanIDs(t, openWriter(t, directory, MaxSize).files, 0); strings.Join(ids, "") != "abcd" || summary.DamagedCount != 1 {
		t.Errorf("the scan gives %v and %+v, expected a to d and one damaged line", ids, summary)
	}
}

func TestSizeLimitDeletesOnlyRecordsBeforeTheStatedHorizon(t *testing.T) {
	t.Parallel()
	const maxSize, writerCount, recordCount = 2 << 20, 20, 150
	directory := t.TempDir()
	w := openWriter(t, directory, maxSize)
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			for number := range recordCount {
				writeRecords(t, w, strings.Repeat("x", 1000), fmt.Sprint(index, "-", number))
			}
		})
	}
	writers.Wait()
	if ids, _ := scanIDs(t, w.files, 0); len(ids) != writerCount*recordCount {
		t.Fatalf("the log has %d records, expected %d", len(ids), writerCount*recordCount)
	}
	deleted, err := w.files.deleteExpired()
	testutil.NoError(t, err)
	reopened := openWriter(t, directory, maxSize).files
	_, summary := scanIDs(t, reopened, 0)
	if size := sumSizes(reopened.listFiles()); size > maxSize || size < maxSize*9/10 {
		t.Errorf("the log has %d bytes, expected nearly %d", size, maxSize)
	}
	if horizon := int64(summary.ExpiredBefore); horizon <= deleted[len(deleted)-1].End {
		t.Errorf("the horizon %d does not follow the deleted file %+v", horizon, deleted[len(deleted)-1])
	} else if ids, summary := scanIDs(t, reopened, horizon); len(ids) == 0 || summary.ExpiredBefore != 0 {
		t.Errorf("a scan from the horizon gives %d records and %+v, expected a complete result", len(ids), summary)
	}
}

func BenchmarkWriteRecord(b *testing.B) {
	w := openWriter(b, b.TempDir(), MaxSize)
	for number := 0; b.Loop(); number++ {
		writeRecords(b, w, strings.Repeat("x", 200), strconv.Itoa(number))
	}
}

func TestQueriesOfAReaderDeleteNoRecordOfAnAdministrator(t *testing.T) {
	t.Parallel()
	const maxSize, bodySize = 256 << 10, 2000
	change := api.AuditRecord{Name: "admin", Role: credentials.Admin, Action: api.ActionRevoke}
	denial := api.AuditRecord{Name: "reader", Role: credentials.Reader, Action: api.ActionRevoke, Outcome: api.OutcomeDenied}
	query := api.AuditRecord{Name: "reader", Role: credentials.Reader, Action: api.ActionQuery}
	for name, test := range map[string]struct{ kept, repeated api.AuditRecord }{"queries": {change, query}, "denials": {change, denial}, "changes": {query, change}} {
		w := openWriter(t, t.TempDir(), maxSize)
		// The body fills a file, so that the next record of its kind starts another.
		test.kept.Body, test.repeated.Body = strings.Repeat("x", bodySize), strings.Repeat("x", bodySize)
		for _, test.kept.RequestID = range []string{"first", "second"} {
			testutil.NoError(t, w.writeRecord(t.Context(), test.kept))
		}
		for number := range maxSize / bodySize {
			test.repeated.RequestID = strconv.Itoa(number)
			testutil.NoError(t, w.writeRecord(t.Context(), test.repeated))
		}
		deleted, err := w.files.deleteExpired()
		testutil.NoError(t, err)
		ids, summary := scanIDs(t, w.files, 0)
		if !slices.Contains(ids, "first") || sumSizes(w.files.listFiles()) > maxSize {
			t.Errorf("%s: the log has %d records, and lacks the first or exceeds its limit", name, len(ids))
		} else if last := deleted[len(deleted)-1]; int64(summary.ExpiredBefore) <= last.End {
			t.Errorf("%s: the horizon %d does not follow the deleted file %+v", name, summary.ExpiredBefore, last)
		}
	}
}
