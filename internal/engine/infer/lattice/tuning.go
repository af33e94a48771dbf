package lattice

import (
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
)

// Pauses.
const (
	// minPause is the shortest silence that is taken for a stopped process. Shorter ones count as queueing.
	minPause = 20 * delay.Millisecond
	// unwitnessedPauseScore is the log probability of a pause without evidence, and pauseWitnessScore what each call
	// that it left unserved adds.
	unwitnessedPauseScore = -11 * logspace.Bit
	pauseWitnessScore     = 4 * logspace.Bit
	// maxPauseWitnesses bounds those calls. One whose handler is usually silent for maxWitnessSilence is none.
	maxPauseWitnesses = 3
	maxWitnessSilence = 500 * delay.Millisecond
	// minBacklog and backlogPerMessage give the time in which a process catches up.
	minBacklog        = delay.Millisecond
	backlogPerMessage = 100 * delay.Microsecond
	maxBacklogCount   = 500
)

// maxFaultFactor bounds by how much a window's fault rate is taken to exceed the profile's.
const maxFaultFactor = 32

// rivalOriginMargin widens the lattice of a run that may have failed, since the odds of its origins are tempered.
const rivalOriginMargin = 5 * logspace.Bit

// repeatedAbortScore is the log probability that a hidden call is aborted in an activation that has failed before:
// a component that has gone down refuses the retry too.
const repeatedAbortScore = -3 * logspace.Bit

// minHiddenJoinProbability is the least probability that an activation joins a hidden call that can be shared.
const minHiddenJoinProbability = 1e-3
