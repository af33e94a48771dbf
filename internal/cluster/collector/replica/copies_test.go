package replica

import (
	"bytes"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/segment"
)

func FuzzParseCopies(f *testing.F) {
	data, err := segment.Encode(segment.Header{Host: "host", Epoch: 1, Range: timeline.Range{Start: 1, End: 2}}, nil)
	testutil.NoError(f, err)
	f.Add(append([]byte{1, 2, 3, 4}, data...))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, frame []byte) {
		segments, err := parseCopies([][]byte{frame})
		if err != nil && !input.IsError(err) || err == nil && !bytes.Equal(segments[0].Data, frame[receiptSize:]) {
			t.Fatalf("segments %+v and error %v", segments, err)
		}
	})
}
