package structure

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/input/inputtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

const sampleYAML = `handlers:
  - class: RouteManager
    trigger: SetRoute
    steps:
      - loop:
          max: 2
          steps:
            - call:
                to: Point
                message: MovePoint
                fanout: all
                timeout_ms: 0.5
                cases: [{when: timeout, steps: [{return: true}]}]
      - parallel: [[{choice: [[], [{send: {to: Point, message: Hidden}}]]}]]
      - reply: RouteSet
  - {class: Point, trigger: Hidden, steps: []}
  - {class: Point, trigger: "timer:scan", steps: []}
`

const sampleDOT = `// a comment
digraph "calls" {
  node [shape=record];
  n1 [label="{RouteManager::onSetRoute(int)}"];
  n2 [label="RouteManager::validate"];
  subgraph cluster_rpc { stub -> stub -> "(*site.Point).MovePoint" }
  n1 -> n2 -> {stub log};
  recorder
}`

func loadText(t testing.TB, name, text string) (*Structure, error) {
	return Load(inputtest.WriteFile(t, name, text), Names{
		Classes: map[string]bool{"RouteManager": true, "Point": true, "Recorder": true, "Signal": true},
		Types: map[string]wire.Type{
			"SetRoute":  {Kind: wire.KindCall},
			"MovePoint": {Kind: wire.KindCall},
			"RouteSet":  {Kind: wire.KindReply},
		},
		IsDescribed: map[string]bool{"SetRoute": true, "MovePoint": true, "RouteSet": true},
	})
}

func TestLoadYAML(t *testing.T) {
	result, err := loadText(t, "s.yaml", sampleYAML)
	if err != nil {
		t.Fatal(err)
	}
	expected := model.Step{Operation: model.Loop, MaxIterations: 2, Branches: [][]model.Step{{{
		Operation: model.Call, To: "Point", Message: "MovePoint", FanoutAll: true, Timeout: 500_000,
		Cases: []model.Case{{When: model.TimeoutOutcome, Steps: []model.Step{{Operation: model.Return}}}},
	}}}}
	if actual := result.Rules[0].Steps[0]; !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
	if expected := []wire.Type{
		{Name: "Hidden", Kind: wire.KindEvent},
		{Name: "timer:scan", Kind: wire.KindTimer},
	}; !reflect.DeepEqual(result.Types, expected) {
		t.Errorf("added types are %+v, expected %+v", result.Types, expected)
	}
}

func TestErrorsNameTheLine(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"class: RouteManager", "class: Router", `s.yaml:2: class "Router"`},
		{"to: Point", "to: Pint", `s.yaml:9: class "Pint"`},
		{"MovePoint", "Move", `s.yaml:10: message type "Move"`},
		{"MovePoint", "RouteSet", `s.yaml:10: "RouteSet" is a reply`},
		{"fanout: all", "fanout: some", `s.yaml:11: fanout "some"`},
		{"timeout_ms", "timeout", `:12: unknown field "timeout"`},
		{"0.5", "-1", "s.yaml:12: timeout_ms -1"},
		{"max: 2", "max: 0", "s.yaml:5: loop max 0"},
		{"reply: RouteSet", "{reply: RouteSet, return: true}", "s.yaml:15: a step needs exactly one"},
		{`"timer:scan"`, "Hidden", `s.yaml:17: handler "Point/Hidden" is defined twice`},
		{`scan", steps: []`, `scan", steps: [{reply: RouteSet}]`, `s.yaml:17: "timer:scan" is a timer`},
	} {
		_, err := loadText(t, "s.yaml", strings.Replace(sampleYAML, test.old, test.replacement, 1))
		if !input.IsError(err) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got %v, expected an input error with %q", err, test.expected)
		}
	}
}

func TestNestedAliasesAreRefused(t *testing.T) {
	text := "handlers:\n  - class: Point\n    trigger: MovePoint\n    steps:\n      - &s0 {return: true}\n"
	for level := range 40 {
		text += fmt.Sprintf("      - &s%d {choice: [[*s%d], [*s%d]]}\n", level+1, level, level)
	}
	if _, err := loadText(t, "s.yaml", text); !input.IsError(err) {
		t.Errorf("got %v, expected an input error", err)
	}
}

func TestLoadDOT(t *testing.T) {
	result, err := loadText(t, "CALLS.DOT", "\ufeff"+strings.ReplaceAll(sampleDOT, "\n", "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	graph := result.Graph
	if expected := []Edge{{Node{"RouteManager", "SetRoute"}, Node{"Point", "MovePoint"}}}; !reflect.DeepEqual(graph.Edges, expected) {
		t.Errorf("edges are %v, expected %v", graph.Edges, expected)
	}
	for class, expected := range map[string]bool{"Point": true, "Recorder": false, "Signal": true} {
		if actual := graph.Allows("RouteManager", "SetRoute", class, "MovePoint"); actual != expected {
			t.Errorf("Allows(%s) is %t, expected %t", class, actual, expected)
		}
	}
	for text, expected := range map[string]string{
		"digraph {\n a -> \n}": "3:1", "graph { a -- b }": "undirected", "digraph { a -> b }": "names a class",
		"digraph " + strings.Repeat("{", 200) + strings.Repeat("}", 200): "limit",
	} {
		if _, err := loadText(t, "g.dot", text); !input.IsError(err) || !strings.Contains(err.Error(), expected) {
			t.Errorf("got %v, expected an input error with %q", err, expected)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(sampleYAML)
	f.Add(sampleDOT)
	f.Fuzz(func(t *testing.T, text string) {
		for _, name := range []string{"s.yaml", "g.dot"} {
			if _, err := loadText(t, name, text); err != nil && !input.IsError(err) {
				t.Errorf("%s: %v is not an input error", name, err)
			}
		}
	})
}

func TestHiddenRepliesThatOnlyTheStructureNames(t *testing.T) {
	loaded, err := Load(inputtest.WriteFile(t, "s.yaml", `handlers:
  - class: A
    trigger: Set
    steps: [{call: {to: A, message: Reserve, cases: [{when: Held, steps: [{reply: Refused}]}, {when: Queued, steps: []}]}}]
  - class: A
    trigger: Reserve
    steps:
      - choice:
          - [{reply: {message: Held, fields: {reason: Locked}}}]
          - [{reply: Queued}]
          - [{reply: BreakerOpen}, {return: true}]
          - [{reply: {message: Cached, failure: false}}, {return: true}]
          - [{reply: Reserved}]
`), Names{Classes: map[string]bool{"A": true}, IsDescribed: map[string]bool{"Set": true, "Refused": true}, Types: map[string]wire.Type{
		"Set":      {Kind: wire.KindCall},
		"Reserve":  {Kind: wire.KindCall},
		"Reserved": {Kind: wire.KindReply},
		"Refused": {
			Kind:    wire.KindReply,
			Failure: true,
			Fields:  []wire.Field{{Name: "reason", ValueNames: map[uint64]string{3: "Locked"}}},
		},
	}})
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, added := range loaded.Types {
		actual = append(actual, fmt.Sprintf("%s %t %d", added.Name, added.Failure, len(added.Fields)))
	}
	if expected := []string{"Held true 1", "Queued false 0", "BreakerOpen true 0", "Cached false 0"}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the added types are %q, expected %q", actual, expected)
	}
}
