package learn_test

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/learntest"
)

const askA, askB = "{call: {to: A, message: Ask}}", "{call: {to: B, message: Ask}}"

var controlFlowTests = []struct {
	name, staticSteps, expected string
	run                         func(f *fixture, random *rand.Rand)
}{
	{"independent optional steps", "", "choice[][AskA] choice[][NoteB] Done NoteC", func(f *fixture, random *rand.Rand) {
		if random.IntN(2) == 0 {
			f.addCall("a1", 100, 500, "Ok")
		}
		if random.IntN(2) == 0 {
			f.addEvent("b1", 600)
		}
		f.addReply("Done", 700)
		f.addEvent("c1", 800)
	}},
	{"alternatives", "", "choice[AskB][AskA] Done", func(f *fixture, _ *rand.Rand) {
		f.addCall([]string{"a1", "b1"}[f.startTime/1_000_000%2], 100, 500, "Ok")
		f.addReply("Done", 700)
	}},
	{"early return and timeout", "", "AskA20{Error: Refused return}{timeout: NoteC Refused return} AskB Done",
		func(f *fixture, random *rand.Rand) {
			switch random.IntN(20) {
			case 0:
				f.addCall("a1", 100, 500, "Error")
				f.addReply("Refused", 600)
			case 1:
				f.addCall("a1", 100, 35_000, "Ok")
				f.addEvent("c1", 20_300)
				f.addReply("Refused", 20_400)
			default:
				f.addCall("a1", 100, 500, "Ok")
				f.addCall("b1", 600, 900, "Ok")
				f.addReply("Done", 1000)
			}
		}},
	{"retry", "", "loop3[AskA] choice[][Refused return] Done", func(f *fixture, random *rand.Rand) {
		for time := 0; time < 3000; time += 1000 {
			if random.IntN(2) == 0 {
				f.addCall("a1", time+100, time+900, "Ok")
				f.addReply("Done", time+1000)
				return
			}
			f.addCall("a1", time+100, time+900, "Error")
		}
		f.addReply("Refused", 3000)
	}},
	{"multi-step parallel branches and fanout", "", "parallel[AskA AskB][AskC*] Done", func(f *fixture, random *rand.Rand) {
		middle := 500 + random.IntN(2000)
		f.addCall("a1", 100, middle, "Ok")
		f.addCall("b1", middle+100, 3000, "Ok")
		f.addCall("c1", 150, 1500, "Ok")
		f.addCall("c2", 151, 1400, "Ok")
		f.addReply("Done", 3100)
	}},
	{"loop around a parallel step", "", "loop2[parallel[AskA][AskB] NoteC] Done", func(f *fixture, random *rand.Rand) {
		for iteration := range 1 + random.IntN(2) {
			f.addCall("a1", iteration*1000+100, iteration*1000+700, "Ok")
			f.addCall("b1", iteration*1000+150, iteration*1000+800, "Ok")
			f.addEvent("c1", iteration*1000+900)
		}
		f.addReply("Done", 2000)
	}},
	{"loop within a parallel step", "", "parallel[loop2[AskA]][AskB] Done", func(f *fixture, random *rand.Rand) {
		for iteration := range 1 + random.IntN(2) {
			f.addCall("a1", iteration*1000+100, iteration*1000+900, "Ok")
		}
		f.addCall("b1", 150, 800, "Ok")
		f.addReply("Done", 2000)
	}},
	{"one message at two steps", "", "NoteC* AskA NoteC Done", func(f *fixture, _ *rand.Rand) {
		f.addEvent("c1", 100)
		f.addEvent("c2", 101)
		f.addCall("a1", 200, 900, "Ok")
		f.addEvent("c2", 1000)
		f.addReply("Done", 1100)
	}},
	{"parallel event that is always first", "", "parallel[NoteC][AskA] Done", func(f *fixture, random *rand.Rand) {
		f.addEvent("c1", 100+random.IntN(200))
		f.addCall("a1", 400+random.IntN(200), 900, "Ok")
		f.addReply("Done", 1000)
	}},
	{"static handler without a step", "[" + askA + ", {reply: Done}]", "AskA choice[][NoteC] Done", func(f *fixture, random *rand.Rand) {
		f.addCall("a1", 100, 500, "Ok")
		if random.IntN(10) == 0 {
			f.addEvent("c1", 600)
		}
		f.addReply("Done", 700)
	}},
	{"static handler without a timeout", "[" + askA + ", {reply: Done}]", "AskA5 Done", func(f *fixture, random *rand.Rand) {
		end := 500 + 9000*(random.IntN(10)/9)
		f.addCall("a1", 100, end, "Ok")
		f.addReply("Done", min(end, 5100)+100)
	}},
	{
		"static handler with too short a timeout",
		"[{call: {to: A, message: Ask, timeout_ms: 2, cases: [{when: timeout, steps: [{reply: Refused}, {return: " +
			"true}]}]}}, {reply: Done}]",
		"AskA16{timeout: Refused return} Done",
		func(f *fixture, _ *rand.Rand) {
			f.addCall("a1", 100, 8100, "Ok")
			f.addReply("Done", 8200)
		},
	},
	{"obsolete static handler", "[{reply: Done}]", "AskA AskB Done", func(f *fixture, _ *rand.Rand) {
		f.addCall("a1", 100, 500, "Ok")
		f.addCall("b1", 600, 900, "Ok")
		f.addReply("Done", 1000)
	}},
}

func TestOnlyAFailureThatIsNotRepeatedCountsAsTolerated(t *testing.T) {
	const steps = `[{parallel: [[{loop: {max: 2, steps: [{call: {to: A, message: Ask, timeout_ms: 5}}]}}], [{call: {to: B, message: Ask}}]]}, {reply: Done}]`
	var f fixture
	for route := range 30 {
		f.startActivation(route)
		if route%3 == 0 {
			f.addCall("a1", 100, 9000, "Ok") // it times out, and its reply follows the retry
			f.addCall("a1", 5200, 6000, "Ok")
		} else {
			f.addCall("a1", 100, 2000, "Ok")
		}
		f.addCall("b1", 150, 1000, []string{"Ok", "Error", "Ok"}[route%3])
		f.addReply("Done", 6200)
	}
	rule := f.learnRule(t, steps)
	retried, ignored := findStep(t, rule, 1).FindOutcome(model.TimeoutOutcome), findStep(t, rule, 2).FindOutcome("Error")
	if retried.Count != 10 || retried.SoleCount != 0 || ignored.SoleCount != 10 || ignored.ToleratedCount != 10 {
		t.Errorf("the outcomes are %+v and %+v, expected 10 of each, and only the second as tolerated", retried, ignored)
	}
}

func TestControlFlow(t *testing.T) {
	for _, test := range controlFlowTests {
		t.Run(test.name, func(t *testing.T) {
			f := &fixture{}
			random := rand.New(rand.NewPCG(1, 2))
			for range 200 {
				f.startActivation(1)
				test.run(f, random)
			}
			rule := f.learnRule(t, test.staticSteps)
			if actual := learntest.FormatSteps(rule.Steps); actual != test.expected || rule.Count != 200 {
				t.Errorf("got %q from %d activations, expected %q from 200", actual, rule.Count, test.expected)
			}
		})
	}
}

func TestLateReplyAndTruncation(t *testing.T) {
	f := &fixture{}
	f.startActivation(1)
	f.addCall("a1", 100, 9000, "Ok")
	f.addReply("Refused", 5400)
	f.startActivation(1)
	f.addMessage(f.trigger, "call", "Ask", "m1", "a1", 100, nil)
	rule := f.learnRule(t, "[{call: {to: A, message: Ask, timeout_ms: 5}}, {choice: [[{reply: Done}], [{reply: Refused}]]}]")
	call := findStep(t, rule, 1)
	if call.Count != 2 || call.FindOutcome(model.TimeoutOutcome).Count != 1 || call.FindOutcome("Ok").Count != 0 {
		t.Errorf("got %+v, expected two calls and one outcome, a timeout", call)
	}
	expected := []model.Decision{{Failed: true, Previous: model.TimeoutOutcome, Counts: []int{0, 1}}}
	if !reflect.DeepEqual(rule.Steps[1].Decisions, expected) {
		t.Errorf("decisions are %+v, expected %+v", rule.Steps[1].Decisions, expected)
	}
	if delay := findStep(t, rule, 3).Delay; delay[model.HistogramBin(300_000)] != 1 {
		t.Errorf("delay is %v, expected 300 µs from the timeout", delay)
	}
}

func TestTimingSelectsAmongParses(t *testing.T) {
	f := &fixture{}
	for range 20 {
		f.startActivation(1)
		f.addCall("a1", 100, 1000, "Error")
		f.addCall("a2", 110, 5000, "Ok")
		f.addEvent("c1", 5100)
		f.addReply("Done", 5200)
	}
	rule := f.learnRule(t, "[{parallel: [["+askA+", {send: {to: C, message: Note}}], ["+askA+"]]}, {reply: Done}]")
	if count := findStep(t, rule, 1).FindOutcome("Ok").Count; count != 20 {
		t.Errorf("the call before the event has %d slow replies, expected 20", count)
	}
}

func TestUnprofiledPaths(t *testing.T) {
	f := &fixture{}
	f.startActivation(1)
	f.addCall("a1", 100, 500, "Ok")
	f.addReply("Done", 600)
	result, warnings := buildModel(t, f.writeInputs(t, "["+askA+", {choice: [[], ["+askB+"]]}, {reply: Done}]"))
	if actual := learntest.FormatSteps(result.FindRule("B", "Ask").Steps); actual != "choice[][Error return] Ok" || len(warnings) != 1 {
		t.Errorf("B/Ask is %q with warnings %q, expected both replies and one warning", actual, warnings)
	}
	if findStep(t, result.FindRule("M", "Start"), 1).FindOutcome("Error") == nil {
		t.Error("the call to the mined A/Ask has no failure outcome")
	}

	files := f.writeInputs(t, "")
	writeFile(t, files.Deployment,
		strings.Replace(fixtureDeployment, "class: M,", "class: M, peers: [a1, a2],", 1)+"  - {id: 5, name: a2, class: A, host: h}\n")
	result, _ = buildModel(t, files)
	if actual := learntest.FormatSteps(result.FindRule("M", "Start").Steps); actual != "choice[AskA][AskA*] Done" {
		t.Errorf("got %q, expected a choice between one and all production peers", actual)
	}
}

func TestCallGraphAddsEdgesUnlessItLacksAProfiledOne(t *testing.T) {
	f := &fixture{}
	f.startActivation(1)
	f.addCall("a1", 100, 500, "Ok")
	f.addEvent("c1", 550)
	f.addReply("Done", 600)
	for graph, expected := range map[string]string{
		`digraph { "M.Start" -> {"A.Ask" "B.Note" "C.Note"} }`: "ACB",
		`digraph { "M.Start" -> {"A.Ask" "B.Note"}; C }`:       "AC",
		`digraph { "M.Start" -> "http.Post"; A; C }`:           "AC",
	} {
		files := f.writeInputs(t, "")
		files.Structure = files.Protocol + ".dot"
		writeFile(t, files.Structure, graph)
		result, warnings := buildModel(t, files)
		receivers := ""
		for step := range model.WalkSteps(result.FindRule("M", "Start").Steps) {
			receivers += step.To
		}
		if isIgnored := strings.Contains(strings.Join(warnings, "\n"), "graph is ignored"); receivers != expected || isIgnored != (expected == "AC") {
			t.Errorf("%s: M/Start sends to %q with warnings %q, expected %q", graph, receivers, warnings, expected)
		}
	}
}

// FuzzMining decodes bytes into arbitrary activations. Mining must end with a valid model.
func FuzzMining(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for size := 10; size < 400; size *= 3 {
		data := make([]byte, size)
		_, _ = random.Read(data)
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		source, time := &fixture{}, 0
		source.startActivation(0)
		for _, code := range data[:min(len(data), 400)] {
			time += 300
			receiver, variant := []string{"a1", "a2", "b1", "c1"}[code>>3&3], int(code>>5)
			switch code & 7 {
			case 0, 1:
				source.addReply([]string{"Done", "Refused"}[variant&1], time)
				if variant > 0 {
					source.startActivation(variant)
					time = 0
				}
			case 2, 3:
				source.addEvent(receiver, time, fields{"topic": variant})
			default:
				source.addCall(receiver, time, time+10+variant*variant*30, []string{"Ok", "Error"}[code&7/7], fields{"item": variant})
			}
		}
		if rule := source.learnRule(t, ""); rule == nil {
			t.Error("M/Start has no rule")
		}
	})
}
