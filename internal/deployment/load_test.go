package deployment

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kilntrace/internal/input"
)

const validText = `hosts:
  - {name: a, addresses: ["10.0.0.1"]}
  - {name: b, addresses: ["10.0.0.2"], captured: false}
components:
  - {id: 1, name: route, class: Route, host: a, peers: [point]}
  - {id: 2, name: point, class: Point, host: b, peers: [], ports: [80]}
`

func loadText(t *testing.T, text string) (*Deployment, error) {
	path := filepath.Join(t.TempDir(), "deployment.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestByteOrderMarkCRLFAndJSONRoundTripKeepTheContent(t *testing.T) {
	clean, cleanErr := loadText(t, validText)
	saved, savedErr := loadText(t, "\ufeff"+strings.ReplaceAll(validText, "\n", "\r\n\r\n"))
	expected, _ := json.Marshal(clean)
	decoded := &Deployment{}
	if err := json.Unmarshal(expected, decoded); cleanErr != nil || savedErr != nil || err != nil {
		t.Fatal(cleanErr, savedErr, err)
	}
	for _, loaded := range []*Deployment{saved, decoded} {
		if actual, _ := json.Marshal(loaded); !bytes.Equal(actual, expected) || !bytes.Contains(actual, []byte(`"peers":[]`)) {
			t.Errorf("content is %s, expected %s", actual, expected)
		}
	}
}

func TestInvalidFileGivesAnInputErrorWithItsLine(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"10.0.0.2", "10.0.0.1", `:3: address 10.0.0.1 of host "b"`},
		{"10.0.0.2", "10.0.0", "line 3"},
		{"name: b", "name: a", ":3: duplicate host name"},
		{"captured", "capture", `unknown field "capture"`},
		{"[point]", "[signal]", `:5: component "route" has unknown peer "signal"`},
		{"id: 2", "id: 1", ":6: id 1"},
		{"host: b", "host: c", `:6: component "point" has unknown host "c"`},
		{"[80]", "[80, 80]", ":6: port 80"},
	} {
		_, err := loadText(t, strings.Replace(validText, test.original, test.replacement, 1))
		if !input.IsError(err) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q the error is %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

// FuzzLoad checks that a deployment is either rejected as bad input or survives storage in a model.
func FuzzLoad(f *testing.F) {
	f.Add(validText)
	f.Fuzz(func(t *testing.T, text string) {
		if site, err := loadText(t, text); !input.IsError(err) {
			encoded, _ := json.Marshal(site)
			if err := json.Unmarshal(encoded, &Deployment{}); err != nil {
				t.Errorf("%s: %v", encoded, err)
			}
		}
	})
}
