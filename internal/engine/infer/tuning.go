package infer

import (
	"time"

	"kilntrace/internal/engine/infer/delay"
)

// The weights of the possible causes of a failure.
const (
	// laterFailureOdds are the odds that an activation propagates a failure that it took in after another one.
	laterFailureOdds = 0.002
	// toleratedFailureOdds applies to a failure if the propagating step is in the case of another call.
	toleratedFailureOdds = 1e-4
	// unknownValueLikelihood is that of a field value about which a cause says nothing, and mismatchLikelihood
	// the least probability that a copied field differs from its source.
	unknownValueLikelihood = 0.1
	mismatchLikelihood     = 0.003
	// maxCodeUnseenShare is the probability of a new value below which a field counts as a code with few values.
	maxCodeUnseenShare = 0.1
	// intakeJitter is the error of the time at which an activation takes in a captured message.
	intakeJitter = int64(10 * time.Microsecond)
)

const (
	// minedGuessConfidence and staticGuessConfidence are the most that is stated for an origin that neither a packet
	// nor the profile shows, in a mined rule and in one from the static structure.
	minedGuessConfidence  = 0.5
	staticGuessConfidence = 0.995
	// originOddsExponent and guessOddsExponent, in percent, temper the odds of a rival origin. The second applies if
	// the profile lacks either origin.
	originOddsExponent = 85
	guessOddsExponent  = 55
	// minRivalProbability selects the rival origins that a failure lists, if its confidence is below
	// maxConfidenceWithRivals.
	minRivalProbability     = 0.003
	maxConfidenceWithRivals = 0.997
)

// truncatedRivalConfidence is the most that is stated for a message that a run with a truncated search may have sent.
const truncatedRivalConfidence = 0.85

// repairedConfidence is the most that is stated for a run that was given the events which the others left.
const repairedConfidence = 0.6

const (
	// suspectOmissionProbability is the probability that the latest run that can send an unexplained message lacks it.
	// staleOmissionProbability is that of the latest run through its sender within staleStepDelay.
	suspectOmissionProbability = 0.4
	staleOmissionProbability   = 0.2
	staleStepDelay             = 10 * delay.Millisecond
	// blockedNeighborConfidence is the most for a run with a cut search that overlaps one which found no free path.
	blockedNeighborConfidence = 0.95
)
