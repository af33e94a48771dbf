package trace

import (
	"encoding/json"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// AddFields sets the fields of s that are present in values, which is parallel to messageType.Fields.
func (s *Step) AddFields(messageType *wire.Type, values []wire.Value) {
	for index, value := range values {
		if !value.Present {
			continue
		}
		if s.Fields == nil {
			s.Fields = map[string]any{}
		}
		field := &messageType.Fields[index]
		if field.Text {
			s.Fields[field.Name] = field.FormatValue(value)
		} else {
			s.Fields[field.Name] = json.Number(field.FormatValue(value))
		}
		if name, found := field.ValueNames[value.Number]; !found {
			delete(s.ValueNames, field.Name)
		} else if s.ValueNames == nil {
			s.ValueNames = map[string]string{field.Name: name}
		} else {
			s.ValueNames[field.Name] = name
		}
	}
}

// ConvertMissing returns the external form of missing. It is never nil.
func ConvertMissing(missing []timeline.Missing) []Missing {
	converted := make([]Missing, len(missing))
	for index, absent := range missing {
		converted[index] = Missing{
			Host:   absent.Host,
			Start:  Time(absent.Start),
			End:    Time(absent.End),
			Reason: string(absent.Reason),
			Detail: absent.Detail,
		}
	}
	return converted
}

// NewWire returns the external form of id.
func NewWire(id wire.ID) *Wire {
	return &Wire{
		Transport: id.Flow.Transport.String(), Source: id.Flow.Source.String(), Destination: id.Flow.Destination.String(),
		Sequence: id.Sequence, Ordinal: id.Ordinal,
	}
}
