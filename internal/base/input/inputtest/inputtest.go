// Package inputtest tests the functions that load user-supplied files.
package inputtest

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
)

// WriteFile writes text to the file name in a temporary directory, and returns its path.
func WriteFile(t testing.TB, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// Loader describes a file format whose content a model stores as JSON.
type Loader[Content any] struct {
	FileName, ValidText string
	Load                func(path string) (*Content, error)
}

// LoadText loads a file that holds text.
func (l Loader[Content]) LoadText(t testing.TB, text string) (*Content, error) {
	return l.Load(WriteFile(t, l.FileName, text))
}

// CheckEncodings expects the same content from ValidText, from its form with a byte-order mark, CRLF and blank
// lines, and from a JSON round trip. That JSON must contain expectedJSON.
func (l Loader[Content]) CheckEncodings(t testing.TB, expectedJSON string) {
	t.Helper()
	clean, cleanErr := l.LoadText(t, l.ValidText)
	saved, savedErr := l.LoadText(t, "\ufeff"+strings.ReplaceAll(l.ValidText, "\n", "\r\n\r\n"))
	expected, encodeErr := json.Marshal(clean)
	decoded := new(Content)
	if err := errors.Join(cleanErr, savedErr, encodeErr, json.Unmarshal(expected, decoded)); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(expected), expectedJSON) {
		t.Errorf("content %s lacks %s", expected, expectedJSON)
	}
	for _, loaded := range []*Content{saved, decoded} {
		if actual, _ := json.Marshal(loaded); string(actual) != string(expected) {
			t.Errorf("content is %s, expected %s", actual, expected)
		}
	}
}

// CheckRejection replaces the first original in ValidText, and expects an input.Error that contains expected.
func (l Loader[Content]) CheckRejection(t testing.TB, original, replacement, expected string) {
	t.Helper()
	_, err := l.LoadText(t, strings.Replace(l.ValidText, original, replacement, 1))
	if !input.IsError(err) || !strings.Contains(err.Error(), expected) {
		t.Errorf("with %q the error is %v, expected %q", replacement, err, expected)
	}
}
