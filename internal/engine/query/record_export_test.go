package query

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
)

// TruncateSolutions returns a well-formed copy of the record of decisions in data, in which each solution has lost its
// second half. first is the first tile of its slot.
func TruncateSolutions(data []byte, first timeline.Tile) ([]byte, error) {
	decoded, err := codec.Decode(data, newRecordCoder(first))
	if err != nil {
		return nil, err
	}
	for index, encoded := range decoded.tiles {
		coder := newDecisionsCoder(first + timeline.Tile(index))
		decisions, err := codec.Decode(encoded, coder)
		if err != nil {
			return nil, err
		}
		decisions.solution = decisions.solution[:len(decisions.solution)/2]
		decoded.tiles[index] = codec.Encode(&decisions, coder)
	}
	return codec.Encode(&decoded, newRecordCoder(first)), nil
}

// ChangeVariants makes e stand for a build in which every column has another format.
func (e *Engine) ChangeVariants() {
	variants := e.getVariants()
	for column := range variants {
		variants[column]++
	}
	e.getVariants = func() [LockIndex + 1]uint64 { return variants }
}
