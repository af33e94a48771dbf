package segment

import (
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/capture"
)

const recordHeaderSize = 18

var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxSize), zstd.WithDecoderConcurrency(0))
)

func appendBody(encoded []byte, startTime int64, packets []capture.Packet) []byte {
	var records []byte
	for _, frame := range packets {
		records = binary.LittleEndian.AppendUint64(records, uint64(frame.Time-startTime))
		records = binary.LittleEndian.AppendUint32(records, uint32(len(frame.Data)))
		records = binary.LittleEndian.AppendUint32(records, frame.Length)
		records = binary.LittleEndian.AppendUint16(records, uint16(frame.LinkType))
		records = append(records, frame.Data...)
	}
	return compressor.EncodeAll(records, encoded)
}

func decodeBody(body []byte, startTime int64, packetCount int) ([]capture.Packet, error) {
	records, err := decompressor.DecodeAll(body, nil)
	if err != nil {
		return nil, newMalformedError("%v", err)
	}
	packets := make([]capture.Packet, packetCount)
	for index := range packets {
		if len(records) < recordHeaderSize || int(binary.LittleEndian.Uint32(records[8:])) > len(records)-recordHeaderSize {
			return nil, newMalformedError("packet %d is truncated", index)
		}
		end := recordHeaderSize + int(binary.LittleEndian.Uint32(records[8:]))
		packets[index] = capture.Packet{
			Time:     startTime + int64(binary.LittleEndian.Uint64(records)),
			Data:     records[recordHeaderSize:end:end],
			Length:   binary.LittleEndian.Uint32(records[12:]),
			LinkType: capture.LinkType(binary.LittleEndian.Uint16(records[16:])),
		}
		records = records[end:]
	}
	return packets, nil
}
