package mismatch

import (
	"net/netip"
	"slices"
	"unsafe"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

// anyPort is the port of a listener that lists none.
const anyPort = 0

type hostPort struct {
	host deployment.HostIndex
	port uint16
}

// listeners holds the components that receive what no protocol describes.
type listeners struct {
	byPort map[hostPort]deployment.ComponentIndex
	// omitters holds the pairs of classes of which the first has a model.OmittedStep to the second.
	omitters map[[2]string]bool
}

// findListeners selects each port that no protocol lists, and each component without ports that is sent only undescribed types.
func findListeners(source *model.Model) listeners {
	l := listeners{map[hostPort]deployment.ComponentIndex{}, map[[2]string]bool{}}
	site, isDecoded, isAddressed := source.Deployment, map[string]bool{}, map[string]bool{}
	for _, rule := range source.Rules {
		isDecoded[rule.Class] = isDecoded[rule.Class] || source.Protocol.CanDecode(rule.Trigger, nil)
		for _, step := range rule.Omitted {
			l.omitters[[2]string{rule.Class, step.To}], isAddressed[step.To] = true, true
		}
	}
	for _, component := range site.Components {
		for _, name := range component.Peers {
			if peer, _ := site.FindComponent(name); site.Components[peer].Host != component.Host {
				isAddressed[site.Components[peer].Class] = true
			}
		}
	}
	for index, component := range site.Components {
		ports := slices.DeleteFunc(slices.Clone(component.Ports), source.Protocol.HasPort)
		if len(component.Ports) == 0 && isAddressed[component.Class] && !isDecoded[component.Class] {
			ports = []uint16{anyPort}
		}
		for _, host := range site.ListComponentHosts(deployment.ComponentIndex(index)) {
			for _, port := range ports {
				l.byPort[hostPort{host, port}] = deployment.ComponentIndex(index)
			}
		}
	}
	return l
}

// Packet is one that a client sent to Listener, with a payload or a SYN that no protocol describes.
type Packet struct {
	Time       int64
	Listener   deployment.ComponentIndex
	Port       uint16
	IsOutbound bool
}

// Packets holds those of one host and tile, in time order.
type Packets []Packet

// Size returns the memory use of p in bytes.
func (p Packets) Size() int { return cap(p) * int(unsafe.Sizeof(Packet{})) }

// SelectPackets returns the undescribed packets among the frames that host captured.
func (f *Finder) SelectPackets(host deployment.HostIndex, frames packet.FrameSequence) (selected Packets, err error) {
	var table packet.Table
	if frames == nil {
		return nil, nil
	} else if err := frames.ParseInto(&table); err != nil {
		return nil, err
	}
	prototypes := make([]Packet, len(table.Flows))
	for index, flow := range table.Flows {
		prototypes[index] = f.classifyFlow(host, flow)
	}
	for _, row := range table.Rows {
		if next := prototypes[row.Flow]; next.Listener != deployment.UnknownComponent &&
			(row.PayloadLength+row.CutLength > 0 || row.Flags&packet.SYN != 0) {
			next.Time = row.Time
			selected = append(selected, next)
		}
	}
	return selected, nil
}

// classifyFlow returns a packet of flow without its time. Its Listener is unknown unless the flow goes to one.
func (f *Finder) classifyFlow(host deployment.HostIndex, flow packet.Flow) Packet {
	isLocal := func(endpoint netip.AddrPort) bool {
		return slices.Contains(f.site.ListAddressHosts(endpoint.Addr()), host)
	}
	result := Packet{Listener: deployment.UnknownComponent, Port: flow.Destination.Port(), IsOutbound: isLocal(flow.Source)}
	if result.IsOutbound == isLocal(flow.Destination) || f.model.Protocol.HasPort(flow.Source.Port()) || f.model.Protocol.HasPort(result.Port) {
		return result
	}
	for _, receiver := range f.site.ListAddressHosts(flow.Destination.Addr()) {
		listener, found := f.byPort[hostPort{receiver, result.Port}]
		if !found && flow.Protocol == packet.TCP && result.Port < flow.Source.Port() { // clients have the higher ports
			listener, found = f.byPort[hostPort{receiver, anyPort}]
		}
		if found {
			result.Listener = listener
		}
	}
	return result
}
