package segment

import (
	"math"

	"kilntrace/internal/packets/packet"
)

// template is the headers of a flow's packets, with zeros for the fields that vary.
type template struct {
	layout
	checksumMode, ipv4ChecksumMode checksumMode
	maskBits                       uint16         // the bits of maskColumn that apply to it
	network                        packet.Network // which parseTemplate sets
	headerOffset                   int32          // in decoder.headers
	flowIndex                      int32          // into decoder.flows
	// streamIndex is flowIndex for TCP, and otherwise that of an unused flow. tcpMask is then 0. They save a branch.
	streamIndex int32
	tcpMask     uint32
	hasOptions  bool
	tableFlow   int32 // index into packet.Table.Flows, which parseTemplate sets
}

func (d *decoder) getHeader(t *template) []byte { return d.headers[t.headerOffset:][:t.headerSize] }

func (d *decoder) readLiteralFrame() packet.Frame {
	linkType := packet.LinkType(d.literals.ReadUnsigned())
	return packet.Frame{LinkType: linkType, Data: d.literals.ReadBytes(d.literals.readSize())}
}

// addLiteralTemplate adds the template that follows in literalColumn. It returns its index, or -1 if it is invalid.
func (d *decoder) addLiteralTemplate() int {
	literal := d.readLiteralFrame()
	headers, found := findLayout(&literal)
	flowIndex := len(d.flows) - d.literals.readSize()
	if !found || int(headers.headerSize) != len(literal.Data) || flowIndex < 0 {
		return -1
	}
	if flowIndex == len(d.flows) {
		d.flows = append(d.flows, flowState{}, flowState{})
	}
	t := template{layout: headers, headerOffset: int32(len(d.headers)), flowIndex: int32(flowIndex), tableFlow: unparsedFlow}
	d.headers = append(d.headers, literal.Data...)
	header := d.headers[t.headerOffset:]
	t.writeLengths(header, int(t.headerSize-t.transportOffset)) // makes it a valid frame for parseTemplate
	t.checksumMode = takeChecksumMode(header[t.getChecksumOffset():])
	t.maskBits = commonBits
	if t.isTCP {
		t.maskBits |= tcpBits
		t.tcpMask, t.hasOptions = math.MaxUint32, t.headerSize-t.transportOffset > packet.TCPHeaderSize
	}
	if t.isIPv4 {
		t.maskBits |= ipv4Bits
		t.ipv4ChecksumMode = takeChecksumMode(header[t.ipOffset:][ipv4ChecksumOffset:])
	}
	d.templates = append(d.templates, t)
	return len(d.templates) - 1
}

func takeChecksumMode(field []byte) (mode checksumMode) {
	mode, field[0] = checksumMode(field[0]), 0
	return mode
}

// addReverseTemplate adds the reverse of the template that precedes the last one by distance.
func (d *decoder) addReverseTemplate(distance uint64) int {
	original := len(d.templates) - 1 - int(min(distance, MaxSize))
	if original < 0 {
		return -1
	}
	t, headerOffset := d.templates[original], len(d.headers)
	d.headers = append(d.headers, d.getHeader(&t)...)
	t.reverseHeader(d.headers[headerOffset:])
	t.headerOffset = int32(headerOffset)
	t.flowIndex = t.flowIndex ^ 1
	t.tableFlow = unparsedFlow
	d.templates = append(d.templates, t)
	return len(d.templates) - 1
}
