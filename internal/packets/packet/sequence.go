package packet

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
)

// FrameSequence is frames of one tap, sorted by time, in the form in which they are stored. Equal times
// keep their capture order. It is immutable and safe for concurrent use.
type FrameSequence interface {
	// ReadFrames returns the frames. The caller must not modify them.
	ReadFrames() ([]Frame, error)
	// ParseInto is equivalent to table.AddFrame for each frame, and need not allocate the frames.
	ParseInto(table *Table) error
	// Clip returns the frames whose time lies in span.
	Clip(span timeline.Range) FrameSequence
}

// Frames is a FrameSequence in memory.
type Frames []Frame

// ReadFrames implements FrameSequence.
func (f Frames) ReadFrames() ([]Frame, error) { return f, nil }

// ParseInto implements FrameSequence.
func (f Frames) ParseInto(table *Table) error {
	for index := range f {
		table.AddFrame(&f[index])
	}
	return nil
}

// Clip implements FrameSequence.
func (f Frames) Clip(span timeline.Range) FrameSequence {
	compareTime := func(frame Frame, time int64) int { return cmp.Compare(frame.Time, time) }
	first, _ := slices.BinarySearchFunc(f, span.Start, compareTime)
	count, _ := slices.BinarySearchFunc(f[first:], span.End, compareTime)
	return f[first : first+count]
}
