package capture

import (
	"net/netip"
	"slices"

	"kilntrace/internal/packets/packet"
)

// maxLinkAddressCount bounds the Ethernet addresses that are remembered for one host, or for one service address.
const maxLinkAddressCount = 16

type linkAddress [6]byte

// holderTable tells which host of a Mirror holds a service address, by the Ethernet address of each frame.
type holderTable struct {
	services map[netip.Addr]*serviceAddress
	// ownLinks holds, by host, the Ethernet addresses from which it has sent with its own IP addresses, the latest last.
	ownLinks [][]linkAddress
}

// serviceAddress is what the frames show about one service address.
type serviceAddress struct {
	candidates []int32 // the hosts of the mirror that list it
	// assumed holds the Ethernet addresses that have sent with it and with no address of a candidate, in the order of their first use.
	assumed []assumedHolder
}

type assumedHolder struct {
	link linkAddress
	host int32
}

func newHolderTable(mirror *Mirror) holderTable {
	t := holderTable{services: map[netip.Addr]*serviceAddress{}, ownLinks: make([][]linkAddress, len(mirror.Hosts))}
	for index, host := range mirror.Hosts {
		for _, address := range host.ServiceAddresses {
			if t.services[address] == nil {
				t.services[address] = &serviceAddress{}
			}
			t.services[address].candidates = append(t.services[address].candidates, int32(index))
		}
	}
	return t
}

// completeEnds returns ends, which the hosts' own addresses give for frame, with the holders of its service addresses.
func (t *holderTable) completeEnds(ends frameEnds, frame *Packet, source, destination netip.Addr) frameEnds {
	var linkSource, linkDestination linkAddress
	if frame.LinkType == packet.LinkEthernet && len(frame.Data) >= 2*len(linkSource) {
		linkDestination, linkSource = linkAddress(frame.Data), linkAddress(frame.Data[len(linkSource):])
	}
	if ends.sender != noHost {
		t.addOwnLink(ends.sender, linkSource)
	} else if service := t.services[source]; service != nil {
		t.addServiceLink(service, linkSource, frame)
		ends.sender = t.findHolder(service, linkSource, ends.receiver)
	}
	if ends.receiver == noHost {
		if service := t.services[destination]; service != nil {
			ends.receiver = t.findHolder(service, linkDestination, ends.sender)
		}
	}
	return ends
}

func (t *holderTable) addOwnLink(host int32, link linkAddress) {
	if links := t.ownLinks[host]; !slices.Contains(links, link) {
		t.ownLinks[host] = append(links[max(0, len(links)+1-maxLinkAddressCount):], link)
	}
}

// findKnownHolder returns the candidate to which link belongs, or noHost.
func (t *holderTable) findKnownHolder(service *serviceAddress, link linkAddress) int32 {
	for _, host := range service.candidates {
		if slices.Contains(t.ownLinks[host], link) {
			return host
		}
	}
	for _, holder := range service.assumed {
		if holder.link == link {
			return holder.host
		}
	}
	return noHost
}

// addServiceLink records that link has sent frame with the service address. Unless it is a router's, a new Ethernet address is
// that of the next candidate that has shown none. Without such a candidate, the holder may as well have recreated an interface.
func (t *holderTable) addServiceLink(service *serviceAddress, link linkAddress, frame *Packet) {
	if len(service.candidates) == 1 || len(service.assumed) == maxLinkAddressCount || t.findKnownHolder(service, link) != noHost || isRouted(frame) {
		return
	}
	unused := slices.DeleteFunc(slices.Clone(service.candidates), func(host int32) bool {
		return len(t.ownLinks[host]) > 0 ||
			slices.ContainsFunc(service.assumed, func(holder assumedHolder) bool { return t.findKnownHolder(service, holder.link) == host })
	})
	if len(unused) > 0 {
		service.assumed = append(service.assumed, assumedHolder{link, unused[0]})
	}
}

// isRouted reports whether the hop limit of frame is none with which a host sends.
func isRouted(frame *Packet) bool {
	const ipv4Offset, ipv6Offset = 8, 7
	offset, found := frame.FindIPHeader()
	header := frame.Data[offset:]
	if !found || len(header) <= ipv4Offset {
		return true
	}
	hopLimit := header[ipv6Offset]
	if header[0]>>4 == 4 {
		hopLimit = header[ipv4Offset]
	}
	return hopLimit != 64 && hopLimit != 128 && hopLimit != 255
}

// chooseCandidate returns the first of candidates without a known Ethernet address, or else the first.
func (t *holderTable) chooseCandidate(candidates []int32) int32 {
	return candidates[max(0, slices.IndexFunc(candidates, func(host int32) bool { return len(t.ownLinks[host]) == 0 }))]
}

// findHolder returns the host that holds the service address. If link is unknown, a host outside the mirror can hold it, provided that
// otherEnd explains why the mirror has the frame. A candidate that has shown no Ethernet address gets the frame even then, and
// package observe takes it away if the tap of another holder has it.
func (t *holderTable) findHolder(service *serviceAddress, link linkAddress, otherEnd int32) int32 {
	switch host := t.findKnownHolder(service, link); {
	case host != noHost:
		return host
	case otherEnd != noHost && len(service.candidates) == 1 && len(t.ownLinks[service.candidates[0]]) > 0:
		return noHost
	}
	return t.chooseCandidate(service.candidates)
}
