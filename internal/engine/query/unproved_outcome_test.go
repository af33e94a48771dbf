package query_test

import (
	"cmp"
	"slices"
	"testing"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// explainLastCall returns the GetTrain of a journey after which its connections are idle. taps hold its four messages.
func explainLastCall(t *testing.T, codec Codec, taps [4]Taps) trace.Step {
	site, outer, inner := newJourneySite(t, codec, 2*millisecond)
	setCallTimeouts(site, 100*millisecond)
	journeys := listJourneys(30, 50*millisecond, 2*millisecond)
	journeys[29].Taps = taps
	AddJourneys(outer, inner, journeys...)
	return findStep(site.Explain(50*second, 52*second, selectTrain(29)), "GetTrain")
}

func checkMayBeAnswered(t *testing.T, step trace.Step) {
	t.Helper()
	isAnswered := func(candidate trace.OutcomeCandidate) bool { return candidate.Outcome == trace.Answered }
	if step.Outcome != "" && !slices.ContainsFunc(step.OutcomeCandidates, isAnswered) {
		t.Errorf("the outcome is %s with the candidates %v, expected answered among them", cmp.Or(step.Outcome, trace.Answered), step.OutcomeCandidates)
	}
}

func TestCallWithoutALaterPacketMayBeAnswered(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, []Codec{BinaryUDP, BinaryTCP, HTTP}, func(t *testing.T, codec Codec) {
		checkMayBeAnswered(t, explainLastCall(t, codec, [4]Taps{2: NoTap, 3: NoTap}))
	})
}

func TestCallBeforeTheFirstDatagramOfItsCalleeMayBeAnswered(t *testing.T) {
	t.Parallel()
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	journeys := listJourneys(30, 50*millisecond, 2*millisecond)
	journeys[0].Taps[2] = NoTap
	AddJourneys(outer, inner, journeys...)
	checkMayBeAnswered(t, findStep(site.Explain(50*second, 52*second, selectTrain(0)), "GetTrain"))
}
