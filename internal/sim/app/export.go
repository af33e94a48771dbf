package app

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"kilntrace/internal/sim/truth"
)

// The functions of this file print names without quoting; an application's names are identifiers.

// formatList returns a YAML flow sequence.
func formatList[T any](values []T, format func(T) string) string {
	items := make([]string, len(values))
	for i, value := range values {
		items[i] = format(value)
	}
	return "[" + strings.Join(items, ", ") + "]"
}

// FormatProtocol returns the text of protocol.yaml.
func (s *System) FormatProtocol() []byte {
	text := []byte("protocols:\n")
	for _, protocol := range s.Protocols {
		var messages []byte
		for _, messageType := range s.Types {
			if messageType.Protocol == protocol {
				messages = fmt.Appendf(messages, "      - %s\n", formatType(messageType))
			}
		}
		if len(messages) > 0 {
			text = fmt.Appendf(protocol.appendFraming(text), "    messages:\n%s", messages)
		}
	}
	return text
}

func (p *Protocol) appendFraming(text []byte) []byte {
	byteOrder := "big"
	if p.LittleEndian {
		byteOrder = "little"
	}
	text = fmt.Appendf(text, "  - name: %s\n    codec: binary\n    transport: %s\n    ports: [\"%d-%d\"]\n",
		p.Name, p.Transport, p.BasePort, p.BasePort+PortCount-1)
	text = fmt.Appendf(text, "    byte_order: %s\n    magic: {offset: 0, hex: \"%x\"}\n    header_size: %d\n    header:\n",
		byteOrder, p.Magic, p.getHeaderSize())
	for _, field := range []struct {
		name         string
		offset, size int
	}{
		{"length", lengthOffset, wordSize}, {"type", typeOffset, wordSize},
		{"source", sourceOffset, wordSize}, {"destination", destinationOffset, wordSize},
		{"call_id", CallIDOffset, p.CallIDSize}, {"sequence", p.GetSequenceOffset(), p.SequenceSize},
	} {
		if field.size > 0 {
			text = fmt.Appendf(text, "      %s: {offset: %d, size: %d}\n", field.name, field.offset, field.size)
		}
	}
	return text
}

func formatType(messageType *MessageType) string {
	text := fmt.Sprintf("{id: %d, name: %s, kind: %s", messageType.id, messageType.Name, messageType.Kind)
	if messageType.Failure {
		text += ", failure: true"
	}
	var fields []string
	offset := messageType.Protocol.getHeaderSize()
	for _, field := range messageType.Fields {
		if field.Name != "" {
			fields = append(fields, formatField(field, offset))
		}
		offset += field.Size
	}
	if len(fields) > 0 {
		text += ", fields: [" + strings.Join(fields, ", ") + "]"
	}
	return text + "}"
}

// ListOpaqueFields returns the fields that FormatProtocol omits.
func (s *System) ListOpaqueFields() (fields []truth.OpaqueField) {
	for _, messageType := range s.Types {
		offset := messageType.Protocol.getHeaderSize()
		for _, field := range messageType.Fields {
			if field.Name == "" {
				fields = append(fields, truth.OpaqueField{
					Type:     messageType.Name,
					Offset:   offset,
					Size:     field.Size,
					Variable: int(field.Variable),
					Decoy:    field.Variable >= FirstDecoyVariable,
				})
			}
			offset += field.Size
		}
	}
	return fields
}

func formatField(field Field, offset int) string {
	text := fmt.Sprintf("{name: %s, offset: %d, size: %d", field.Name, offset, field.Size)
	var names []string
	for _, value := range slices.Sorted(maps.Keys(field.Values)) {
		names = append(names, fmt.Sprintf("%d: %s", value, field.Values[value]))
	}
	if len(names) > 0 {
		text += ", values: {" + strings.Join(names, ", ") + "}"
	}
	return text + "}"
}

func (s *System) appendTaps(text []byte) []byte {
	heading := "taps:\n"
	for first, end := 0, 0; first < len(s.Hosts); first = end {
		for end < len(s.Hosts) && s.Hosts[end].Tap == s.Hosts[first].Tap {
			end++
		}
		if name := s.Hosts[first].Tap; name != "" {
			text = fmt.Appendf(text, "%s  - {name: %s, hosts: %s}\n", heading, name, formatList(s.Hosts[first:end], func(host Host) string { return host.Name }))
			heading = ""
		}
	}
	return text
}

// FormatDeployment returns the text of deployment.yaml.
func (s *System) FormatDeployment() []byte {
	text := []byte("hosts:\n")
	for index, host := range s.Hosts {
		addresses := formatList(s.ListAddresses(index), func(address netip.Addr) string { return strconv.Quote(address.String()) })
		text = fmt.Appendf(text, "  - {name: %s, addresses: %s", host.Name, addresses)
		if !host.Captured {
			text = append(text, ", captured: false"...)
		}
		text = append(text, "}\n"...)
	}
	text = append(s.appendTaps(text), "components:\n"...)
	for i, component := range s.Components {
		if component.StandbyOf != nil {
			continue
		}
		peers := formatList(component.Peers, func(peer int) string { return s.Components[peer].Name })
		text = fmt.Appendf(text, "  - {id: %d, name: %s, class: %s, host: %s, peers: %s",
			i+1, component.Name, component.Class, s.GetComponentHost(i).Name, peers)
		if failover := s.GetFailover(i); failover != nil {
			text = fmt.Appendf(text, ", standby_hosts: [%s]", s.Hosts[failover.StandbyHost].Name)
		}
		text = append(text, "}\n"...)
	}
	return text
}
