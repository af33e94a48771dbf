package packet

import (
	"net/netip"
	"testing"
)

func TestOuterHeaderOfATunnelShowsNoUnicast(t *testing.T) {
	address := netip.MustParseAddr("203.0.113.255")
	const plainOffset, taggedOffset, vxlanOffset = 30, 34, 80
	for offset, expected := range map[int]bool{plainOffset: true, taggedOffset: true, vxlanOffset: false} {
		frame := Frame{LinkType: LinkEthernet, Data: append(make([]byte, offset), address.AsSlice()...)}
		if frame.IsEthernetUnicast(address) != expected {
			t.Errorf("with the address at offset %d, expected %t", offset, expected)
		}
	}
}
