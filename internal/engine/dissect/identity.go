package dissect

import "kilntrace/internal/model/wire"

// ComponentKey is what a message says of its sender or receiver: an id, or else a name.
type ComponentKey struct {
	ID   uint64
	Name string
}

// Identifier is a Codec whose messages name their components, so that a deployment can be drafted from them.
type Identifier interface {
	// IdentifyMessage returns the type and the components of the first message of payload, or wire.UnknownType.
	IdentifyMessage(payload []byte) (messageType wire.TypeIndex, from, to ComponentKey)
}
