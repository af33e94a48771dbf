package ingest

import (
	"encoding/binary"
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

func makeUpload(t testing.TB, host string) replica.Upload {
	data, err := segment.Encode(segment.Header{Host: host, Epoch: 1, Range: timeline.Range{Start: 1, End: 2}}, nil)
	testutil.NoError(t, err)
	parsed, err := replica.ParseSegment(data, 5)
	testutil.NoError(t, err)
	report := api.AgentReport{PendingSegments: 1, PendingBytes: 2, PendingStart: 3, DropCount: 4, ClockLead: -5, Backlog: true}
	return replica.Upload{Report: report, HostVersion: 9, Segments: []replica.Segment{parsed, parsed}}
}

func FuzzDecodeUpload(f *testing.F) {
	seed := appendUpload(nil, makeUpload(f, "host"))
	f.Add(seed)
	f.Add(seed[:60])
	f.Fuzz(func(t *testing.T, request []byte) {
		upload, err := decodeUpload(request)
		if err != nil {
			return
		}
		if again, err := decodeUpload(appendUpload(nil, upload)); err != nil || !reflect.DeepEqual(again, upload) {
			t.Fatalf("%+v encodes to %+v (%v)", upload, again, err)
		}
	})
}

// Collectors of protocol 1 use package binary. A copy omits the fields of api.AgentReport that only the first collector uses.
func TestCopyHeaderHasTheEncodingOfProtocol1(t *testing.T) {
	header := copyHeader{makeUpload(t, "host").Report, 6, 7}
	report := header.Report
	if count := reflect.TypeOf(report).NumField(); count != 10 {
		t.Errorf("AgentReport has %d fields, expected 6 that copies carry and 4 for the first collector; decide for the new one", count)
	}
	expected, err := binary.Append(nil, binary.LittleEndian, struct {
		Report      [5]int64
		Backlog     bool
		ReceivedAt  int64
		HostVersion uint64
	}{
		[5]int64{report.PendingSegments, report.PendingBytes, report.PendingStart, int64(report.DropCount), report.ClockLead},
		report.Backlog, 6, 7,
	})
	testutil.NoError(t, err)
	actual := appendCopyHeader(nil, header)
	if !slices.Equal(actual, expected) || !reflect.DeepEqual(decodeCopyHeader((*[copyHeaderSize]byte)(actual)), header) {
		t.Errorf("%+v encodes to %x, expected %x", header, actual, expected)
	}
}

func FuzzDecodeBatch(f *testing.F) {
	uploads := []replica.Upload{makeUpload(f, "first"), makeUpload(f, "second")}
	seed, err := encodeBatch(&batchRequest{uploads: uploads})
	testutil.NoError(f, err)
	if decoded, err := decodeBatch(seed); err != nil || !reflect.DeepEqual(decoded.uploads, uploads) {
		f.Fatalf("%+v encodes to %+v (%v)", uploads, decoded, err)
	}
	f.Add(seed)
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := decodeBatch(data); err == nil && len(request.uploads) == 0 {
			t.Fatalf("%x decodes to an empty batch", data)
		}
	})
}

func TestResultsKeepEachUploadsError(t *testing.T) {
	results := []replica.Result{
		{Outcomes: []api.Outcome{api.Stored, api.Conflict}}, {Err: api.Errorf(503, "taking over")},
		{Outcomes: []api.Outcome{api.Stored}},
	}
	encoded, err := encodeResults(results)
	testutil.NoError(t, err)
	if decoded, err := decodeResults(encoded); err != nil || !reflect.DeepEqual(decoded, results) {
		t.Errorf("%+v encodes to %+v (%v)", results, decoded, err)
	}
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
