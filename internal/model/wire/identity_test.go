package wire

import (
	"bytes"
	"cmp"
	"net/netip"
	"sync"
	"testing"
)

func parseEndpoint(text string) Endpoint { return NewEndpoint(netip.MustParseAddrPort(text)) }

func TestEndpointBehavesLikeAddrPort(t *testing.T) {
	sources := []netip.AddrPort{{}}
	// The IPv6 addresses descend, so that the order of their first use differs from their own.
	for _, text := range []string{"[2001:db8::2]:1", "[2001:db8::1]:80", "[2001:db8::1]:79", "[::ffff:10.0.0.1]:80", "[::]:0",
		"0.0.0.0:0", "10.0.0.1:80", "10.0.0.1:65535", "9.255.0.2:80", "255.0.0.0:1"} {
		sources = append(sources, netip.MustParseAddrPort(text))
	}
	for _, source := range sources {
		endpoint := NewEndpoint(source)
		encoded, _ := endpoint.AppendBinary(nil)
		expected, _ := source.AppendBinary(nil)
		var decoded Endpoint
		if err := decoded.UnmarshalBinary(encoded); err != nil || decoded != endpoint || !bytes.Equal(encoded, expected) {
			t.Errorf("%v encodes as %x and decodes as %v with error %v; expected %x", source, encoded, decoded, err, expected)
		}
		if endpoint.AddrPort() != source || endpoint.Port() != source.Port() || endpoint.String() != source.String() {
			t.Errorf("NewEndpoint(%v) is %v", source, endpoint)
		}
		for _, other := range sources {
			order := endpoint.Compare(NewEndpoint(other))
			if order != source.Compare(other) || (endpoint == NewEndpoint(other)) != (source == other) {
				t.Errorf("%v compares with %v as %d, expected %d", source, other, order, source.Compare(other))
			}
		}
	}
	if err := new(Endpoint).UnmarshalBinary([]byte{1, 2, 3}); err == nil {
		t.Error("an endpoint with an address of one byte decodes")
	}
}

func TestConcurrentCallersGetEqualIPv6Endpoints(t *testing.T) {
	var results [4][256]Endpoint
	var group sync.WaitGroup
	for caller := range results {
		group.Go(func() {
			for index := range results[caller] {
				results[caller][index] = NewEndpoint(netip.AddrPortFrom(netip.AddrFrom16([16]byte{0xfd, byte(index)}), 80))
			}
		})
	}
	group.Wait()
	for caller := range results {
		if results[caller] != results[0] {
			t.Errorf("the endpoints of caller %d differ from those of caller 0", caller)
		}
	}
}

func TestIDsAreOrderedByFlowSequenceAndOrdinal(t *testing.T) {
	low, high := parseEndpoint("10.0.0.1:7000"), parseEndpoint("[2001:db8::1]:80")
	flow := Flow{low, high, TCP}
	ascending := []ID{
		{Flow: Flow{low, low, UDP}, Sequence: 9}, {Flow: flow, Sequence: 1, Ordinal: 1}, {Flow: flow, Sequence: 1, Ordinal: 2},
		{Flow: flow, Sequence: 2}, {Flow: Flow{low, high, UDP}}, {Flow: flow.Reverse()},
	}
	for i, id := range ascending {
		for j, other := range ascending {
			if order := id.Compare(other); order != cmp.Compare(i, j) {
				t.Errorf("%v compares with %v as %d, expected %d", id, other, order, cmp.Compare(i, j))
			}
		}
	}
	if actual, expected := ascending[2].String(), "tcp 10.0.0.1:7000 > [2001:db8::1]:80 #1.2"; actual != expected {
		t.Errorf("ID is formatted as %q, expected %q", actual, expected)
	}
}
