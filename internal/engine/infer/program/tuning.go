package program

import (
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
)

// This file holds the package's constants, grouped by their source. Changing one changes answers.

// Limits on work and memory. Source: the costs and gains in journal/solver-speed.md and solver-ingest-cost.md.
const (
	// maxRepeats is where counts of sends saturate.
	maxRepeats = 1000
	// maxQuietSendRate is the mean number of wire messages below which a program counts as quiet.
	maxQuietSendRate = 0.05
	// negligibleLoopScore is the log probability at which a number of iterations no longer bounds a run's duration.
	// unusualLoopScore does so at first; a message that stays unexplained then starts a wider search.
	negligibleLoopScore = -13 * logspace.Bit
	unusualLoopScore    = -7 * logspace.Bit
	// minHiddenShare is the least of Summary.HiddenShares, and any two differ by at least similarShareFactor.
	minHiddenShare     = 0.01
	similarShareFactor = 1.25
	// maxCachedVariants bounds the variants that a library keeps linked.
	maxCachedVariants = 1024
)

// Tuned values. Source: accuracy on the tuning workloads of journal/solver.md, root-cause-errors.md and
// origin-confidence.md.
const (
	// independentStartShare is the probability that a parallel branch starts independently of the previous one.
	independentStartShare = 0.2
	// slowDelay is the typical delay from which a hidden step counts as a wait.
	slowDelay = 2 * delay.Millisecond
	// fewSamples is the count below which a step's delay also draws on similar steps.
	fewSamples = 30
	// minFailureProbability applies to static branches however long the profile went without a failure: a test
	// environment lacks many of the faults of production.
	minFailureProbability = 3e-4
	// unconditionalExitShare is the probability that a branch which seems to propagate failures can also originate one.
	unconditionalExitShare = 0.02
)

// Priors. Source: judgement. They weigh events that no profile counts, and only their order of magnitude matters.
const (
	// minedTimeoutProbability is the probability that a call of a mined rule has a timeout which the profile lacks, and
	// unstatedTimeoutProbability that of one which the structure omits. earlyTimeoutProbability is that of a call that ends before it is
	// overdue or before its known timeout, as under an inherited deadline.
	minedTimeoutProbability    = 0.8
	unstatedTimeoutProbability = 0.2
	earlyTimeoutProbability    = 1.0 / 2048
	// sharedDeadlineProbability is the probability that the calls of a request share its deadline. That matches a stated timeout within
	// 1/deadlineToleranceDivisor of it.
	sharedDeadlineProbability = 0.25
	deadlineToleranceDivisor  = 32
	// unstatedDeadlineProbability is the probability that a request has a deadline which is shorter than the stated timeouts of its calls.
	unstatedDeadlineProbability = 1.0 / 32
	// misattributedTimeoutProbability is the probability that a call expires before the timeout that production has revealed for it.
	misattributedTimeoutProbability = 1.0 / 32
	// A call is overdue after overdueFactor times its usual duration, plus minTimeout.
	overdueFactor = 3
	minTimeout    = 10 * delay.Millisecond
	// maxQueueLength and emptyQueueProbability describe the number of steps behind which Library.QueueWait waits.
	maxQueueLength        = 256
	emptyQueueProbability = 0.2
	// keyedJoinScore is the log probability of joining an open call with the same key.
	keyedJoinScore = -1 * logspace.Bit
	// toleratedFailureOdds are the odds that a failed call causes a failure which its handler sends whatever its outcome.
	toleratedFailureOdds = 1e-4
	// unprofiledToleranceOdds are the odds that a failure which can originate in its sender did so, if it follows a
	// failure that the profile lacks.
	unprofiledToleranceOdds = 0.5
	// knownFailureStrength is the Dependence.Strength of a reply that its rule lacks, on a failure whose handling the model has.
	knownFailureStrength = 0.05
	// priorValueFailureShare is the share of failures among replies that can fail by a value, if the profile has no values.
	priorValueFailureShare = 0.1
	// maxMisalignedShare is the share of profiled activations that may seem to tolerate a failure which is always fatal.
	maxMisalignedShare = 0.03
	// minUnseenShare is the least probability of a value that the profile lacks.
	minUnseenShare = 0.003
	// codePriorCount is the pseudo-count of faults with a second code, and of codes with a second fault.
	codePriorCount = 0.3
	// maxCodeConcentration bounds the odds of a second value for a field that counts as a code.
	maxCodeConcentration = 0.5
	// unstatedValueProbability is the probability of a value other than those that the structure states.
	unstatedValueProbability = 1e-4
)
