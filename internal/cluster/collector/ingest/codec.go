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

// copyRequest is an upload that is encoded once for all its targets.
type copyRequest struct {
	replica.Upload
	getEncoded func() ([]byte, error) // nil on the receiver
}

func newCopyRequest(upload replica.Upload) *copyRequest {
	return &copyRequest{upload, sync.OnceValues(func() ([]byte, error) { return encodeUpload(upload) })}
}

type copyHeader struct {
	Report      api.AgentReport
	ReceivedAt  int64
	HostVersion uint64
}

func encodeUpload(upload replica.Upload) ([]byte, error) {
	frames := make([][]byte, len(upload.Segments))
	for i := range upload.Segments {
		frames[i] = upload.Segments[i].Data
	}
	header := copyHeader{upload.Report, int64(upload.Segments[0].ReceivedAt), upload.HostVersion}
	request, err := binary.Append(nil, binary.LittleEndian, &header)
	return api.AppendFrames(request, frames), err
}

func decodeUpload(request []byte) (replica.Upload, error) {
	var header copyHeader
	headerSize, err := binary.Decode(request, binary.LittleEndian, &header)
	if err != nil || headerSize == len(request) {
		return replica.Upload{}, input.Errorf("a replication request of %d bytes has no segment", len(request))
	}
	frames, err := api.DecodeFrames(request[headerSize:], api.MaxUploadSegments)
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
