package protocol

import (
	"encoding/hex"
	"math/bits"
	"slices"
	"strings"

	"kilntrace/internal/model/wire"
)

func (r *resolver) resolveBinary(p *Protocol, path string) messageResolver {
	r.resolveByteOrder(&p.ByteOrder, "byte_order", path)
	r.Require(p.HeaderSize > 0 && p.HeaderSize <= MaxFieldEnd, path+".header_size", "header_size %d is outside [1, %d]",
		p.HeaderSize, MaxFieldEnd)
	if magic := p.Magic; magic != nil {
		var err error
		magic.Hex = strings.ToLower(magic.Hex)
		magic.Bytes, err = hex.DecodeString(string(magic.Hex))
		r.Require(err == nil && len(magic.Bytes) > 0, path+".magic", "magic hex %q is not a string of hexadecimal bytes", magic.Hex)
		r.Require(isWithin(magic.Offset, len(magic.Bytes), p.HeaderSize), path+".magic",
			"magic at offset %d lies outside header_size %d", magic.Offset, p.HeaderSize)
	}
	if r.Require(p.Header != nil, path, "protocol %q has no header", p.Name) {
		r.checkHeader(p, path+".header")
	}
	nameByID := map[uint64]string{}
	return func(message *Message, path string) {
		r.Require(message.SCIProtocol == nil, path, "message %q: sci_protocol applies only to codec rasta", message.Name)
		if r.checkFixedLayout(message, p.Header.Type.Size, path) {
			r.Require(nameByID[*message.ID] == "", path, "id %d of message %q also belongs to message %q", *message.ID,
				message.Name, nameByID[*message.ID])
			nameByID[*message.ID] = message.Name
		}
	}
}

func (r *resolver) resolveByteOrder(order *string, key, protocolPath string) {
	*order = strings.ToLower(*order)
	r.Require(*order == BigEndian || *order == LittleEndian, protocolPath+"."+key, "%s %q is not big or little", key, *order)
}

func (r *resolver) checkHeader(p *Protocol, path string) {
	hasCalls := slices.ContainsFunc(p.Messages, func(m Message) bool { return strings.EqualFold(m.KindName, wire.KindCall.String()) })
	for _, entry := range []struct {
		key string
		HeaderField
		required bool
	}{
		{"length", p.Header.Length, p.Transport == wire.TCP},
		{"type", p.Header.Type, true},
		{"source", p.Header.Source, true},
		{"destination", p.Header.Destination, true},
		{"call_id", p.Header.CallID, hasCalls},
		{"sequence", p.Header.Sequence, p.Transport == wire.UDP},
	} {
		if entry.HeaderField == (HeaderField{}) {
			r.Require(!entry.required, path, "header of protocol %q lacks %s", p.Name, entry.key)
			continue
		}
		entryPath := path + "." + entry.key
		r.Require(slices.Contains([]int{1, 2, 4, 8}, entry.Size), entryPath, "size %d of %s is not 1, 2, 4 or 8", entry.Size, entry.key)
		r.Require(isWithin(entry.Offset, entry.Size, p.HeaderSize), entryPath,
			"%s at offset %d lies outside header_size %d", entry.key, entry.Offset, p.HeaderSize)
		r.Require(entry.Adjust == 0 || entry.key == "length", entryPath, "adjust applies only to length")
		r.Require(entry.Adjust >= -MaxFieldEnd && entry.Adjust <= MaxFieldEnd, entryPath,
			"adjust %d is outside [%d, %d]", entry.Adjust, -MaxFieldEnd, MaxFieldEnd)
	}
}

// isWithin reports whether [offset, offset+size) is a non-empty part of [0, limit).
func isWithin(offset, size, limit int) bool {
	return offset >= 0 && size > 0 && size <= limit && offset <= limit-size
}

// checkFixedLayout validates a message that has an id of idSize bytes and fields at fixed offsets.
// It reports whether the id is present.
func (r *resolver) checkFixedLayout(message *Message, idSize int, path string) bool {
	r.Require(message.Method == "" && message.Path == "" && len(message.Status) == 0, path,
		"message %q: method, path and status apply only to codec http1", message.Name)
	for i := range message.Fields {
		r.checkFixedField(&message.Fields[i], formatFieldPath(path, i))
	}
	return r.Require(message.ID != nil, path, "message %q has no id", message.Name) &&
		r.Require(bits.Len64(*message.ID) <= 8*idSize, path, "id %d of message %q does not fit in %d bytes",
			*message.ID, message.Name, idSize)
}

func (r *resolver) checkFixedField(field *Field, path string) {
	r.Require(field.Query == "" && field.Header == "" && field.JSON == "", path, "field %q: query and header apply only to codec http1", field.Name)
	if !r.Require(field.Offset != nil, path, "field %q has no offset", field.Name) {
		return
	}
	r.Require(isWithin(*field.Offset, field.Size, MaxFieldEnd),
		path, "field %q with offset %d and size %d is empty or lies outside the first %d bytes", field.Name,
		*field.Offset, field.Size, MaxFieldEnd)
	if field.String {
		r.Require(!field.Signed && field.Bits == nil, path, "string field %q cannot have signed or bits", field.Name)
		return
	}
	r.Require(field.Size <= 8, path, "size %d of integer field %q exceeds 8; set string: true for text", field.Size, field.Name)
	r.Require(field.Bits == nil || isWithin(field.Bits.Offset, field.Bits.Size, 8*field.Size), path,
		"bits of field %q are empty or lie outside its %d bits", field.Name, 8*field.Size)
}
