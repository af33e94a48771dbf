package derived

import (
	"bytes"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/store"
)

func FuzzDecodeRecords(f *testing.F) {
	seed, err := encodeRecords([]store.Record{newRecord(makeKey("host", timeline.Range{Start: 1, End: 2}, 3),
		[]byte("data"))})
	testutil.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := decodeRecords(data)
		if encoded, _ := encodeRecords(records); err == nil && !bytes.Equal(encoded, data) {
			t.Fatalf("%x encodes to %x", data, encoded)
		}
	})
}
