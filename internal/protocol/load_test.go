package protocol

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"kilntrace/internal/input"
)

const validText = `protocols:
  - name: bus
    codec: binary
    transport: tcp
    ports: ["7000-7063"]
    byte_order: big
    magic: {offset: 0, hex: 0012}
    header_size: 8
    header:
      length: {offset: 2, size: 2}
      type: {offset: 4, size: 1}
      source: {offset: 5, size: 1}
      destination: {offset: 6, size: 1}
      call_id: {offset: 7, size: 1}
    messages:
      - {id: 1, name: SetRoute, kind: call}
      - {id: 2, name: Result, kind: reply, fields: [{name: reason, offset: 8, size: 1, values: {3: Locked}, failure_values: [Locked]}]}
`

func loadText(t *testing.T, text string) (*Description, error) {
	path := filepath.Join(t.TempDir(), "protocol.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestByteOrderMarkCRLFAndJSONRoundTripKeepTheContent(t *testing.T) {
	clean, cleanErr := loadText(t, validText)
	saved, savedErr := loadText(t, "\ufeff"+strings.ReplaceAll(validText, "\n", "\r\n\r\n"))
	expected, _ := json.Marshal(clean)
	decoded := &Description{}
	if err := json.Unmarshal(expected, decoded); cleanErr != nil || savedErr != nil || err != nil {
		t.Fatal(cleanErr, savedErr, err)
	}
	for _, loaded := range []*Description{saved, decoded} {
		if actual, _ := json.Marshal(loaded); !bytes.Equal(actual, expected) || !bytes.Contains(actual, []byte(`"hex":"0012"`)) {
			t.Errorf("content is %s, expected %s", actual, expected)
		}
	}
}

func TestInvalidFileGivesAnInputErrorWithItsLine(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"codec: binary", "codec: text", `:3: codec "text"`},
		{"7000-7063", "7063-7000", `:5: port "7063-7000"`},
		{"byte_order", "byteorder", `unknown field "byteorder"`},
		{"0012", "012", ":7: magic hex"},
		{"tcp", "udp", "lacks sequence"},
		{"header_size: 8", "header_size: 7", ":14: call_id at offset 7"},
		{"kind: call", "kind: timer", `:16: kind "timer"`},
		{"id: 2", "id: 1", ":17: id 1"},
		{"id: 2", "id: 256", ":17: id 256"},
		{"[Locked]", "[Open]", `:17: failure_values: value "Open"`},
	} {
		_, err := loadText(t, strings.Replace(validText, test.original, test.replacement, 1))
		if !input.IsError(err) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("with %q the error is %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

// FuzzLoad checks that a description is either rejected as bad input or survives storage in a model.
func FuzzLoad(f *testing.F) {
	f.Add(validText)
	f.Add(httpText)
	f.Fuzz(func(t *testing.T, text string) {
		description, err := loadText(t, text)
		if input.IsError(err) {
			return
		}
		encoded, _ := json.Marshal(description)
		var decoded Description
		if err := json.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded.Types(), description.Types()) {
			t.Errorf("%s decodes to the types %+v with error %v", encoded, decoded.Types(), err)
		}
	})
}

const httpText = `protocols:
  - name: web
    codec: http1
    transport: tcp
    ports: [80]
    messages:
      - {name: GetTrain, kind: call, method: GET, path: "/trains/{train}", fields: [{name: day, query: d}]}
      - {name: GetAsset, kind: call, path: "/assets/{file...}"}
      - {name: Ok, kind: reply, status: ["200-299"]}
`

func TestRequestMatchesByMethodAndPath(t *testing.T) {
	description, err := loadText(t, httpText)
	if err != nil {
		t.Fatal(err)
	}
	web := &description.Protocols[0]
	for _, test := range []struct {
		method, target, name string
		values               map[string]string
	}{
		{"GET", "/trains/IC%2F7?d=1+May", "GetTrain", map[string]string{"train": "IC/7", "day": "1 May"}},
		{"GET", "http://front/trains/7", "GetTrain", map[string]string{"train": "7"}},
		{"HEAD", "/assets/css/site.css", "GetAsset", map[string]string{"file": "css/site.css"}},
		{"POST", "/trains/7", "", nil},
		{"GET", "/trains/", "", nil},
		{"GET", "/trains/7/cars", "", nil},
	} {
		message, values := web.MatchRequest(test.method, test.target)
		if (message == nil) != (test.name == "") || message != nil && message.Name != test.name || !maps.Equal(values, test.values) {
			t.Errorf("%s %s matches %+v with %v, expected %q with %v", test.method, test.target, message, values, test.name, test.values)
		}
	}
}
