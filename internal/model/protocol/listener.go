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
