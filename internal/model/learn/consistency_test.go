package learn_test

import (
	"fmt"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
)

func TestBuildReportsInputsThatDisagree(t *testing.T) {
	f := &fixture{}
	f.startActivation(1)
	f.addCall("a1", 100, 500, "Ok")
	f.addReply("Done", 600)
	for _, test := range []struct{ old, replacement, structure, expectedError, expectedWarning string }{
		{"class: M,", "class: M, peers: [a1],", "", "", ""},
		{"class: M,", "class: M, peers: [],", "", "", "m1 has no peer of class A"},
		{"class: M,", "class: M, peers: [a1, b1],", "", "", "get no rules (1): B"},
		{"class: A,", "class: a,", "", `class "a", which is in neither the profile nor the structure; they have "A"`, ""},
		{"class: C,", "class: x,", "", "", ""}, // X only sends, so it needs no rules
		{"id: 2,", "id: 70000,", "", "id 70000", ""},
		{"", "", "digraph { M -> handle }", "", "constrains nothing: its nodes name 1 of the 2"},
		{"", "", "digraph { {M A} -> dispatch -> {M A} }", "", "constrains nothing: each of its 2 classes"},
		{"", "", "digraph { M -> A }", "", ""},
	} {
		files := f.writeInputs(t, "")
		writeFile(t, files.Deployment, strings.Replace(fixtureDeployment, test.old, test.replacement, 1))
		if test.structure != "" {
			files.Structure = files.Protocol + ".dot"
			writeFile(t, files.Structure, test.structure)
		}
		_, warnings, err := learn.BuildFromFiles(files, model.Parameters{})
		if input.IsError(err) != (test.expectedError != "") || !strings.Contains(fmt.Sprint(err), test.expectedError) {
			t.Errorf("%q: the error is %v, expected %q", test.replacement, err, test.expectedError)
		}
		text := strings.Join(warnings, "\n")
		if (text == "") != (test.expectedWarning == "") || !strings.Contains(text, test.expectedWarning) {
			t.Errorf("%q%s: warnings are %q, expected %q", test.replacement, test.structure, text, test.expectedWarning)
		}
	}
}

// The connection closes after 3 ms, and the callee works on for 20 ms.
func TestAbortCanPrecedeTheEndOfTheCallee(t *testing.T) {
	f := &fixture{}
	for range 3 {
		f.startActivation(1)
		f.addMessage(f.addMessage(f.trigger, "call", "Ask", "m1", "a1", 100, nil), "event", "Note", "a1", "b1", 20_000, nil)
		f.addReply("Refused", 3100)
	}
	result, warnings := buildModel(t, f.writeInputs(t,
		`[{call: {to: A, message: Ask, timeout_ms: 50}}, {choice: [[{reply: Refused}], [{reply: Done}]]}]`))
	aborted := findStep(t, result.FindRule("M", "Start"), 1).FindOutcome(model.AbortedOutcome)
	if aborted == nil || aborted.Count != 3 || strings.Contains(strings.Join(warnings, "\n"), "M/Start") {
		t.Errorf("the aborted outcome is %+v with warnings %q, expected 3 aborts in the static handler", aborted, warnings)
	}
}

func TestAbortTakesTheTimeoutCase(t *testing.T) {
	f := &fixture{}
	for range 3 {
		f.startActivation(1)
		f.addMessage(f.trigger, "call", "Ask", "m1", "a1", 100, nil)
		f.addReply("Refused", 3100)
	}
	result, warnings := buildModel(t, f.writeInputs(t, `[{call: {to: A, message: Ask, timeout_ms: 50, cases: [{when: timeout, steps: [
		{reply: {message: Refused, fields: {reason: [8, 7]}}}, {return: true}]}]}}, {reply: Done}]`))
	call := findStep(t, result.FindRule("M", "Start"), 1)
	aborted := call.FindOutcome(model.AbortedOutcome)
	branch := call.FindCase(model.AbortedOutcome)
	if aborted == nil || branch == nil || len(warnings) > 0 {
		t.Fatalf("the call is %+v with warnings %q, expected an aborted outcome with a case", call, warnings)
	}
	if aborted.Delay[model.HistogramBin(2_950_000)] != 3 || branch.Steps[0].Delay[model.HistogramBin(50_000)] != 3 {
		t.Errorf("the delays are %v and %v, expected 2950 µs to the abort and 50 µs to the reply", aborted.Delay, branch.Steps[0].Delay)
	}
	if stated := fmt.Sprint(branch.Steps[0].FindBinding("reason").Stated); stated != "[7 8]" {
		t.Errorf("the stated reasons are %s, expected [7 8]", stated)
	}
}

func TestStartGapsHaveASign(t *testing.T) {
	f := &fixture{}
	for _, gap := range []int{30, 30, -20} {
		f.startActivation(1)
		f.addCall("a1", 100, 500, "Ok")
		f.addCall("b1", 100+gap, 500, "Ok")
		f.addReply("Done", 600)
	}
	gaps := f.learnRule(t, "[{parallel: [["+askA+"], ["+askB+"]]}, {reply: Done}]").Steps[0].StartGaps
	if len(gaps) != 2 || gaps[1].Positive[model.HistogramBin(30_000)] != 2 || gaps[1].Negative[model.HistogramBin(20_000)] != 1 {
		t.Errorf("the gaps are %v, expected 30 µs twice and -20 µs once", gaps)
	}
}

func TestDeclaredResourceIsReplayed(t *testing.T) {
	f := &fixture{}
	for _, route := range []int{1, -1, -2} { // a negative route is refused
		f.startActivation(max(route, -route))
		f.addReply(map[bool]string{true: "Done", false: "Refused"}[route > 0], 100, fields{"reason": 4})
	}
	files := f.writeInputs(t, "[]")
	writeFile(t, files.Structure, `resources: [{name: routes, kind: lock, class: M, key: route, acquire: [Start],
    conflict: [{message: Start, outcome: Refused, fields: {reason: 4}}]}]`)
	result, _ := buildModel(t, files)
	if len(result.Resources) != 1 || result.Resources[0].ConflictCount != 2 || result.Resources[0].ExplainedCount != 1 {
		t.Errorf("resources are %+v, expected one that explains 1 of 2 conflicts", result.Resources)
	}
	writeFile(t, files.Structure,
		`resources: [{name: routes, kind: lock, class: M, key: route, acquire: [Start], opposing: [[2, 1], [1, 1]],
    expiry_ms: 60000, conflict: [{message: Start, outcome: Refused}]}]`)
	result, _ = buildModel(t, files)
	if lock := result.Resources[0]; lock.ExplainedCount != 2 || lock.Expiry != 60e9 {
		t.Errorf("the lock is %+v, expected an expiry of a minute and that route 1 explains both conflicts", lock)
	}
}

// BenchmarkOptionalCalls builds a handler of nearly model.MaxRuleSteps steps.
func BenchmarkOptionalCalls(b *testing.B) {
	f := &fixture{}
	for route := range 200 {
		f.startActivation(route)
		f.addReply("Done", 600)
	}
	files := f.writeInputs(b, "["+strings.Repeat("{choice: [[], ["+askA+"]]}, ", model.MaxRuleSteps/2-1)+"{reply: Done}]")
	for b.Loop() {
		_, _, err := learn.BuildFromFiles(files, model.Parameters{})
		testutil.NoError(b, err)
	}
}

func TestDeclaredTraceFieldGetsAVariable(t *testing.T) {
	f := &fixture{}
	f.startActivation(1)
	f.addEvent("b1", 100)
	f.addReply("Done", 600)
	files := f.writeInputs(t, "[]")
	writeFile(t, files.Structure, "trace_fields: [topic]")
	result, _ := buildModel(t, files)
	if fields := result.FindRule("B", "Note").TriggerFields; len(fields) != 1 || fields[0].Variable >= 0 {
		t.Errorf("the bindings of Note are %+v, expected a trace-wide variable", fields)
	}
}
