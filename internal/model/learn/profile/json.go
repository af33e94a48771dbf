package profile

import (
	"encoding/json"
	"errors"
	"fmt"
)

// decodeJSON is json.Unmarshal with an error that names the key of a value of the wrong type, not a Go type.
func decodeJSON(document []byte, target any) error {
	err := json.Unmarshal(document, target)
	if mismatch, found := errors.AsType[*json.UnmarshalTypeError](err); found && mismatch.Field != "" {
		return fmt.Errorf("key %s holds the %s at byte %d of the document; expected %s",
			mismatch.Field, mismatch.Value, mismatch.Offset, mismatch.Type.Kind())
	}
	return err
}
