package lattice

import (
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
)

// This file holds the package's constants, grouped by their source. Changing one changes answers.

// Limits on work and memory. Source: the costs and gains in journal/solver-speed.md and solver-ingest-cost.md.
const (
	// startResolution and maxStartTimes divide the range in which a lost trigger can lie.
	startResolution = 250 * delay.Microsecond
	maxStartTimes   = 32
	// maxUnknownJoinScan bounds the earlier calls among which a state seeks one that the model does not know to be shared.
	maxUnknownJoinScan = 16
	// maxJoinCandidates bounds the calls that one state can join.
	maxJoinCandidates = 4
	// maxNeighbors bounds the runs on each side of a failed one that can show a downtime, maxNeighborFailures the failures among them, and
	// maxNeighborScan the events among which they are sought.
	maxNeighbors        = 512
	maxNeighborFailures = 32
	maxNeighborScan     = 2048
	// minDowntimeScore is the log probability below which a downtime is not searched.
	minDowntimeScore = -12 * logspace.Bit
	// maxScan bounds the events that one state examines at one instruction.
	maxScan = 256
	// maxUntimedEvents bounds the consecutive events that a scan rejects by their values alone.
	maxUntimedEvents = 32
	// maxFieldScore is about the most that equal fields add to a match.
	maxFieldScore = 12 * logspace.Bit
	// plausibleScore is the score of a match that makes a search of the far tail unnecessary.
	plausibleScore = -4 * logspace.Bit
)

// Tuned values. Source: accuracy on the tuning workloads of journal/solver.md, root-cause-errors.md and
// origin-confidence.md.
const (
	// deviationScore is the prior of a run that stops following its rule: the model is stale, or the
	// component has died.
	deviationScore = -20 * logspace.Bit
	// failureDeviationScore is added if that leaves a failure reply unexplained, which is rare on any path.
	failureDeviationScore = -10 * logspace.Bit
	// contestedTimeoutScore is added to an assumed timeout, if one of the maxCompetitorCount
	// requests before the call can have awaited it. The timeout then gains too little to make that run deviate.
	contestedTimeoutScore = -24 * logspace.Bit
	maxCompetitorCount    = 16
	// minCoreSize is the number of simultaneous messages to distinct peers that separate sends hardly produce.
	minCoreSize = 3
	// minSharedMatchProbability is how reliable a copy must be for all messages of a burst to have its value.
	minSharedMatchProbability = 0.99
	// recoveryBias anticipates that a hidden failure rarely stays without an observed one. It takes most such
	// states out of the beam before they are expanded.
	recoveryBias = -5 * logspace.Bit
	// replyBonus makes the density of a run's own reply comparable with a deviation, after which the reply
	// is unexplained and spread over about 15 ms.
	replyBonus = (16 + 8) * logspace.Bit
	// failureMargin is added to the beam's margin where a rare branch may lead to an observed failure.
	failureMargin = 12 * logspace.Bit
	// highFaultRateScore is the log factor of the fault rate from which Window.HasHighFaultRate holds.
	highFaultRateScore = 2 * logspace.Bit
	// maxFaultFactor bounds by how much a window's fault rate is taken to exceed the profile's.
	maxFaultFactor = 32
	// alternativeOriginMargin widens the lattice of a run that may have failed, since the odds of its origins are
	// reduced by an exponent.
	alternativeOriginMargin = 5 * logspace.Bit
)

// Priors. Source: judgement. They weigh events that no profile counts, and only their order of magnitude matters.
const (
	// uncertainTriggerScore is the log odds that a message of unknown kind or delivery starts an activation.
	uncertainTriggerScore = 2 * logspace.Bit
	// stillOpenScore is the log odds that a call with a lost reply is in fact still open.
	stillOpenScore = -5 * logspace.Bit
	// unknownReplyScore is the least log probability that a reply of an unexpected type is handled like a given outcome.
	unknownReplyScore = -3 * logspace.Bit
	// echoMatchProbability is the probability that a reply agrees with a trace-wide variable.
	echoMatchProbability = 0.995
	// lookupMatchProbability is the probability that a profiled lookup table holds in production.
	lookupMatchProbability = 0.8
	// undetectedLossScore is the prior of a message that every tap missed without a sign of it.
	undetectedLossScore = -16 * logspace.Bit
	// unconfirmedPauseScore is the log probability of a pause without evidence, and overdueCallScore what each call
	// that it left unserved adds.
	unconfirmedPauseScore = -11 * logspace.Bit
	overdueCallScore      = 4 * logspace.Bit
	// pausedTimeoutProbability is the probability that a resumed process runs an expired timeout before it reads the reply.
	// idleTimeoutProbability replaces it if no overdue call shows the pause, so that the process was probably idle.
	pausedTimeoutProbability, idleTimeoutProbability = 0.8, 0.1
	// pausedBurstShare scales it for the calls of a burst, of which usually only the latest times out.
	pausedBurstShare = 0.25
	// maxOverdueCalls bounds those calls. One whose handler is usually silent for maxHandlerSilence is none.
	maxOverdueCalls   = 3
	maxHandlerSilence = 500 * delay.Millisecond
	// unknownJoinScore is the log probability of joining an open call with the same key, if the model shows no sharing.
	unknownJoinScore = -9 * logspace.Bit
	// simultaneousReplyRadius is the time within which two runs that share a failed hidden call reply, if neither queues.
	simultaneousReplyRadius = 500 * delay.Microsecond
	// retryScore is the log probability that a failed call is repeated although its rule has no such step.
	retryScore = -3 * logspace.Bit
	// queueScore is that of a wait in a queue before a message.
	queueScore = -8 * logspace.Bit
	// UnconfirmedStallScore is that of a stall in a component that no other run shows stalled, and repeatedStallScore that of one more
	// stall in the same run and component.
	UnconfirmedStallScore = -10 * logspace.Bit
	repeatedStallScore    = -1 * logspace.Bit
	// unusualCodeScore is the log likelihood ratio of the fields of a failure below which they suggest another origin.
	unusualCodeScore = -4 * logspace.Bit
	// hiddenTimeoutScore is added to a timeout that the model lacks if its call is hidden.
	hiddenTimeoutScore = -1 * logspace.Bit
	// unstatedTimeoutScore is added to the former if the structure states none. toleratedTimeoutScore is added to a timeout that
	// the model lacks if its run succeeds.
	unstatedTimeoutScore  = -10 * logspace.Bit
	toleratedTimeoutScore = -8 * logspace.Bit
	// repeatedAbortScore is the log probability that a hidden call is aborted in an activation that has failed before:
	// a component that has gone down refuses the retry too.
	repeatedAbortScore = -3 * logspace.Bit
	// passedFailureScore is the log probability that a handler passes a failure which its rule lacks on with a reply type that it lacks too.
	// unstatedReplyScore replaces it if the rule comes from the structure, or has that type elsewhere. unprofiledOriginScore is that of such
	// a reply without an earlier failure. hiddenTypeScore is added to each for a hidden reply, whose type is a guess.
	passedFailureScore    = -1 * logspace.Bit
	unstatedReplyScore    = -6 * logspace.Bit
	unprofiledOriginScore = -14 * logspace.Bit
	hiddenTypeScore       = -1 * logspace.Bit
	// passedValueFailureShare is the least share of failures among the replies that can fail by a value, after a failed call.
	passedValueFailureShare = 0.8
	// downtimeScore is the log odds that a callee is down, and downtimeEndScore those that its downtime starts or ends between two given
	// requests. maxDowntimeScore bounds the result, since a lasting fault of the caller fails as many requests.
	downtimeScore    = -14 * logspace.Bit
	downtimeEndScore = -4 * logspace.Bit
	maxDowntimeScore = -1 * logspace.Bit
	// burstRivalScore is the log odds of a downtime against a burst of the caller's own faults that fits the requests equally well.
	// raisedFaultRateScore is added to downtimeScore in that comparison, since Window.FaultScore raises those faults without any prior.
	burstRivalScore      = -2 * logspace.Bit
	raisedFaultRateScore = 4 * logspace.Bit
	// faultShareSteps is the number of evenly spaced shares of its calls that a lasting fault is tried with.
	faultShareSteps = 4
	// lastingFaultScore is the log odds that a component which fails all its calls replies with a failure, rather than aborts them.
	// lateLastingFaultScore replaces it for a reply that follows successful calls.
	lastingFaultScore     = -1 * logspace.Bit
	lateLastingFaultScore = -5 * logspace.Bit
	// preemptingFaultScore is the log odds of such a fault just before a hidden call, against the downtime of that callee. No packet tells
	// them apart, so it only breaks the tie. minedPreemptingFaultScore replaces it for a mined rule, which has other paths for that fault too.
	preemptingFaultScore      = logspace.Bit / 8
	minedPreemptingFaultScore = -3 * logspace.Bit
	// silentRouteScore is the log probability that the calls to a receiver leave no packet, although no flow is blocked.
	// unresolvedRouteScore replaces it beside a blocked flow. lateAbortScore is the log odds that such a call is aborted after a wait, and
	// silentRejectionScore those that it is at once, relative to the abort by a hidden callee.
	silentRouteScore     = -12 * logspace.Bit
	unresolvedRouteScore = -5 * logspace.Bit
	lateAbortScore       = -1 * logspace.Bit
	silentRejectionScore = -4 * logspace.Bit
	// stallRivalScore replaces silentRouteScore for a stated timeout beside a stall.
	stallRivalScore = -4 * logspace.Bit
	// minLateFailureCount is the number of late failures in a window from which a slow handler is not their only explanation.
	minLateFailureCount = 3
	// borrowedCodeScore is the log probability that a downtime is reported with the code of another fault.
	borrowedCodeScore = -8 * logspace.Bit
	// minBurstFailureShare is the share of requests that a burst of ordinary faults can fail, whatever the profile shows.
	minBurstFailureShare = 0.1
	// minProfiledFailureShare is the least share that is taken to fail outside such a burst.
	minProfiledFailureShare = 0.01
	// maxReachShare bounds the share of requests that fail while a callee is down.
	maxReachShare = 0.98
	// minHiddenJoinProbability is the least probability that an activation joins a hidden call that can be shared.
	minHiddenJoinProbability = 1e-3
)

// Properties of hosts and taps. Source: simulated, sample and live captures (journal/solver.md). Several lie near the
// simulator's own values.
const (
	// maxBurstSpread is the median spread of a fanout up to which it is taken to be atomic.
	maxBurstSpread = 30 * delay.Microsecond
	// maxSendDelay is the longest time for which one flow is taken to hold back its messages.
	maxSendDelay = 5 * delay.Millisecond
	// maxBurstStall is the longest time for which a process is taken to be suspended in the middle of a fanout.
	maxBurstStall = 30 * delay.Millisecond
	// reorderLimit is how much earlier than its predecessor a sent message usually can reach the tap, and
	// maxReorder is the limit of an exhaustive search.
	reorderLimit = 600 * delay.Microsecond
	maxReorder   = 3 * delay.Millisecond
	// timerUncertainty is the least error with which a timeout fires.
	timerUncertainty = 40 * delay.Microsecond
	// A reply can precede a timeout that fired by Timeout/earlyReplyDivisor, and be read although it is late by
	// Timeout/lateReplyDivisor. The width divisors give the distances at which that has the probability 1/4.
	earlyReplyDivisor, lateReplyDivisor = 4, 2
	earlyWidthDivisor, lateWidthDivisor = 256, 32
	// The interval between the messages of two firings of a timer differs from its period by at most 1/timerToleranceDivisor.
	timerToleranceDivisor = 8
	// minPause is the shortest silence that is classified as a stopped process. Shorter ones count as queueing.
	minPause = 20 * delay.Millisecond
	// minBacklog and backlogPerMessage give the time in which a process catches up.
	minBacklog        = delay.Millisecond
	backlogPerMessage = 100 * delay.Microsecond
	maxBacklogCount   = 500
)

// earlyExitScore is the log probability that a handler fails at the first failure of a fanout, or of parallel calls whose profile
// does not show that, without awaiting the other calls.
const earlyExitScore = -2 * logspace.Bit
