package infer

import "time"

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
	// intakeJitter is the error of the time at which an activation takes in a captured message.
	intakeJitter = int64(10 * time.Microsecond)
)

const (
	// minedGuessConfidence and staticGuessConfidence are the most that is stated for an origin that neither a packet
	// nor the profile shows, in a mined rule and in one from the static structure.
	minedGuessConfidence  = 0.5
	staticGuessConfidence = 0.98
	// minRivalProbability selects the rival origins that a failure lists, if its confidence is below
	// maxConfidenceWithRivals.
	minRivalProbability     = 0.003
	maxConfidenceWithRivals = 0.997
)
