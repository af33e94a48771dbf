package deployment

import (
	"cmp"
	"slices"
)

// Sighting states that a packet shows Component on Host.
type Sighting struct {
	Component ComponentIndex
	Host      HostIndex
}

// Compare orders sightings by component, then by host.
func (s Sighting) Compare(other Sighting) int {
	return cmp.Or(cmp.Compare(s.Component, other.Component), cmp.Compare(s.Host, other.Host))
}

// Placement lists the components of one host during a short time range. A component is in both lists if it moved
// within the range. Both lists are sorted.
type Placement struct {
	// Local lists the components that run on the host.
	Local []ComponentIndex
	// Departed lists the components that run on another host, although the host is their primary one or is in Local.
	Departed []ComponentIndex
}

// FindPlacement returns the components of host, given every sighting of a time range at its tap. It returns the zero
// value and false if the sightings agree with the model.
//
// A component without a sighting may exchange only hidden messages. It is assumed to have moved if another
// component with the same primary host has moved to one of its standby hosts.
func (d *Deployment) FindPlacement(host HostIndex, sightings []Sighting) (placement Placement, differs bool) {
	hostsByComponent := map[ComponentIndex][]HostIndex{}
	for _, sighting := range sightings {
		hostsByComponent[sighting.Component] = append(hostsByComponent[sighting.Component], sighting.Host)
	}
	var moves []Sighting
	for _, sighting := range sightings {
		if primary := d.GetComponentHost(sighting.Component); primary != sighting.Host && (primary == host || sighting.Host == host) {
			moves = append(moves, sighting)
		}
	}
	if len(moves) == 0 {
		return Placement{}, false
	}
	candidates := slices.Concat(d.ListHostComponents(host), d.ListStandbyComponents(host))
	for _, move := range moves {
		candidates = append(candidates, move.Component)
	}
	slices.Sort(candidates)
	for _, component := range slices.Compact(candidates) {
		hosts := hostsByComponent[component]
		if len(hosts) == 0 {
			hosts = d.listAssumedHosts(component, moves, hostsByComponent)
		}
		isLocal := slices.Contains(hosts, host)
		if isLocal {
			placement.Local = append(placement.Local, component)
		}
		if (isLocal || d.GetComponentHost(component) == host) &&
			slices.ContainsFunc(hosts, func(other HostIndex) bool { return other != host }) {
			placement.Departed = append(placement.Departed, component)
		}
	}
	return placement, true
}

// ListWitnessHosts returns the captured hosts whose taps together show each request to the components of the primary host of
// component, wherever those run. They are the hosts of their callers, or all hosts if a caller has no tap.
func (d *Deployment) ListWitnessHosts(component ComponentIndex) (witnesses []HostIndex) {
	callees, isWitness := d.ListHostComponents(d.GetComponentHost(component)), make([]bool, len(d.Hosts))
	lacksTap := false
	for caller := range ComponentIndex(len(d.Components)) {
		if slices.ContainsFunc(callees, func(callee ComponentIndex) bool { return d.HasPeer(caller, callee) }) {
			for _, host := range d.ListComponentHosts(caller) {
				isWitness[host], lacksTap = true, lacksTap || !d.Hosts[host].IsCaptured()
			}
		}
	}
	for host := range HostIndex(len(d.Hosts)) {
		if d.Hosts[host].IsCaptured() && (lacksTap || isWitness[host]) {
			witnesses = append(witnesses, host)
		}
	}
	return witnesses
}

// listAssumedHosts returns the hosts of a component without a sighting: those of the first one of moves that it follows.
func (d *Deployment) listAssumedHosts(
	component ComponentIndex, moves []Sighting, hostsByComponent map[ComponentIndex][]HostIndex,
) []HostIndex {
	primary := d.GetComponentHost(component)
	for _, move := range moves {
		if d.GetComponentHost(move.Component) == primary && d.MayRunOn(component, move.Host) {
			return hostsByComponent[move.Component]
		}
	}
	return []HostIndex{primary}
}
