package program

import "kilntrace/internal/engine/infer/logspace"

const (
	// maxQuietSendRate is the mean number of wire messages below which a program counts as quiet.
	maxQuietSendRate = 0.05
	// minFailureProbability applies to static branches however long the profile went without a failure: a test
	// environment lacks many of the faults of production.
	minFailureProbability = 3e-4
	// unconditionalExitShare is the probability that a branch which seems to propagate failures can also originate one.
	unconditionalExitShare = 0.02
	// assumedTimeoutScore spreads an unknown timeout over three decades instead of the one range that the run allows.
	assumedTimeoutScore = -3 * logspace.Bit
	// keyedJoinScore is the log probability of joining an open call with the same key.
	keyedJoinScore = -1 * logspace.Bit
	// unstatedValueProbability is the probability of a value other than those that the structure states.
	unstatedValueProbability = 1e-4
	// negligibleLoopScore is the log probability at which a number of iterations no longer bounds a run's duration.
	// unusualLoopScore does so at first; a message that stays unexplained then starts a wider search.
	negligibleLoopScore = -13 * logspace.Bit
	unusualLoopScore    = -7 * logspace.Bit
)
