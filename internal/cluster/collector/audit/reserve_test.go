package audit

import (
	"math"
	"testing"

	"kilntrace/internal/base/testutil"
)

func TestLimitIsAShareOfTheDiskAndItsUnusedPartIsReported(t *testing.T) {
	t.Parallel()
	w := openWriter(t, t.TempDir(), math.MaxInt64)
	_, deviceSize, err := w.files.directory.GetCapacity()
	testutil.NoError(t, err)
	writeRecords(t, w, "", "a")
	_, err = w.files.deleteExpired()
	testutil.NoError(t, err)
	if unusedSize := w.files.unusedSize.Load(); w.files.maxSize != deviceSize/10 || unusedSize != w.files.maxSize-tailSize {
		t.Errorf("the limit is %d with %d unused bytes, expected a tenth of %d with one block in use", w.files.maxSize, unusedSize, deviceSize)
	}
}
