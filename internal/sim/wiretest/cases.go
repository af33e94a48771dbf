package wiretest

import (
	"iter"

	"kilntrace/internal/sim/wiretest/variant"
)

// Mode is a way to choose variants.
type Mode string

// The modes.
const (
	Random     Mode = "random"     // any combination of changes
	Lossless   Mode = "lossless"   // each execution once, unchanged
	Uniform    Mode = "uniform"    // DesignLossRate at every tap
	Exhaustive Mode = "exhaustive" // every loss of one or two packets, in each short execution
)

// Modes lists every Mode.
var Modes = []Mode{Random, Lossless, Uniform, Exhaustive}

const (
	// DesignLossRate is the tap loss at which under MaxAmbiguousShare of the verdicts may state several outcomes.
	DesignLossRate    = 0.005
	MaxAmbiguousShare = 0.01

	maxShortPacketCount = 20
)

// GenerateCases yields the cases of mode with consecutive seeds from firstSeed. Random and Uniform never end.
func GenerateCases(subjects []*Subject, mode Mode, firstSeed uint64) iter.Seq[Case] {
	if mode == Exhaustive {
		return enumerateCases(subjects, firstSeed)
	}
	return func(yield func(Case) bool) {
		for seed := firstSeed; mode != Lossless || seed < uint64(len(subjects)); seed++ {
			c := Case{Subject: subjects[seed%uint64(len(subjects))], Seed: seed}
			switch mode {
			case Random:
				c.Variant = variant.NewGenerator(c.Execution, seed).Example(c.getRapidSeed())
			case Uniform:
				c.Variant = variant.GenerateUniformLoss(c.Execution, seed, DesignLossRate)
			}
			if !yield(c) {
				return
			}
		}
	}
}

// getRapidSeed avoids 0, for which rapid chooses a random seed.
func (c Case) getRapidSeed() int { return int(c.Seed) + 1 }

func enumerateCases(subjects []*Subject, firstSeed uint64) iter.Seq[Case] {
	return func(yield func(Case) bool) {
		var seed uint64
		for _, subject := range subjects {
			if len(subject.Packets) > maxShortPacketCount {
				continue
			}
			for v := range variant.EnumerateLosses(subject.Execution) {
				if seed >= firstSeed && !yield(Case{Subject: subject, Seed: seed, Variant: v}) {
					return
				}
				seed++
			}
		}
	}
}
