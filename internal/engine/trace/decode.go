package trace

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// ParseAnswer is the inverse of Answer.WriteJSON.
func ParseAnswer(data []byte) (*Answer, error) {
	data = bytes.TrimSpace(data)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber() // field values have up to 64 bits
	var answer Answer
	if err := decoder.Decode(&answer); err != nil {
		return nil, err
	}
	if offset := decoder.InputOffset(); offset < int64(len(data)) {
		return nil, fmt.Errorf("unexpected data follows the answer at offset %d", offset)
	}
	return &answer, nil
}
