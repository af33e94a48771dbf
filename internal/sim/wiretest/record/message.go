package record

import (
	"math/rand/v2"

	"kilntrace/internal/sim/wiretest/execution"
)

// connection is one end of a connection of any codec. One goroutine may read while others call the other methods.
type connection interface {
	// writeMessage logs and writes outgoing. A failed write shows as an error of readMessage.
	writeMessage(outgoing message)
	readMessage() (message, error)
	applyClosure(closure execution.Closure)
}

// message is a call, reply or event as the programs see it.
type message struct {
	execution.Exchange
	kind      execution.Kind
	isFailure bool
	callID    uint32

	// The other fields are set only by the writer.
	shape       execution.Shape
	isTruncated bool // the second write is left out
	isLast      bool // a half-close follows
	written     chan struct{}
}

// newLogEntry returns the entry of outgoing, without its location on the wire.
func (r *recorder) newLogEntry(outgoing message) *execution.Message {
	hop := r.plan.Hops[outgoing.Hop]
	entry := &execution.Message{Exchange: outgoing.Exchange, Kind: outgoing.kind, IsFailure: outgoing.isFailure, From: hop.Caller, To: hop.Callee}
	if outgoing.kind == execution.KindReply {
		entry.From, entry.To = entry.To, entry.From
	}
	return entry
}

// generateBody returns opaque bytes. They repeat after a short period, so that a corpus compresses well.
func (m message) generateBody() []byte {
	const period = 23
	random, body := rand.NewPCG(uint64(m.Request), uint64(m.shape.BodySize)), make([]byte, m.shape.BodySize)
	for index := range body {
		if body[index] = byte(random.Uint64()); index >= period {
			body[index] = body[index-period]
		}
	}
	return body
}

// getTypeID returns the id of the type of entry in a binary or RaSTA protocol.
func getTypeID(entry *execution.Message) uint8 {
	return map[string]uint8{"Forward": 1, "Execute": 2, "Ok": 3, "Failed": 4, "Publish": 5, "Notify": 6}[entry.TypeName()]
}

// newReceivedMessage is the inverse of getTypeID.
func newReceivedMessage(hop int, typeID uint8, key uint32) message {
	kinds := [...]execution.Kind{execution.KindCall, execution.KindReply, execution.KindEvent}
	return message{Exchange: execution.Exchange{Hop: hop, Request: int(key) - execution.FirstKey}, kind: kinds[(typeID-1)/2], isFailure: typeID == 4}
}
