package program

import (
	"fmt"
	"slices"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Variant is how the packets of a host differ from the deployment for some time. The zero value is no difference.
type Variant struct {
	// IsMoved: Placement replaces the components that the deployment gives the host.
	IsMoved bool
	deployment.Placement
	// ExtraPeers lists the receivers that the packets show and the senders' peers lists lack.
	ExtraPeers []Peer
	Disturbance
}

// Peer is a sender with one of its receivers.
type Peer struct{ From, To deployment.ComponentIndex }

// IsZero reports whether v is the deployment as it stands.
func (v *Variant) IsZero() bool { return !v.IsRedeployed() && v.Disturbance.IsZero() }

// IsRedeployed reports whether the components or their peers differ from the deployment.
func (v *Variant) IsRedeployed() bool { return v.IsMoved || len(v.ExtraPeers) > 0 }

// LinkVariant returns the programs of a variant of a host.
func (l *Library) LinkVariant(index deployment.HostIndex, variant Variant) *Host {
	if variant.IsZero() {
		return l.Host(index)
	}
	key := fmt.Sprint(index, variant)
	host, found := l.variants.Get(key)
	if !found {
		host = l.linkHost(index, variant)
		l.variants.Add(key, host)
	}
	return host
}

// ListExtraPeers returns the peers that a host needs so that its rules can send the given messages.
func (l *Library) ListExtraPeers(host *Host, messages []*wire.Event) (peers []Peer) {
	for _, message := range messages {
		peer := Peer{message.From, message.To}
		if peer.From == deployment.UnknownComponent || peer.To == deployment.UnknownComponent || slices.Contains(peers, peer) {
			continue
		}
		class := l.Model.Deployment.Components[peer.To].Class
		canSend := slices.ContainsFunc(host.Programs, func(sender *Program) bool {
			return sender.Component == peer.From && slices.ContainsFunc(sender.Messages, func(instruction *Instruction) bool {
				return instruction.Class == class && (instruction.Type == message.Type || message.IsConnectionAttempt())
			})
		})
		if canSend && !slices.Contains(l.listPeers(peer.From, class), peer.To) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// IsSameAs reports whether two programs, perhaps of different variants, are one handler at one component.
func (p *Program) IsSameAs(other *Program) bool {
	return p == other || p != nil && other != nil && p.Name == other.Name && p.Component == other.Component
}
