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

// ListContradictedEvents returns a mismatch for the first multicast datagram within host that run can have sent, and that equals none
// of its hidden steps. readDatagrams returns those of a tile; only the tiles of the steps are read.
func (f *Finder) ListContradictedEvents(
	host deployment.HostIndex, run *infer.Run, readDatagrams func(timeline.Tile) ([]wire.Message, error),
) ([]Mismatch, error) {
	var datagrams []wire.Message
	tiles := make([]timeline.Tile, 0, 4)
	for index := range run.Steps {
		if tile := timeline.TileAt(run.Steps[index].SendTime); !slices.Contains(tiles, tile) {
			found, err := readDatagrams(tile)
			if err != nil {
				return nil, err
			}
			tiles, datagrams = append(tiles, tile), append(datagrams, found...)
		}
	}
	if len(datagrams) == 0 {
		return nil, nil
	}
	span, activations := findActiveRange(run), f.listActivations(run)
	datagrams = slices.DeleteFunc(datagrams, func(datagram wire.Message) bool { return !span.Contains(datagram.Time) })
	for _, datagram := range datagrams {
		lacksDatagram := func(step infer.Step) bool {
			return step.Event == nil && step.Kind == wire.KindEvent && step.From == datagram.From && step.Type == datagram.Type &&
				!slices.ContainsFunc(datagrams, func(other wire.Message) bool { return isInferredAs(&other, &step) })
		}
		if slices.ContainsFunc(run.Steps, func(step infer.Step) bool { return isInferredAs(&datagram, &step) }) ||
			!slices.ContainsFunc(activations, func(sender activation) bool { return f.canSend(sender, &datagram) }) ||
			!mayBelongTo(&datagram, run) && !slices.ContainsFunc(run.Steps, lacksDatagram) {
			continue
		}
		receiver := f.site.Components[datagram.To].Name
		found := f.newMismatch(trace.LocalMulticast, host, datagram.From, fmt.Sprintf("the capture has a multicast %s to %s at %s that equals no inferred step",
			f.model.Types[datagram.Type].Name, receiver, trace.Time(datagram.Time)))
		found.Peer = receiver
		return []Mismatch{found}, nil
	}
	return nil, nil
}

// isInferredAs reports whether step is hidden, and agrees with datagram in all that it states.
func isInferredAs(datagram *wire.Message, step *infer.Step) bool {
	if step.Event != nil || step.From != datagram.From || step.To != datagram.To || step.Type != datagram.Type {
		return false
	}
	for index, value := range step.Fields {
		if value.Present && datagram.Fields[index].Present && value.Number != datagram.Fields[index].Number {
			return false
		}
	}
	return true
}

func (f *Finder) canSend(sender activation, datagram *wire.Message) bool {
	if sender.component == datagram.From && sender.rule != nil {
		for step := range model.WalkSteps(sender.rule.Steps) {
			if step.Operation == model.Send && step.Message == f.model.Types[datagram.Type].Name {
				return true
			}
		}
	}
	return false
}

// mayBelongTo reports whether datagram has no value, or shares one with a captured message of run.
func mayBelongTo(datagram *wire.Message, run *infer.Run) bool {
	hasValue := false
	for _, value := range datagram.Fields {
		isShared := func(step infer.Step) bool { return step.Event != nil && slices.Contains(step.Event.Fields, value) }
		if hasValue = hasValue || value.Present; value.Present && slices.ContainsFunc(run.Steps, isShared) {
			return true
		}
	}
	return !hasValue
}
