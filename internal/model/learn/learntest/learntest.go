// Package learntest runs the data-driven tests of the learning packages.
//
// A test file holds cases, which blank lines separate. Each line of a case is a comment (#), its name (case:),
// the steps of the handler M/Start in the syntax of structure.yaml (steps:), a line of the expected output
// (expect:), or activations of the component m1:
//
//	20x Start(route=i%5) Ask>a1(item=r9)@100..500:Ok Note>b1@600+r50 Done@700
//
// The line above gives 20 activations, one second apart. The first word after the count is the trigger. A call
// has its send time, its end time and its outcome: a reply type, "none" (the profile shows no end), or
// "abandoned", "aborted" or "timedout". A word without a receiver is the reply; "@~" makes its time an upper bound.
// Times are microseconds after the trigger, and "|" adds an activation whose trigger has a time of its own.
// A number is a sum of constants, i (the repetition), i%N, and rN (random below N, fixed within a repetition).
// The class of a component is its first letter. Error and Refused are failures.
package learntest

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kilntrace/internal/base/input/inputtest"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/learn/structure"
	"kilntrace/internal/model/wire"
)

// Case is the input of one test.
type Case struct {
	Rule     *model.Rule        // M/Start; mined, and without steps, unless the case has some
	Triggers []*profile.Message // of m1
	Messages []*profile.Message // as profile.Profile.Messages
	Types    map[string]*wire.Type

	endpoints map[string]*profile.Endpoint
	random    *rand.Rand
	// The state of the current repetition.
	repetition, startTime int
	randomValues          map[string]int
}

// RunCases compares the result of run with the expected lines for each case of the file at path.
func RunCases(t *testing.T, path string, run func(*Case) []string) {
	data, err := os.ReadFile(path)
	testutil.NoError(t, err)
	for block := range strings.SplitSeq(strings.TrimSpace(string(data)), "\n\n") {
		values := map[string][]string{}
		for line := range strings.SplitSeq(block, "\n") {
			key, value, found := strings.Cut(line, ": ")
			if !found && !strings.HasPrefix(line, "#") {
				key, value = "activations", line
			}
			values[key] = append(values[key], value)
		}
		t.Run(strings.Join(values["case"], ""), func(t *testing.T) {
			actual := run(newCase(t, strings.Join(values["steps"], " "), values["activations"]))
			if len(values["expect"]) == 0 || !slices.Equal(actual, values["expect"]) {
				t.Errorf("got\n%s\nexpected\n%s", strings.Join(actual, "\n"), strings.Join(values["expect"], "\n"))
			}
		})
	}
}

func newCase(t *testing.T, steps string, activations []string) *Case {
	c := &Case{
		Rule: &model.Rule{Class: "M", Trigger: "Start", Mined: true}, Types: map[string]*wire.Type{},
		endpoints: map[string]*profile.Endpoint{}, random: rand.New(rand.NewPCG(1, 2)),
	}
	c.addType("Start", wire.KindCall)
	c.addType("Ask", wire.KindCall, "item")
	c.addType("Note", wire.KindEvent)
	c.addType("Done", wire.KindReply)
	c.addType("Ok", wire.KindReply)
	c.addType("Refused", wire.KindReply, "reason")
	c.addType("Error", wire.KindReply, "reason")
	for _, line := range activations {
		c.addActivations(t, line)
	}
	// A last message keeps the others away from the end of the profile.
	c.startTime += 10_000_000
	c.addMessage(nil, wire.KindEvent, "Note", "x1", "x2", "", 0)
	if steps != "" {
		c.Rule = c.parseRule(t, steps)
	}
	return c
}

func (c *Case) addType(name string, kind wire.Kind, fields ...string) {
	c.Types[name] = &wire.Type{Name: name, Kind: kind, Failure: name == "Error" || name == "Refused"}
	for _, field := range fields {
		c.Types[name].Fields = append(c.Types[name].Fields, wire.Field{Name: field})
	}
}

func (c *Case) parseRule(t *testing.T, steps string) *model.Rule {
	names := structure.Names{
		Classes: map[string]bool{"M": true, "A": true, "B": true, "C": true}, Types: map[string]wire.Type{},
	}
	for name, messageType := range c.Types {
		names.Types[name] = *messageType
	}
	loaded, err := structure.Load(inputtest.WriteFile(t, "s.yaml", "handlers: [{class: M, trigger: Start, steps: "+steps+"}]"), names)
	testutil.NoError(t, err)
	return &loaded.Rules[0]
}

// wordPattern captures the type, receiver, fields, bound mark, time, end time, outcome and reply fields.
var wordPattern = regexp.MustCompile(`^(\w+)(?:>(\w+))?(?:\((.*?)\))?(?:@(~?)([\w+%]+)(?:\.\.([\w+%]+))?)?(?::(\w+)(?:\((.*)\))?)?$`)

func (c *Case) addActivations(t *testing.T, line string) {
	countText, words, _ := strings.Cut(line, "x ")
	count, err := strconv.Atoi(countText)
	testutil.NoError(t, err)
	for repetition := range count {
		c.repetition = repetition
		c.startTime, c.randomValues = c.startTime+1_000_000, map[string]int{}
		for activation := range strings.SplitSeq(words, "|") {
			var trigger *profile.Message
			for word := range strings.FieldsSeq(activation) {
				parts := wordPattern.FindStringSubmatch(word)
				if parts == nil {
					t.Fatalf("%q is not a message", word)
				}
				trigger = cmp.Or(trigger, c.addWord(trigger, parts))
			}
			slices.SortStableFunc(trigger.Children, func(a, b *profile.Message) int { return cmp.Compare(a.SendTime, b.SendTime) })
			c.Triggers = append(c.Triggers, trigger)
		}
	}
}

func (c *Case) addWord(trigger *profile.Message, parts []string) *profile.Message {
	name := parts[1]
	receiver := parts[2]
	fields := parts[3]
	time := c.evaluateSum(parts[5])
	outcome := parts[7]
	switch {
	case trigger == nil:
		return c.addMessage(nil, wire.KindCall, name, "x1", "m1", fields, time)
	case receiver == "":
		trigger.Reply = c.addMessage(trigger, wire.KindReply, name, "m1", "x1", fields, time)
		trigger.Reply.IsSendTimeBound = parts[4] != ""
		return trigger.Reply
	case outcome == "":
		return c.addMessage(trigger, wire.KindEvent, name, "m1", receiver, fields, time)
	}
	call := c.addMessage(trigger, wire.KindCall, name, "m1", receiver, fields, time)
	end := c.evaluateSum(parts[6])
	reasons := map[string]profile.AbandonReason{
		"abandoned": profile.UnknownReason,
		"aborted":   profile.Aborted,
		"timedout":  profile.TimedOut,
	}
	if reason, found := reasons[outcome]; found {
		call.AbandonTime, call.AbandonReason = int64(c.startTime+end)*1000, reason
	} else if outcome != "none" {
		call.Reply = c.addMessage(call, wire.KindReply, outcome, receiver, "m1", parts[8], end)
	}
	return call
}

func (c *Case) addMessage(parent *profile.Message, kind wire.Kind, name, from, to, fields string, time int) *profile.Message {
	nanoseconds := int64(c.startTime+time) * 1000
	message := &profile.Message{
		Kind: kind, Type: name, From: c.getEndpoint(from), To: c.getEndpoint(to), Parent: parent, Trace: len(c.Triggers),
		SendTime: nanoseconds, ReceiveTime: nanoseconds, Received: true, Failure: c.Types[name] != nil && c.Types[name].Failure,
	}
	for field := range strings.FieldsFuncSeq(fields, func(r rune) bool { return r == ',' }) {
		fieldName, value, _ := strings.Cut(field, "=")
		if messageType := c.Types[name]; messageType != nil && messageType.FindField(fieldName) < 0 {
			messageType.Fields = append(messageType.Fields, wire.Field{Name: fieldName})
		}
		message.Fields = append(message.Fields, profile.Field{Name: fieldName, Value: uint64(c.evaluateSum(value))})
	}
	if parent != nil {
		parent.Children = append(parent.Children, message)
	}
	c.Messages = append(c.Messages, message)
	return message
}

func (c *Case) getEndpoint(name string) *profile.Endpoint {
	if c.endpoints[name] == nil {
		c.endpoints[name] = &profile.Endpoint{Name: name, Class: strings.ToUpper(name[:1]), Host: "lab"}
	}
	return c.endpoints[name]
}

func (c *Case) evaluateSum(expression string) (sum int) {
	for term := range strings.SplitSeq(expression, "+") {
		number, _ := strconv.Atoi(strings.TrimLeft(term, "i%r"))
		switch {
		case term == "i":
			number = c.repetition
		case strings.HasPrefix(term, "i%"):
			number = c.repetition % number
		case strings.HasPrefix(term, "r"):
			if _, found := c.randomValues[term]; !found {
				c.randomValues[term] = c.random.IntN(number)
			}
			number = c.randomValues[term]
		}
		sum += number
	}
	return sum
}

// CountLines returns the distinct lines in ascending order, each after its count.
func CountLines(lines []string) (counted []string) {
	counts := map[string]int{}
	for _, line := range lines {
		counts[line]++
	}
	for _, line := range slices.Sorted(maps.Keys(counts)) {
		counted = append(counted, strconv.Itoa(counts[line])+"x "+line)
	}
	return counted
}
