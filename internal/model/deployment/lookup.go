package deployment

import (
	"net/netip"
	"slices"
)

// index holds the lookup tables of a Deployment.
type index struct {
	hostByName        map[string]HostIndex
	hostsByAddress    map[netip.Addr][]HostIndex
	componentByName   map[string]ComponentIndex
	componentByID     map[uint64]ComponentIndex
	componentsOfClass map[string][]ComponentIndex
	componentsOfHost  map[HostIndex][]ComponentIndex
	standbysOfHost    map[HostIndex][]ComponentIndex
	listenersByPort   map[uint16][]ComponentIndex
	hostsOfComponent  [][]HostIndex // the primary host, then the standby hosts
	tapOfHost         map[HostIndex]*Tap
}

func (d *Deployment) getIndex() *index {
	d.indexOnce.Do(d.buildIndex)
	return &d.index
}

// buildIndex fills d.index. Of two entries with one key, the first is indexed.
func (d *Deployment) buildIndex() {
	d.index = index{
		hostByName:        map[string]HostIndex{},
		hostsByAddress:    map[netip.Addr][]HostIndex{},
		standbysOfHost:    map[HostIndex][]ComponentIndex{},
		listenersByPort:   map[uint16][]ComponentIndex{},
		componentByName:   map[string]ComponentIndex{},
		componentByID:     map[uint64]ComponentIndex{},
		componentsOfClass: map[string][]ComponentIndex{},
		componentsOfHost:  map[HostIndex][]ComponentIndex{},
	}
	tables := &d.index
	for i, host := range slices.Backward(d.Hosts) {
		tables.hostByName[host.Name] = HostIndex(i)
	}
	for i, host := range d.Hosts {
		for _, address := range host.Addresses {
			address = normalizeAddress(address)
			if !slices.Contains(tables.hostsByAddress[address], HostIndex(i)) {
				tables.hostsByAddress[address] = append(tables.hostsByAddress[address], HostIndex(i))
			}
		}
	}
	for i, component := range slices.Backward(d.Components) {
		tables.componentByName[component.Name] = ComponentIndex(i)
		tables.componentByID[component.ID] = ComponentIndex(i)
	}
	for i := range d.Components {
		tables.addComponent(ComponentIndex(i), &d.Components[i])
	}
	tables.addTaps(d.Taps)
}

func (x *index) addComponent(index ComponentIndex, component *Component) {
	primary, _ := getOrDefault(x.hostByName, component.Host, UnknownHost)
	hosts := []HostIndex{primary}
	for _, name := range component.StandbyHosts {
		standby, _ := getOrDefault(x.hostByName, name, UnknownHost)
		hosts = append(hosts, standby)
		x.standbysOfHost[standby] = append(x.standbysOfHost[standby], index)
	}
	x.hostsOfComponent = append(x.hostsOfComponent, hosts)
	x.componentsOfHost[primary] = append(x.componentsOfHost[primary], index)
	x.componentsOfClass[component.Class] = append(x.componentsOfClass[component.Class], index)
	for _, port := range component.Ports {
		x.listenersByPort[port] = append(x.listenersByPort[port], index)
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

// FindHostByAddress returns the first host that lists address, or UnknownHost and false.
func (d *Deployment) FindHostByAddress(address netip.Addr) (HostIndex, bool) {
	if hosts := d.ListAddressHosts(address); len(hosts) > 0 {
		return hosts[0], true
	}
	return UnknownHost, false
}

// ListAddressHosts returns the hosts that list address, in index order. Callers must not modify the result.
func (d *Deployment) ListAddressHosts(address netip.Addr) []HostIndex {
	return d.getIndex().hostsByAddress[normalizeAddress(address)]
}

// FindAddressIndex returns the index of address in the Addresses of host, or -1.
func (d *Deployment) FindAddressIndex(host HostIndex, address netip.Addr) int {
	return slices.IndexFunc(d.Hosts[host].Addresses, func(listed netip.Addr) bool {
		return normalizeAddress(listed) == normalizeAddress(address)
	})
}

// FindComponent returns the component with name, or UnknownComponent and false.
func (d *Deployment) FindComponent(name string) (ComponentIndex, bool) {
	return getOrDefault(d.getIndex().componentByName, name, UnknownComponent)
}

// FindComponentByID returns the component with id, or UnknownComponent and false.
func (d *Deployment) FindComponentByID(id uint64) (ComponentIndex, bool) {
	return getOrDefault(d.getIndex().componentByID, id, UnknownComponent)
}

// GetComponentHost returns the primary host of component, or UnknownHost for UnknownComponent.
func (d *Deployment) GetComponentHost(component ComponentIndex) HostIndex {
	if component == UnknownComponent {
		return UnknownHost
	}
	return d.getIndex().hostsOfComponent[component][0]
}

// ListComponentHosts returns the primary host of component, then its standby hosts. Callers must not modify the result.
func (d *Deployment) ListComponentHosts(component ComponentIndex) []HostIndex {
	return d.getIndex().hostsOfComponent[component]
}

// MayRunOn reports whether host is the primary or a standby host of component, which may be UnknownComponent.
func (d *Deployment) MayRunOn(component ComponentIndex, host HostIndex) bool {
	return component != UnknownComponent && slices.Contains(d.ListComponentHosts(component), host)
}

// ListStandbyComponents returns the components that list host as a standby host, in index order. Callers must not
// modify the result.
func (d *Deployment) ListStandbyComponents(host HostIndex) []ComponentIndex {
	return d.getIndex().standbysOfHost[host]
}

// FindListener returns the component that receives the connections to port on host, or UnknownComponent: the one
// whose primary host it is, or else a standby, or else the only component of the site with that port.
func (d *Deployment) FindListener(host HostIndex, port uint16) ComponentIndex {
	for _, components := range [...][]ComponentIndex{d.ListHostComponents(host), d.ListStandbyComponents(host)} {
		for _, component := range components {
			if slices.Contains(d.Components[component].Ports, port) {
				return component
			}
		}
	}
	if listeners := d.getIndex().listenersByPort[port]; len(listeners) == 1 {
		return listeners[0]
	}
	return UnknownComponent
}

// ListHostComponents returns the components whose primary host is host, in index order.
// Callers must not modify the result.
func (d *Deployment) ListHostComponents(host HostIndex) []ComponentIndex {
	return d.getIndex().componentsOfHost[host]
}

// ListClassComponents returns the instances of class in index order. Callers must not modify the result.
func (d *Deployment) ListClassComponents(class string) []ComponentIndex {
	return d.getIndex().componentsOfClass[class]
}

// HasPeer reports whether sender may send calls and events to receiver.
func (d *Deployment) HasPeer(sender, receiver ComponentIndex) bool {
	peers := d.Components[sender].Peers
	return peers == nil || slices.Contains(peers, d.Components[receiver].Name)
}

// FindSoleCaller returns the primary or standby component of host whose peers list callee, or else the one without peers.
// It returns UnknownComponent if there is none, or more than one.
func (d *Deployment) FindSoleCaller(host HostIndex, callee ComponentIndex) ComponentIndex {
	var listing, unrestricted []ComponentIndex
	for _, component := range slices.Concat(d.ListHostComponents(host), d.ListStandbyComponents(host)) {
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
