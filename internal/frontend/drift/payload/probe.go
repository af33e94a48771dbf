package payload

import (
	"encoding/json"
	"slices"
	"strconv"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// maxProbedBytes limits the bytes of one type that are examined.
const maxProbedBytes = 64

// layout describes the examined bytes of one type.
type layout struct {
	name           string
	offsets        []int            // of each probe field, ascending
	fields         []protocol.Field // those that the protocol describes
	isLittleEndian bool
}

// getDirection returns the step from the offset of a byte of an integer to that of the next more significant one.
func (l *layout) getDirection() int {
	if l.isLittleEndian {
		return 1
	}
	return -1
}

// findField returns the described field that holds the byte at offset, or nil.
func (l *layout) findField(offset int) *protocol.Field {
	for index := range l.fields {
		if field := &l.fields[index]; offset >= *field.Offset && offset < *field.Offset+field.Size {
			return field
		}
	}
	return nil
}

// Probe reads the payload bytes of the binary protocols of a description.
type Probe struct {
	// Description has one field for each examined byte, and otherwise equals the original.
	Description *protocol.Description
	layouts     map[wire.TypeIndex]*layout // of the types that have one binary encoding
}

// NewProbe returns nil if description has no binary protocol.
func NewProbe(description *protocol.Description) (*Probe, error) {
	encodingCounts := map[string]int{}
	for _, described := range description.Protocols {
		for _, message := range described.Messages {
			encodingCounts[message.Name]++
		}
	}
	p := &Probe{Description: &protocol.Description{}, layouts: map[wire.TypeIndex]*layout{}}
	protocols := slices.Clone(description.Protocols)
	for index := range protocols {
		if described := &protocols[index]; described.Codec == protocol.Binary {
			described.Messages = slices.Clone(described.Messages)
			p.replaceFields(described, encodingCounts)
		}
	}
	if len(p.layouts) == 0 {
		return nil, nil
	}
	data, err := json.Marshal(&protocol.Description{Protocols: protocols})
	if err != nil {
		return nil, err
	}
	return p, json.Unmarshal(data, p.Description)
}

func (p *Probe) replaceFields(described *protocol.Protocol, encodingCounts map[string]int) {
	var offsets []int
	var fields []protocol.Field
	for offset := 0; len(offsets) < maxProbedBytes && offset < protocol.MaxFieldEnd; offset++ {
		if !isInHeader(described, offset) {
			offsets = append(offsets, offset)
			fields = append(fields, protocol.Field{Name: "byte" + strconv.Itoa(offset), Offset: new(offset), Size: 1})
		}
	}
	for index := range described.Messages {
		if message := &described.Messages[index]; encodingCounts[message.Name] == 1 {
			p.layouts[message.Type] = &layout{
				name:           message.Name,
				offsets:        offsets,
				fields:         message.Fields,
				isLittleEndian: described.ByteOrder == protocol.LittleEndian,
			}
			message.Fields = fields
		}
	}
}

func isInHeader(described *protocol.Protocol, offset int) bool {
	header := described.Header
	fields := []protocol.HeaderField{header.Length, header.Type, header.Source, header.Destination, header.CallID, header.Sequence}
	if magic := described.Magic; magic != nil {
		fields = append(fields, protocol.HeaderField{Offset: magic.Offset, Size: len(magic.Bytes)})
	}
	return slices.ContainsFunc(fields, func(field protocol.HeaderField) bool {
		return offset >= field.Offset && offset < field.Offset+field.Size
	})
}

// ReadBytes returns the examined bytes of a message that was decoded with p.Description, up to its end.
func (p *Probe) ReadBytes(message *wire.Message) (data []byte) {
	if p.layouts[message.Type] == nil {
		return nil
	}
	for _, value := range message.Fields {
		if !value.Present {
			break
		}
		data = append(data, byte(value.Number))
	}
	return data
}
