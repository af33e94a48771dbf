package models

import (
	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/cluster/catalog"
)

// Each call has a coder of its own: the shared ones of package zstd are closed by the garbage collector, outside a synctest bubble.

func compressModel(data []byte) []byte {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // the option is valid
	return encoder.EncodeAll(data, nil)
}

func decompressModel(published catalog.Model) ([]byte, error) {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)) // the option is valid
	defer decoder.Close()
	return decoder.DecodeAll(published.Compressed, nil)
}
