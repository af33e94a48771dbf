package audit

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
)

func TestQueriesOfAReaderDeleteNoRecordOfAnAdministrator(t *testing.T) {
	t.Parallel()
	const maxSize, bodySize = 256 << 10, 2000
	w := openWriter(t, t.TempDir(), maxSize)
	testutil.NoError(t, w.writeRecord(t.Context(), api.AuditRecord{RequestID: "revocation", Name: "admin", Role: credentials.Admin, Action: api.ActionRevoke}))
	for number := range 2 * maxSize / bodySize {
		testutil.NoError(t, w.writeRecord(t.Context(), api.AuditRecord{RequestID: strconv.Itoa(number), Name: "reader", Role: credentials.Reader, Body: strings.Repeat("x", bodySize)}))
	}
	_, err := w.files.deleteExpired()
	testutil.NoError(t, err)
	ids, _ := scanIDs(t, w.files, 0)
	testutil.ExpectFailure(t, "audit", func(t testing.TB) {
		if !slices.Contains(ids, "revocation") {
			t.Errorf("the log has %d records of the reader, and lacks the revocation", len(ids))
		}
	})
}
