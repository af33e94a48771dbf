package api

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

func FuzzDecodeWindow(f *testing.F) {
	span := timeline.Range{Start: 10, End: 20}
	data, err := segment.Encode(segment.Header{Host: "host", Epoch: 1, Range: span},
		[]capture.Packet{{Time: 12, Data: []byte("frame"), Length: 5}})
	testutil.NoError(f, err)
	for _, index := range []int{0, 1, -1} {
		seed, err := EncodeSegments(EncodedWindow{Pieces: []Piece{{span, index}}}, [][]byte{data})
		testutil.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var encoded EncodedWindow
		segments, err := DecodeSegments(body, &encoded)
		if err != nil {
			return
		}
		encoded.Segments = segments
		window, err := encoded.Decode()
		if err != nil {
			return
		}
		frames, _ := window.ReadFrames()
		for _, frame := range frames {
			if !slices.ContainsFunc(encoded.Pieces, func(piece Piece) bool { return piece.Contains(frame.Time) }) {
				t.Fatalf("a frame at %d lies outside the pieces %v", frame.Time, encoded.Pieces)
			}
		}
	})
}

func FuzzParseRange(f *testing.F) {
	f.Add("2027-01-08T00:00:00Z", "2027-01-08T01:00:00.5+00:30")
	f.Add("0001-01-01T00:00:00Z", "9999-01-01T00:00:00Z")
	f.Fuzz(func(t *testing.T, start, end string) {
		span, err := ParseRange(url.Values{"start": {start}, "end": {end}})
		if err != nil {
			if !input.IsError(err) {
				t.Fatalf("error %v is not an input error", err)
			}
			return
		}
		if again, err := ParseRange(EncodeHostRange("host", span)); span.IsEmpty() || again != span {
			t.Fatalf("%v encodes to %v (%v)", span, again, err)
		}
	})
}

func FuzzReadAnswerBody(f *testing.F) {
	f.Add([]byte("{}\n"), false)
	f.Add(zstd.EncodeTo(nil, []byte("{}\n")), true)
	f.Fuzz(func(t *testing.T, body []byte, isCompressed bool) {
		response := &http.Response{Header: http.Header{}, Body: io.NopCloser(bytes.NewReader(body))}
		if isCompressed {
			response.Header.Set("Content-Encoding", zstdEncoding)
		}
		answer, err := readAnswerBody(response)
		if err == nil && (!bytes.HasSuffix(answer, []byte("\n")) || !isCompressed && !bytes.Equal(answer, body)) {
			t.Fatalf("body %q was read as %q", body, answer)
		}
	})
}
