package query

import (
	"context"
	"errors"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// ErrUnknownTrace is in the input.Error of a trace id whose message no capture holds under the model.
var ErrUnknownTrace = errors.New("it belongs to other captures or to another deployment")

// selectOnOtherHosts returns the message of a trace id that its own host, whose selection is absent, does not hold. An
// id has the host's index in the model that printed it, and another model may list the hosts differently. The time and
// the hash identify the message on any host.
func (s *Session) selectOnOtherHosts(ctx context.Context, plan *Plan, absent selection) (selection, error) {
	selectOnHosts := func(hosts ...deployment.HostIndex) (selection, error) {
		var list scanList
		for _, host := range hosts {
			list.scans = append(list.scans, scan{host, plan.window})
		}
		return s.selectMessages(ctx, plan, list, MaxSelected, nil)
	}
	switch selected, err := selectOnHosts(plan.filter.Hosts()...); {
	case err != nil:
		return selection{}, err
	case len(selected.probes) > 0: // the answer does not depend on the coverage of the other hosts
		return selectOnHosts(selected.probes[0].Host)
	case len(absent.missing) > 0:
		return absent, nil
	case len(plan.hosts) == 0:
		return selection{}, input.Errorf("trace id %q does not belong to the deployment of model %s; %w",
			plan.Query.Trace, s.engine.version, ErrUnknownTrace)
	}
	if selected, err := s.selectByPacket(ctx, plan); err != nil || len(selected.probes)+len(selected.missing) > 0 {
		return selected, err
	}
	return selection{}, input.Errorf("trace id %q matches no message of host %s at %s; %w",
		plan.Query.Trace, s.engine.hostNames[plan.locator.Host], trace.Time(plan.locator.Time), ErrUnknownTrace)
}

// maxRenumbering bounds the sequence numbers between a datagram and its retransmission that selectByPacket tries.
const maxRenumbering = 1 << 14

// selectByPacket returns the message to which the packet of a trace id belongs. An earlier solver revision printed ids of packets
// that start no message in this one: a copy, a repeated SYN, or a part of a body.
func (s *Session) selectByPacket(ctx context.Context, plan *Plan) (selected selection, err error) {
	locator := *plan.locator
	frames, err := capture.ReadFrames(ctx, s.engine.source, s.engine.hostNames[locator.Host], plan.window)
	if err != nil || len(frames) == 0 {
		return selection{}, err
	}
	hasHash := func(id wire.ID) bool {
		return stitch.NewLocator(locator.Host, &wire.Message{ID: id}).Hash == locator.Hash
	}
	wasRenumbered := func(event *wire.Event) bool { // by a RaSTA retransmission
		if event.ID.Flow.Transport == wire.TCP || event.Time != locator.Time {
			return false
		}
		id := event.ID
		for range maxRenumbering {
			if id.Sequence = uint64(uint32(id.Sequence - 1)); hasHash(id) {
				return true
			}
		}
		return false
	}
	var segment wire.ID
	for index := range frames {
		var parsed packet.Packet
		if new(packet.Parser).Parse(&frames[index], &parsed) {
			flow := wire.Flow{Source: wire.NewEndpoint(parsed.Source), Destination: wire.NewEndpoint(parsed.Destination), Transport: wire.TCP}
			for offset := range uint32(len(parsed.Payload)) {
				if id := (wire.ID{Flow: flow, Sequence: uint64(parsed.Sequence + offset)}); hasHash(id) {
					segment = id
				}
			}
		}
	}
	reader := s.newReader(ctx, locator.Host)
	firstTile := timeline.TileAt(max(0, locator.Time-s.engine.model.Parameters.MaxActivation))
	for tile := timeline.TileAt(locator.Time) + 1; tile >= firstTile; tile-- {
		observation, err := reader.loadObservation(tile)
		if err != nil {
			return selection{}, err
		}
		for index := range slices.Backward(observation.Events) {
			event := &observation.Events[index]
			precedesSegment := event.ID.Flow == segment.Flow && event.Time <= locator.Time && int32(segment.Sequence-event.ID.Sequence) >= 0
			if event.Origin == wire.Captured && (precedesSegment || hasHash(event.ID) || wasRenumbered(event)) {
				selected.probes = []stitch.Probe{stitch.NewProbe(locator.Host, event)}
				return selected, nil
			}
		}
		for _, absent := range observation.TapMissing {
			if !absent.IsOutsideCapture() {
				selected.missing = append(selected.missing, absent)
			}
		}
	}
	return selected, nil
}
