package infer

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/input/inputtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/model/wire"
)

// The types are in the order of the constants request to moved.
const gatewayProtocol = `protocols:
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
      - {id: 1, name: Request, kind: call}
      - {id: 2, name: Granted, kind: reply}
      - {id: 3, name: Refused, kind: reply, failure: true}
      - {id: 4, name: Check, kind: call}
      - {id: 5, name: Free, kind: reply}
      - {id: 6, name: Blocked, kind: reply, failure: true}
      - {id: 7, name: Move, kind: call}
      - {id: 8, name: Moved, kind: reply}
`

const gatewayDeployment = `hosts: [{name: a, addresses: ["192.0.2.1"]}, {name: b, addresses: ["192.0.2.2"]}]
components:
  - {id: 1, name: client, class: Client, host: b}
  - {id: 2, name: front, class: Front, host: a, peers: [lock, point, %s]}
  - {id: 3, name: lock, class: Lock, host: b}
  - {id: 4, name: point, class: Point, host: b}
  - {id: 5, name: second-point, class: Point, host: b}
`

// gatewayCall is a call of front, with its times in microseconds after the request. An end of 0 means that it has no reply.
type gatewayCall struct {
	to         deployment.ComponentIndex
	start, end int64
	reply      wire.TypeIndex
}

func (c gatewayCall) getType() wire.TypeIndex {
	if c.to == lock {
		return check
	}
	return movePoint
}

// gatewayRequest is one activation of front.
type gatewayRequest struct {
	calls     []gatewayCall
	replyTime int64
	reply     wire.TypeIndex
}

func newGatewayRequest(reply wire.TypeIndex, replyTime int64, calls ...gatewayCall) gatewayRequest {
	return gatewayRequest{calls, replyTime, reply}
}

// learnGateway returns a host whose model is learned from 200 activations like usual, and 20 like each of failures.
func learnGateway(t *testing.T, structure string, usual gatewayRequest, failures []gatewayRequest) *testHost {
	t.Helper()
	typeNames := []string{"Request", "Granted", "Refused", "Check", "Free", "Blocked", "Move", "Moved"}
	ends := [][2]string{{"client", "Client"}, {"front", "Front"}, {"lock", "Lock"}, {"point", "Point"}, {"second-point", "Point"}}
	var lines []string
	secondPeer := ""
	for index, activation := range append(slices.Repeat([]gatewayRequest{usual}, 200), slices.Repeat(failures, 20)...) {
		addMessage := func(parent, kind string, messageType wire.TypeIndex, from, to deployment.ComponentIndex, microseconds int64) string {
			id, time := fmt.Sprintf(`"m%d"`, len(lines)), int64(index+1)*1e9+microseconds*int64(900+index*37%200)
			lines = append(lines, fmt.Sprintf(`{"id":%s,"parent":%s,"kind":%q,"type":%q,"send_ns":%d,"receive_ns":%[5]d,`+
				`"from":%[6]q,"from_class":%q,"from_host":%[6]q,"to":%[8]q,"to_class":%q,"to_host":%[8]q}`,
				id, parent, kind, typeNames[messageType], time, ends[from][0], ends[from][1], ends[to][0], ends[to][1]))
			return id
		}
		trigger := addMessage("null", "call", request, client, front, 0)
		for _, call := range activation.calls {
			addMessage(addMessage(trigger, "call", call.getType(), front, call.to, call.start), "reply", call.reply, call.to, front, call.end)
			if call.to == point+1 {
				secondPeer = "second-point"
			}
		}
		addMessage(trigger, "reply", activation.reply, front, client, activation.replyTime)
	}
	files := learn.Files{
		Protocol:   inputtest.WriteFile(t, "protocol.yaml", gatewayProtocol),
		Deployment: inputtest.WriteFile(t, "deployment.yaml", fmt.Sprintf(gatewayDeployment, secondPeer)),
		Profiles:   []string{inputtest.WriteFile(t, "profile.jsonl", strings.Join(lines, "\n"))},
	}
	if structure != "" {
		files.Structure = inputtest.WriteFile(t, "structure.yaml", "handlers: [{class: Front, trigger: Request, steps: "+structure+"}]")
	}
	source, _, err := learn.BuildFromFiles(files, model.Parameters{})
	if err != nil {
		t.Fatal(err)
	}
	solver, err := NewSolver(source)
	if err != nil {
		t.Fatal(err)
	}
	return &testHost{solver: solver}
}

// expectGatewayCause checks that the run of activation has all its messages, and that its failure is due to its call to callee with minConfidence.
// No other call that has a reply may have timed out.
func (h *testHost) expectGatewayCause(t testing.TB, activation gatewayRequest, callee deployment.ComponentIndex, minConfidence float64) {
	t.Helper()
	const start = 100_000
	trigger := h.addEvent(start, request, nil)
	for _, call := range activation.calls {
		sent := h.addEvent(start+call.start, call.getType(), nil)
		if sent.To, h.events[sent.ID.Sequence].To = call.to, call.to; call.end != 0 {
			h.addEvent(start+call.end, call.reply, sent)
		}
	}
	h.addEvent(start+activation.replyTime, activation.reply, trigger)
	run := h.findRun(t, trigger)
	failure := run.Steps[slices.IndexFunc(run.Steps, func(step Step) bool { return step.Type == refused })]
	isUnanswered := func(call gatewayCall) bool { return call.to != callee && call.end == 0 }
	isWrong := func(step Step) bool {
		return step.Rule == UnmodeledRule || step.TimedOut && step.To != callee && !slices.ContainsFunc(activation.calls, isUnanswered) ||
			slices.ContainsFunc(step.After, func(earlier int) bool { return run.Steps[earlier].ReceiveTime > step.SendTime })
	}
	if len(run.Steps) != len(h.events) || slices.ContainsFunc(run.Steps, isWrong) || failure.Cause == NoStep ||
		run.Steps[failure.Cause].From != callee && run.Steps[failure.Cause].To != callee || failure.CauseConfidence < minConfidence {
		t.Errorf("the run is %q with a cause confidence of %.3f, expected %d steps and a cause at component %d with at least %v",
			h.formatRun(run), failure.CauseConfidence, len(h.events), callee, minConfidence)
	}
}

func TestCauseOfAReplyAtTheFirstFailureOfParallelCalls(t *testing.T) {
	lockFree, lockFails := gatewayCall{lock, 200, 8000, free}, gatewayCall{lock, 200, 2000, blocked}
	pointMoves, pointFails := gatewayCall{point, 300, 12_000, moved}, gatewayCall{point, 300, 1500, blocked}
	usual := newGatewayRequest(granted, 12_300, lockFree, pointMoves)
	afterLock, afterPoint := newGatewayRequest(refused, 2300, lockFails, pointMoves), newGatewayRequest(refused, 1800, lockFree, pointFails)
	for name, test := range map[string]struct {
		failures      []gatewayRequest
		captured      gatewayRequest
		callee        deployment.ComponentIndex
		minConfidence float64
	}{
		"first branch":       {[]gatewayRequest{afterLock, afterPoint}, afterLock, lock, 0.99},
		"second branch":      {[]gatewayRequest{afterLock, afterPoint}, afterPoint, point, 0.99},
		"both fail":          {[]gatewayRequest{afterLock, afterPoint}, newGatewayRequest(refused, 1800, gatewayCall{lock, 200, 7000, blocked}, pointFails), point, 0.99},
		"canceled call":      {[]gatewayRequest{afterLock, afterPoint}, newGatewayRequest(refused, 2300, lockFails, gatewayCall{to: point, start: 300}), lock, 0.99},
		"unprofiled call":    {[]gatewayRequest{afterLock}, afterPoint, point, 0.4},
		"no profiled errors": {nil, afterLock, lock, 0.4},
		"no profiled errors, and both failures are awaited": {
			nil, newGatewayRequest(refused, 12_300, lockFails, gatewayCall{point, 300, 12_000, blocked}), lock, 0.5,
		},
		"optional call fails first, and both are awaited": {
			[]gatewayRequest{newGatewayRequest(refused, 12_300, lockFails, pointMoves), newGatewayRequest(granted, 8300, lockFree, pointFails)},
			newGatewayRequest(refused, 2300, lockFails, pointFails), lock, 0.95,
		},
	} {
		t.Run(name, func(t *testing.T) {
			learnGateway(t, "", usual, test.failures).expectGatewayCause(t, test.captured, test.callee, test.minConfidence)
		})
	}
}

func TestReplyInABranchOfItsOwnFollowsTheFailedCall(t *testing.T) {
	usual := newGatewayRequest(granted, 12_300, gatewayCall{lock, 200, 8000, free}, gatewayCall{point, 300, 12_000, moved})
	failed := newGatewayRequest(refused, 2300, gatewayCall{lock, 200, 2000, blocked}, gatewayCall{point, 300, 12_000, moved})
	const structure = "[{parallel: [[{call: {to: Lock, message: Check}}], [{call: {to: Point, message: Move}}], [{choice: [[], [{reply: Refused}]]}]]}, " +
		"{choice: [[], [{reply: Granted}]]}]"
	source := learnGateway(t, structure, usual, []gatewayRequest{failed}).solver.library.Model
	source.FindRule("Front", "Request").Mined = true // as earlier releases mined it
	solver, err := NewSolver(source)
	if err != nil {
		t.Fatal(err)
	}
	(&testHost{solver: solver}).expectGatewayCause(t, failed, lock, 0.5)
}

func TestStatedReplyIsThatOfTheBranchWhichFailsFirst(t *testing.T) {
	const cases = "cases: [{when: Blocked, steps: [{reply: Refused}, {return: true}]}]"
	const structure = "[{parallel: [[{call: {to: Lock, message: Check, " + cases + "}}], [{call: {to: Point, message: Move, " + cases + "}}]]}, {reply: Granted}]"
	usual := newGatewayRequest(granted, 12_300, gatewayCall{lock, 200, 8000, free}, gatewayCall{point, 300, 12_000, moved})
	captured := newGatewayRequest(refused, 1800, gatewayCall{lock, 200, 7000, blocked}, gatewayCall{point, 300, 1500, blocked})
	learnGateway(t, structure, usual, nil).expectGatewayCause(t, captured, point, 0.9)
}

func TestCauseOfAReplyAtTheFirstFailureOfAFanout(t *testing.T) {
	for _, spread := range []int64{5, 200} { // an atomic burst, and separate messages
		first, second := gatewayCall{point, 200, 8000, moved}, gatewayCall{point + 1, 200 + spread, 9000, moved}
		failsFirst := newGatewayRequest(refused, 2300, gatewayCall{point, 200, 2000, blocked}, second)
		failsSecond := newGatewayRequest(refused, 2300, first, gatewayCall{point + 1, 200 + spread, 2000, blocked})
		for callee, captured := range map[deployment.ComponentIndex]gatewayRequest{point: failsFirst, point + 1: failsSecond} {
			h := learnGateway(t, "", newGatewayRequest(granted, 9300, first, second), []gatewayRequest{failsFirst, failsSecond})
			h.expectGatewayCause(t, captured, callee, 0.99)
		}
	}
}

func TestLastCallUnderASpentDeadlineTimesOut(t *testing.T) {
	const cases = "timeout_ms: 300, cases: [{when: timeout, steps: [{reply: Refused}, {return: true}]}, {when: Blocked, steps: [{reply: Refused}, {return: true}]}]"
	usual := newGatewayRequest(granted, 80_300, gatewayCall{lock, 200, 4000, free}, gatewayCall{point, 4300, 80_000, moved})
	failures := []gatewayRequest{newGatewayRequest(refused, 4300, gatewayCall{lock, 200, 4000, blocked})}
	for _, structure := range []string{"", "[{call: {to: Lock, message: Check, " + cases + "}}, {call: {to: Point, message: Move, " + cases + "}}, {reply: Granted}]"} {
		for _, lateReplyTime := range []int64{0, 350_000} {
			captured := newGatewayRequest(refused, 300_400, gatewayCall{lock, 200, 270_000, free}, gatewayCall{point, 270_300, lateReplyTime, moved})
			learnGateway(t, structure, usual, failures).expectGatewayCause(t, captured, point, 0.4)
		}
	}
}

func TestReplyThatLeavesAStatedCallOpen(t *testing.T) {
	const options = "timeout_ms: 300, cases: [{when: timeout, steps: [{reply: Refused}, {return: true}]}, {when: Blocked, steps: [{reply: Refused}, {return: true}]}]"
	const fanout = "[{call: {to: Point, message: Move, fanout: all, " + options + "}}, {reply: Granted}]"
	const calls = "{call: {to: Lock, message: Check, " + options + "}}, {call: {to: Point, message: Move, " + options + "}}, "
	const sequence, failingSequence = "[" + calls + "{reply: Granted}]", "[" + calls + "{choice: [[{reply: Granted}], [{reply: Refused}]]}]"
	first, second := gatewayCall{point, 200, 8000, moved}, gatewayCall{point + 1, 400, 9000, moved}
	lockFree, pointMoves := gatewayCall{lock, 200, 4000, free}, gatewayCall{point, 4300, 80_000, moved}
	usualFanout, usual := newGatewayRequest(granted, 9300, first, second), newGatewayRequest(granted, 80_300, lockFree, pointMoves)
	ownFailures := []gatewayRequest{newGatewayRequest(refused, 80_300, lockFree, pointMoves)}
	spent := newGatewayRequest(refused, 200_400, gatewayCall{lock, 200, 170_000, free}, gatewayCall{to: point, start: 170_300})
	hung := newGatewayRequest(refused, 200_400, lockFree, gatewayCall{to: point, start: 4300})
	for name, test := range map[string]struct {
		structure       string
		usual, captured gatewayRequest
		failures        []gatewayRequest
	}{
		"the first failure of a fanout":            {fanout, usualFanout, newGatewayRequest(refused, 2300, gatewayCall{point, 200, 2000, blocked}, second), nil},
		"a deadline within a fanout":               {fanout, usualFanout, newGatewayRequest(refused, 200_400, gatewayCall{to: point, start: 200}, second), nil},
		"a deadline other than the stated timeout": {sequence, usual, spent, nil},
		"a hung callee":                            {sequence, usual, hung, nil},
		"a late reply":                             {sequence, usual, newGatewayRequest(refused, 200_400, lockFree, gatewayCall{point, 4300, 250_000, moved}), nil},
		"a spent deadline beside own failures":     {failingSequence, usual, spent, ownFailures},
		"a hung callee beside own failures":        {failingSequence, usual, hung, ownFailures},
	} {
		t.Run(name, func(t *testing.T) {
			learnGateway(t, test.structure, test.usual, test.failures).expectGatewayCause(t, test.captured, point, 0.4)
		})
	}
}
