package execution

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// WriteCorpus sorts executions by seed and writes them to the file at path, as gob compressed with zstd.
func WriteCorpus(path string, executions []*Execution) error {
	slices.SortFunc(executions, func(a, b *Execution) int { return cmp.Compare(a.Plan.Seed, b.Plan.Seed) })
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	if err == nil {
		err = errors.Join(gob.NewEncoder(compressor).Encode(executions), compressor.Close())
	}
	return errors.Join(err, file.Close())
}

// ReadCorpus reads a file of WriteCorpus.
func ReadCorpus(path string) (executions []*Execution, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	if err := gob.NewDecoder(decompressor).Decode(&executions); err != nil {
		return nil, fmt.Errorf("read the corpus %s: %w", path, err)
	}
	return executions, nil
}
