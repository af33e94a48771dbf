package ingest

import (
	"reflect"
	"slices"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/packets/segment"
)

func FuzzDecodeUpload(f *testing.F) {
	data, err := segment.Encode(segment.Header{Host: "host", Epoch: 1, Range: timeline.Range{Start: 1, End: 2}}, nil)
	testutil.NoError(f, err)
	parsed, err := replica.ParseSegment(data, 5)
	testutil.NoError(f, err)
	seed, err := encodeUpload(replica.Upload{
		Report: api.AgentReport{DropCount: 3, Backlog: true}, HostVersion: 9,
		Segments: []replica.Segment{parsed, parsed},
	})
	testutil.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:60])
	f.Fuzz(func(t *testing.T, request []byte) {
		upload, err := decodeUpload(request)
		if err != nil {
			return
		}
		encoded, err := encodeUpload(upload)
		testutil.NoError(t, err)
		if again, err := decodeUpload(encoded); err != nil || !reflect.DeepEqual(again, upload) {
			t.Fatalf("%+v encodes to %+v (%v)", upload, again, err)
		}
	})
}

func FuzzDecodeOutcomes(f *testing.F) {
	f.Add([]byte{0, 1, 7})
	f.Fuzz(func(t *testing.T, result []byte) {
		outcomes, _ := decodeOutcomes(result)
		encoded, _ := encodeOutcomes(outcomes)
		if !slices.EqualFunc(result, encoded, func(a, b byte) bool { return (a == 0) == (b == 0) }) {
			t.Fatalf("%v encodes to %v", result, encoded)
		}
	})
}

func FuzzParseUploadHeader(f *testing.F) {
	f.Add(`{"epoch":{"host":"h","id":1,"start":0,"end":5},"report":{"backlog":true}}`)
	f.Add(`{"epoch":{"host":"h","start":-1}}`)
	f.Fuzz(func(t *testing.T, text string) {
		upload, err := parseUploadHeader(text)
		epoch := upload.Epoch
		if err != nil && !input.IsError(err) ||
			err == nil && (epoch.Host == "" || epoch.Start < 0 || epoch.End <= epoch.Start) {
			t.Fatalf("upload %+v and error %v", upload, err)
		}
	})
}
