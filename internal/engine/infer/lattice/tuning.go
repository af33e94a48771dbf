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
	// minBacklog and backlogPerMessage give the time in which a process catches up.
	minBacklog        = delay.Millisecond
	backlogPerMessage = 100 * delay.Microsecond
)
