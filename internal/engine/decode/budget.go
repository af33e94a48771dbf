package decode

import (
	"fmt"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// The limits of a history, in bytes. Each holds separately for the earlier and for the later tiles.
const (
	// maxOptionalSize ends a replay that could only remove a doubt, which the machine states itself. Every tile can demand one.
	maxOptionalSize = 64 << 20
	// maxWholeSize is the size from which further tiles are condensed. Only a codec with dissect.Traits.HasTurns is given those.
	maxWholeSize = 256 << 20
	// maxCondensedSize ends any replay.
	maxCondensedSize = maxWholeSize + 64<<20
	// maxSharedSize bounds the storage of whole tiles that a connection keeps alive. Its further parts are copied.
	maxSharedSize = 32 << 20
)

// historySize is the memory use of successive parts of a connection.
type historySize struct {
	own    int // the sum of Connection.Size
	shared int // with the payloads of the other connections of their tiles
}

// addPart returns the size of the parts of s and of part.
func (s historySize) addPart(part *flow.Connection) historySize {
	return historySize{s.own + part.Size(), s.shared + len(part.GetPayloads())}
}

// limitPart returns part, or the copy that is kept instead after parts of the size s.
func (s historySize) limitPart(part *flow.Connection) *flow.Connection {
	switch {
	case part.CountSegments() == 0:
	case s.own >= maxWholeSize && part.Flow.Transport == wire.TCP:
		return part.Condense(dissect.MaxWriteGap)
	case s.shared >= maxSharedSize && len(part.GetPayloads()) > 2*part.Size():
		return part.Detach()
	}
	return part
}

// getSize returns the size of the parts after the current one up to that at offset, which has been read.
func (h *history) getSize(offset int) historySize {
	switch {
	case offset < 0:
		return h.earlierSizes[-offset-1]
	case offset > 0:
		return h.laterSizes[offset-1]
	}
	return historySize{}
}

// mayReplayBeyond reports whether a replay that includes the tile at offset may take one more. isRequired says that a message
// would otherwise be lost or unpaired, and not merely doubted.
func (c *connectionDecoder) mayReplayBeyond(offset int, isRequired bool) bool {
	switch size := c.getSize(offset).own; {
	case size < maxOptionalSize || !isRequired:
		return size < maxOptionalSize
	case size < maxWholeSize || size < maxCondensedSize && c.Codecs[c.current.Protocol].GetTraits().HasTurns:
		return true
	}
	c.exceedsBudget = true
	return false
}

// requiresHistory is the argument of mayReplayBeyond for the earlier tiles. It holds at most once for each call or close.
func (c *connectionDecoder) requiresHistory(demand dissect.Demand) bool {
	return demand.IsRequired || c.session.EndsCallsInSpan(flow.Inbound) || c.session.EndsCallsInSpan(flow.Outbound)
}

// describeExceededBudget returns the cause for a replay that has ended before the machine had the input that it requires.
func (c *connectionDecoder) describeExceededBudget() string {
	return fmt.Sprintf("a connection of protocol %q carries more than %d MiB within the time in which one of its calls can be open, "+
		"so the end of such a call may be missing", c.getProtocol().Name, maxWholeSize>>20)
}
