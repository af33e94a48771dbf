package trace

import (
	"encoding/json"
	"io"
)

// AppendJSON appends the canonical JSON form of a to buffer.
func (a *Answer) AppendJSON(buffer []byte) []byte {
	data, _ := json.Marshal(a) // a checked answer has no value that JSON cannot represent
	return append(buffer, data...)
}

// WriteJSON writes the canonical JSON form of a as one line.
func (a *Answer) WriteJSON(output io.Writer) error {
	_, err := output.Write(append(a.AppendJSON(nil), '\n'))
	return err
}
