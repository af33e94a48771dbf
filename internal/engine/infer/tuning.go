package infer

import (
	"time"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
)

// This file holds the package's constants, grouped by their source. Changing one changes answers.

// Limits on work and memory. Source: the costs and gains in journal/solver-speed.md and solver-ingest-cost.md.
const (
	// maxRunTiles bounds the tiles over which one run is followed.
	maxRunTiles = 512
	// baseBudget and budgetPerEvent give the work of one round of building lattices, in executed states, after
	// which the beam narrows. All rounds of widening share one such budget.
	baseBudget     = 500_000
	budgetPerEvent = 100
	// earlyBudgetDivisor gives the share of a budget that the runs which start before the focus add to a round, except in widening.
	earlyBudgetDivisor = 3
	// maxOverrun is the multiple of the budget after which each further lattice gets only budgetPerEvent.
	maxOverrun = 2
	// highFaultRateWideningFactor multiplies the budget of widening at a high fault rate, since those tiles are queried
	// most.
	highFaultRateWideningFactor = 4
	// waitBudgetDivisor gives the share of one budget that the search for waits which the model lacks may add.
	waitBudgetDivisor = 4
	// maxCutRuns is the number of cut lattices above which that search is skipped, since the cuts explain what is left.
	maxCutRuns = 16
	// minBlockedRuns is the number of implausible runs from which blocked flows are searched before the lattices are widened.
	minBlockedRuns = 2
	// maxStallProbes bounds the runs that are searched for a stalled component, and probeBudgetDivisor gives their share of one budget.
	maxStallProbes     = 24
	probeBudgetDivisor = 8
	// stallIterations bounds the rounds in which the rates of stalls are fitted.
	stallIterations = 12
	// maxTimeoutSamples bounds the calls of a stream that are searched for a common wait, and maxTimeoutLookback their age.
	maxTimeoutSamples  = 64
	maxTimeoutLookback = int64(8 * time.Second)
	// minTimeoutScans is the number of events that this search reads in any case, so that a quiet host yields samples too.
	minTimeoutScans = 2000
	// The search for earlier failures continues while their log likelihood ratio under a downtime lies from refutedRiseScore to certainRiseScore.
	// Their tiles are added to the window from minRiseScore, which chance reaches for fewer than 1 in 1,000 ordinary failures.
	refutedRiseScore = -3 * logspace.Bit
	minRiseScore     = 10 * logspace.Bit
	certainRiseScore = 40 * logspace.Bit
	// A window with at most maxSparseSuspects suspects of a stall also counts up to maxEarlierSuspects before it.
	maxSparseSuspects, maxEarlierSuspects = 3, 8
	// maxNeighborRadius bounds the distance of the waits that show how often a common wait occurs by chance.
	maxNeighborRadius = int64(100 * time.Millisecond)
	// timeoutResolution is the number of steps in which a revealed timeout is stated, at least.
	timeoutResolution = 1024
	// failureBeamWidth replaces the width of a full beam for a run that fails or lies in a window with a high fault rate.
	failureBeamWidth = 160
	// maxLatticeWork bounds the work of one lattice.
	maxLatticeWork = 400_000
	// batchCount is the number of batches that share the budget. It is fixed, so that results do not depend
	// on the number of goroutines.
	batchCount = 8
	// minParallelWork is the work after which the batches get goroutines of their own.
	minParallelWork = 3000
	// maxCalibrationSamples bounds the delays to which one condition is fitted.
	maxCalibrationSamples = 64
	// maxHostSamples is the same for the condition of the host, from which those of its components start.
	maxHostSamples = 32
	// maxDelayClasses bounds the classes whose samples are counted.
	maxDelayClasses = 32
	// maxLookback bounds the search for the start of a long run.
	maxLookback = int64(120 * time.Second)
	// maxReadDelay is how far back messages that become readable late are searched. maxDelayedTiles bounds the tiles of
	// that search, with those of slow calls.
	maxReadDelay    = int64(time.Second)
	maxDelayedTiles = 12
	// maxTiles bounds the tiles that this search reads, and maxScans the events that it examines.
	maxTiles = 48
	maxScans = 500_000
	// maxWaitScans bounds the events that are searched for the other end of a wait whose length nothing bounds.
	maxWaitScans = 10_000
	// minLongWait is the typical delay from which its time alone makes an event a distant cause.
	minLongWait = int64(time.Second)
	// maxDistantTiles replaces maxTiles in findDistantCauses.
	maxDistantTiles = 2 * maxTiles
	// The search follows minCauses possible causes of a message, and up to maxCauses within the typical delay.
	minCauses = 2
	maxCauses = 16
	// maxCalibrations bounds how often the lattices are rebuilt because delays are longer than assumed.
	maxCalibrations = 3
	// priceIterations bounds the corrections of the prices.
	priceIterations = 16
	// maxCandidateRounds bounds how often runs near unexplained messages are searched again.
	maxCandidateRounds = 2
	// maxTrieSize is the size in bytes at which the cache of delay tables is replaced by an empty one.
	maxTrieSize = 256 << 20
	// maxCandidateRuns is the number of runs that are searched again for one unexplained message.
	maxCandidateRuns = 4
	// maxCandidateScan bounds the earlier events among which they are sought.
	maxCandidateScan = 4096
)

// Tuned values. Source: accuracy on the tuning workloads of journal/solver.md, root-cause-errors.md and
// origin-confidence.md.
const (
	// associationPrior is the weight, in messages, of the hypothesis that a key says nothing about a value.
	associationPrior = 0.15
	// Each abort with at least minCertainAbortPosterior adds abortCountWeight times the profiled rate to the aborts of its callee.
	minCertainAbortPosterior = 0.6
	abortCountWeight         = 4
	// minCalibrationSamples is the number of delays below which a host's condition stays unknown.
	minCalibrationSamples = 24
	// minClassSamples is the number of delays from which a class gets a condition of its own.
	minClassSamples = 64
	// minCongestedSamples is the least number of long delays that shows a congested interval.
	minCongestedSamples = 3
	// competingCallDistance is the time between two equal calls within which their runs can exchange messages.
	competingCallDistance = int64(5 * time.Millisecond)
	// maxSwapDistance is the time between two equal messages up to which boundBySwaps weighs their exchange.
	maxSwapDistance = 5 * delay.Millisecond
	// maxDisplacement is the distance from first-in first-out order, in positions, at which its cost saturates.
	maxDisplacement = 3
	// maxQueuedStep is the median delay above which a step is taken to wait without occupying its component.
	maxQueuedStep = 2 * delay.Millisecond
	// minOrderUncertainty is the least distance of a posterior from 0 and 1 at which order can still matter.
	minOrderUncertainty = 0.02
	// independentOvertakeShare is the share of overlapping steps that end in reverse order if none waits for another.
	independentOvertakeShare = 0.25
	// priorOvertakeShare is assumed for a host, and the host's share for each of its components, with the weight
	// of priorPairCount pairs.
	priorOvertakeShare = 0.06
	priorPairCount     = 10
	// minDisplacementCost and maxDisplacementCost bound the cost of one position out of order.
	minDisplacementCost = logspace.Bit / 2
	maxDisplacementCost = logspace.Bit * 7 / 4
	// contestedMargin is how far on both sides of a tile every outbound message must be explained. Half of it
	// suffices on a host without slow hidden steps before its messages.
	contestedMargin = int64(30 * time.Millisecond)
	// originOddsExponent and guessOddsExponent, in percent, reduce the odds of an alternative origin. The second applies if
	// the profile lacks either origin.
	originOddsExponent = 85
	guessOddsExponent  = 75
	// truncatedCompetitorConfidence is the most that is stated for a message that a run with a truncated search may have sent.
	truncatedCompetitorConfidence = 0.85
	// cutOriginConfidence is the most for a hidden origin in a lattice that the beam cut, which may lack other hidden failures.
	cutOriginConfidence = 0.95
	// unsharedConfidence is the most for a hidden message that another run may have sent for both.
	unsharedConfidence = 0.95
	// repairedConfidence is the most that is stated for a run that was given the events which the others left.
	repairedConfidence = 0.6
	// reassignmentPenalty makes a wide search prefer the run's own events and unexplained ones.
	reassignmentPenalty = 6 * logspace.Bit
	// extremeTimingScore is the log density per tick of an extreme delay: once in 10,000 per millisecond.
	extremeTimingScore = -25 * logspace.Bit
)

// Priors. Source: judgement. They weigh events that no profile counts, and only their order of magnitude matters.
const (
	// A component is stalled if minStallCount of its activations, and minStallRate of all, need a stall. The fit starts from initialStallRate.
	minStallCount    = 1.9
	minStallRate     = 0.2
	initialStallRate = 0.25
	// minTimeoutSamples equal waits reveal a timeout, if chance gives them with less than maxChanceProbability.
	minTimeoutSamples    = 3
	maxChanceProbability = 5e-4
	// maxSilentAttempts is the most attempts of one call that a caller is expected to make.
	maxSilentAttempts = 4
	// unmodeledRadius is the number of events after a trigger, and before its reply, among which a message without a
	// rule lowers the confidence of a leaf run.
	unmodeledRadius = 16
	// unmodeledScore is the log share of a stream's messages that no rule is expected to explain.
	unmodeledScore = -16 * logspace.Bit
	// unknownLossScore is the same for a lost message of unknown kind, which may be a reply.
	unknownLossScore = -6 * logspace.Bit
	// missedAbortOdds are the odds that an activation propagates a concurrent call that failed between an abort, to
	// which its rule has no reaction, and the timeout of the aborted call.
	missedAbortOdds = 0.5
	// weakGuessConfidence is the most that is stated for an unprofiled origin whose type the profile has only with
	// another cause, or that was sent after a silence of silenceFactor times the typical duration of its handler.
	weakGuessConfidence = 0.9
	silenceFactor       = 5
	minSilence          = int64(time.Millisecond) // shorter delays are usual for a scheduler
	// A stream has recurring unexplained messages from minRecurringCount in a tile, and one in recurringDivisor of its own.
	minRecurringCount = 3
	recurringDivisor  = 20
	// rareFaultCount is the number of profiled cases below which the delay and the fields of a fault are mostly assumed.
	rareFaultCount = 5
	// sharedFailureRadius is the time within which the runs that share a failed call send their failures.
	// sharedFailureScore is the log odds that such a coincidence gives a join, and isolatedFailureScore that of its absence.
	sharedFailureRadius  = 2 * delay.Millisecond
	sharedFailureScore   = 8 * logspace.Bit
	isolatedFailureScore = -4 * logspace.Bit
	// equalFailureScore is added to sharedFailureScore if both failures have the same type and fields.
	equalFailureScore = 3 * logspace.Bit
	// laterFailureOdds are the odds that an activation propagates a failure that it took in after another one.
	laterFailureOdds = 0.002
	// laterPeerOdds are the odds that the calls of a fanout that leave together time out against the order of the peers.
	laterPeerOdds = 0.1
	// minFatalStrength is the program.Dependence.Strength from which a handler usually propagates a failure.
	minFatalStrength = 0.5
	// unknownValueLikelihood is that of a field value about which a cause says nothing, and mismatchLikelihood
	// the least probability that a copied field differs from its source.
	unknownValueLikelihood = 0.1
	mismatchLikelihood     = 0.003
	// maxCodeUnseenShare is the probability of a new value below which a field counts as a code with few values.
	maxCodeUnseenShare = 0.1
	// candidateOmissionProbability is the probability that the latest run that can send an unexplained message lacks it.
	// staleOmissionProbability is that of the latest run through its sender within staleStepDelay.
	candidateOmissionProbability = 0.4
	staleOmissionProbability     = 0.2
	staleStepDelay               = 10 * delay.Millisecond
)

// Properties of hosts and taps. Source: simulated, sample and live captures (journal/solver.md). Several lie near the
// simulator's own values.
const (
	// orderResolution is the jitter of a quiet tap. Times that are closer have no order.
	orderResolution = 3 * delay.Microsecond
	// minOvertakeDistance is the least time between two messages at which tap jitter rarely explains their order.
	minOvertakeDistance = 20 * delay.Microsecond
	// maxAtomicSpread is the median time between the calls of a fanout up to which the tap does not show their order.
	maxAtomicSpread = 30 * delay.Microsecond
	// timeoutTolerance is the spread of the times from a call to the first message after its timeout, and reactionDelay the part of such
	// a time that follows the timeout.
	timeoutTolerance = int64(1500 * time.Microsecond)
	reactionDelay    = int64(200 * time.Microsecond)
	// A failure is taken to be passed on within 1/propagationDivisor of the time for which it was awaited.
	propagationDivisor = 16
	// receiveJitter is the error of the time at which an activation takes in a captured message.
	receiveJitter = int64(10 * time.Microsecond)
)

// What answers state and how long they wait. Source: choices of the product; docs/accuracy.md explains them.
const (
	// unknownConfidence is the most that is stated where the alternatives were not weighed: the work budget
	// ran out, the run deviates from its rule, or tiles disagree.
	unknownConfidence = 0.5
	// lackedCallConfidence is the most for an origin beside a wait that only the timeout of a call which the run lacks explains.
	lackedCallConfidence = 0.25
	// approximateConfidence is the most for a run with an extreme delay, whose density is mostly assumed.
	approximateConfidence = 0.9
	// minAlternativeProbability and maxAlternatives select the alternatives that a step lists.
	minAlternativeProbability = 0.005
	maxAlternatives           = 3
	// minShownMatchProbability is how reliable a copy must be for its value to be shown on a hidden message.
	minShownMatchProbability = 0.98
	// minStall is the shortest excess over all plausible delays that counts as a stall of the process.
	minStall = int64(20 * time.Millisecond)
	// MaxLookahead bounds how far after a tile the solver reads. A complete answer waits for that much coverage.
	MaxLookahead = int64(750 * time.Millisecond)
	// visibility is how far on both sides of a tile the solver always reads.
	visibility = int64(250 * time.Millisecond)
	// minedGuessConfidence and staticGuessConfidence are the most that is stated for an origin that neither a packet
	// nor the profile shows, in a mined rule and in one from the static structure.
	minedGuessConfidence  = 0.5
	staticGuessConfidence = 0.995
	// enclosedTimeoutConfidence is the most for a timeout that the model lacks, if a hidden call around it can have expired instead.
	enclosedTimeoutConfidence = 0.8
	// hiddenTwinConfidence is the most for an unsent call if a hidden one gives the same packets, and for a hidden one if a late call does.
	hiddenTwinConfidence = 0.95
	// minAlternativeOriginProbability selects the alternative origins that a failure lists, if its confidence is below
	// maxConfidenceWithAlternatives.
	minAlternativeOriginProbability = 0.003
	maxConfidenceWithAlternatives   = 0.997
)
