package decode

import "kilntrace/internal/model/wire"

// IsSibling reports whether a reply on replyFlow comes on another connection of the same pool as the call on callFlow.
// Each connection of a pool may number its calls by itself, so equal call ids then prove nothing. It is false for the
// call's own connection, and where the callee sends its replies to a listening port on a connection of its own.
func (d *Decoder) IsSibling(callFlow, replyFlow wire.Flow) bool {
	if callFlow == replyFlow.Reverse() || callFlow.Transport != replyFlow.Transport {
		return false
	}
	if callFlow.Transport == wire.TCP && (callFlow.Source == replyFlow.Destination || callFlow.Destination == replyFlow.Source) {
		return true
	}
	index := d.Description.FindProtocol(replyFlow)
	if index < 0 {
		return false
	}
	listening := d.Description.Protocols[index].PortRanges
	return !listening.Contains(callFlow.Source.Port()) && !listening.Contains(replyFlow.Destination.Port())
}
