package read

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

// epochWatermark is the part of a replica.Progress that ListPending needs.
type epochWatermark struct {
	End     int64
	Silence time.Duration
}

type watermarkResponse struct {
	catalogIndex uint64 // read after the watermarks
	watermarks   []epochWatermark
}

func (r *Reader) getLocalWatermarks(_ context.Context, epochs []store.EpochKey) (watermarkResponse, error) {
	watermarks := make([]epochWatermark, len(epochs))
	for i, key := range epochs {
		watermarks[i] = epochWatermark{r.replica.GetWatermark(key).End, r.replica.GetSilence(key)}
	}
	return watermarkResponse{r.cluster.GetState().Index, watermarks}, nil
}

// A request is the host key and the id of each epoch. A response is the catalog index, and then the end and the silence
// of each epoch. Each is a little-endian integer of 8 bytes.
var (
	epochCodec     = rpc.Codec[[]store.EpochKey]{Encode: encodeEpochs, Decode: decodeEpochs}
	watermarkCodec = rpc.Codec[watermarkResponse]{Encode: encodeWatermarks, Decode: decodeWatermarks}
)

const (
	integerSize = 8
	pairSize    = 2 * integerSize
)

func appendPair(data []byte, first, second uint64) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, first), second)
}

func decodePairs[Value any](data []byte, convert func(first, second uint64) Value) ([]Value, error) {
	if len(data)%pairSize != 0 {
		return nil, fmt.Errorf("list of %d bytes, expected a multiple of %d", len(data), pairSize)
	}
	values := make([]Value, 0, len(data)/pairSize)
	for pair := range slices.Chunk(data, pairSize) {
		values = append(values,
			convert(binary.LittleEndian.Uint64(pair), binary.LittleEndian.Uint64(pair[integerSize:])))
	}
	return values, nil
}

func encodeEpochs(epochs []store.EpochKey) ([]byte, error) {
	data := make([]byte, 0, len(epochs)*pairSize)
	for _, key := range epochs {
		data = appendPair(data, uint64(key.Host), key.Epoch)
	}
	return data, nil
}

func decodeEpochs(data []byte) ([]store.EpochKey, error) {
	return decodePairs(data, func(host, epoch uint64) store.EpochKey {
		return store.EpochKey{Host: store.HostKey(host), Epoch: epoch}
	})
}

func encodeWatermarks(response watermarkResponse) ([]byte, error) {
	data := make([]byte, 0, integerSize+len(response.watermarks)*pairSize)
	data = binary.LittleEndian.AppendUint64(data, response.catalogIndex)
	for _, watermark := range response.watermarks {
		data = appendPair(data, uint64(watermark.End), uint64(watermark.Silence))
	}
	return data, nil
}

func decodeWatermarks(data []byte) (watermarkResponse, error) {
	if len(data) < integerSize {
		return watermarkResponse{}, fmt.Errorf("response of %d bytes, expected at least %d", len(data), integerSize)
	}
	watermarks, err := decodePairs(data[integerSize:], func(end, silence uint64) epochWatermark {
		return epochWatermark{int64(end), time.Duration(silence)}
	})
	return watermarkResponse{binary.LittleEndian.Uint64(data), watermarks}, err
}
