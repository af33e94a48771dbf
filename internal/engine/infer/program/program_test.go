package program_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
	fixture "kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

type (
	steps      = []model.Step
	components = []deployment.ComponentIndex
)

var granted = fixture.NewReply("Granted")

func compileModel(t *testing.T, source *model.Model) *program.Library {
	t.Helper()
	library, err := program.Compile(source)
	testutil.NoError(t, err)
	return library
}

func findFront(host *program.Host) *program.Program {
	return host.FindProgram(fixture.Front, fixture.FindType("Request"))
}

func compileFront(t *testing.T, body ...model.Step) *program.Program {
	t.Helper()
	return findFront(compileModel(t, fixture.NewModel(body...)).Host(0))
}

func newSentEvent(name string, to deployment.ComponentIndex) *wire.Event {
	return &wire.Event{Message: wire.Message{Type: fixture.FindType(name), From: fixture.Front, To: to, Outbound: true}}
}

func TestBranchProbabilityDependsOnTheContext(t *testing.T) {
	choice := &compileFront(t, fixture.NewAudit(), fixture.NewChoice([]model.Decision{
		{Previous: "Moved", Counts: []int{90, 10, 0}}, {Previous: "Free", Counts: []int{10, 290, 0}},
		{Failed: true, Previous: "Stuck", Counts: []int{0, 0, 50}},
	}, nil, steps{fixture.NewAudit()}, fixture.NewRefusal())).Body[1]
	for name, test := range map[string]struct {
		failed   bool
		previous wire.TypeIndex
		expected []float64
	}{
		"a profiled context":                            {false, fixture.FindType("Moved"), []float64{0.88, 0.12, 0}},
		"another profiled context":                      {false, fixture.FindType("Free"), []float64{0.04, 0.96, 0}},
		"a new context pools those without a failure":   {false, program.NoMessage, []float64{0.25, 0.75, 0}},
		"a profiled failure":                            {true, fixture.FindType("Stuck"), []float64{0, 0, 1}},
		"a new failure is handled as the profiled one":  {true, program.Timeout, []float64{0, 0, 1}},
		"an earlier failure has only the general prior": {true, fixture.FindType("Moved"), []float64{1. / 6, 1. / 6, 4. / 6}},
	} {
		for branch, score := range choice.ScoreBranches(test.failed, test.previous, 0) {
			if !score.IsPossible() || math.Abs(score.Exp()-test.expected[branch]) > 0.015 {
				t.Errorf("%s: branch %d has probability %.4f, expected about %.2f and above 0",
					name, branch, score.Exp(), test.expected[branch])
			}
		}
	}
}

func TestIterationBoundsFollowTheProfile(t *testing.T) {
	bounds := map[int][2]int{}
	for _, maxIterations := range []int{1, 2, 100, 10_000} {
		loop := &compileFront(t, fixture.NewLoop(maxIterations, fixture.NewMove()), granted).Body[0]
		bounds[maxIterations] = [2]int{loop.UsualIterations, loop.LikelyIterations}
	}
	usual, likely := bounds[100][0], bounds[100][1]
	if bounds[1] != [2]int{1, 1} || bounds[2] != [2]int{2, 2} || bounds[10_000] != bounds[100] || usual < 2 ||
		usual > 4 || likely < usual || likely > 40 {
		t.Errorf("usual and likely iterations by max: %v", bounds)
	}
}

func TestAbortContinuesWithTheLikeliestCase(t *testing.T) {
	timeout := fixture.WithTimeout(time.Second)
	for name, test := range map[string]struct {
		call     model.Step
		expected []int // cases: 0 is Stuck's, and -1 is none
	}{
		"a failure reply, or no case":      {fixture.NewMove(), []int{0, -1}},
		"the timeout before any reply":     {fixture.NewMove(timeout), []int{1, 0, -1}},
		"only the case that a model gives": {fixture.NewMove(timeout, fixture.WithAbort(time.Millisecond)), []int{2}},
	} {
		aborts := compileFront(t, test.call, granted).Body[0].Aborts
		var cases []int
		for index, abort := range aborts {
			cases = append(cases, abort.Case)
			if !abort.Failure || abort.Type != program.Aborted || index > 0 && abort.Score >= aborts[index-1].Score {
				t.Errorf("%s: abort %d is %+v", name, index, abort)
			}
		}
		if !slices.Equal(cases, test.expected) {
			t.Errorf("%s: cases %v, expected %v", name, cases, test.expected)
		}
	}
}

func TestEveryCallMayHaveAnUnknownTimeout(t *testing.T) {
	for _, mined := range []bool{false, true} {
		source := fixture.NewModel(fixture.NewMove(), granted)
		source.Rules[0].Mined = mined
		call := &findFront(compileModel(t, source).Host(0)).Body[0]
		if !call.MayTimeOut || call.CalleeDuration < 4*delay.Millisecond || call.CalleeDuration > 6*delay.Millisecond {
			t.Errorf("mined %t: MayTimeOut %t, CalleeDuration %d ticks; expected the point's 5 ms",
				mined, call.MayTimeOut, call.CalleeDuration)
		}
	}
}

// formatCauses names the events at Front that can directly precede its Audit.
func formatCauses(host *program.Host) string {
	var names []string
	for _, cause := range host.ListCauses(newSentEvent("Audit", fixture.FirstPoint)) {
		for index, messageType := range fixture.Types {
			for _, outbound := range []bool{false, true} {
				event := &wire.Event{Message: wire.Message{
					Type:     wire.TypeIndex(index),
					From:     fixture.Front,
					To:       fixture.Front,
					Outbound: outbound,
				}}
				if cause.Matches(event) && cause.Timeout > 0 {
					names = append(names, fmt.Sprintf("%s+%dms", messageType.Name, (cause.Timeout+delay.Millisecond/2)/delay.Millisecond))
				} else if cause.Matches(event) {
					names = append(names, messageType.Name)
				}
			}
		}
	}
	slices.Sort(names)
	return strings.Join(names, " ")
}

func TestCausesOfASend(t *testing.T) {
	audit := fixture.NewAudit()
	move := fixture.NewMove()
	unhandled := fixture.NewMove(fixture.WithTimeout(64 * time.Millisecond))
	unhandled.Cases = nil
	nested := steps{move}
	for range 25 {
		nested = steps{fixture.NewLoop(3, nested...)}
	}
	for name, test := range map[string]struct {
		body     steps
		expected string
	}{
		"the trigger":                       {steps{audit}, "Request"},
		"the trigger, across a hidden call": {steps{fixture.NewCheck(), audit}, "Request"},
		"only the reply that continues":     {steps{move, audit}, "Moved"},
		"every outcome without a case":      {steps{unhandled, audit}, "Move+64ms Moved Stuck"},
		"either branch":                     {steps{fixture.NewChoice(nil, nil, steps{move}), audit}, "Moved Request"},
		"the previous iteration":            {steps{fixture.NewLoop(3, audit, move)}, "Moved Request"},
		"25 nested loops":                   {append(nested, audit), "Moved"},
	} {
		if actual := formatCauses(compileModel(t, fixture.NewModel(test.body...)).Host(0)); actual != test.expected {
			t.Errorf("%s: causes %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestTargetsFollowPeersAndPlacement(t *testing.T) {
	const check, move = 0, 1
	listed := []string{"lock", "point-1", "point-2"}
	for name, test := range map[string]struct {
		peers             []string
		variant           program.Variant
		step              int
		remote, hidden    components
		assumed, optional bool
	}{
		"listed remote peers": {peers: listed, step: move, remote: components{fixture.FirstPoint, fixture.SecondPoint}},
		"a listed local peer": {peers: listed, step: check, hidden: components{fixture.Lock}},
		"no peers list": {
			step:    move,
			remote:  components{fixture.FirstPoint, fixture.SecondPoint, fixture.ThirdPoint},
			assumed: true,
		},
		"an unlisted local peer stays possible": {
			peers:    []string{"point-1"},
			step:     check,
			hidden:   components{fixture.Lock},
			optional: true,
		},
		"an unlisted remote class has no target": {peers: []string{"lock"}, step: move},
		"a peer that the packets show": {
			peers: listed, variant: program.Variant{ExtraPeers: []program.Peer{{From: fixture.Front, To: fixture.ThirdPoint}}},
			step: move, remote: components{fixture.FirstPoint, fixture.SecondPoint, fixture.ThirdPoint},
		},
		"a peer that left the host": {
			peers:  listed,
			step:   check,
			remote: components{fixture.Lock},
			variant: program.Variant{
				IsMoved:   true,
				Placement: deployment.Placement{Local: components{fixture.Front}, Departed: components{fixture.Lock}},
			},
		},
		"a peer that came to the host": {
			peers:  listed,
			step:   move,
			remote: components{fixture.SecondPoint},
			hidden: components{fixture.FirstPoint},
			variant: program.Variant{
				IsMoved:   true,
				Placement: deployment.Placement{Local: components{fixture.Front, fixture.Lock, fixture.FirstPoint}},
			},
		},
	} {
		source := fixture.NewModel(fixture.NewCheck(), fixture.NewMove(), granted)
		source.Deployment.Components[fixture.Front].Peers = test.peers
		front := findFront(compileModel(t, source).LinkVariant(0, test.variant))
		targets := front.Targets[front.Body[test.step].Index]
		var hidden components
		for _, receiver := range targets.Hidden {
			hidden = append(hidden, receiver.Component)
		}
		if !slices.Equal(targets.Remote, test.remote) || !slices.Equal(hidden, test.hidden) || targets.IsAssumed != test.assumed ||
			targets.IsOptional != test.optional || (targets.Stream >= 0) != (len(test.remote) > 0) {
			t.Errorf("%s: targets %+v with the hidden receivers %v", name, targets, hidden)
		}
	}
}

func TestExtraPeersAreThoseThatARuleCanAddress(t *testing.T) {
	library := compileModel(t, fixture.NewModel(fixture.NewMove(), granted))
	peers := library.ListExtraPeers(library.Host(0), []*wire.Event{
		newSentEvent("Move", fixture.FirstPoint), newSentEvent("Audit", fixture.ThirdPoint), newSentEvent("Move", fixture.Client),
		newSentEvent("Move", fixture.ThirdPoint), newSentEvent("Move", fixture.ThirdPoint),
	})
	if expected := []program.Peer{{From: fixture.Front, To: fixture.ThirdPoint}}; !slices.Equal(peers, expected) {
		t.Errorf("extra peers %v, expected %v", peers, expected)
	}
}
