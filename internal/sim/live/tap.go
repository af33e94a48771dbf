package live

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/hostlog"
	"kilntrace/internal/sim/simulate"
)

const (
	// ClockLead is added to the raw clock of every tap. The tap copies packets in batches, and the lead
	// lets them reach the agent before their timestamps, as they would on a real interface.
	ClockLead = 400 * time.Millisecond
	ringSize  = 16 << 20
)

// The independent random streams of a host.
const (
	payloadStream = iota + 1
	clockStream
	lossStream
	sharedLossStream
)

func (s *Site) newRandom(stream, host int) *rand.Rand {
	return rand.New(rand.NewPCG(s.Options.Seed, uint64(stream)<<32|uint64(host)))
}

// tapClock is a clock that drifts, and reverses its drift at the limits of the skew as a disciplined one does.
type tapClock struct {
	origin             int64
	phase, drift, skew float64
}

func newTapClock(site *Site, host int) tapClock {
	random := site.newRandom(clockStream, host)
	skew := max(float64(site.Conditions.Skew), 1)
	return tapClock{origin: site.Origin, phase: 2 * skew * random.Float64(), drift: site.Conditions.Drift * random.Float64(), skew: skew}
}

// convertTime returns the raw time at a time of the machine's clock.
func (c tapClock) convertTime(machineTime int64) int64 {
	triangle := math.Abs(math.Remainder(c.phase+float64(machineTime-c.origin)*c.drift, 2*c.skew))
	return machineTime + int64(ClockLead) + int64(triangle-c.skew/2)
}

// tap copies the application's packets of one host from its interface to a mirror.
type tap struct {
	system                  *app.System
	addresses               []netip.Addr // the host's own is first
	log                     *hostlog.Log
	input                   capture.Tap
	output                  *mirror
	parser                  packet.Parser
	clock                   tapClock
	random                  *rand.Rand
	ownBursts, sharedBursts *simulate.BurstProcess
}

func newTap(site *Site, host int, log *hostlog.Log, output *mirror) *tap {
	random := site.newRandom(lossStream, host)
	return &tap{
		system: site.System, addresses: site.System.ListAddresses(host), log: log, output: output,
		clock: newTapClock(site, host), random: random,
		ownBursts:    simulate.NewBurstProcess(site.Conditions.TapLoss, site.Origin, random),
		sharedBursts: simulate.NewBurstProcess(site.Conditions.SharedTapLoss, site.Origin, site.newRandom(sharedLossStream, 0)),
	}
}

func (t *tap) openInput() error {
	interfaces, err := listInterfaces()
	if err != nil {
		return err
	}
	name := interfaces[t.addresses[0]]
	if name == "" {
		return fmt.Errorf("no interface has the address %v", t.addresses[0])
	}
	options := capture.TapOptions{Interfaces: []string{name}, BufferSize: ringSize}
	for _, protocol := range t.system.Protocols {
		options.Filter.Ports = append(options.Filter.Ports, capture.PortRange{
			First: protocol.BasePort,
			Last:  protocol.BasePort + app.PortCount - 1,
		})
	}
	t.input, err = capture.OpenTap(options)
	return err
}

func (t *tap) copyPackets(ctx context.Context) error {
	for ctx.Err() == nil {
		batch, err := t.input.ReadBatch()
		t.log.CountKernelDrops(int64(batch.Drop.Count + batch.IsolatedDrop.Count))
		for i := 0; err == nil && i < len(batch.Packets); i++ {
			err = t.copyPacket(&batch.Packets[i])
		}
		if err != nil {
			return fmt.Errorf("tap of %v: %w", t.addresses[0], err)
		}
	}
	return nil
}

// parseFrame returns a TCP or UDP packet in the form that hostlog.Log.AddPacket takes.
func parseFrame(parser *packet.Parser, system *app.System, frame *packet.Frame) (parsed packet.Packet, isValid bool) {
	if !parser.Parse(frame, &parsed) || parsed.Unreachable {
		return parsed, false
	}
	if parsed.Protocol == packet.UDP {
		_, sequence, _, _ := system.DecodeMessage(system.FindProtocol(app.UDP), parsed.Payload) // no message has the sequence 0 of an error
		parsed.Sequence = uint32(sequence)
	}
	return parsed, true
}

func (t *tap) copyPacket(frame *packet.Frame) error {
	parsed, isValid := parseFrame(&t.parser, t.system, frame)
	if !isValid || !slices.Contains(t.addresses, parsed.Source.Addr()) && !slices.Contains(t.addresses, parsed.Destination.Addr()) {
		return nil
	}
	rawTime := t.clock.convertTime(frame.Time)
	dropped := t.ownBursts.SampleDrop(frame.Time, t.random) || t.sharedBursts.SampleDrop(frame.Time, t.random)
	t.log.AddPacket(&parsed, rawTime, dropped)
	if dropped {
		return nil
	}
	return t.output.writeFrame(frame, rawTime)
}
