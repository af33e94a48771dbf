// Package protocol reads and validates protocol.yaml, which says how application messages are encoded.
package protocol

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strconv"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/interval"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The values of Protocol.Codec.
const (
	Binary = "binary"
	GRPC   = "grpc"
	HTTP1  = "http1"
	Opaque = "opaque"
	RaSTA  = "rasta"
)

// The values of a byte order key.
const (
	BigEndian    = "big"
	LittleEndian = "little"
)

// MaxFieldEnd is the limit of header_size, and of offset + size of a field, in bytes.
const MaxFieldEnd = 1 << 16

// Description is the content of protocol.yaml. It comes from Load or from JSON, and is then immutable.
// Fields without a JSON key are derived from the others.
type Description struct {
	Protocols []Protocol `json:"protocols"`

	types []wire.Type
}

// Protocol is the encoding of the messages on a set of ports.
type Protocol struct {
	Name          string    `json:"name"`
	Codec         string    `json:"codec"`
	TransportName string    `json:"transport"`
	Ports         []string  `json:"ports"`
	Messages      []Message `json:"messages"`

	// The keys of the binary codec.
	ByteOrder  string  `json:"byte_order,omitempty"`
	Magic      *Magic  `json:"magic,omitempty"`
	HeaderSize int     `json:"header_size,omitempty"`
	Header     *Header `json:"header,omitempty"`

	// The keys of the rasta codec.
	CheckCode      string `json:"check_code,omitempty"`
	SafetyCodeSize *int   `json:"safety_code_size,omitempty"`
	TypeByteOrder  string `json:"type_byte_order,omitempty"`

	// The keys of the grpc codec. Load derives Methods and Schemas.
	ProtoFiles  []string `json:"proto_files,omitempty"`
	ImportPaths []string `json:"import_paths,omitempty"`
	Methods     []Method `json:"methods,omitempty"`
	Schemas     []Schema `json:"schemas,omitempty"`

	Transport  wire.Transport  `json:"-"`
	PortRanges interval.Ranges `json:"-"`
}

// HasListeners reports whether p identifies a receiver by its port, and not by the content of a message.
func (p *Protocol) HasListeners() bool { return p.Codec != Binary && p.Codec != RaSTA }

// Magic is a constant in every message header.
type Magic struct {
	Offset int    `json:"offset"`
	Hex    string `json:"hex"`

	Bytes []byte `json:"-"`
}

// Header locates the integers that every message of a binary protocol carries. An absent one has Size 0.
type Header struct {
	Length      HeaderField `json:"length,omitzero"`
	Type        HeaderField `json:"type,omitzero"`
	Source      HeaderField `json:"source,omitzero"`
	Destination HeaderField `json:"destination,omitzero"`
	CallID      HeaderField `json:"call_id,omitzero"`
	Sequence    HeaderField `json:"sequence,omitzero"`
}

// HeaderField is an unsigned integer of 1, 2, 4 or 8 bytes.
type HeaderField struct {
	Offset int `json:"offset"`
	Size   int `json:"size"`
	Adjust int `json:"adjust,omitempty"` // length only: value + Adjust is the size of the whole message
}

// Message is one encoding of a message type. Entries with one name describe one type.
type Message struct {
	ID       *uint64 `json:"id,omitempty"` // binary and rasta
	Name     string  `json:"name"`
	KindName string  `json:"kind"`
	Failure  bool    `json:"failure,omitempty"`
	Fields   []Field `json:"fields,omitempty"`

	// The keys of the http1 codec.
	Method string   `json:"method,omitempty"`
	Path   string   `json:"path,omitempty"`
	Status []string `json:"status,omitempty"`

	// SCIProtocol is the first byte of a telegram of the rasta codec; nil matches any.
	SCIProtocol *uint8 `json:"sci_protocol,omitempty"`

	Kind         wire.Kind       `json:"-"`
	Type         wire.TypeIndex  `json:"-"`
	StatusRanges interval.Ranges `json:"-"`
	IsWildcard   bool            `json:"-"` // see wire.Type
	IsStreamed   bool            `json:"-"`
}

// Field locates a domain field.
type Field struct {
	Name          string            `json:"name"`
	Values        map[string]string `json:"values,omitempty"`         // value names by integer
	FailureValues []string          `json:"failure_values,omitempty"` // integers, value names or text

	// The keys of the binary and rasta codecs.
	Offset *int      `json:"offset,omitempty"`
	Size   int       `json:"size,omitempty"`
	Signed bool      `json:"signed,omitempty"`
	String bool      `json:"string,omitempty"`
	Bits   *BitRange `json:"bits,omitempty"`

	// The keys of the http1 codec. A field with none is a {parameter} of the path.
	Query  string `json:"query,omitempty"`
	Header string `json:"header,omitempty"`
	JSON   string `json:"json,omitempty"` // a JSON Pointer (RFC 6901) into the body

	// Protobuf holds the field numbers that lead to a field of the grpc codec.
	Protobuf []int32 `json:"protobuf,omitempty"`

	Index    int      `json:"-"` // into wire.Type.Fields
	JSONPath []string `json:"-"` // the unescaped tokens of JSON
}

// BitRange selects Size bits of an integer. Offset 0 is the least significant bit.
type BitRange struct {
	Offset int `json:"offset"`
	Size   int `json:"size"`
}

// Load reads and validates a protocol.yaml. Every error is an input.Error that names the file and line.
func Load(path string) (*Description, error) {
	d := &Description{}
	text, err := input.ReadYAML(path, d)
	if err != nil {
		return nil, err
	}
	if err := loadProtoFiles(d, filepath.Dir(path)).LocateErr(path, text); err != nil {
		return nil, err
	}
	addJSONBooleans(d)
	if err := resolveDescription(d).LocateErr(path, text); err != nil {
		return nil, err
	}
	return d, nil
}

// addJSONBooleans adds to the failure values of each json field the JSON spelling of those that are YAML booleans, such as False.
// The original stays, since the field can also be a string.
func addJSONBooleans(d *Description) {
	for _, p := range d.Protocols {
		for _, message := range p.Messages {
			for i := range message.Fields {
				field := &message.Fields[i]
				for _, text := range field.FailureValues {
					value, err := input.ParseBoolean(text)
					if spelling := strconv.FormatBool(value); err == nil && field.JSON != "" && !slices.Contains(field.FailureValues, spelling) {
						field.FailureValues = append(field.FailureValues, spelling)
					}
				}
			}
		}
	}
}

// UnmarshalJSON implements json.Unmarshaler, with the validation of Load.
func (d *Description) UnmarshalJSON(data []byte) error {
	type plain Description
	*d = Description{}
	if err := json.Unmarshal(data, (*plain)(d)); err != nil {
		return err
	}
	return resolveDescription(d).Err()
}

// Types returns the distinct message types in file order, by wire.TypeIndex.
func (d *Description) Types() []wire.Type { return slices.Clone(d.types) }

// ListEntryTypes returns the type of each message that protocol.yaml lists, in file order and with repetitions. The types that are
// derived from .proto files appear once.
func (d *Description) ListEntryTypes() (types []wire.Type) {
	isListed := make([]bool, len(d.types))
	for i := range d.Protocols {
		for _, message := range d.Protocols[i].Messages {
			if d.Protocols[i].Codec != GRPC || !isListed[message.Type] {
				types, isListed[message.Type] = append(types, d.types[message.Type]), true
			}
		}
	}
	return types
}

// CheckComponentIDs returns an input.Error if the id of a component of site fits no binary header of d.
func (d *Description) CheckComponentIDs(site *deployment.Deployment) error {
	size, hasListeners := 0, false
	for i := range d.Protocols {
		switch p := &d.Protocols[i]; p.Codec {
		case Binary:
			size = max(size, p.Header.Source.Size, p.Header.Destination.Size)
		case RaSTA: // its components are identified by name, and have no mark in the deployment
			return nil
		default:
			hasListeners = true
		}
	}
	if size == 0 {
		return nil
	}
	return site.CheckIDSize(size, hasListeners)
}

// FindProtocol returns the index of the protocol of flow, or -1. Both directions of a flow have the same
// protocol: if two protocols match, the one that lists the lower port applies.
func (d *Description) FindProtocol(flow wire.Flow) int {
	return d.FindProtocolByPorts(flow.Transport, flow.Source.Port(), flow.Destination.Port())
}

// FindProtocolByPorts is FindProtocol for a flow of which the addresses are not given.
func (d *Description) FindProtocolByPorts(transport wire.Transport, source, destination uint16) int {
	for _, port := range [...]uint16{min(source, destination), max(source, destination)} {
		for i := range d.Protocols {
			if p := &d.Protocols[i]; p.Transport == transport && p.PortRanges.Contains(port) {
				return i
			}
		}
	}
	return -1
}
