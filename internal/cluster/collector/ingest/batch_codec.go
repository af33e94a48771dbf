package ingest

import (
	"sync"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/rpc"
)

// A batch is a frame for each upload, which holds its replication request. Its response is a frame for each upload: an
// HTTP status of 2 bytes, and then the error message, or for the status 0 the response to that request.
var (
	batchCodec  = rpc.Codec[*batchRequest]{Encode: encodeBatch, Decode: decodeBatch}
	resultCodec = rpc.Codec[[]replica.Result]{Encode: encodeResults, Decode: decodeResults}
)

const (
	frameLengthSize = 4
	statusSize      = 2
)

// batchRequest has at least one upload.
type batchRequest struct {
	uploads []replica.Upload
	buffer  *[]byte // of encodeBatch
}

var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// releaseBuffer ends the use of the result of encodeBatch.
func (r *batchRequest) releaseBuffer() {
	if r.buffer != nil {
		batchBuffers.Put(r.buffer)
	}
}

func encodeBatch(request *batchRequest) ([]byte, error) {
	request.buffer = batchBuffers.Get().(*[]byte)
	data := (*request.buffer)[:0]
	for _, upload := range request.uploads {
		start := len(data)
		data = appendUpload(byteOrder.AppendUint32(data, 0), upload)
		byteOrder.PutUint32(data[start:], uint32(len(data)-start-frameLengthSize))
	}
	*request.buffer = data
	return data, nil
}

func decodeBatch(data []byte) (*batchRequest, error) {
	frames, err := api.DecodeFrames(data, len(data)/copyHeaderSize)
	if err != nil {
		return nil, err
	}
	if len(frames) == 0 {
		return nil, input.Errorf("a replication batch has no upload")
	}
	uploads := make([]replica.Upload, len(frames))
	for i, frame := range frames {
		uploads[i], err = decodeUpload(frame)
		if err != nil {
			return nil, input.Errorf("upload %d of the batch: %w", i, err)
		}
	}
	return &batchRequest{uploads: uploads}, nil
}

func encodeResults(results []replica.Result) ([]byte, error) {
	frames := make([][]byte, len(results))
	for i, result := range results {
		if result.Err != nil {
			frames[i] = append(byteOrder.AppendUint16(nil, uint16(api.ChooseStatusCode(result.Err))), result.Err.Error()...)
			continue
		}
		outcomes, _ := encodeOutcomes(result.Outcomes) // cannot fail
		frames[i] = append(make([]byte, statusSize, statusSize+len(outcomes)), outcomes...)
	}
	return api.EncodeFrames(frames), nil
}

func decodeResults(data []byte) ([]replica.Result, error) {
	frames, err := api.DecodeFrames(data, len(data)/statusSize)
	if err != nil {
		return nil, err
	}
	results := make([]replica.Result, len(frames))
	for i, frame := range frames {
		if len(frame) < statusSize {
			return nil, input.Errorf("result %d has %d bytes, expected at least %d", i, len(frame), statusSize)
		}
		if status := byteOrder.Uint16(frame); status != 0 {
			results[i].Err = &api.Error{Status: int(status), Message: string(frame[statusSize:])}
			continue
		}
		results[i].Outcomes, _ = decodeOutcomes(frame[statusSize:]) // cannot fail
	}
	return results, nil
}
