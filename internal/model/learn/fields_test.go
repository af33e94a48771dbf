package learn_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/model"
	"kilntrace/internal/sim/scenario"
)

// learnFields learns "call A(item); send B(topic); reply" from generated values.
func learnFields(t *testing.T, count int, generate func(random *rand.Rand) (route, item, topic int)) (route, item, topic model.Binding) {
	f := &fixture{}
	random := rand.New(rand.NewPCG(3, 4))
	for range count {
		route, item, topic := generate(random)
		f.startActivation(route)
		f.addCall("a1", 100, 500, "Ok", fields{"item": item})
		f.addEvent("b1", 600, fields{"topic": topic})
		f.addReply("Done", 700)
	}
	rule := f.learnRule(t, "["+askA+", {send: {to: B, message: Note}}, {reply: Done}]")
	getFirst := func(bindings []model.Binding) model.Binding { return append(bindings, model.Binding{})[0] }
	return getFirst(rule.TriggerFields), getFirst(rule.Steps[0].Fields), getFirst(rule.Steps[1].Fields)
}

func TestRenamedCopyAndLookup(t *testing.T) {
	route, item, topic := learnFields(t, 200, func(random *rand.Rand) (int, int, int) {
		route := random.IntN(20)
		return route, 100 + route/2, route
	})
	if route.Variable >= 0 || topic.Variable != route.Variable || topic.Matches != 200 || topic.Trials != 200 {
		t.Errorf("route is %+v and topic %+v, expected one trace-wide variable", route, topic)
	}
	if item.Key != route.Variable || len(item.Lookup) != 20 || item.Lookup[7] != 103 {
		t.Errorf("item is %+v, expected a lookup by route", item)
	}
}

func TestChanceRelationsAreRejected(t *testing.T) {
	drawHotValue := func(random *rand.Rand) int { return random.IntN(100) / 94 }
	for _, test := range []struct {
		name     string
		count    int
		generate func(*rand.Rand) (int, int, int)
	}{
		{"constants", 500, func(*rand.Rand) (int, int, int) { return 1, 1, 1 }},
		{"hot values", 500, func(r *rand.Rand) (int, int, int) { return drawHotValue(r), drawHotValue(r), drawHotValue(r) }},
		{"small sample", 3, func(r *rand.Rand) (int, int, int) {
			value := r.IntN(2)
			return value, value, value
		}},
	} {
		route, item, topic := learnFields(t, test.count, test.generate)
		if route.Variable|item.Variable|topic.Variable|item.Key|topic.Key != 0 {
			t.Errorf("%s: got %+v, %+v and %+v, expected no relation", test.name, route, item, topic)
		}
		if test.name == "constants" && !item.PerInstance {
			t.Errorf("got %+v, expected that the constant of a single instance does not carry over", item)
		}
	}
}

func TestFreshValueAndDestinationWithinAnIteration(t *testing.T) {
	f := &fixture{}
	random := rand.New(rand.NewPCG(5, 6))
	for range 100 {
		f.startActivation(0)
		for iteration := range 2 {
			value, receiver := 1+random.IntN(1000), []string{"a1", "a2", "a3"}[random.IntN(3)]
			f.addCall(receiver, iteration*1000+100, iteration*1000+500, "Ok", fields{"item": value})
			f.addEvent(receiver, iteration*1000+600, fields{"topic": value})
		}
		f.addReply("Done", 1700)
	}
	rule := f.learnRule(t, "[{loop: {max: 2, steps: ["+askA+", {send: {to: A, message: Note}}]}}, {reply: Done}]")
	call, event := findStep(t, rule, 1), findStep(t, rule, 2)
	for _, pair := range [][2]model.Binding{{call.Fields[0], event.Fields[0]}, {*call.Destination, *event.Destination}} {
		first, second := pair[0], pair[1]
		if first.Variable <= 0 || first.Variable != second.Variable || !first.Fresh || second.Fresh || second.Matches != 200 {
			t.Errorf("got %+v and %+v, expected a fresh local variable and its copy", first, second)
		}
	}
}

func TestEarliestFailurePropagates(t *testing.T) {
	f := &fixture{}
	random := rand.New(rand.NewPCG(7, 8))
	for range 30 {
		f.startActivation(0)
		order := random.Perm(3)
		for index, receiver := range []string{"a1", "a2", "b1"} {
			f.addCall(receiver, 100+index, 500+100*order[index], "Error", nil, fields{"reason": 10 + index})
		}
		f.addReply("Refused", 900, fields{"reason": 10 + slices.Index(order, 0)})
	}
	rule := f.learnRule(t,
		"[{parallel: [[{call: {to: A, message: Ask, fanout: all}}], ["+askB+
			"], [{choice: [[], [{call: {to: C, message: Ask}}]]}]]}, {reply: Refused}]")
	actual := findStep(t, rule, 4).Fields
	expected := []model.Binding{{Field: "reason", Variable: 1, Matches: 30, Trials: 30}}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the reply has %+v, expected %+v", actual, expected)
	}
	for number := 1; number <= 3; number++ {
		if actual := findStep(t, rule, number).FindOutcome("Error").Fields; len(actual) != 1 || actual[0].Variable != 1 {
			t.Errorf("the failure of call %d has %+v, expected variable 1", number, actual)
		}
	}
}

func TestModelIsIndependentOfLineOrder(t *testing.T) {
	files := simulateInputs(t, scenario.Options{Application: "random", HostCount: 12, Seed: 5, ProfileMessages: 5000})
	files.Structure = ""
	text, err := os.ReadFile(files.Profiles[0])
	if err != nil {
		t.Fatal(err)
	}
	original, _ := buildModel(t, files)
	expected, _ := original.Marshal()
	lines := strings.Split(string(text), "\n")
	random := rand.New(rand.NewPCG(9, 10))
	files.Profiles = append(files.Profiles, files.Profiles[0]+".2")
	for range 3 {
		random.Shuffle(len(lines), reflect.Swapper(lines))
		writeFile(t, files.Profiles[0], "\ufeff"+strings.Join(lines[:1000], "\r\n\r\n"))
		writeFile(t, files.Profiles[1], strings.Join(lines[1000:], "\n"))
		shuffled, _ := buildModel(t, files)
		if actual, _ := shuffled.Marshal(); !bytes.Equal(actual, expected) {
			t.Fatal("the model depends on the order, spelling or division of profile lines")
		}
	}
	if parsed, err := model.Parse(expected); err != nil || parsed.Version() != original.Version() {
		t.Errorf("a round trip changes the version; error %v", err)
	}
}

func TestValueBelowAFanoutToOnePeerIsNotTraceWide(t *testing.T) {
	f := &fixture{}
	for value := range 100 {
		f.startActivation(0)
		call := f.addMessage(f.trigger, "call", "Ask", "m1", "a1", 100, fields{"item": value})
		f.addMessage(call, "event", "Note", "a1", "b1", 200, fields{"topic": value})
		f.addMessage(call, "reply", "Ok", "a1", "m1", 300, nil)
	}
	result, _ := buildModel(t, f.writeInputs(t, "[{call: {to: A, message: Ask, fanout: all}}]"))
	if actual := result.FindRule("A", "Ask").TriggerFields; len(actual) != 1 || actual[0].Variable <= 0 {
		t.Errorf("got %+v, expected a local variable", actual)
	}
}
