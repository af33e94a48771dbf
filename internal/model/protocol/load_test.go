package protocol

import (
	"encoding/json"
	"maps"
	"reflect"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/input/inputtest"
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

var loader = inputtest.Loader[Description]{FileName: "protocol.yaml", ValidText: validText, Load: Load}

func TestByteOrderMarkCRLFAndJSONRoundTripKeepTheContent(t *testing.T) {
	loader.CheckEncodings(t, `"hex":"0012"`)
}

func TestInvalidFileGivesAnInputErrorWithItsLine(t *testing.T) {
	loader.CheckRejection(t, "codec: binary", "codec: text", `:3: codec "text"`)
	loader.CheckRejection(t, "7000-7063", "7063-7000", `:5: port "7063-7000"`)
	loader.CheckRejection(t, "byte_order", "byteorder", `unknown field "byteorder"`)
	loader.CheckRejection(t, "0012", "012", ":7: magic hex")
	loader.CheckRejection(t, "tcp", "udp", "lacks sequence")
	loader.CheckRejection(t, "header_size: 8", "header_size: 7", ":14: call_id at offset 7")
	loader.CheckRejection(t, "kind: call", "kind: timer", `:16: kind "timer"`)
	loader.CheckRejection(t, "id: 2", "id: 1", ":17: id 1")
	loader.CheckRejection(t, "id: 2", "id: 256", ":17: id 256")
	loader.CheckRejection(t, "[Locked]", "[Open]", `:17: failure_values: value "Open"`)
}

func TestInvalidOpaqueProtocolOrJSONPointerGivesAnInputError(t *testing.T) {
	opaque := inputtest.Loader[Description]{FileName: "protocol.yaml", Load: Load, ValidText: `protocols:
  - {name: cache, codec: opaque, transport: tcp, ports: [6379], messages: [{name: Get, kind: call}, {name: Value, kind: reply}]}`}
	opaque.CheckRejection(t, "kind: reply", "kind: call", "exactly one call and one reply")
	opaque.CheckRejection(t, "kind: reply", "kind: reply, failure: true", "only name and kind")
	web := inputtest.Loader[Description]{FileName: "protocol.yaml", Load: Load, ValidText: httpText}
	web.CheckRejection(t, "query: d", "json: day", `:7: json "day" of field "day" is not a JSON Pointer`)
}

// FuzzLoad checks that a description is either rejected as bad input or survives storage in a model.
func FuzzLoad(f *testing.F) {
	f.Add(validText)
	f.Add(httpText)
	f.Fuzz(func(t *testing.T, text string) {
		description, err := loader.LoadText(t, text)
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
	description, err := loader.LoadText(t, httpText)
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
