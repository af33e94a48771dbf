package trace

import "kilntrace/internal/wire"

// NewWire returns the external form of id.
func NewWire(id wire.ID) *Wire {
	return &Wire{
		Transport: id.Flow.Transport.String(), Source: id.Flow.Source.String(), Destination: id.Flow.Destination.String(),
		Sequence: id.Sequence, Ordinal: id.Ordinal,
	}
}
