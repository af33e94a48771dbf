package profile

import (
	"slices"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// findOpaqueType returns the type with kind that the decoder gives the messages of e, if their protocol is opaque, and otherwise nil.
// The port in the spans decides among those of the receiver's class. A test environment can use another, so all of them may decide too.
func (r *typeResolver) findOpaqueType(e exchange, kind wire.Kind) *wire.Type {
	ports := r.classPorts[e.receiverClass]
	if named := slices.DeleteFunc(e.listPorts(), func(port uint16) bool { return !slices.Contains(ports, port) }); len(named) > 0 {
		ports = named
	}
	var found *wire.Type
	for _, port := range ports {
		index := r.description.FindProtocolByPorts(wire.TCP, port, port)
		if index >= 0 && r.description.Protocols[index].Codec != protocol.Opaque {
			return nil
		} else if index >= 0 && found == nil {
			found = r.described[r.description.Protocols[index].FindMessageOfKind(kind).Name]
		}
	}
	return found
}
