package wire

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"sync"
)

// Endpoint is an IP address and a port in 8 bytes without pointers, so that the flows of millions of
// events are cheap to store, compare and hash. The zero value has no address.
//
// An IPv6 address is an index into a table of the process. Use AppendBinary to store or send an Endpoint.
type Endpoint struct {
	address   uint32 // the IPv4 address, or an index into ipv6Table
	port      uint16
	bitLength uint16 // of the address: 0, ipv4BitLength or ipv6BitLength
}

const (
	ipv4BitLength = 32
	ipv6BitLength = 128
)

// NewEndpoint returns the compact form of source. The process retains each distinct IPv6 address, so a
// server must not call it for addresses outside its deployment.
func NewEndpoint(source netip.AddrPort) Endpoint {
	address := source.Addr()
	endpoint := Endpoint{port: source.Port(), bitLength: uint16(address.BitLen())}
	if address.Is4() {
		octets := address.As4()
		endpoint.address = binary.BigEndian.Uint32(octets[:])
	} else if address.Is6() {
		endpoint.address = ipv6Table.internAddress(address)
	}
	return endpoint
}

// Addr returns the IP address of e.
func (e Endpoint) Addr() netip.Addr {
	switch e.bitLength {
	case ipv4BitLength:
		var octets [4]byte
		binary.BigEndian.PutUint32(octets[:], e.address)
		return netip.AddrFrom4(octets)
	case ipv6BitLength:
		return ipv6Table.getAddress(e.address)
	}
	return netip.Addr{}
}

// Port returns the port of e.
func (e Endpoint) Port() uint16 { return e.port }

// AddrPort is the inverse of NewEndpoint.
func (e Endpoint) AddrPort() netip.AddrPort { return netip.AddrPortFrom(e.Addr(), e.port) }

// Compare orders endpoints as netip.AddrPort does, and so alike in every process.
func (e Endpoint) Compare(other Endpoint) int {
	switch {
	case e.bitLength != other.bitLength:
		return cmp.Compare(e.bitLength, other.bitLength)
	case e.address == other.address:
		return cmp.Compare(e.port, other.port)
	case e.bitLength == ipv6BitLength:
		return e.Addr().Compare(other.Addr())
	}
	return cmp.Compare(e.address, other.address)
}

func (e Endpoint) String() string { return e.AddrPort().String() }

// AppendBinary implements encoding.BinaryAppender, with the encoding of netip.AddrPort.
func (e Endpoint) AppendBinary(data []byte) ([]byte, error) { return e.AddrPort().AppendBinary(data) }

// UnmarshalBinary is the inverse of AppendBinary.
func (e *Endpoint) UnmarshalBinary(data []byte) error {
	var decoded netip.AddrPort
	if err := decoded.UnmarshalBinary(data); err != nil {
		return err
	}
	*e = NewEndpoint(decoded)
	return nil
}

// addressTable numbers addresses in the order of their first use. It is safe for concurrent use.
type addressTable struct {
	mutex          sync.RWMutex
	addresses      []netip.Addr
	indexByAddress map[netip.Addr]uint32
}

var ipv6Table = addressTable{indexByAddress: map[netip.Addr]uint32{}}

func (t *addressTable) internAddress(address netip.Addr) uint32 {
	t.mutex.RLock()
	index, found := t.indexByAddress[address]
	t.mutex.RUnlock()
	if found {
		return index
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, found := t.indexByAddress[address]; !found {
		t.indexByAddress[address] = uint32(len(t.addresses))
		t.addresses = append(t.addresses, address)
	}
	return t.indexByAddress[address]
}

func (t *addressTable) getAddress(index uint32) netip.Addr {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.addresses[index]
}
