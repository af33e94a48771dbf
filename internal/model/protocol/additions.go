package protocol

import (
	"encoding/json"
	"slices"
)

// AddFields returns a copy of d whose messages also have the fields that fieldsByType lists for their names.
func (d *Description) AddFields(fieldsByType map[string][]Field) (*Description, error) {
	protocols := slices.Clone(d.Protocols)
	for index := range protocols {
		messages := slices.Clone(protocols[index].Messages)
		for position := range messages {
			messages[position].Fields = slices.Concat(messages[position].Fields, fieldsByType[messages[position].Name])
		}
		protocols[index].Messages = messages
	}
	data, err := json.Marshal(&Description{Protocols: protocols})
	if err != nil {
		return nil, err
	}
	extended := &Description{}
	return extended, json.Unmarshal(data, extended)
}
