package mismatch

import (
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// PacketReader returns the result of SelectPackets for a tile of one host.
type PacketReader func(tile timeline.Tile) (Packets, error)

// activation is a component that works for a run. rule is nil if it has none.
type activation struct {
	component deployment.ComponentIndex
	rule      *model.Rule
}

// ListUndescribed returns the undescribed traffic that can belong to run, of host.
func (f *Finder) ListUndescribed(host deployment.HostIndex, run *infer.Run, readPackets PacketReader) (found []Mismatch, err error) {
	if len(f.byPort)+len(f.omitters) == 0 {
		return nil, nil
	}
	activations, span := f.listActivations(run), findActiveRange(run)
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		packets, err := readPackets(tile)
		if err != nil {
			return nil, err
		}
		for _, next := range packets {
			if !span.Contains(next.Time) {
				continue
			}
			if owner := f.findOwner(host, run, activations, next); owner != deployment.UnknownComponent {
				found = f.addPacket(found, host, owner, next)
			}
		}
	}
	if len(found) == 0 {
		found = f.listOmittedSteps(host, run, activations)
	}
	return found, nil
}

func (f *Finder) listActivations(run *infer.Run) (activations []activation) {
	for index := range run.Steps {
		switch step := &run.Steps[index]; {
		case index == 0 && !hasTrigger(run) && step.From != deployment.UnknownComponent:
			activations = append(activations, activation{component: step.From})
		case step.Kind == wire.KindReply || step.To == deployment.UnknownComponent || step.IsUnsent || step.Event != nil && step.Event.Outbound:
		case step.Type == wire.UnknownType:
			activations = append(activations, activation{component: step.To})
		default:
			activations = append(activations, activation{step.To, f.model.FindComponentRule(step.To, f.model.Types[step.Type].Name)})
		}
	}
	return activations
}

// hasTrigger reports whether run starts with a received message or a timer.
func hasTrigger(run *infer.Run) bool {
	return run.Steps[0].Event == nil || !run.Steps[0].Event.Outbound
}

// findActiveRange returns the time in which run can send. Where no received message or reply bounds that, it extends by a tile.
func findActiveRange(run *infer.Run) timeline.Range {
	first := &run.Steps[0]
	span, hasReplied := timeline.Range{Start: first.SendTime, End: first.SendTime + 1}, false
	for index := range run.Steps {
		step := &run.Steps[index]
		span.End = max(span.End, step.SendTime+1)
		hasReplied = hasReplied || step.Parent == 0 && step.Kind == wire.KindReply
	}
	if first.Event == nil || first.Event.Outbound {
		span.Start -= timeline.TileLength
	}
	if !hasReplied {
		span.End += timeline.TileLength
	}
	return span
}

// findOwner returns the component of run to which an undescribed packet can belong, or deployment.UnknownComponent.
func (f *Finder) findOwner(host deployment.HostIndex, run *infer.Run, activations []activation, next Packet) deployment.ComponentIndex {
	if !next.IsOutbound { // it can be the trigger that the run lacks
		if !hasTrigger(run) && next.Time < run.Steps[0].SendTime {
			return next.Listener
		}
		return deployment.UnknownComponent
	}
	listener := &f.site.Components[next.Listener]
	hasCaller := slices.ContainsFunc(f.site.ListHostComponents(host), func(local deployment.ComponentIndex) bool {
		return f.site.HasPeer(local, next.Listener)
	})
	for _, current := range activations {
		isKnown := current.rule != nil && f.omitters[[2]string{current.rule.Class, listener.Class}]
		switch {
		case !f.site.HasPeer(current.component, next.Listener) && (hasCaller || len(listener.Ports) == 0):
		case !isKnown || slices.ContainsFunc(current.rule.Omitted, func(step model.OmittedStep) bool { return step.To == listener.Class }):
			return current.component
		}
	}
	return deployment.UnknownComponent
}

// addPacket adds next to the mismatch of its listener.
func (f *Finder) addPacket(found []Mismatch, host deployment.HostIndex, owner deployment.ComponentIndex, next Packet) []Mismatch {
	listener, tileRange := f.site.Components[next.Listener].Name, timeline.TileAt(next.Time).Range()
	if index := slices.IndexFunc(found, func(other Mismatch) bool { return other.Peer == listener }); index >= 0 {
		found[index].Undecoded.End = tileRange.End
		return found
	}
	added := f.newMismatch(trace.UndescribedTraffic, host, owner,
		fmt.Sprintf("no protocol describes the traffic to %s on port %d; describe it in protocol.yaml", listener, next.Port))
	added.Peer, added.Undecoded = listener, tileRange
	return append(found, added)
}

// listOmittedSteps returns the omitted steps of the rules of run that can have left no packet: their receiver is on host, or
// run has failed after a wait, as on a blocked connection.
func (f *Finder) listOmittedSteps(host deployment.HostIndex, run *infer.Run, activations []activation) (found []Mismatch) {
	hasStalled := slices.ContainsFunc(run.Steps, func(step infer.Step) bool { return step.Failure && step.Stall > 0 })
	for _, current := range activations {
		if current.rule == nil {
			continue
		}
		for _, step := range current.rule.Omitted {
			if hasStalled || slices.ContainsFunc(f.site.ListClassComponents(step.To), func(receiver deployment.ComponentIndex) bool {
				return f.site.MayRunOn(receiver, host) && f.site.HasPeer(current.component, receiver)
			}) {
				added := f.newMismatch(trace.UndescribedTraffic, host, current.component,
					fmt.Sprintf("%s omits %s to %s, which no protocol describes", current.rule.Name(), step.Message, step.To))
				added.Peer = step.To
				found = append(found, added)
			}
		}
	}
	return found
}
