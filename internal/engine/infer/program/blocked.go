package program

import (
	"slices"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// MayCarry reports whether the flow of block can hold an unsent call or event of messageType to the component to.
func (l *Library) MayCarry(block *wire.Block, messageType wire.TypeIndex, to deployment.ComponentIndex) bool {
	site := l.Model.Deployment
	if block.Reason == wire.CongestionWindow || to == deployment.UnknownComponent || !site.MayRunOn(to, block.Peer) {
		return false
	}
	listener := site.FindListener(block.Peer, block.Flow.Destination.Port())
	if ports := site.Components[to].Ports; len(ports) > 0 && listener != deployment.UnknownComponent && !slices.Contains(ports, block.Flow.Destination.Port()) {
		return false
	}
	if l.Model.Protocol == nil {
		return true
	}
	index := l.Model.Protocol.FindProtocol(block.Flow)
	return index >= 0 &&
		slices.ContainsFunc(l.Model.Protocol.Protocols[index].Messages, func(message protocol.Message) bool { return message.Type == messageType })
}

// IsRemote reports whether to is a receiver on another host only.
func (t *Targets) IsRemote(to deployment.ComponentIndex) bool {
	return slices.Contains(t.Remote, to) && !slices.ContainsFunc(t.Hidden, func(receiver *Program) bool { return receiver.Component == to })
}
