package stitch

import (
	"cmp"
	"net/netip"
	"time"

	"kilntrace/internal/engine/stitch/clock"
	"kilntrace/internal/engine/stitch/resource"
	"kilntrace/internal/engine/timing"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/verdict"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// defaultTransit is the network delay assumed if the profile has no sample.
const defaultTransit = int64(100 * time.Microsecond)

// ConnectionType names a failed connection for which no rule gives the message that it was to carry.
const ConnectionType = "connection"

// Site holds what stitching needs from a model. It is immutable.
type Site struct {
	*verdict.Timeouts
	deployment  *deployment.Deployment
	description *protocol.Description
	types       []wire.Type
	onlyTap     deployment.HostIndex // see RestrictToTap; deployment.UnknownHost for every tap
	transit     clock.Transit
	resources   *resource.Catalog
	timeouts    map[string]int64 // of calls, by rule
	profile     *timing.Profile
	// joinShares holds, by rule, the share of the profiled executions of a call that joined the call of another request.
	joinShares map[string]float64
	// propagators holds, for each failure that a rule sends, whether that rule can take in another failure.
	propagators map[classMessage]bool
	// continuations holds, for each rule, whether it sends anything but a reply.
	continuations map[classMessage]bool
}

// classMessage is a message type that a class sends or handles.
type classMessage struct {
	class, messageType string
}

// NewSite returns the Site of a model.
func NewSite(source *model.Model) *Site {
	transit := clock.Transit{
		Typical:     cmp.Or(source.RemoteTransit.Percentile(50), defaultTransit),
		Uncertainty: cmp.Or(source.RemoteTransit.Percentile(99), defaultTransit),
	}
	site := &Site{
		Timeouts:      verdict.NewTimeouts(source),
		deployment:    source.Deployment,
		description:   source.Protocol,
		types:         source.Types,
		onlyTap:       deployment.UnknownHost,
		transit:       transit,
		resources:     resource.NewCatalog(source),
		profile:       timing.NewProfile(source),
		timeouts:      map[string]int64{},
		joinShares:    map[string]float64{},
		propagators:   map[classMessage]bool{},
		continuations: map[classMessage]bool{},
	}
	for index := range source.Rules {
		site.addRule(source, &source.Rules[index])
	}
	return site
}

func (s *Site) addRule(source *model.Model, rule *model.Rule) {
	trigger, found := source.FindType(rule.Trigger)
	takesFailure, continues := found && source.Types[trigger].Failure, false
	for step := range model.WalkSteps(rule.Steps) {
		takesFailure = takesFailure || step.Operation == model.Call
		continues = continues || step.Operation == model.Call || step.Operation == model.Send
		if step.Timeout > 0 {
			s.timeouts[step.Name] = step.Timeout
		}
		if step.Sharing != nil {
			s.joinShares[step.Name] = float64(step.Sharing.Count) / float64(max(step.Count, 1))
		}
	}
	handled := classMessage{rule.Class, rule.Trigger}
	s.continuations[handled] = s.continuations[handled] || continues // in any release
	for step := range model.WalkSteps(rule.Steps) {
		if key := (classMessage{rule.Class, step.Message}); step.IsMessage() {
			s.propagators[key] = s.propagators[key] || takesFailure
		}
	}
}

// findFlag returns the entry of flags for the class of p and messageType.
func (s *Site) findFlag(flags map[classMessage]bool, p participant, messageType wire.TypeIndex) (value, found bool) {
	if p.component != deployment.UnknownComponent {
		value, found = flags[classMessage{s.deployment.Components[p.component].Class, s.getTypeName(messageType)}]
	}
	return value, found
}

// canPropagate reports whether a failure of messageType from sender can result from another failure. Without a rule,
// it can unless the sender has no tap, since it is then outside the application that the model describes.
func (s *Site) canPropagate(sender participant, messageType wire.TypeIndex) bool {
	propagates, found := s.findFlag(s.propagators, sender, messageType)
	return propagates || !found && s.hasTap(sender.host)
}

// canContinue reports whether the receiver of n can have sent anything for it that the sender's tap did not see.
func (s *Site) canContinue(n *node) bool {
	continues, found := s.findFlag(s.continuations, n.to, n.primary.Type)
	return n.primary.Kind != wire.KindReply && (continues || !found || n.primary.Kind == wire.KindCall && n.reply == nil)
}

// RestrictToTap returns a Site in which only host is captured, so that traces end where they leave it.
func (s *Site) RestrictToTap(host deployment.HostIndex) *Site {
	restricted := *s
	restricted.onlyTap = host
	return &restricted
}

func (s *Site) hasTap(host deployment.HostIndex) bool {
	if s.onlyTap != deployment.UnknownHost {
		return host == s.onlyTap
	}
	return host != deployment.UnknownHost && s.deployment.Hosts[host].IsCaptured()
}

func (s *Site) getTypeName(index wire.TypeIndex) string {
	if index == wire.UnknownType {
		return trace.UnknownType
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
// hosts. It takes the first pair whose sender has a rule that sends messageType, or else the first pair, and reports
// whether there was only one.
func (s *Site) completeParticipants(from, to *participant, messageType wire.TypeIndex) (unique bool) {
	senders := s.listComponents(*from)
	receivers := s.listComponents(*to)
	pairCount, isModeled := 0, false
	for _, sender := range senders {
		_, sendsType := s.findFlag(s.propagators, participant{component: sender}, messageType)
		for _, receiver := range receivers {
			if !s.deployment.HasPeer(sender, receiver) {
				continue
			}
			pairCount++
			if pairCount == 1 || sendsType && !isModeled {
				from.component, to.component = sender, receiver
				isModeled = sendsType
			}
		}
	}
	return pairCount <= 1
}

func (s *Site) listComponents(p participant) []deployment.ComponentIndex {
	if p.component == deployment.UnknownComponent {
		return s.deployment.ListHostComponents(p.host)
	}
	return []deployment.ComponentIndex{p.component}
}
