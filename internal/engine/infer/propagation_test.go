package infer

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/infer/program/programtest"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// newMoveStep returns a call without cases that the profile shows with Moved and with Blocked.
func newMoveStep(name string, movedCount, blockedCount int) model.Step {
	return model.Step{
		Operation: model.Call, Name: name, Message: "Move", To: "Point", Count: movedCount + blockedCount,
		Delay:    programtest.NewHistogram(200 * time.Microsecond),
		Outcomes: []model.Outcome{{Reply: "Moved", Count: movedCount}, {Reply: "Blocked", Count: blockedCount}},
	}
}

// newExitStep returns a choice whose second branch refuses the request.
func newExitStep(decisions ...model.Decision) model.Step {
	return model.Step{Operation: model.Choice, Branches: [][]model.Step{{}, programtest.NewRefusal()}, Decisions: decisions}
}

// newDecision returns the context after the outcome previous, in which refusedCount of totalCount activations refused.
func newDecision(hasFailed bool, previous string, refusedCount, totalCount int) model.Decision {
	return model.Decision{Failed: hasFailed, Previous: previous, Counts: []int{totalCount - refusedCount, refusedCount}}
}

// moveCall is a captured Move with its value and its reply.
type moveCall struct {
	value uint64
	reply wire.TypeIndex
}

// solveMoves returns the run of a request that makes the given calls under steps, and is then answered with final.
func solveMoves(t *testing.T, steps []model.Step, final wire.TypeIndex, calls ...moveCall) *Run {
	t.Helper()
	h := newOriginHost(t, func(front, _ *model.Rule) {
		front.Count, front.Steps = 1000, append(slices.Clone(steps), programtest.NewReply("Granted"))
	})
	trigger, now := h.addEvent(0, request, nil, 7), int64(200)
	for _, call := range calls {
		h.addEvent(now+1000, call.reply, h.addEvent(now, movePoint, nil, call.value))
		now += 1200
	}
	run := h.findRun(t, h.addEvent(now, final, trigger))
	if len(run.Steps) != 2+2*len(calls) || slices.ContainsFunc(run.Steps, func(step Step) bool { return step.Rule == UnmodeledRule }) {
		t.Fatalf("the rule does not explain the run %q", h.formatRun(run))
	}
	return run
}

func TestFailureIsACauseOnlyAsFarAsTheModelShowsDependence(t *testing.T) {
	const firstReply, secondReply = 2, 4
	move, ownFault := newMoveStep("Move", 700, 300), newDecision(false, "Moved", 35, 700)
	fatalMove := newMoveStep("Fatal", 990, 10)
	fatalMove.Cases = []model.Case{{When: "Blocked", Steps: programtest.NewRefusal()}}
	refusingMove := newMoveStep("Refusing", 990, 10)
	refusingMove.Cases = []model.Case{{When: "Moved", Steps: programtest.NewRefusal()}}
	once, twice := []moveCall{{1, blocked}}, []moveCall{{1, blocked}, {1, blocked}}
	for name, test := range map[string]struct {
		steps                        []model.Step
		calls                        []moveCall
		cause                        int
		minConfidence, maxConfidence float64
	}{
		"as frequent after a failure": {
			[]model.Step{move, newExitStep(ownFault, newDecision(true, "Blocked", 16, 300))}, once, NoStep, 0.7, 0.98,
		},
		"more frequent only by chance": {
			[]model.Step{move, newExitStep(newDecision(false, "Moved", 5, 350), newDecision(true, "Blocked", 5, 143))},
			once, NoStep, 0.6, 0.98,
		},
		"always after a failure": {
			[]model.Step{move, newExitStep(ownFault, newDecision(true, "Blocked", 300, 300))}, once, firstReply, 0.99, 1,
		},
		"more frequent after a failure": {
			[]model.Step{move, newExitStep(ownFault, newDecision(true, "Blocked", 60, 300))}, once, firstReply, 0.6, 0.9,
		},
		"an own fault after an unprofiled failure": {
			[]model.Step{newMoveStep("Move", 700, 0), newExitStep(ownFault)}, once, firstReply, 0.5, 0.8,
		},
		"no own fault, and an unprofiled failure": {
			[]model.Step{newMoveStep("Move", 700, 0), newExitStep(newDecision(false, "Moved", 0, 700))}, once, firstReply, 0.99, 1,
		},
		"a tolerated failure before the case of a fatal one": {[]model.Step{move, fatalMove}, twice, secondReply, 0.99, 1},
		"a tolerated failure before the case of a success": {
			[]model.Step{withRoute(move), withRoute(refusingMove)}, []moveCall{{1, blocked}, {7, moved}}, NoStep, 0.99, 1,
		},
	} {
		run := solveMoves(t, test.steps, refused, test.calls...)
		refusal := run.Steps[len(run.Steps)-1]
		if refusal.Cause != test.cause || refusal.CauseConfidence < test.minConfidence || refusal.CauseConfidence > test.maxConfidence {
			t.Errorf("%s: cause %d with confidence %v, expected %d with %v to %v",
				name, refusal.Cause, refusal.CauseConfidence, test.cause, test.minConfidence, test.maxConfidence)
		}
		if refusal.CauseConfidence < 0.99 && len(refusal.AlternativeOrigins) == 0 {
			t.Errorf("%s: the refusal has no alternative origin", name)
		}
	}
}

// withRoute binds the field of call to a variable of its own.
func withRoute(call model.Step) model.Step {
	call.Fields = []model.Binding{{Field: "route", Variable: 1, Fresh: true}}
	return call
}

// After the failure of a hidden check, the front asks a point instead.
func TestFailureOfAFallbackIsTheCauseUnlessTheHandlerFailsAnyway(t *testing.T) {
	for expected, afterFallback := range map[string][]model.Step{
		"Request (Check) (Blocked) Move Blocked Refused:cause=4": nil,
		"Request (Check) (Blocked) Move Blocked Refused:cause=2": programtest.NewRefusal(),
	} {
		h := newOriginHost(t, func(front, _ *model.Rule) {
			fallback := newMoveStep("Fallback", 90, 10)
			fallback.Cases = []model.Case{{When: "Blocked", Steps: programtest.NewRefusal()}}
			front.Steps[0].Cases[0].Steps = append([]model.Step{fallback}, afterFallback...)
			front.Steps = slices.Delete(front.Steps, 1, 2)
		})
		trigger := h.addEvent(0, request, nil, 7)
		h.addEvent(1600, blocked, h.addEvent(600, movePoint, nil, 7))
		h.expectRun(t, expected, trigger, h.addEvent(1800, refused, trigger))
	}
}

func TestRepetitionWithALongerTimeoutFieldIsARetry(t *testing.T) {
	checkRetry := func(tb testing.TB, secondValue uint64) {
		first, second := newMoveStep("First", 900, 100), newMoveStep("Second", 100, 0)
		first.Fields = []model.Binding{{Field: "route", Values: map[uint64]int{100: 1000}}}
		second.Fields = []model.Binding{{Field: "route", Values: map[uint64]int{secondValue: 100}}}
		first.Cases = []model.Case{{When: "Blocked", Steps: []model.Step{second}}}
		if run := solveMoves(t, []model.Step{first}, granted, moveCall{100, blocked}, moveCall{secondValue, moved}); !run.Steps[2].Recovered {
			tb.Errorf("a repetition with the value %d does not recover the failure", secondValue)
		}
	}
	checkRetry(t, 200)
	checkRetry(t, 150)
	checkRetry(t, 30)
}

// First attempts ask for 1, 2 or 4. After a failure the handler always asks for 1.
func TestFallbackToAValueOfFirstAttemptsIsNoRetry(t *testing.T) {
	first, second := newMoveStep("First", 900, 100), newMoveStep("Second", 100, 0)
	first.Fields = []model.Binding{{Field: "route", Values: map[uint64]int{1: 300, 2: 300, 4: 400}}}
	second.Fields = []model.Binding{{Field: "route", Values: map[uint64]int{1: 100}}}
	first.Cases = []model.Case{{When: "Blocked", Steps: []model.Step{second}}}
	for firstValue, isRetry := range map[uint64]bool{1: true, 2: false, 4: false} {
		run := solveMoves(t, []model.Step{first}, granted, moveCall{firstValue, blocked}, moveCall{1, moved})
		if run.Steps[2].Recovered != isRetry {
			t.Errorf("with the first value %d, recovered is %v, expected %v", firstValue, run.Steps[2].Recovered, isRetry)
		}
	}
}

func TestOnlyTheSameRequestWithoutALaterFailureIsARetry(t *testing.T) {
	newSteps := func(afterRepetition ...model.Step) []model.Step {
		first, second := newMoveStep("First", 900, 100), newMoveStep("Second", 100, 0)
		constants := []model.Binding{{Field: "route", Values: map[uint64]int{1: 100, 2: 100, 4: 100}}}
		first.Fields, second.Fields = constants, constants
		first.Cases = []model.Case{{When: "Blocked", Steps: append([]model.Step{second}, afterRepetition...)}}
		return []model.Step{first}
	}
	ownFault := newDecision(false, "Moved", 45, 900)
	for name, test := range map[string]struct {
		steps                   []model.Step
		firstValue, secondValue uint64
		final                   wire.TypeIndex
		isRetry                 bool
	}{
		"the same request":      {newSteps(), 4, 4, granted, true},
		"an attempt counter":    {newSteps(), 1, 2, granted, true},
		"a countdown":           {newSteps(), 2, 1, granted, true},
		"another constant":      {newSteps(), 4, 1, granted, false},
		"a refusal in the case": {newSteps(programtest.NewRefusal()...), 4, 4, refused, false},
		"a refusal in every repetition": {
			append(newSteps(), newExitStep(ownFault, newDecision(true, "Moved", 100, 100))), 4, 4, refused, false,
		},
		"an own fault after a few": {
			append(newSteps(), newExitStep(ownFault, newDecision(true, "Moved", 5, 100))), 4, 4, refused, true,
		},
		"a counter and a refusal always": {newSteps(programtest.NewRefusal()...), 1, 2, refused, false},
	} {
		run := solveMoves(t, test.steps, test.final, moveCall{test.firstValue, blocked}, moveCall{test.secondValue, moved})
		expectedCause := NoStep
		if test.final == refused && !test.isRetry {
			expectedCause = 2
		}
		if last := run.Steps[len(run.Steps)-1]; run.Steps[2].Recovered != test.isRetry || last.Cause != expectedCause {
			t.Errorf("%s: recovered is %v and the cause %d, expected %v and %d",
				name, run.Steps[2].Recovered, last.Cause, test.isRetry, expectedCause)
		}
	}
}

func TestHandlerOfAFailureEventCanPropagateAnotherFailure(t *testing.T) {
	source := newTestModel(0)
	source.Types[request].Failure = true
	move := newMoveStep("Move", 990, 10)
	move.Cases = []model.Case{{When: "Blocked", Steps: programtest.NewRefusal()}}
	source.Rules[0].Steps = slices.Concat([]model.Step{move}, programtest.NewRefusal())
	solver, err := NewSolver(source)
	if err != nil {
		t.Fatal(err)
	}
	for reply, expected := range map[wire.TypeIndex]string{
		moved: "Request Move Moved Refused:cause=0", blocked: "Request Move Blocked Refused:cause=2",
	} {
		h := &testHost{solver: solver}
		trigger := h.addEvent(0, request, nil, 7)
		h.addEvent(1200, reply, h.addEvent(200, movePoint, nil, 7))
		h.expectRun(t, expected, trigger, h.addEvent(1400, refused, trigger))
	}
}

func TestCallThatTheHandlerMakesRegardlessIsARetryOnlyIfItIsEqual(t *testing.T) {
	newPair := func(firstField, secondField model.Binding) (first, second model.Step) {
		first, second = newMoveStep("First", 900, 100), newMoveStep("Second", 1000, 0)
		firstField.Field, secondField.Field = "route", "route"
		first.Fields, second.Fields = []model.Binding{firstField}, []model.Binding{secondField}
		return first, second
	}
	newChoice := func(call model.Step, countAfterSuccess int) model.Step {
		return model.Step{Operation: model.Choice, Branches: [][]model.Step{{}, {call}},
			Decisions: []model.Decision{newDecision(false, "Moved", countAfterSuccess, 900), newDecision(true, "Blocked", 70, 100)}}
	}
	newLoop := func(countAfterSuccess, countAfterFailure int) []model.Step {
		return []model.Step{{Operation: model.Loop, MaxIterations: 2, Branches: [][]model.Step{{newMoveStep("Each", 900, 100)}}, Decisions: []model.Decision{
			{Counts: []int{0, 1000}}, {Iteration: 1, Previous: "Moved", Counts: []int{900 - countAfterSuccess, countAfterSuccess}},
			{Iteration: 1, Failed: true, Previous: "Blocked", Counts: []int{100 - countAfterFailure, countAfterFailure}},
		}}}
	}
	first, second := newPair(model.Binding{Stated: []uint64{30}}, model.Binding{Stated: []uint64{77}})
	firstOfInstance, secondOfInstance := newPair(model.Binding{PerInstance: true}, model.Binding{PerInstance: true})
	exiting := first
	exiting.Cases = []model.Case{{When: "Moved", Steps: []model.Step{programtest.NewReply("Granted"), {Operation: model.Return}}}}
	for name, test := range map[string]struct {
		steps       []model.Step
		secondValue uint64
		isRetry     bool
	}{
		"stated values":                  {[]model.Step{first, second}, 77, false},
		"values of the instance":         {[]model.Step{firstOfInstance, secondOfInstance}, 77, false},
		"an equal call":                  {[]model.Step{firstOfInstance, secondOfInstance}, 30, true},
		"an optional call":               {[]model.Step{first, newChoice(second, 600)}, 77, false},
		"a call only after a failure":    {[]model.Step{first, newChoice(second, 0)}, 77, true},
		"a success ends the activation":  {[]model.Step{exiting, second}, 77, true},
		"a loop over items":              {newLoop(800, 90), 77, false},
		"a loop of items and retries":    {newLoop(500, 95), 31, true},
		"a loop until the first success": {newLoop(0, 100), 77, true},
	} {
		if run := solveMoves(t, test.steps, granted, moveCall{30, blocked}, moveCall{test.secondValue, moved}); run.Steps[2].Recovered != test.isRetry {
			t.Errorf("%s: recovered is %v, expected %v", name, run.Steps[2].Recovered, test.isRetry)
		}
	}
}

// The handler sends 1 after the failure of 4, and then refuses in half of the cases for reasons of its own.
func TestFailSafeCommandWithAConstantOfItsInstanceIsNoRetry(t *testing.T) {
	first, second := newMoveStep("First", 900, 100), newMoveStep("Second", 100, 0)
	first.Fields = []model.Binding{{Field: "route", PerInstance: true}}
	second.Fields, first.Cases = first.Fields, []model.Case{{When: "Blocked"}}
	first.Cases[0].Steps = []model.Step{second}
	steps := []model.Step{first, newExitStep(newDecision(false, "Moved", 450, 900), newDecision(true, "Moved", 50, 100))}
	for secondValue, isRetry := range map[uint64]bool{1: false, 4: true, 5: true} {
		if run := solveMoves(t, steps, refused, moveCall{4, blocked}, moveCall{secondValue, moved}); run.Steps[2].Recovered != isRetry {
			t.Errorf("with the second value %d, recovered is %v, expected %v", secondValue, run.Steps[2].Recovered, isRetry)
		}
	}
}

// solveRepetition returns whether the failure of before is recovered by a repetition that always has the value after.
func solveRepetition(t *testing.T, firstValues map[uint64]int, before, after uint64) (isRecovered bool) {
	first, second := newMoveStep("First", 900, 100), newMoveStep("Second", 100, 0)
	first.Fields = []model.Binding{{Field: "route", Values: firstValues}}
	second.Fields = []model.Binding{{Field: "route", Values: map[uint64]int{after: 100}}}
	first.Cases = []model.Case{{When: "Blocked", Steps: []model.Step{second}}}
	return solveMoves(t, []model.Step{first}, granted, moveCall{before, blocked}, moveCall{after, moved}).Steps[2].Recovered
}

func TestUnnamedFailSafeValueNextToTheFailedOneIsNoRetry(t *testing.T) {
	for name, test := range map[string]struct {
		firstValues   map[uint64]int
		before, after uint64
		isRetry       bool
	}{
		"one less":                 {map[uint64]int{2: 500, 4: 500}, 2, 1, false},
		"one more":                 {map[uint64]int{0: 100, 2: 900}, 2, 3, false},
		"a large code":             {map[uint64]int{201: 500, 204: 500}, 201, 200, false},
		"a counter":                {map[uint64]int{1: 1000}, 1, 2, true},
		"a misaligned counter":     {map[uint64]int{1: 990, 2: 10}, 1, 2, true},
		"a timeout of two classes": {map[uint64]int{100: 500, 200: 500}, 100, 500, true},
	} {
		if isRecovered := solveRepetition(t, test.firstValues, test.before, test.after); isRecovered != test.isRetry {
			t.Errorf("%s: recovered is %v, expected %v", name, isRecovered, test.isRetry)
		}
	}
}

// A countdown of the attempts has the same packets and the same profile.
func TestUnnamedFailSafeValueNextToTheOnlyOtherValueIsNoRetry(t *testing.T) {
	isRecovered := solveRepetition(t, map[uint64]int{2: 1000}, 2, 1)
	testutil.ExpectFailure(t, "7.3", func(t testing.TB) {
		if isRecovered {
			t.Error("the fail-safe value 1 recovers the failure of value 2")
		}
	})
}

func TestRefusalOfAResentCallSupersedesItsAbortedAttempt(t *testing.T) {
	move := newMoveStep("Move", 900, 100)
	move.Outcomes = append(move.Outcomes, model.Outcome{Reply: model.AbortedOutcome, Count: 100})
	move.Cases = []model.Case{{When: "Blocked", Steps: programtest.NewRefusal()}}
	h := newOriginHost(t, func(front, _ *model.Rule) {
		front.Count, front.Steps = 1000, []model.Step{{
			Operation: model.Loop, MaxIterations: 2, Branches: [][]model.Step{{move}}, Decisions: []model.Decision{
				{Previous: "Moved", Iteration: 1, Counts: []int{800, 0}},
				{Failed: true, Previous: model.AbortedOutcome, Iteration: 1, Counts: []int{0, 100}},
			},
		}, newExitStep(newDecision(true, model.AbortedOutcome, 10, 10), newDecision(false, "Moved", 0, 800)), programtest.NewReply("Granted")}
	})
	trigger := h.addEvent(0, request, nil, 7)
	abort := &h.events[h.addEvent(400, moved, h.addEvent(200, movePoint, nil, 7)).ID.Sequence]
	abort.Type, abort.ConnectionError = wire.UnknownType, wire.ConnectionAborted
	h.addEvent(1600, blocked, h.addEvent(600, movePoint, nil, 7))
	run := h.findRun(t, h.addEvent(1800, refused, trigger))
	if cause := run.Steps[len(run.Steps)-1].Cause; !run.Steps[1].Recovered || cause != 4 {
		t.Errorf("the aborted call has Recovered %v, and the cause is step %d, expected true and 4", run.Steps[1].Recovered, cause)
	}
}
