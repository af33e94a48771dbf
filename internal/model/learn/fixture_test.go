package learn_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
)

const fixtureProtocol = `protocols:
  - name: bus
    codec: binary
    transport: tcp
    ports: ["7000"]
    byte_order: big
    magic: {offset: 0, hex: "4b4d"}
    header_size: 16
    header: {length: {offset: 2, size: 2}, type: {offset: 4, size: 2}, source: {offset: 6, size: 2},
      destination: {offset: 8, size: 2}, call_id: {offset: 12, size: 4}}
    messages:
      - {id: 1, name: Start, kind: call, fields: [{name: route, offset: 16, size: 4}]}
      - {id: 2, name: Done, kind: reply}
      - {id: 3, name: Refused, kind: reply, failure: true, fields: [{name: reason, offset: 16, size: 4}]}
      - {id: 4, name: Ask, kind: call, fields: [{name: item, offset: 16, size: 4}]}
      - {id: 5, name: Ok, kind: reply}
      - {id: 6, name: Error, kind: reply, failure: true, fields: [{name: reason, offset: 16, size: 4}]}
      - {id: 7, name: Note, kind: event, fields: [{name: topic, offset: 16, size: 4}]}
`

const fixtureDeployment = `hosts: [{name: h, addresses: ["192.0.2.1"]}]
components:
  - {id: 1, name: m1, class: M, host: h}
  - {id: 2, name: a1, class: A, host: h}
  - {id: 3, name: b1, class: B, host: h}
  - {id: 4, name: c1, class: C, host: h}
`

type fields map[string]int

// fixture writes a profile of activations of M/Start. The class of a component is its first letter, and
// times are microseconds from the start of the activation.
type fixture struct {
	lines     []string
	trigger   any
	startTime int
}

func (f *fixture) addMessage(parent any, kind, name, from, to string, time int, values fields) string {
	id := fmt.Sprint("m", len(f.lines))
	nanoseconds := (f.startTime + time) * 1000
	line, _ := json.Marshal(map[string]any{
		"id":         id,
		"parent":     parent,
		"kind":       kind,
		"type":       name,
		"send_ns":    nanoseconds,
		"receive_ns": nanoseconds,
		"fields":     values,
		"from":       from,
		"from_class": strings.ToUpper(from[:1]),
		"from_host":  "lab",
		"to":         to,
		"to_class":   strings.ToUpper(to[:1]),
		"to_host":    "lab",
	})
	f.lines = append(f.lines, string(line))
	return id
}

func (f *fixture) startActivation(route int) {
	f.startTime += 1_000_000
	f.trigger = f.addMessage(nil, "call", "Start", "x1", "m1", 0, fields{"route": route})
}

func (f *fixture) addCall(to string, start, end int, reply string, values ...fields) {
	values = append(values, nil, nil)
	f.addMessage(f.addMessage(f.trigger, "call", "Ask", "m1", to, start, values[0]), "reply", reply, to, "m1", end, values[1])
}

func (f *fixture) addEvent(to string, time int, values ...fields) {
	f.addMessage(f.trigger, "event", "Note", "m1", to, time, append(values, nil)[0])
}

func (f *fixture) addReply(name string, time int, values ...fields) {
	f.addMessage(f.trigger, "reply", name, "m1", "x1", time, append(values, nil)[0])
}

func writeFile(t testing.TB, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
}

// writeInputs writes the fixture with staticSteps, if not empty, as the handler of M/Start.
func (f *fixture) writeInputs(t testing.TB, staticSteps string) learn.Files {
	files := listFiles(t.TempDir())
	writeFile(t, files.Protocol, fixtureProtocol)
	writeFile(t, files.Deployment, fixtureDeployment)
	writeFile(t, files.Profiles[0], strings.Join(f.lines, "\n"))
	writeFile(t, files.Structure, "handlers: [{class: M, trigger: Start, steps: "+staticSteps+"}]")
	if staticSteps == "" {
		files.Structure = ""
	}
	return files
}

func (f *fixture) learnRule(t testing.TB, staticSteps string) *model.Rule {
	result, _ := buildModel(t, f.writeInputs(t, staticSteps))
	return result.FindRule("M", "Start")
}

func findStep(t testing.TB, rule *model.Rule, number int) *model.Step {
	t.Helper()
	for step := range model.WalkSteps(rule.Steps) {
		if step.Name == fmt.Sprint(rule.Name(), "/", number) {
			return step
		}
	}
	t.Fatalf("%s has no step %d", rule.Name(), number)
	return nil
}
