package deployment

import (
	"encoding/json"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
)

// Load reads and validates a deployment.yaml. Every error is an input.Error that names the file and line.
func Load(path string) (*Deployment, error) {
	d := &Deployment{}
	text, err := input.ReadYAML(path, d)
	if err != nil {
		return nil, err
	}
	if err := d.validateFields().LocateErr(path, text); err != nil {
		return nil, err
	}
	return d, nil
}

// CheckIDSize returns an input.Error if the id of a component exceeds size bytes, which is the largest size of the
// source and destination fields of the binary protocols. If otherCodecs is set, it skips the components with ports.
func (d *Deployment) CheckIDSize(size int, otherCodecs bool) error {
	for _, component := range d.Components {
		if bits.Len64(component.ID) > 8*size && (!otherCodecs || len(component.Ports) == 0) {
			return input.Errorf("id %d of component %q does not fit in the %d bytes of source and destination in protocol.yaml",
				component.ID, component.Name, size)
		}
	}
	return nil
}

// UnmarshalJSON implements json.Unmarshaler, with the validation of Load.
func (d *Deployment) UnmarshalJSON(data []byte) error {
	type plain Deployment
	if err := json.Unmarshal(data, (*plain)(d)); err != nil {
		return err
	}
	return d.validateFields().Err()
}

func (d *Deployment) validateFields() *input.Validator {
	v := &input.Validator{}
	v.Require(len(d.Hosts) > 0, "$.hosts", "hosts is empty")
	v.Require(len(d.Components) > 0, "$.components", "components is empty")
	for i := range d.Hosts {
		d.validateHost(v, HostIndex(i))
	}
	listeners := map[listeningPort]string{}
	for i := range d.Components {
		d.validateComponent(v, ComponentIndex(i), listeners)
	}
	for i := range d.Taps {
		d.validateTap(v, i)
	}
	return v
}

func (d *Deployment) validateHost(v *input.Validator, index HostIndex) {
	host := &d.Hosts[index]
	path := fmt.Sprintf("$.hosts[%d]", index)
	first, _ := d.FindHost(host.Name)
	v.Require(host.Name != "", path, "host has no name")
	v.Require(first == index, path, "duplicate host name %q", host.Name)
	v.Require(len(host.Addresses) > 0, path, "host %q has no addresses", host.Name)
	for _, address := range host.Addresses {
		v.Require(address.IsValid(), path+".addresses", "host %q has an empty address", host.Name)
	}
}

type listeningPort struct {
	host string
	port uint16
}

func (d *Deployment) validateComponent(v *input.Validator, index ComponentIndex, listeners map[listeningPort]string) {
	component := &d.Components[index]
	path := fmt.Sprintf("$.components[%d]", index)
	name := component.Name
	firstWithName, _ := d.FindComponent(name)
	firstWithID, _ := d.FindComponentByID(component.ID)
	v.Require(name != "", path, "component has no name")
	v.Require(firstWithName == index, path, "duplicate component name %q", name)
	v.Require(firstWithID == index, path, "id %d of component %q also belongs to component %q", component.ID, name,
		d.Components[firstWithID].Name)
	v.Require(component.Class != "", path, "component %q has no class", name)
	v.Require(!strings.Contains(component.Release, "/"), path+".release", "release %q of component %q contains a slash", component.Release, name)
	v.Require(d.GetComponentHost(index) != UnknownHost, path, "component %q has unknown host %q", name, component.Host)
	hosts := d.ListComponentHosts(index)
	for i, standby := range component.StandbyHosts {
		v.Require(hosts[i+1] != UnknownHost, path+".standby_hosts", "component %q has unknown standby host %q", name, standby)
		v.Require(slices.Index(hosts, hosts[i+1]) == i+1, path+".standby_hosts", "component %q lists host %q twice", name, standby)
	}
	peers := map[string]bool{}
	for _, peer := range component.Peers {
		_, found := d.FindComponent(peer)
		v.Require(found, path+".peers", "component %q has unknown peer %q", name, peer)
		v.Require(!peers[peer], path+".peers", "component %q lists peer %q twice", name, peer)
		peers[peer] = true
	}
	for _, port := range component.Ports {
		key := listeningPort{component.Host, port}
		v.Require(port != 0, path+".ports", "component %q has port 0", name)
		v.Require(listeners[key] == "", path+".ports", "port %d of component %q also belongs to component %q", port, name, listeners[key])
		listeners[key] = name
	}
}
