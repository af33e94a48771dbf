package decode

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
)

// requireCause fails unless result has a cause with text or, if that is empty, none.
func requireCause(t *testing.T, result Tap, text string) {
	t.Helper()
	if text == "" && len(result.Causes) > 0 || text != "" && !slices.ContainsFunc(result.Causes, func(cause string) bool { return strings.Contains(cause, text) }) {
		t.Errorf("the causes are %q, expected %q", result.Causes, text)
	}
}

func TestChannelsOnServiceAddressesAreOneConnection(t *testing.T) {
	const sourceEnd, destinationEnd = 29, 33 // the offsets of the last bytes of the IP addresses
	newAddress := func(lastByte byte) netip.Addr { return netip.AddrFrom4([4]byte{198, 51, 100, lastByte}) }
	for _, test := range []struct {
		channels [2]byte // the server's addresses
		cause    string
	}{{[2]byte{1, 11}, ""}, {[2]byte{50, 51}, ""}, {[2]byte{1, 51}, "different hosts list"}} {
		tap := newServerTap(t, rastaPort)
		site := &deployment.Deployment{Components: tap.decoder.Site.Components, Hosts: []deployment.Host{
			{Name: "server", Addresses: []netip.Addr{newAddress(1), newAddress(11), newAddress(50), newAddress(51)}},
			{Name: "client", Addresses: []netip.Addr{newAddress(2)}},
			{Name: "standby", Addresses: []netip.Addr{newAddress(3), newAddress(51), newAddress(50)}},
		}}
		tap.decoder = NewDecoder(tap.decoder.Description, site)
		for _, channel := range test.channels {
			tap.addPacket(0, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, 10, 49, commandType))
			tap.frames[len(tap.frames)-1].Data[sourceEnd] = channel
			tap.addPacket(millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, 50, 10, statusType))
			tap.frames[len(tap.frames)-1].Data[destinationEnd] = channel
		}
		result := tap.decodeAll()
		if requireCause(t, result, test.cause); test.cause == "" && len(result.Events) != 2 {
			t.Errorf("the channels %v give %d events, expected 2", test.channels, len(result.Events))
		}
	}
}

func TestPromptStatusKeepsItsCommandAfterAnIgnoredOne(t *testing.T) {
	for _, test := range []struct {
		statusTimes [2]time.Duration
		expected    string
	}{{[2]time.Duration{1006, 2500}, "50:11? 51:10?"}, {[2]time.Duration{1006, 2010}, "50:10? 51:11?"}} {
		tap := newServerTap(t, rastaPort)
		for index, at := range test.statusTimes {
			tap.addPacket(time.Duration(index)*time.Second, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, uint32(10+index), 49, commandType))
			tap.addPacket(at*millisecond, flow.Inbound, 0, 0, encodePDU(flow.Inbound, dataPDU, uint32(50+index), 11, statusType))
		}
		if actual := describeStatuses(tap.decodeAll()); actual != test.expected {
			t.Errorf("statuses at %d ms are %q, expected %q", test.statusTimes, actual, test.expected)
		}
	}
}

func TestWrongRaSTAOptionIsNamed(t *testing.T) {
	for cause, change := range map[string]func(*protocol.Protocol){
		"":                 func(*protocol.Protocol) {},
		"type_byte_order":  func(p *protocol.Protocol) { p.TypeByteOrder = protocol.BigEndian },
		"safety_code_size": func(p *protocol.Protocol) { p.SafetyCodeSize = new(8) },
	} {
		tap := newServerTap(t, rastaPort)
		protocols := tap.decoder.Description.Protocols
		change(&protocols[slices.IndexFunc(protocols, func(p protocol.Protocol) bool { return p.Codec == protocol.RaSTA })])
		const undescribedType = 99
		tap.addPacket(0, flow.Outbound, 0, 0, encodePDU(flow.Outbound, heartbeatPDU, 9, 49))
		tap.addPacket(millisecond, flow.Outbound, 0, 0, encodePDU(flow.Outbound, dataPDU, 10, 49, commandType, undescribedType))
		requireCause(t, tap.decodeAll(), cause)
	}
}

func TestRaSTAIDsAboveSixteenBitsStayApartOrAreNamed(t *testing.T) {
	const receiverOffset = redundancyHeaderSize + 4
	for _, test := range []struct {
		ids   [2]uint32
		cause string
	}{{[2]uint32{0x10002, 0x20001}, ""}, {[2]uint32{0x10000, 40503}, "cannot be told apart"}} {
		tap := newServerTap(t, rastaPort)
		for index, id := range test.ids {
			pdu := encodePDU(flow.Outbound, dataPDU, uint32(10+index), 49, commandType)
			binary.LittleEndian.PutUint32(pdu[receiverOffset:], id)
			tap.addPacket(time.Duration(index), flow.Outbound, 0, 0, pdu)
		}
		result := tap.decodeAll()
		if requireCause(t, result, test.cause); test.cause == "" && (len(result.Events) != 2 || result.Events[0].ID.Flow == result.Events[1].ID.Flow) {
			t.Errorf("the ids %#x give the events %+v, expected two flows", test.ids, result.Events)
		}
	}
}
