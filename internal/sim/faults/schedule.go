// Package faults runs real collectors and agents on one machine, injects seeded faults while they ingest
// and answer, and checks the recorded history. docs/fault-testing.md describes the method.
package faults

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/base/input"
)

// Schedule is everything that a seed determines. The timing of the processes is not part of it.
type Schedule struct {
	Seed           uint64
	CollectorCount int
	ZoneCount      int           // 0: no zones
	Imports        bool          // agents read capture files instead of an interface
	Skew           time.Duration // delays the replay of one host, whose packets then look as if its clock were ahead
	AddsHolds      bool          // so many that the catalog is compacted, and a returning collector needs a snapshot
	steps          []step
	lateSteps      []step     // each starts once the captures are uploaded and presolved
	deletion       *faultKind // follows the final queries, unless nil
}

// step is one fault of a schedule.
type step struct {
	kind            *faultKind
	start, duration time.Duration // start counts from the start of the replay
}

// ScheduleOptions override what seeds would choose.
type ScheduleOptions struct {
	CollectorCount int
	Kinds          []string // the faults of every schedule; NoFault gives none
	LateKind       string   // the fault that follows presolving; the default is none if Kinds is set
}

// NoFault is a value of ScheduleOptions.Kinds.
const NoFault = "none"

// The streams of random numbers of a seed. Each fault has its own, from firstFaultStream.
const (
	scheduleStream = iota
	agentStream
	queryStream
	firstFaultStream
	lateScheduleStream, lateFaultStream, variationStream = -1, -2, -3
)

func newRandom(seed uint64, stream int) *rand.Rand {
	return rand.New(rand.NewPCG(seed, uint64(stream)))
}

func drawDuration(random *rand.Rand, shortest, longest time.Duration) time.Duration {
	return (shortest + time.Duration(random.Int64N(int64(longest-shortest)))).Round(time.Millisecond)
}

// NewSchedule returns the schedule of seed. Consecutive seeds take the kinds of fault in turn, and two in
// three schedules add up to two random faults that may overlap the first.
func NewSchedule(seed uint64, options ScheduleOptions) (*Schedule, error) {
	random := newRandom(seed, scheduleStream)
	s := &Schedule{
		Seed: seed, CollectorCount: []int{3, 3, 3, 4, 5, 6}[random.IntN(6)],
		ZoneCount: []int{0, 0, 2, 3}[random.IntN(4)], Imports: random.IntN(4) == 0,
	}
	kinds, err := findKinds(options.Kinds, ListKinds())
	if len(options.Kinds) == 0 {
		kinds = drawKinds(random, faultKinds[seed%uint64(len(faultKinds))])
	}
	for _, kind := range kinds {
		if kind.traits&deletesData != 0 {
			if s.deletion != nil {
				return nil, input.Errorf("a schedule cannot have both faults %s and %s", s.deletion.name, kind.name)
			}
			s.deletion = kind
			continue
		}
		next := step{kind, drawDuration(random, time.Second/2, 3*time.Second),
			drawDuration(random, time.Second/10, 3*time.Second)}
		if random.IntN(6) == 0 { // long enough for repair to start and for a voter to be replaced
			next.duration += 4 * time.Second
		}
		s.steps, s.Imports = append(s.steps, next), s.Imports && kind.traits&needsCapture == 0
		// Of three voters, one dead and one restarting leave no majority until the first returns.
		if kind.traits&removesCollector != 0 {
			s.CollectorCount = max(s.CollectorCount, min(3+len(kinds), 5))
		}
	}
	if s.deletion != nil && s.deletion.traits&needsImports != 0 {
		if s.Imports = true; s.hasTrait(needsCapture) {
			return nil, newImportConflict(s.deletion, options)
		}
	}
	if s.hasTrait(needsZones) {
		s.CollectorCount, s.ZoneCount = 6, 3
	}
	if s.hasTrait(needsTiebreaker) {
		s.CollectorCount, s.ZoneCount = 6, 2
	}
	s.CollectorCount = cmp.Or(options.CollectorCount, s.CollectorCount)
	err = errors.Join(err, s.addLateSteps(options))
	if random := newRandom(seed, variationStream); len(options.Kinds) == 0 {
		s.Skew, s.AddsHolds = skews[random.IntN(len(skews))], random.IntN(3) == 0 && s.deletion == nil
		if random.IntN(6) == 0 && !s.Imports {
			s.steps = append(s.steps, step{mirrorPause, drawDuration(random, time.Second/2, 3*time.Second),
				drawDuration(random, time.Second/2, 4*time.Second)})
		}
	}
	if s.Imports {
		s.Skew = 0
	}
	return s, err
}

// skews is mostly 0. The other values lie on both sides of stitch.MaxSkew.
var skews = [12]time.Duration{300 * time.Millisecond, 1900 * time.Millisecond, 2500 * time.Millisecond}

func (s *Schedule) addLateSteps(options ScheduleOptions) (err error) {
	random := newRandom(s.Seed, lateScheduleStream)
	duration := drawDuration(random, time.Second/10, 2*time.Second)
	var kinds []*faultKind
	switch {
	case options.LateKind == lateImport.name:
		if s.hasTrait(needsCapture) {
			return newImportConflict(lateImport, options)
		}
		kinds, s.Imports = append(kinds, lateImport), true
	case options.LateKind == derivedDamage.name:
		kinds = append(kinds, derivedDamage)
	case options.LateKind != "":
		kinds, err = findKinds([]string{options.LateKind}, lateKindNames)
	case len(options.Kinds) == 0:
		kinds = append(kinds, s.drawLateKind(random))
		if random.IntN(3) == 0 {
			kinds = append(kinds, derivedDamage)
		}
	}
	for _, kind := range kinds {
		s.lateSteps = append(s.lateSteps, step{kind: kind, duration: duration})
	}
	return err
}

func newImportConflict(kind *faultKind, options ScheduleOptions) error {
	return input.Errorf("%s needs agents that import files, and one of the faults %v needs a live capture", kind.name, options.Kinds)
}

func (s *Schedule) hasLateImport() bool {
	return len(s.lateSteps) > 0 && s.lateSteps[0].kind == lateImport
}

// drawLateKind never returns a second fault that destroys data.
func (s *Schedule) drawLateKind(random *rand.Rand) *faultKind {
	if s.Imports && random.IntN(2) == 0 {
		return lateImport
	}
	kinds, _ := findKinds(lateKindNames, lateKindNames) // every name is allowed
	kinds = slices.DeleteFunc(kinds, func(kind *faultKind) bool {
		return s.hasTrait(kind.traits&destroysData) || kind.traits&restartsAll != 0 && s.hasTrait(removesCollector)
	})
	return kinds[random.IntN(len(kinds))]
}

func (s *Schedule) hasTrait(trait faultTraits) bool {
	return slices.ContainsFunc(s.steps, func(next step) bool { return next.kind.traits&trait != 0 })
}

// drawKinds returns first and up to two more kinds, of which at most one destroys data, as P1 allows.
func drawKinds(random *rand.Rand, first *faultKind) []*faultKind {
	kinds, traits := []*faultKind{first}, first.traits
	for range random.IntN(3) {
		kind := faultKinds[random.IntN(len(faultKinds))]
		if kind.traits&(traits&destroysData|onlyFirst) == 0 && traits&needsTiebreaker == 0 && !slices.Contains(kinds, kind) &&
			(traits&needsImports == 0 || kind.traits&needsCapture == 0) {
			kinds, traits = append(kinds, kind), traits|kind.traits
		}
	}
	return kinds
}

func findKinds(names, allowedNames []string) (kinds []*faultKind, err error) {
	for _, name := range names {
		if slices.Contains(allowedNames, name) {
			kinds = append(kinds, selectableKinds[slices.Index(ListKinds(), name)])
		} else if name != NoFault {
			return nil, input.Errorf("unknown fault %q; expected %s or one of %v", name, NoFault, allowedNames)
		}
	}
	return kinds, nil
}

func (s *Schedule) String() string {
	text := fmt.Sprintf("collectors=%d zones=%d imports=%t skew=%v holds=%t", s.CollectorCount, s.ZoneCount, s.Imports,
		s.Skew, s.AddsHolds)
	for _, next := range s.steps {
		text += fmt.Sprintf(" %s@%v+%v", next.kind.name, next.start, next.duration)
	}
	for _, next := range s.lateSteps {
		text += fmt.Sprintf(" %s@presolved+%v", next.kind.name, next.duration)
	}
	if s.deletion != nil {
		text += " " + s.deletion.name + "@end"
	}
	return text
}
