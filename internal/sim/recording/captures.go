package recording

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/netip"
	"regexp"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
)

// startLine matches a segment that begins an HTTP message. Each message of the application is one segment.
var startLine = regexp.MustCompile(`^(HTTP/1\.1 |[A-Z]+ /)`)

// matcher finds the messages of a run in its captures. The id of a request is CLIENT>SERVER#N for the Nth
// request of a connection, from 0. Its reply adds "/reply".
type matcher struct {
	*run
	flows     []*simulate.Flow
	flowsByID map[[2]netip.AddrPort]*simulate.Flow
	// streams holds the bytes of each flow that the current file has, as offsets from the first one.
	streams map[*simulate.Flow]*stream
}

// matchCaptures sets the flow, the sequence number and the sightings of each message between hosts. It
// returns the flows, and the time that the captures of all hosts that keep their power cover. It
// refuses a capture with loss, since that shifts the N of every later id.
func (r *run) matchCaptures(directory string) ([]*simulate.Flow, timeline.Range, error) {
	m := &matcher{run: r, flowsByID: map[[2]netip.AddrPort]*simulate.Flow{}}
	span := timeline.Range{End: math.MaxInt64}
	for index, host := range r.system.Hosts {
		if !host.Captured {
			continue
		}
		for _, path := range simulate.ListCapturePaths(r.system, index, directory) {
			covered, err := m.matchFile(path, index)
			if err != nil {
				return nil, span, input.Errorf("%s: %w", path, err)
			}
			if len(r.system.ListPowerLosses(index)) == 0 {
				span = span.Intersect(covered)
			}
		}
	}
	for id, step := range r.steps {
		switch {
		case step.Flow != nil || r.system.IsLocal(step.Message):
		case step.Type.Kind == app.KindReply: // its connection was closed before the write
			delete(r.steps, id)
		default: // it had no connection
			step.Flow = &simulate.Flow{Transport: app.TCP, Hosts: r.listHosts(step)}
			step.NotSent = true
		}
	}
	return m.flows, span, nil
}

func (r *run) listHosts(step *simulate.Step) [2]int {
	return [2]int{r.system.Components[step.From].Host, r.system.Components[step.To].Host}
}

func (m *matcher) matchFile(path string, host int) (covered timeline.Range, err error) {
	file, err := input.Open(path)
	if err != nil {
		return covered, err
	}
	defer file.Close()
	reader, err := pcapgo.NewReader(file)
	if err != nil {
		return covered, err
	}
	m.streams = map[*simulate.Flow]*stream{}
	for {
		frame, info, err := reader.ReadPacketData()
		if errors.Is(err, io.EOF) {
			return covered, m.checkStreams()
		} else if err != nil {
			return covered, err
		}
		covered.End = info.Timestamp.UnixNano()
		if covered.Start == 0 {
			covered.Start = covered.End
		}
		if err := m.matchPacket(gopacket.NewPacket(frame, reader.LinkType(), gopacket.NoCopy), host, covered.End); err != nil {
			return covered, err
		}
	}
}

func (m *matcher) matchPacket(captured gopacket.Packet, host int, captureTime int64) error {
	ip, isIP := captured.NetworkLayer().(*layers.IPv4)
	tcp, isTCP := captured.TransportLayer().(*layers.TCP)
	if !isIP || !isTCP {
		return nil
	}
	source := netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip.SrcIP)), uint16(tcp.SrcPort))
	destination := netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip.DstIP)), uint16(tcp.DstPort))
	flow := m.internFlow(source, destination)
	m.addToStreams(flow, tcp)
	if tcp.SYN && !tcp.ACK && !slices.Contains(flow.SYNSequences, uint64(tcp.Seq)) {
		flow.SYNSequences = append(flow.SYNSequences, uint64(tcp.Seq))
	}
	if !startLine.Match(tcp.Payload) {
		return nil
	}
	if !slices.Contains(flow.ObservedSequences, uint64(tcp.Seq)) {
		flow.ObservedSequences = append(flow.ObservedSequences, uint64(tcp.Seq))
	}
	index := slices.Index(flow.ObservedSequences, uint64(tcp.Seq))
	step := m.steps[fmt.Sprint(source, ">", destination, "#", index)]
	if step == nil {
		step = m.steps[fmt.Sprint(destination, ">", source, "#", index, "/reply")]
	}
	if step == nil {
		return fmt.Errorf("no log has message %d from %v to %v", index, source, destination)
	}
	flow.Hosts = m.listHosts(step)
	step.Flow, step.Sequence = flow, tcp.Seq
	if side := slices.Index(flow.Hosts[:], host); side >= 0 && step.Sightings[side].IsEmpty() {
		step.Sightings[side] = simulate.NewSighting(captureTime, captureTime, true)
	}
	return nil
}

func (m *matcher) internFlow(source, destination netip.AddrPort) *simulate.Flow {
	id := [2]netip.AddrPort{source, destination}
	if m.flowsByID[id] == nil {
		m.flowsByID[id] = &simulate.Flow{Transport: app.TCP, Source: source, Destination: destination}
		m.flows = append(m.flows, m.flowsByID[id])
	}
	return m.flowsByID[id]
}
