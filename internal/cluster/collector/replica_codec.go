package collector

import (
	"encoding/binary"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
)

// replicaHeader is what a copy needs beside the segments, which are of one epoch.
// A replication request is this header, little-endian, followed by the segments as frames.
// Its result is one byte per segment, which is not 0 for an api.Conflict.
type replicaHeader struct {
	Report      api.AgentReport
	ReceivedAt  int64
	HostVersion uint64 // the catalog's version of the host under which the first collector checked the ownership
}

func encodeReplica(header replicaHeader, segments []parsedSegment) ([]byte, error) {
	frames := make([][]byte, len(segments))
	for i, parsed := range segments {
		frames[i] = parsed.Data
	}
	request, err := binary.Append(nil, binary.LittleEndian, &header)
	return api.AppendFrames(request, frames), err
}

func decodeReplica(request []byte) (header replicaHeader, segments []parsedSegment, err error) {
	headerSize, err := binary.Decode(request, binary.LittleEndian, &header)
	if err != nil || headerSize == len(request) {
		return header, nil, input.Errorf("a replication request of %d bytes has no segment", len(request))
	}
	frames, err := api.DecodeFrames(request[headerSize:], api.MaxUploadSegments)
	segments = make([]parsedSegment, len(frames))
	for i := 0; i < len(frames) && err == nil; i++ {
		segments[i], err = parseSegment(frames[i], header.ReceivedAt)
	}
	return header, segments, err
}

func encodeOutcomes(outcomes []api.Outcome) []byte {
	result := make([]byte, len(outcomes))
	for i, outcome := range outcomes {
		if outcome == api.Conflict {
			result[i] = 1
		}
	}
	return result
}

func decodeOutcomes(result []byte) []api.Outcome {
	outcomes := slices.Repeat([]api.Outcome{api.Stored}, len(result))
	for i, value := range result {
		if value != 0 {
			outcomes[i] = api.Conflict
		}
	}
	return outcomes
}
