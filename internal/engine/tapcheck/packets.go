package tapcheck

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/route"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// maxInspectedPayloads is the number of payloads of one flow in one tile that are tested for application traffic.
const maxInspectedPayloads = 4

const cutCause = "its packets are cut short; capture with a larger snapshot length (tcpdump -s 0)"

// flowSurvey is what DiagnoseTable knows of one flow.
type flowSurvey struct {
	kind           route.Kind
	direction      flow.Direction
	peer           deployment.HostIndex
	protocolIndex  int // -1 if no protocol describes its ports
	inspectedCount int
	isRecognized   bool // one of its payloads is a message of the application
}

// tableSurvey finds application traffic that does not reach a Connection whole.
type tableSurvey struct {
	Checker
	host  deployment.HostIndex
	table *packet.Table
	flows []flowSurvey // parallel to table.Flows

	hasOwnTraffic bool
	// harmfulCutCount counts the cut packets that lack more than opaque bytes. The lengths are of captured payloads.
	harmfulCutCount              int
	maxCutLength, maxWholeLength uint32
	isEncapsulated               bool
}

// DiagnoseTable returns the causes for which application traffic among the frames of table cannot be decoded, sorted.
// A cause needs a payload that reads as a described message, so other services, scanners and probes give none.
func (c Checker) DiagnoseTable(
	host deployment.HostIndex, table *packet.Table, counters flow.Counters, getKnown func(index int) flow.Classification,
) []string {
	if c.Site == nil {
		return nil
	}
	s := tableSurvey{Checker: c, host: host, table: table, flows: make([]flowSurvey, len(table.Flows))}
	for i := range table.Flows {
		s.flows[i] = c.surveyFlow(host, table.Flows[i], getKnown(i))
		s.hasOwnTraffic = s.hasOwnTraffic || s.flows[i].kind == route.ToPeer && s.flows[i].protocolIndex >= 0
	}
	for i := range table.Rows {
		row := &table.Rows[i]
		if flow := &s.flows[row.Flow]; flow.kind != route.ToPeer || flow.protocolIndex < 0 {
			s.inspectUnroutedRow(row, flow)
		} else if row.CutLength == 0 {
			s.maxWholeLength = max(s.maxWholeLength, row.PayloadLength)
		} else if !row.Unreachable &&
			!c.Codecs[flow.protocolIndex].IsCutHarmless(table.GetPayload(row), int(row.CutLength)) {
			s.harmfulCutCount++
			s.maxCutLength = max(s.maxCutLength, row.PayloadLength)
		}
	}
	causes := append(s.diagnoseSkippedFrames(), s.describeCut(), s.describeUndescribedPort(),
		s.describeUnknownAddress(), s.describeForeignTraffic(), s.describeAmbiguousFlow())
	if counters.UndecodedByteCount > 0 {
		causes = append(causes, s.diagnoseDatagrams()...)
	}
	return NormalizeCauses(causes)
}

// NormalizeCauses sorts causes, and removes repeated and empty ones.
func NormalizeCauses(causes []string) []string {
	causes = slices.DeleteFunc(causes, func(cause string) bool { return cause == "" })
	if len(causes) == 0 {
		return nil
	}
	slices.Sort(causes)
	return slices.Compact(causes)
}

// inspectUnroutedRow tests a packet that belongs to no Connection.
func (s *tableSurvey) inspectUnroutedRow(row *packet.Row, flow *flowSurvey) {
	if row.PayloadLength == 0 || row.Unreachable || flow.kind == route.Local || flow.isRecognized ||
		flow.inspectedCount == maxInspectedPayloads {
		return
	}
	payload := s.table.GetPayload(row)
	if flow.protocolIndex >= 0 {
		codec := s.Codecs[flow.protocolIndex]
		if control, hasControl := codec.(dissect.ControlRecognizer); !hasControl || !control.IsControlPayload(payload) {
			flow.inspectedCount, flow.isRecognized = flow.inspectedCount+1, codec.RecognizePayload(payload, true)
		}
		return
	}
	flow.inspectedCount++
	for i := 0; i < len(s.Description.Protocols) && flow.kind == route.ToPeer; i++ {
		flow.isRecognized = flow.isRecognized || s.Codecs[i].RecognizePayload(payload, false)
	}
	if ports := &s.table.Flows[row.Flow]; ports.Protocol == packet.UDP && ports.Destination.Port() != sFlowPort {
		s.isEncapsulated = s.isEncapsulated || s.containsOwnPacket(payload)
	}
}

// diagnoseDatagrams returns the causes for the peers of which no datagram of a protocol is well-formed.
func (s *tableSurvey) diagnoseDatagrams() (causes []string) {
	type trafficKey struct {
		peer          deployment.HostIndex
		protocolIndex int
	}
	malformed, hasWellFormed := map[trafficKey][2][][]byte{}, map[trafficKey]bool{}
	for i := range s.table.Rows {
		row := &s.table.Rows[i]
		tuple := &s.flows[row.Flow]
		if tuple.kind != route.ToPeer || tuple.protocolIndex < 0 || s.table.Flows[row.Flow].Protocol != packet.UDP ||
			row.Unreachable || row.CutLength > 0 {
			continue
		}
		key := trafficKey{tuple.peer, tuple.protocolIndex}
		payload := s.table.GetPayload(row)
		if _, count := s.Codecs[key.protocolIndex].(flow.DatagramCodec).NumberDatagram(payload); count > 0 {
			hasWellFormed[key] = true
		} else if payloads := malformed[key]; len(payload) > 0 {
			payloads[tuple.direction] = append(payloads[tuple.direction], payload)
			malformed[key] = payloads
		}
	}
	for key, payloads := range malformed {
		if !hasWellFormed[key] {
			causes = append(causes, s.describeUndecoded(key.protocolIndex, key.peer, payloads))
		}
	}
	return causes
}

// describeCut ignores a single cut packet that is shorter than a whole one, since no snapshot length explains it.
func (s *tableSurvey) describeCut() string {
	if s.harmfulCutCount == 0 || s.harmfulCutCount == 1 && s.maxCutLength < s.maxWholeLength {
		return ""
	}
	return cutCause
}

// listRecognizedFlows returns the flows of kind that carry application traffic, each with its survey.
func (s *tableSurvey) listRecognizedFlows(kind route.Kind) (flows []packet.Flow, surveys []flowSurvey) {
	for i, survey := range s.flows {
		if survey.isRecognized && survey.kind == kind {
			flows = append(flows, s.table.Flows[i])
			surveys = append(surveys, survey)
		}
	}
	return flows, surveys
}

func (s *tableSurvey) describeUndescribedPort() string {
	flows, _ := s.listRecognizedFlows(route.ToPeer)
	if len(flows) == 0 {
		return ""
	}
	lowest, transport := uint16(math.MaxUint16), packet.TCP
	for _, flow := range flows {
		if port := min(flow.Source.Port(), flow.Destination.Port()); port < lowest || port == lowest && flow.Protocol < transport {
			lowest, transport = port, flow.Protocol
		}
	}
	return fmt.Sprintf("it has application messages on %s port %d, which no protocol lists; correct ports and transport in protocol.yaml",
		wire.Transport(transport), lowest)
}

func (s *tableSurvey) describeUnknownAddress() string {
	flows, surveys := s.listRecognizedFlows(route.ToUnknownPeer)
	if len(flows) == 0 {
		return ""
	}
	addresses := make([]netip.Addr, len(flows))
	for i, tuple := range flows {
		addresses[i] = tuple.Source.Addr()
		if surveys[i].direction == flow.Outbound {
			addresses[i] = tuple.Destination.Addr()
		}
	}
	return fmt.Sprintf("it exchanges application messages with the address %s, which no host lists; add it to deployment.yaml",
		slices.MinFunc(addresses, netip.Addr.Compare))
}

func (s *tableSurvey) describeAmbiguousFlow() string {
	if flows, _ := s.listRecognizedFlows(route.Ambiguous); len(flows) == 0 {
		return ""
	}
	return "it has application messages between two service addresses that it both lists, " +
		"so their direction is unknown; let senders use their host's own address"
}

// describeForeignTraffic ignores one-way traffic, since a switch floods such frames to every port. Only datagrams can be all that the
// capture of another host holds, so they count unless the host has packets of its own.
func (s *tableSurvey) describeForeignTraffic() string {
	flows, _ := s.listRecognizedFlows(route.Foreign)
	if len(flows) > 0 {
		hasOwnPackets := slices.ContainsFunc(s.flows, func(other flowSurvey) bool { return other.kind == route.ToPeer || other.kind == route.ToUnknownPeer })
		isCaptured := map[packet.Flow]bool{}
		for _, flow := range s.table.Flows {
			isCaptured[flow] = true
		}
		flows = slices.DeleteFunc(flows, func(flow packet.Flow) bool {
			return !isCaptured[flow.Reverse()] && (hasOwnPackets || flow.Protocol == packet.TCP)
		})
	}
	if len(flows) == 0 {
		return ""
	}
	var common []netip.Addr
	for _, address := range [...]netip.Addr{flows[0].Source.Addr(), flows[0].Destination.Addr()} {
		if !slices.ContainsFunc(flows, func(flow packet.Flow) bool {
			return flow.Source.Addr() != address && flow.Destination.Addr() != address
		}) {
			common = append(common, address)
		}
	}
	slices.SortFunc(common, netip.Addr.Compare)
	const remedy = "check that the capture is this host's, and list every address that the host can hold in deployment.yaml"
	switch len(common) {
	case 0:
		return "its capture holds traffic between other hosts, as a merged or mirrored one does; " +
			"use the host's own capture, or filter it by the host's addresses"
	case 1:
		return fmt.Sprintf("its capture holds the traffic of %s, which is not its address; %s", s.DescribeAddress(common[0]), remedy)
	}
	return fmt.Sprintf("its capture holds traffic between %s and %s, neither of which is its address; %s",
		s.DescribeAddress(common[0]), s.DescribeAddress(common[1]), remedy)
}

// NamesAddress reports whether one of Packets.Causes is about traffic of address.
func NamesAddress(cause string, address netip.Addr) bool {
	return slices.Contains(strings.Fields(strings.ReplaceAll(cause, ",", " ")), address.String())
}

// surveyFlow returns the route of tuple at host. known is its classification, or the zero value.
func (c Checker) surveyFlow(host deployment.HostIndex, tuple packet.Flow, known flow.Classification) flowSurvey {
	if known.IsRelated && !known.IsMulticast {
		return flowSurvey{kind: route.ToPeer, direction: known.Direction, peer: known.Peer, protocolIndex: int(known.Protocol)}
	}
	protocolIndex := c.Description.FindProtocolByPorts(wire.Transport(tuple.Protocol), tuple.Source.Port(), tuple.Destination.Port())
	located := c.RouteFlow(host, tuple, protocolIndex, nil)
	return flowSurvey{kind: located.Kind, direction: located.Direction, peer: located.Peer, protocolIndex: protocolIndex}
}
