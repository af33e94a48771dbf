package audit

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
)

func TestQueriesOfAReaderDeleteNoRecordOfAnExport(t *testing.T) {
	t.Parallel()
	const maxSize, bodySize = 256 << 10, 2000
	w := openWriter(t, t.TempDir(), maxSize)
	testutil.NoError(t, w.writeRecord(t.Context(), api.AuditRecord{RequestID: "export", Action: api.ActionExport}))
	for number := range maxSize / bodySize {
		testutil.NoError(t, w.writeRecord(t.Context(), api.AuditRecord{RequestID: strconv.Itoa(number), Action: api.ActionQuery, Body: strings.Repeat("x", bodySize)}))
	}
	_, err := w.files.deleteExpired()
	testutil.NoError(t, err)
	ids, _ := scanIDs(t, w.files, 0)
	testutil.ExpectFailure(t, "audit", func(t testing.TB) {
		if !slices.Contains(ids, "export") {
			t.Errorf("the log has %d records of queries, and lacks the export", len(ids))
		}
	})
}
