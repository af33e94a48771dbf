package ingest

import (
	"encoding/binary"
	"slices"
	"sync"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/rpc"
)

// A replication request is a copyHeader, little-endian, followed by the segments as frames.
// Its response is one byte per segment, which is not 0 for an api.Conflict.
var (
	uploadCodec = rpc.Codec[*copyRequest]{
		Encode: func(request *copyRequest) ([]byte, error) { return request.getEncoded() },
		Decode: func(data []byte) (*copyRequest, error) {
			upload, err := decodeUpload(data)
			return &copyRequest{Upload: upload}, err
		},
	}
	outcomeCodec = rpc.Codec[[]api.Outcome]{Encode: encodeOutcomes, Decode: decodeOutcomes}
)

var byteOrder = binary.LittleEndian

// copyRequest is an upload that is encoded once for all its targets.
type copyRequest struct {
	replica.Upload
	getEncoded func() ([]byte, error) // nil on the receiver
}

func newCopyRequest(upload replica.Upload) *copyRequest {
	return &copyRequest{upload, sync.OnceValues(func() ([]byte, error) { return appendUpload(nil, upload), nil })}
}

// copyHeader is encoded as its fields in order, and those of api.AgentReport up to Backlog in place of Report.
type copyHeader struct {
	Report      api.AgentReport
	ReceivedAt  int64
	HostVersion uint64
}

const copyHeaderSize = 5*8 + 1 + 2*8

func appendCopyHeader(request []byte, header copyHeader) []byte {
	report := header.Report
	for _, value := range [...]int64{
		report.PendingSegments, report.PendingBytes, report.PendingStart, int64(report.DropCount), report.ClockLead,
	} {
		request = byteOrder.AppendUint64(request, uint64(value))
	}
	var backlogFlag byte
	if report.Backlog {
		backlogFlag = 1
	}
	request = byteOrder.AppendUint64(append(request, backlogFlag), uint64(header.ReceivedAt))
	return byteOrder.AppendUint64(request, header.HostVersion)
}

func decodeCopyHeader(data *[copyHeaderSize]byte) copyHeader {
	readInteger := func(offset int) int64 { return int64(byteOrder.Uint64(data[offset:])) }
	report := api.AgentReport{
		PendingSegments: readInteger(0), PendingBytes: readInteger(8), PendingStart: readInteger(16),
		DropCount: uint64(readInteger(24)), ClockLead: readInteger(32), Backlog: data[40] != 0,
	}
	return copyHeader{report, readInteger(41), uint64(readInteger(49))}
}

func appendUpload(request []byte, upload replica.Upload) []byte {
	frames := make([][]byte, len(upload.Segments))
	for i := range upload.Segments {
		frames[i] = upload.Segments[i].Data
	}
	header := copyHeader{upload.Report, int64(upload.Segments[0].ReceivedAt), upload.HostVersion}
	return api.AppendFrames(appendCopyHeader(request, header), frames)
}

func decodeUpload(request []byte) (replica.Upload, error) {
	if len(request) <= copyHeaderSize {
		return replica.Upload{}, input.Errorf("a replication request of %d bytes has no segment", len(request))
	}
	header := decodeCopyHeader((*[copyHeaderSize]byte)(request))
	frames, err := api.DecodeFrames(request[copyHeaderSize:], api.MaxUploadSegments)
	segments := make([]replica.Segment, len(frames))
	for i := 0; i < len(frames) && err == nil; i++ {
		segments[i], err = replica.ParseSegment(frames[i], header.ReceivedAt)
	}
	return replica.Upload{Report: header.Report, HostVersion: header.HostVersion, Segments: segments}, err
}

func encodeOutcomes(outcomes []api.Outcome) ([]byte, error) {
	result := make([]byte, len(outcomes))
	for i, outcome := range outcomes {
		if outcome == api.Conflict {
			result[i] = 1
		}
	}
	return result, nil
}

func decodeOutcomes(result []byte) ([]api.Outcome, error) {
	outcomes := slices.Repeat([]api.Outcome{api.Stored}, len(result))
	for i, value := range result {
		if value != 0 {
			outcomes[i] = api.Conflict
		}
	}
	return outcomes, nil
}
