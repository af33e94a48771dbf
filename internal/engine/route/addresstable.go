package route

import (
	"encoding/binary"
	"math/bits"
	"net/netip"

	"kilntrace/internal/model/deployment"
)

// addressTable is Deployment.ListAddressHosts in one cache line for an IPv4 address of one host. Every flow of every
// tile needs two lookups, and the deployment's map misses the processor's cache three times in each.
type addressTable struct {
	site  *deployment.Deployment
	slots []addressSlot // an open-addressing hash table
}

type addressSlot struct {
	address uint32 // 0 if the slot is empty
	hosts   [1]deployment.HostIndex
}

func newAddressTable(site *deployment.Deployment) addressTable {
	var entries []addressSlot
	for _, host := range site.Hosts {
		for _, address := range host.Addresses {
			if hosts := site.ListAddressHosts(address); address.Is4() && len(hosts) == 1 {
				entries = append(entries, addressSlot{convertIPv4(address), [1]deployment.HostIndex(hosts)})
			}
		}
	}
	table := addressTable{site, make([]addressSlot, 2<<bits.Len(uint(len(entries))))}
	for _, entry := range entries {
		*table.findSlot(entry.address) = entry
	}
	return table
}

func convertIPv4(address netip.Addr) uint32 {
	octets := address.As4()
	return binary.BigEndian.Uint32(octets[:])
}

func (t *addressTable) findSlot(address uint32) *addressSlot {
	const multiplier = 0x9e3779b97f4a7c15
	index := int(uint64(address) * multiplier >> (bits.LeadingZeros64(uint64(len(t.slots))) + 1))
	for t.slots[index].address != address && t.slots[index].address != 0 {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return &t.slots[index]
}

func (t *addressTable) listHosts(address netip.Addr) []deployment.HostIndex {
	if address.Is4() {
		if slot := t.findSlot(convertIPv4(address)); slot.address != 0 {
			return slot.hosts[:]
		}
	}
	return t.site.ListAddressHosts(address)
}
