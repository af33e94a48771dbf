package deployment

import (
	"fmt"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/packets/capture"
)

// Tap is a capture of several hosts on one clock, such as the mirror port of a switch. Any other captured host has a tap of its own.
type Tap struct {
	Name  string   `json:"name"`
	Hosts []string `json:"hosts"`
}

func (x *index) addTaps(taps []Tap) {
	x.tapOfHost = map[HostIndex]*Tap{}
	for i := range slices.Backward(taps) {
		for _, name := range taps[i].Hosts {
			if host, found := x.hostByName[name]; found {
				x.tapOfHost[host] = &taps[i]
			}
		}
	}
}

// FindTap returns the tap that host shares with others, or nil.
func (d *Deployment) FindTap(host HostIndex) *Tap {
	if len(d.Taps) == 0 {
		return nil
	}
	return d.getIndex().tapOfHost[host]
}

// ShareTap reports whether one Tap captures both hosts. They then have one clock, and miss the same packets.
func (d *Deployment) ShareTap(a, b HostIndex) bool {
	tap := d.FindTap(a)
	return tap != nil && tap == d.FindTap(b)
}

// ListMirrors returns d.Taps with the addresses of their hosts.
func (d *Deployment) ListMirrors() (mirrors []capture.Mirror) {
	for _, tap := range d.Taps {
		mirror := capture.Mirror{Name: tap.Name}
		for _, name := range tap.Hosts {
			index, _ := d.FindHost(name)
			host := capture.MirrorHost{Name: name}
			for _, address := range d.Hosts[index].Addresses {
				if address = normalizeAddress(address); len(d.ListAddressHosts(address)) > 1 {
					host.ServiceAddresses = append(host.ServiceAddresses, address)
				} else {
					host.Addresses = append(host.Addresses, address)
				}
			}
			mirror.Hosts = append(mirror.Hosts, host)
		}
		mirrors = append(mirrors, mirror)
	}
	return mirrors
}

// OpenCaptures opens the directory at path, which holds the captures of the hosts and taps of d.
func (d *Deployment) OpenCaptures(path string) (*capture.Directory, error) {
	var hostNames []string
	for _, host := range d.Hosts {
		hostNames = append(hostNames, host.Name)
	}
	return capture.OpenMirroredDirectory(path, hostNames, d.ListMirrors())
}

func (d *Deployment) validateTap(v *input.Validator, index int) {
	tap, path := &d.Taps[index], fmt.Sprintf("$.taps[%d]", index)
	_, isHostName := d.FindHost(tap.Name)
	v.Require(tap.Name != "", path, "tap has no name")
	v.Require(slices.IndexFunc(d.Taps, func(other Tap) bool { return other.Name == tap.Name }) == index, path, "duplicate tap name %q", tap.Name)
	v.Require(!isHostName, path, "tap %q has the name of a host", tap.Name)
	v.Require(len(tap.Hosts) > 0, path, "tap %q has no hosts", tap.Name)
	for position, name := range tap.Hosts {
		host, found := d.FindHost(name)
		if v.Require(found, path+".hosts", "tap %q has unknown host %q", tap.Name, name); found {
			v.Require(d.Hosts[host].IsCaptured(), path+".hosts", "host %q of tap %q has captured: false", name, tap.Name)
			v.Require(slices.Index(tap.Hosts, name) == position, path+".hosts", "tap %q lists host %q twice", tap.Name, name)
			v.Require(d.FindTap(host) == tap, path+".hosts", "host %q of tap %q also belongs to tap %q", name, tap.Name, d.FindTap(host).Name)
		}
	}
}
