// Package route assigns each packet to a protocol, a peer and a direction, as seen from the capturing host.
package route

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/protocol"
)

// Router classifies the packets of one description and deployment. It is safe for concurrent use.
type Router struct {
	dissect.Environment
	Description *protocol.Description
	Codecs      []dissect.Codec // parallel to Description.Protocols
	addresses   addressTable    // valid only with a Site
}

// NewRouter returns a router. Without environment.Site, it accepts the packets of any addresses.
func NewRouter(description *protocol.Description, environment dissect.Environment, codecs []dissect.Codec) *Router {
	r := &Router{Environment: environment, Description: description, Codecs: codecs}
	if r.Site != nil {
		r.addresses = newAddressTable(r.Site)
	}
	return r
}
