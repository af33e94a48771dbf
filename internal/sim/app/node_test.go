package app_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/simulate"
)

type steps = []app.Step

func newReply(message string, service time.Duration) app.Step {
	return app.Step{Operation: app.Reply, Message: message, Service: service}
}

// runRequests sends two requests, with keys 2 and 3, to a front component with two back components. It
// describes the second trace after its root, with the index of each failure's cause.
func runRequests(t *testing.T, front, back steps) string {
	t.Helper()
	key := []app.Field{{Name: "key", Size: 1}}
	original := app.System{
		Protocols: []*app.Protocol{{Transport: app.UDP, CallIDSize: 1, SequenceSize: 4}},
		Types: []*app.MessageType{
			{Name: "Ask", Kind: app.KindCall, Transport: app.UDP, Fields: key},
			{Name: "Done", Kind: app.KindReply, Transport: app.UDP},
			{Name: "Failed", Kind: app.KindReply, Transport: app.UDP, Failure: true},
		},
		Handlers: []*app.Handler{
			{Class: "Client", Trigger: "request:ask", Steps: steps{{Operation: app.Call, To: "Front", Message: "Ask"}}},
			{Class: "Front", Trigger: "Ask", Steps: front}, {Class: "Back", Trigger: "Ask", Steps: back},
			{Class: "Slow", Trigger: "Ask", Steps: steps{newReply("Done", 50*time.Millisecond)}},
		},
		Hosts: []app.Host{{Captured: true}, {}},
		Components: []app.Component{
			{Class: "Client", Host: 1, Peers: []int{1}}, {Class: "Front", Peers: []int{2, 3, 4}},
			{Class: "Back"}, {Class: "Back"}, {Class: "Slow"},
		},
		Provocation: &app.Provocation{
			First: app.Request{Trigger: "request:ask", Key: 2}, Second: app.Request{Trigger: "request:ask", Key: 3}, Interval: time.Second,
		},
	}
	var system app.System // a system must survive JSON, since live processes receive it so
	text, _ := json.Marshal(original)
	if err := json.Unmarshal(text, &system); err != nil {
		t.Fatal(err)
	}
	if err := system.Compile(); err != nil {
		t.Fatal(err)
	}
	result, err := simulate.Run(t.Context(), &system, simulate.Config{Span: timeline.Range{End: 2e9}, ProvokeTime: 1, KeepAll: true})
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, step := range result.Traces[1].Steps[1:] {
		name := step.Type.Name
		if step.Type.Failure {
			name += fmt.Sprintf("(%d)", step.FindCause().Index)
		}
		names = append(names, name)
	}
	return strings.Join(names, " ")
}

func TestControlFlow(t *testing.T) {
	done, failed := newReply("Done", 0), newReply("Failed", 0)
	exit := steps{failed, {Operation: app.Return}}
	call := app.Step{Operation: app.Call, To: "Back", Message: "Ask"}
	fanout := call
	limited := call
	slow := call
	fanout.Routing = app.AllPeers
	fanout.Cases = []app.Case{{When: "Failed", Steps: exit}, {When: "Done", Steps: steps{call}}}
	limited.Timeout = 5 * time.Millisecond
	limited.Cases = []app.Case{{When: app.TimeoutOutcome, Steps: exit}}
	slow.To = "Slow"
	onFailure := app.Step{Operation: app.Choice, Condition: app.OnFailure, Branches: []steps{nil, exit}}
	newRetry := func(body app.Step) app.Step {
		return app.Step{Operation: app.Loop, Condition: app.OnFailure, MaxIterations: 2, Branches: []steps{{body}}}
	}
	newLock := func(count uint64, hold time.Duration) app.Step {
		return app.Step{
			Operation: app.Choice,
			Condition: app.OnConflict,
			Lock:      &app.Lock{Count: count, Hold: hold},
			Branches:  []steps{nil, exit},
		}
	}
	for name, test := range map[string]struct {
		front    steps
		back     app.Step
		expected string
	}{
		"a case runs once after a fanout":  {steps{fanout, done}, done, "Ask Ask Done Done Ask Done Done"},
		"a reply cancels the timeout":      {steps{limited, done}, done, "Ask Done Done"},
		"a late reply is sent and ignored": {steps{limited, done}, newReply("Done", 100*time.Millisecond), "Ask Failed(1) Done"},
		"a retry ends on success":          {steps{newRetry(call), onFailure, done}, done, "Ask Done Done"},
		"the first failure propagates":     {steps{newRetry(call), onFailure, done}, failed, "Ask Failed(2) Ask Failed(4) Failed(2)"},
		"a retry ignores a sibling's failure": {
			steps{{Operation: app.Parallel, Branches: []steps{{call}, {newRetry(slow)}}}, onFailure, done}, failed,
			"Ask Ask Failed(3) Done Failed(3)",
		},
		"a recovered failure is no cause": {
			steps{{Operation: app.Call, To: "Slow", Message: "Ask", Timeout: time.Millisecond, Retried: true, Cases: []app.Case{
				{
					When:  app.TimeoutOutcome,
					Steps: steps{{Operation: app.Call, To: "Slow", Message: "Ask", Retried: true, Service: time.Second}},
				},
			}}, call, onFailure}, failed, "Ask Done Ask Done Ask Failed(6) Failed(6)",
		},
		"an ignored failure is no cause of a later case": {
			steps{call, {Operation: app.Call, To: "Slow", Message: "Ask", Timeout: time.Millisecond, Cases: limited.Cases}}, failed,
			"Ask Failed(2) Ask Failed(3) Done",
		},
		"an aborted call is the cause": {steps{limited, done}, app.Step{Operation: app.Abort}, "Ask Failed(1)"},
		"a held lock refuses":          {steps{newLock(1, 2*time.Second), done}, done, "Failed(1)"},
		"a lock expires":               {steps{newLock(1, time.Millisecond), done}, done, "Done"},
		"other locks stay free":        {steps{newLock(2, 2*time.Second), done}, done, "Done"},
	} {
		if actual := runRequests(t, test.front, steps{test.back}); actual != test.expected {
			t.Errorf("%s: trace %q, expected %q", name, actual, test.expected)
		}
	}
}

func deploySignalling(t testing.TB) *app.System {
	system := design.NewSignalling(design.Parameters{ServiceScale: 1}).Deploy(design.MinHostCount, rand.New(rand.NewPCG(1, 1)))
	if err := system.Compile(); err != nil {
		t.Fatal(err)
	}
	return system
}

func TestCodecRoundTrip(t *testing.T) {
	system := deploySignalling(t)
	random := rand.New(rand.NewPCG(1, 1))
	for _, messageType := range system.Types {
		sent := &app.Message{Type: messageType, From: 3, To: 20, CallID: 0x1234}
		for _, field := range messageType.Fields {
			sent.Values[field.Variable] = random.Uint64N(1 << (8 * field.Size))
		}
		data := system.AppendMessage(nil, sent, 77, random)
		received, sequence, size, err := system.DecodeMessage(messageType.Protocol, slices.Concat(data, data))
		if err != nil || size != len(data) || sequence != messageType.Protocol.WrapSequence(77) || !reflect.DeepEqual(received, sent) {
			t.Errorf("%s: decoded %+v, sequence %d, size %d, error %v", messageType.Name, received, sequence, size, err)
		}
		if _, _, size, err := system.DecodeMessage(messageType.Protocol, data[:len(data)-1]); size != 0 || err != nil {
			t.Errorf("%s without its last byte: size %d, error %v", messageType.Name, size, err)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	system := deploySignalling(f)
	f.Add(system.AppendMessage(nil, &app.Message{Type: system.Types[0]}, 0, rand.New(rand.NewPCG(1, 1))))
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, _, size, _ := system.DecodeMessage(system.Protocols[0], data); size > len(data) || (size > 0) != (message != nil) {
			t.Errorf("message %v with size %d from %d bytes", message, size, len(data))
		}
	})
}
