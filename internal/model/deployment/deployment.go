// Package deployment describes the hosts and components of a site (deployment.yaml).
package deployment

import (
	"net/netip"
	"sync"
)

// HostIndex is an index into Deployment.Hosts.
type HostIndex int32

// UnknownHost marks an address that belongs to no host of the deployment.
const UnknownHost HostIndex = -1

// ComponentIndex is an index into Deployment.Components.
type ComponentIndex int32

// UnknownComponent marks a sender or receiver that the wire does not identify.
const UnknownComponent ComponentIndex = -1

// Deployment is the content of deployment.yaml. It must not change after the first lookup.
type Deployment struct {
	Hosts      []Host      `json:"hosts"`
	Components []Component `json:"components"`
	Taps       []Tap       `json:"taps,omitempty"`

	indexOnce sync.Once
	index     index
}

// Host is one machine.
type Host struct {
	Name string `json:"name"`
	// Addresses may include service addresses, which several hosts list and one holds at a time.
	Addresses []netip.Addr `json:"addresses"`
	Captured  *bool        `json:"captured,omitempty"`
}

// IsCaptured reports whether the host has a tap.
func (h *Host) IsCaptured() bool { return h.Captured == nil || *h.Captured }

// Component is one instance of a class.
type Component struct {
	ID    uint64 `json:"id" input:"required"`
	Name  string `json:"name"`
	Class string `json:"class"`
	// Release selects the rules of the class, if the model has those of several.
	Release string `json:"release,omitempty"`
	// Host is the primary host. The packets overrule it, and may show the component on any other.
	Host string `json:"host"`
	// StandbyHosts lists the other hosts on which the component is expected after a failover.
	StandbyHosts []string `json:"standby_hosts,omitempty"`
	Peers        []string `json:"peers,omitzero"` // nil: any instance; empty: none
	Ports        []uint16 `json:"ports,omitempty"`
}

// GetProgram returns the result of FormatProgram for c. Components with one program have the same rules.
func (c *Component) GetProgram() string { return FormatProgram(c.Class, c.Release) }

// FormatProgram returns "Class@Release", or class if release is empty.
func FormatProgram(class, release string) string {
	if release == "" {
		return class
	}
	return class + "@" + release
}
