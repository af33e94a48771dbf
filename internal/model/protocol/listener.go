package protocol

import "slices"

// FindProtocolOfType returns the first protocol that has a message named messageType and lists one of ports, or nil.
func (d *Description) FindProtocolOfType(messageType string, ports []uint16) *Protocol {
	for index := range d.Protocols {
		if p := &d.Protocols[index]; slices.ContainsFunc(ports, p.PortRanges.Contains) && p.HasType(messageType) {
			return p
		}
	}
	return nil
}

// HasType reports whether p has a message named messageType.
func (p *Protocol) HasType(messageType string) bool {
	return slices.ContainsFunc(p.Messages, func(message Message) bool { return message.Name == messageType })
}

// CanDecode reports whether a protocol describes messageType for a receiver that listens on ports, which may be unknown.
func (d *Description) CanDecode(messageType string, ports []uint16) bool {
	return d.FindProtocolOfType(messageType, ports) != nil || slices.ContainsFunc(d.Protocols, func(p Protocol) bool {
		return p.HasType(messageType) && (len(ports) == 0 || !p.HasListeners())
	})
}

// HasPort reports whether a protocol of any transport lists port.
func (d *Description) HasPort(port uint16) bool {
	return slices.ContainsFunc(d.Protocols, func(p Protocol) bool { return p.PortRanges.Contains(port) })
}
