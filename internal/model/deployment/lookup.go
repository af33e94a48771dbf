package deployment

import (
	"net/netip"
	"slices"
)

// index holds the lookup tables of a Deployment.
type index struct {
	hostByName        map[string]HostIndex
	hostByAddress     map[netip.Addr]HostIndex
	componentByName   map[string]ComponentIndex
	componentByID     map[uint64]ComponentIndex
	componentsOfClass map[string][]ComponentIndex
	componentsOfHost  map[HostIndex][]ComponentIndex
	hostOfComponent   []HostIndex
}

func (d *Deployment) getIndex() *index {
	d.indexOnce.Do(d.buildIndex)
	return &d.index
}

// buildIndex fills d.index. Of two entries with one key, the first is indexed.
func (d *Deployment) buildIndex() {
	d.index = index{
		hostByName:        map[string]HostIndex{},
		hostByAddress:     map[netip.Addr]HostIndex{},
		componentByName:   map[string]ComponentIndex{},
		componentByID:     map[uint64]ComponentIndex{},
		componentsOfClass: map[string][]ComponentIndex{},
		componentsOfHost:  map[HostIndex][]ComponentIndex{},
	}
	tables := &d.index
	for i, host := range slices.Backward(d.Hosts) {
		tables.hostByName[host.Name] = HostIndex(i)
		for _, address := range host.Addresses {
			tables.hostByAddress[normalizeAddress(address)] = HostIndex(i)
		}
	}
	for i, component := range slices.Backward(d.Components) {
		tables.componentByName[component.Name] = ComponentIndex(i)
		tables.componentByID[component.ID] = ComponentIndex(i)
	}
	for i, component := range d.Components {
		host, _ := getOrDefault(tables.hostByName, component.Host, UnknownHost)
		tables.hostOfComponent = append(tables.hostOfComponent, host)
		tables.componentsOfHost[host] = append(tables.componentsOfHost[host], ComponentIndex(i))
		tables.componentsOfClass[component.Class] = append(tables.componentsOfClass[component.Class], ComponentIndex(i))
	}
}

// normalizeAddress returns address in the form in which packets carry it.
func normalizeAddress(address netip.Addr) netip.Addr { return address.Unmap().WithZone("") }

func getOrDefault[K comparable, V any](table map[K]V, key K, absent V) (V, bool) {
	if value, found := table[key]; found {
		return value, true
	}
	return absent, false
}

// FindHost returns the host with name, or UnknownHost and false.
func (d *Deployment) FindHost(name string) (HostIndex, bool) {
	return getOrDefault(d.getIndex().hostByName, name, UnknownHost)
}

// FindHostByAddress returns the host that has address, or UnknownHost and false.
func (d *Deployment) FindHostByAddress(address netip.Addr) (HostIndex, bool) {
	return getOrDefault(d.getIndex().hostByAddress, normalizeAddress(address), UnknownHost)
}

// FindComponent returns the component with name, or UnknownComponent and false.
func (d *Deployment) FindComponent(name string) (ComponentIndex, bool) {
	return getOrDefault(d.getIndex().componentByName, name, UnknownComponent)
}

// FindComponentByID returns the component with id, or UnknownComponent and false.
func (d *Deployment) FindComponentByID(id uint64) (ComponentIndex, bool) {
	return getOrDefault(d.getIndex().componentByID, id, UnknownComponent)
}

// GetComponentHost returns the host of component, or UnknownHost for UnknownComponent.
func (d *Deployment) GetComponentHost(component ComponentIndex) HostIndex {
	if component == UnknownComponent {
		return UnknownHost
	}
	return d.getIndex().hostOfComponent[component]
}

// ListHostComponents returns the components of host in index order. Callers must not modify the result.
func (d *Deployment) ListHostComponents(host HostIndex) []ComponentIndex {
	return d.getIndex().componentsOfHost[host]
}

// ListClassComponents returns the instances of class in index order. Callers must not modify the result.
func (d *Deployment) ListClassComponents(class string) []ComponentIndex {
	return d.getIndex().componentsOfClass[class]
}

// ListPeers returns the instances of class to which sender may send calls and events, in index order.
func (d *Deployment) ListPeers(sender ComponentIndex, class string) []ComponentIndex {
	return slices.DeleteFunc(slices.Clone(d.ListClassComponents(class)), func(receiver ComponentIndex) bool {
		return !d.HasPeer(sender, receiver)
	})
}

// HasPeer reports whether sender may send calls and events to receiver.
func (d *Deployment) HasPeer(sender, receiver ComponentIndex) bool {
	peers := d.Components[sender].Peers
	return peers == nil || slices.Contains(peers, d.Components[receiver].Name)
}

// FindSoleCaller returns the component of host whose peers list callee, or else the one without peers.
// It returns UnknownComponent if there is none, or more than one.
func (d *Deployment) FindSoleCaller(host HostIndex, callee ComponentIndex) ComponentIndex {
	var listing, unrestricted []ComponentIndex
	for _, component := range d.ListHostComponents(host) {
		if d.Components[component].Peers == nil {
			unrestricted = append(unrestricted, component)
		} else if d.HasPeer(component, callee) {
			listing = append(listing, component)
		}
	}
	if len(listing) == 0 {
		listing = unrestricted
	}
	if len(listing) != 1 {
		return UnknownComponent
	}
	return listing[0]
}
