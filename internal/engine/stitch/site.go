package stitch

import (
	"cmp"
	"net/netip"
	"time"

	"kilntrace/internal/engine/stitch/clock"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// defaultTransit is the network delay assumed if the profile has no sample.
const defaultTransit = int64(100 * time.Microsecond)

// unknownType names a message type that the protocol description lacks.
const unknownType = "unknown"

// Site holds what stitching needs from a model. It is immutable.
type Site struct {
	deployment *deployment.Deployment
	types      []wire.Type
	transit    clock.Transit
}

// NewSite returns the Site of a model.
func NewSite(source *model.Model) *Site {
	transit := clock.Transit{
		Typical:     cmp.Or(source.RemoteTransit.Percentile(50), defaultTransit),
		Uncertainty: cmp.Or(source.RemoteTransit.Percentile(99), defaultTransit),
	}
	return &Site{source.Deployment, source.Types, transit}
}

func (s *Site) hasTap(host deployment.HostIndex) bool {
	return host != deployment.UnknownHost && s.deployment.Hosts[host].IsCaptured()
}

func (s *Site) getTypeName(index wire.TypeIndex) string {
	if index == wire.UnknownType {
		return unknownType
	}
	return s.types[index].Name
}

// participant is the sender or the receiver of a message. address is valid for a wire message.
type participant struct {
	component deployment.ComponentIndex
	host      deployment.HostIndex
	address   netip.Addr
}

// getHostName returns the name of p's host, or its address if the deployment lacks the host.
func (s *Site) getHostName(p participant) string {
	if p.host == deployment.UnknownHost {
		return p.address.String()
	}
	return s.deployment.Hosts[p.host].Name
}

// getComponentName returns the name of p's component, or that of its host if the component is unknown.
func (s *Site) getComponentName(p participant) string {
	if p.component == deployment.UnknownComponent {
		return s.getHostName(p)
	}
	return s.deployment.Components[p.component].Name
}

// completeParticipants fills in unknown components from the pairs that the deployment allows between two
// hosts. It takes the first pair, and reports whether that was the only one.
func (s *Site) completeParticipants(from, to *participant) (unique bool) {
	senders, receivers, pairCount := s.listCandidates(*from), s.listCandidates(*to), 0
	for _, sender := range senders {
		for _, receiver := range receivers {
			if s.deployment.HasPeer(sender, receiver) {
				if pairCount++; pairCount == 1 {
					from.component, to.component = sender, receiver
				}
			}
		}
	}
	return pairCount <= 1
}

func (s *Site) listCandidates(p participant) []deployment.ComponentIndex {
	if p.component == deployment.UnknownComponent {
		return s.deployment.ListHostComponents(p.host)
	}
	return []deployment.ComponentIndex{p.component}
}
