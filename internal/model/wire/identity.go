package wire

import (
	"cmp"
	"fmt"
	"math/bits"
)

// Reverse returns the opposite direction of f.
func (f Flow) Reverse() Flow { return Flow{f.Destination, f.Source, f.Transport} }

// Hash returns a hash of f whose high bits are the most uniform. It differs between processes.
func (f Flow) Hash() uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	addresses := uint64(f.Source.address)<<32 | uint64(f.Destination.address)
	return (bits.RotateLeft64(addresses*multiplier, 32) + uint64(f.Source.port)<<16 + uint64(f.Destination.port)) * multiplier
}

// Compare orders flows totally.
func (f Flow) Compare(other Flow) int {
	return cmp.Or(f.Source.Compare(other.Source), f.Destination.Compare(other.Destination), cmp.Compare(f.Transport, other.Transport))
}

func (f Flow) String() string { return fmt.Sprintf("%s %s > %s", f.Transport, f.Source, f.Destination) }

// Compare orders IDs totally. Where sequence numbers wrap, this is not the order within the flow.
func (id ID) Compare(other ID) int {
	return cmp.Or(id.Flow.Compare(other.Flow), cmp.Compare(id.Sequence, other.Sequence), cmp.Compare(id.Ordinal, other.Ordinal))
}

func (id ID) String() string { return fmt.Sprintf("%s #%d.%d", id.Flow, id.Sequence, id.Ordinal) }
