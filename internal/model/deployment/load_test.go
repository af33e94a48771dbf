package deployment

import (
	"encoding/json"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/input/inputtest"
)

const validText = `hosts:
  - {name: a, addresses: ["10.0.0.1"]}
  - {name: b, addresses: ["10.0.0.2"], captured: false}
components:
  - {id: 1, name: route, class: Route, host: a, peers: [point]}
  - {id: 2, name: point, class: Point, host: b, peers: [], ports: [80]}
`

var loader = inputtest.Loader[Deployment]{FileName: "deployment.yaml", ValidText: validText, Load: Load}

func TestByteOrderMarkCRLFAndJSONRoundTripKeepTheContent(t *testing.T) {
	loader.CheckEncodings(t, `"peers":[]`)
}

func TestInvalidFileGivesAnInputErrorWithItsLine(t *testing.T) {
	loader.CheckRejection(t, "host: a,", "host: a, standby_hosts: [c],", `:5: component "route" has unknown standby host "c"`)
	loader.CheckRejection(t, "host: a,", "host: a, standby_hosts: [b, a],", `:5: component "route" lists host "a" twice`)
	loader.CheckRejection(t, "id: 2, ", "", ":6:")
	loader.CheckRejection(t, "10.0.0.2", "10.0.0", ":3: addresses")
	loader.CheckRejection(t, "name: b", "name: a", ":3: duplicate host name")
	loader.CheckRejection(t, "captured", "capture", `unknown field "capture"`)
	loader.CheckRejection(t, "[point]", "[signal]", `:5: component "route" has unknown peer "signal"`)
	loader.CheckRejection(t, "id: 2", "id: 1", ":6: id 1")
	loader.CheckRejection(t, "host: b", "host: c", `:6: component "point" has unknown host "c"`)
	loader.CheckRejection(t, "[80]", "[80, 80]", ":6: port 80")
}

// FuzzLoad checks that a deployment is either rejected as bad input or survives storage in a model.
func FuzzLoad(f *testing.F) {
	f.Add(validText)
	f.Fuzz(func(t *testing.T, text string) {
		if site, err := loader.LoadText(t, text); !input.IsError(err) {
			encoded, _ := json.Marshal(site)
			if err := json.Unmarshal(encoded, &Deployment{}); err != nil {
				t.Errorf("%s: %v", encoded, err)
			}
		}
	})
}
