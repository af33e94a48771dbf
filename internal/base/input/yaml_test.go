package input_test

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/input/inputtest"
)

type item struct {
	ID uint16 `json:"id" input:"required"`
}

type document struct {
	Name     string            `json:"name,omitempty"`
	Offset   int               `json:"offset,omitempty"`
	Timeout  float64           `json:"timeout,omitempty"`
	Captured *bool             `json:"captured,omitempty"`
	Address  netip.Addr        `json:"address,omitzero"`
	Values   map[string]string `json:"values,omitempty"`
	Items    []item            `json:"items,omitzero"`
	Children []document        `json:"children,omitempty"`
}

func readDocument(t testing.TB, text string) (string, error) {
	var target document
	_, err := input.ReadYAML(inputtest.WriteFile(t, "f.yaml", text), &target)
	encoded, _ := json.Marshal(target)
	return string(encoded), err
}

var validDocuments = map[string]string{
	"offset: 014":                        `{"offset":14}`,
	"offset: -018":                       `{"offset":-18}`,
	"offset: 0x1F":                       `{"offset":31}`,
	"offset: 0o17":                       `{"offset":15}`,
	"offset: 1_000":                      `{"offset":1000}`,
	`offset: "7"`:                        `{"offset":7}`,
	"offset: 000":                        `{}`,
	"timeout: 050.5":                     `{"timeout":50.5}`,
	"name: 001":                          `{"name":"001"}`,
	"name: 1.10":                         `{"name":"1.10"}`,
	"name: no":                           `{"name":"no"}`,
	"name: 2027-01-08":                   `{"name":"2027-01-08"}`,
	"{name: timer:Poll}":                 `{"name":"timer:Poll"}`,
	"captured: no":                       `{"captured":false}`,
	"captured: TRUE":                     `{"captured":true}`,
	"captured:":                          `{}`,
	"address: ::1":                       `{"address":"::1"}`,
	"values: {010: On, 0x2: 1e3}":        `{"values":{"010":"On","0x2":"1e3"}}`,
	"items: []":                          `{"items":[]}`,
	"items: [{id: 0100}]":                `{"items":[{"id":100}]}`,
	"%YAML 1.2\n---\nname: a\n...\n":     `{"name":"a"}`,
	"---\n# empty\n---\nname: a\n---\n":  `{"name":"a"}`,
	"\ufeffname: a\r\n\r\noffset: 1\r\n": `{"name":"a","offset":1}`,
	"{\n\t\"name\": \"a\\/b\"\n}":        `{"name":"a/b"}`,
	"children: [&base {name: a, offset: 1}, {<<: *base, offset: 2}]": `{"children":[{"name":"a","offset":1},{"name":"a","offset":2}]}`,
}

func TestScalarsAreReadAsTyped(t *testing.T) {
	for text, expected := range validDocuments {
		if actual, err := readDocument(t, text); err != nil || actual != expected {
			t.Errorf("%q gives %s with error %v, expected %s", text, actual, err, expected)
		}
	}
}

func TestInvalidDocumentsNameTheirLine(t *testing.T) {
	expansion := "children:\n- &a0 {name: a}\n"
	for level := 1; level < 12; level++ {
		expansion += fmt.Sprintf("- &a%d {children: [%s]}\n", level, strings.Repeat(fmt.Sprintf("*a%d, ", level-1), 9))
	}
	for _, test := range []struct{ text, expected string }{
		{"name: a\n---\nname: b", "f.yaml:2: a second YAML document"},
		{"\noffset: 100.7", `f.yaml:2: offset: value "100.7": expected an integer`},
		{"offset: 1__0", "expected an integer"},
		{"offset: 99999999999999999999", "expected a signed integer of 64 bits"},
		{"timeout: nan", "expected a number"},
		{"items: [{id: 70000}]", "expected an integer in [0, 65535]"},
		{"items:\n- {id: 1}\n- {}", "f.yaml:3: items: the key id is absent"},
		{"items: [{id: }]", "the key id is absent"},
		{"captured: maybe", "expected true or false"},
		{"address: 10.0.0", `f.yaml:1: address: value "10.0.0"`},
		{"name: [a]", "name: found a list, expected a single value"},
		{"items: {id: 1}", "items: found a mapping, expected a list"},
		{"nmae: a", `unknown field "nmae"; expected one of name, offset`},
		{"name: a\nname: b", `f.yaml:2: key "name" is already defined at line 1`},
		{"name: !include other.yaml", `tag "!include"`},
		{"name: a\nitems: [\n", "invalid YAML"},
		{"name: a\n\"\\e[2J\": 1", `unknown field "\x1b[2J"`},
		{"name: a\nitems: [\x1b[2J", "f.yaml:2: yaml: control characters"},
		{"items: " + strings.Repeat("[", 200_000) + strings.Repeat("]", 200_000), "depth"},
		{strings.Repeat("{children: [", 200) + strings.Repeat("]}", 200), "nesting exceeds the limit"},
		{"&a {children: [*a]}", "nesting exceeds the limit"},
		{"&a {<<: *a}", "nesting exceeds the limit"},
		{expansion, "aliases expand"},
	} {
		_, err := readDocument(t, test.text)
		if !input.IsError(err) || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "\x1b") {
			t.Errorf("%.60q gives the error %.200q, expected %q", test.text, err, test.expected)
		}
	}
}

func TestLocateFindsTheNearestNode(t *testing.T) {
	text := []byte("name: a\nitems:\n  - id: 1\n  - name: b\n    id: 2\n")
	for path, expected := range map[string]int{"$": 1, "$.items[1].id": 5, "$.items[1].absent.id": 4, "$.items[9]": 3, "$.absent": 1} {
		if actual := input.Locate(text, path); actual != expected {
			t.Errorf("%s is at line %d, expected %d", path, actual, expected)
		}
	}
}

func FuzzReadYAML(f *testing.F) {
	for text := range validDocuments {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := readDocument(t, text); err != nil && !input.IsError(err) {
			t.Errorf("%v is not an input error", err)
		}
		if line := input.Locate([]byte(text), "$.children[0].name"); line < 1 {
			t.Errorf("Locate returns line %d", line)
		}
	})
}
