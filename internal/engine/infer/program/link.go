package program

import (
	"slices"

	"kilntrace/internal/model/deployment"
)

// listPeers returns the components of class to which sender is configured to send. Unlike
// Deployment.ListPeers it keeps the order of the peers list, and omits the sender where peers are assumed.
func (l *Library) listPeers(sender deployment.ComponentIndex, class string) []deployment.ComponentIndex {
	site := l.Model.Deployment
	components := site.Components
	if components[sender].Peers == nil {
		members := slices.Clone(site.ListClassComponents(class))
		if len(members) == 1 {
			return members
		}
		return slices.DeleteFunc(members, func(member deployment.ComponentIndex) bool { return member == sender })
	}
	var peers []deployment.ComponentIndex
	for _, name := range components[sender].Peers {
		if peer, _ := site.FindComponent(name); components[peer].Class == class {
			peers = append(peers, peer)
		}
	}
	return peers
}

// ListSenders returns the components on host that can trigger receiver.
func (l *Library) ListSenders(host deployment.HostIndex, receiver *Program) (senders []deployment.ComponentIndex) {
	if host < 0 {
		return nil
	}
	source := l.Host(host)
	for _, program := range source.Programs {
		for index, instruction := range program.Messages {
			if instruction.Type == receiver.Trigger && slices.Contains(program.Targets[index].Remote, receiver.Component) {
				senders = append(senders, program.Component)
			}
		}
	}
	if len(senders) > 0 {
		return slices.Compact(senders)
	}
	candidates := l.Model.Deployment.ListStandbyComponents(host)
	if !l.Model.Deployment.Hosts[host].IsCaptured() {
		candidates = slices.Concat(source.Components, candidates) // the senders of roots have no rules
	}
	class := l.Model.Deployment.Components[receiver.Component].Class
	for _, component := range candidates {
		if slices.Contains(l.listPeers(component, class), receiver.Component) {
			senders = append(senders, component)
		}
	}
	return senders
}

// linkHost instantiates the handlers of a host's components and resolves their receivers.
func (l *Library) linkHost(hostIndex deployment.HostIndex, variant Variant) *Host {
	site := l.Model.Deployment
	host := &Host{Variant: variant, Components: site.ListHostComponents(hostIndex)}
	host.traits = make([]TypeTraits, len(l.Model.Types)+1)
	if variant.IsMoved {
		host.Components = variant.Local
	}
	for position, component := range host.Components {
		for _, handler := range l.handlers[site.Components[component].GetProgram()] {
			program := &Program{Handler: variant.applyTimeouts(l.applyReports(handler, variant.Reports, component), component), Component: component, Index: len(host.Programs), ComponentPosition: position}
			program.StallScore = variant.findStallScore(component)
			traits := host.GetTraits(handler.Trigger)
			host.Programs, traits.Programs = append(host.Programs, program), append(traits.Programs, program)
		}
	}
	for _, program := range host.Programs {
		for _, instruction := range program.Messages {
			program.Targets = append(program.Targets, l.resolveTargets(host, program.Component, instruction))
		}
	}
	summarizePrograms(host)
	host.indexTraits()
	host.indexCauses(l.Transit)
	for _, program := range host.Programs {
		program.findFutures(program.Body, 0)
	}
	return host
}

func (l *Library) resolveTargets(host *Host, sender deployment.ComponentIndex, instruction *Instruction) Targets {
	targets := Targets{Stream: -1, IsAssumed: l.Model.Deployment.Components[sender].Peers == nil}
	if instruction.Operation == Reply {
		return targets
	}
	peers := l.listPeers(sender, instruction.Class)
	for _, extra := range host.Variant.ExtraPeers {
		if extra.From == sender && l.Model.Deployment.Components[extra.To].Class == instruction.Class {
			peers = append(peers, extra.To)
		}
	}
	if len(peers) == 0 {
		for _, local := range host.Components {
			if local != sender && l.Model.Deployment.Components[local].Class == instruction.Class {
				peers = append(peers, local)
				targets.IsOptional = true
			}
		}
	}
	targets.Peers = peers
	for _, peer := range peers {
		// A peer that moves within the window is both remote and hidden. A fanout reaches it only once.
		isRemote := !slices.Contains(host.Components, peer) || slices.Contains(host.Variant.Departed, peer)
		if isRemote {
			targets.Remote = append(targets.Remote, peer)
		}
		if receiver := host.FindProgram(peer, instruction.Type); receiver != nil && !(isRemote && instruction.FanoutAll) && !instruction.IsReport() {
			targets.Hidden = append(targets.Hidden, receiver)
		}
	}
	if len(targets.Remote) > 0 {
		stream := Stream{sender, instruction.Type, instruction.Class}
		targets.Stream = slices.Index(host.Streams, stream)
		if targets.Stream < 0 {
			targets.Stream = len(host.Streams)
			host.Streams = append(host.Streams, stream)
			host.Receivers = append(host.Receivers, slices.Sorted(slices.Values(targets.Remote)))
			host.Senders = append(host.Senders, nil)
		}
		host.Senders[targets.Stream] = append(host.Senders[targets.Stream], Sender{instruction, targets})
	}
	return targets
}
