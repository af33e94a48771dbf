// Package scenario combines an application, a deployment, a calibrated load and adverse conditions.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/design"
	"kilntrace/internal/sim/simulate"
)

// Defaults and limits of Options.
const (
	DefaultHostCount       = 60
	DefaultHostRate        = 2500
	DefaultQueryCount      = 200
	DefaultProfileMessages = 100_000
	// DefaultProductionProfileMessages applies with ProfileProduction.
	DefaultProductionProfileMessages = 1_000_000

	MaxHostCount       = 1000
	MinHostRate        = 100
	MaxHostRate        = 20_000
	MinDuration        = 4 * time.Second
	MaxDuration        = 10 * time.Minute
	MaxQueryCount      = 100_000
	MaxProfileMessages = 20_000_000
)

const (
	labLoadShare    = 0.2
	maxLabHostCount = 18
	// loopDrainTime is the typical time from the last request of a loop to its last packet.
	loopDrainTime = 700 * time.Millisecond
)

// Options selects a workload. A zero field means its default, except Seed.
type Options struct {
	Application string // signalling (default) or random
	Scenario    string // one of ListNames; full by default
	HostCount   int    // captured hosts
	Seed        uint64
	HostRate    float64       // mean messages per second and host
	Duration    time.Duration // of the captures; the default depends on the scenario
	QueryCount  int           // failure queries
	// ProfileMessages is the approximate size of the profile.
	ProfileMessages int
	// ProfileProduction takes the profile from another run of production, not from the test environment.
	ProfileProduction bool
	// SpansOnly leaves out the structure, and keeps every timeout out of the profile.
	SpansOnly bool
	// Provoke adds the system's provocation, and makes its refusal the first query.
	Provoke bool
	// HostsPerTap, if above 1, is the number of captured hosts that share one tap.
	HostsPerTap int
	// Loop writes packets that a replay can repeat. The load is raised, so that HostRate is the mean of a
	// period that includes the time in which the last traces end.
	Loop bool
}

// Plan is everything that determines a workload. Its systems are compiled.
type Plan struct {
	Options    // with defaults filled in
	Production *app.System
	// Profiled is the system from which the profile comes, at ProfiledRate messages per second.
	Profiled     *app.System
	ProfiledRate float64
	// Structure lists the handlers of structure.yaml. If it is nil there is no such file.
	Structure []*app.Handler
	// StatesReasons adds the reason field of each originating failure reply to the structure.
	StatesReasons bool
	Conditions    simulate.Conditions
	// IsAffected, if not nil, limits failure queries to the traces that the scenario's condition touches.
	IsAffected func(*simulate.Result, *simulate.Trace) bool
}

var applications = map[string]func(design.Parameters) *design.Application{
	"signalling": design.NewSignalling,
	"random":     design.NewRandom,
}

// Build returns the plan that options select. Equal options give equal plans.
func Build(options Options) (*Plan, error) {
	selected, err := options.resolveScenario()
	if err != nil {
		return nil, err
	}
	b := &builder{
		Plan:       &Plan{Options: options, Conditions: fullConditions},
		parameters: design.Parameters{Seed: options.Seed, ServiceScale: 1, EventHeavy: selected.eventHeavy, HeldLocks: selected.heldLocks},
		definition: selected, random: rand.New(rand.NewPCG(options.Seed, 1)),
	}
	if err := b.buildProduction(); err != nil {
		return nil, err
	}
	if err := b.buildLab(); err != nil {
		return nil, err
	}
	if selected.raiseLoad != nil {
		if err := selected.raiseLoad(b); err != nil {
			return nil, err
		}
	}
	if selected.changePlan != nil {
		selected.changePlan(b)
	}
	if len(selected.faults) > 0 {
		var traces []*simulate.Trace
		for _, source := range b.Production.Sources {
			traces = append(traces, b.estimate.traces[source.Component]...)
		}
		selected.addFaults(b.Plan, traces, b.random)
	}
	if selected.isAffected != nil {
		b.focusQueries(selected.isAffected)
	}
	if options.SpansOnly {
		if options.ProfileProduction {
			return nil, input.Errorf("a profile of production has timeouts, so it cannot be combined with a model from spans alone")
		}
		b.reduceToSpans()
	}
	b.estimate.sizeWorkerPools()
	if options.ProfileProduction {
		b.Profiled, b.ProfiledRate = b.Production, b.estimate.predictTotalRate()
	}
	for index := 0; options.HostsPerTap > 1 && index < b.Production.CountCapturedHosts(); index++ {
		b.Production.Hosts[index].Tap = fmt.Sprintf("switch-%02d", index/options.HostsPerTap+1)
	}
	if options.Provoke && b.Production.Provocation == nil {
		return nil, input.Errorf("application %s has no refusal to provoke", options.Application)
	}
	if options.Loop && !b.canLoop() {
		return nil, input.Errorf("scenario %s cannot be looped", options.Scenario)
	}
	return b.Plan, errors.Join(b.Production.Compile(), b.Profiled.Compile())
}

// canLoop reports whether every connection, clock and counter lasts the whole run.
func (p *Plan) canLoop() bool {
	aborts := false
	p.Production.WalkSteps(func(_ *app.Handler, step *app.Step) { aborts = aborts || step.Operation == app.Abort })
	return !aborts && p.HostsPerTap <= 1 && len(p.Production.Failovers)+len(p.Production.Faults) == 0 &&
		!p.Conditions.Wrap && p.Conditions.ClockStep == 0 && p.Conditions.CrashCount == 0
}

// resolveScenario fills in the defaults, checks the limits and returns the scenario.
func (o *Options) resolveScenario() (*definition, error) {
	o.Application, o.Scenario = cmp.Or(o.Application, "signalling"), cmp.Or(o.Scenario, "full")
	selected := findDefinition(o.Scenario)
	if selected == nil {
		return nil, input.Errorf("unknown scenario %q; expected one of %s", o.Scenario, strings.Join(ListNames(), ", "))
	}
	if applications[o.Application] == nil {
		return nil, input.Errorf("unknown application %q; expected signalling or random", o.Application)
	}
	o.HostCount = cmp.Or(o.HostCount, DefaultHostCount)
	o.HostRate = cmp.Or(o.HostRate, DefaultHostRate)
	o.Duration = cmp.Or(o.Duration, selected.minDuration, 6*time.Second)
	o.QueryCount = cmp.Or(o.QueryCount, DefaultQueryCount)
	if o.ProfileProduction {
		o.ProfileMessages = cmp.Or(o.ProfileMessages, DefaultProductionProfileMessages)
	}
	o.ProfileMessages = cmp.Or(o.ProfileMessages, DefaultProfileMessages)
	return selected, errors.Join(
		checkRange("host count", o.HostCount, design.MinHostCount, MaxHostCount),
		checkRange("host rate", o.HostRate, MinHostRate, MaxHostRate),
		checkRange("duration", o.Duration, max(MinDuration, selected.minDuration), MaxDuration),
		checkRange("query count", o.QueryCount, 1, MaxQueryCount),
		checkRange("profile message count", o.ProfileMessages, 1, MaxProfileMessages))
}

func checkRange[T cmp.Ordered](name string, value, low, high T) error {
	if low <= value && value <= high {
		return nil
	}
	return input.Errorf("%s %v is outside the range %v to %v", name, value, low, high)
}

type builder struct {
	*Plan
	definition *definition
	parameters design.Parameters
	estimate   *loadEstimate // of production
	random     *rand.Rand
}

// deploySystem builds a new copy of the application and calibrates it to hostRate.
func (b *builder) deploySystem(hostCount int, hostRate float64) (*loadEstimate, error) {
	system := applications[b.Application](b.parameters).Deploy(hostCount, rand.New(rand.NewPCG(b.Seed, 0)))
	if err := system.Compile(); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(b.Seed, 2))
	for _, applyModifier := range b.definition.modifiers {
		applyModifier(system, random)
	}
	measured, err := estimateLoad(system, b.Seed)
	if err == nil {
		measured.calibrateRates(hostRate * float64(hostCount) * cmp.Or(b.definition.loadShare, 1))
	}
	return measured, err
}

// buildProduction scales service times on a reference deployment, so that the application is the same at
// every size and rate, and then deploys it.
func (b *builder) buildProduction() (err error) {
	if !b.definition.setsServiceTimes {
		reference, err := b.deploySystem(DefaultHostCount, DefaultHostRate)
		if err != nil {
			return err
		}
		b.parameters.ServiceScale = reference.findServiceScale()
	}
	hostRate := b.HostRate
	if b.Loop {
		hostRate *= 1 + loopDrainTime.Seconds()/b.Duration.Seconds()
	}
	if b.estimate, err = b.deploySystem(b.HostCount, hostRate); err != nil {
		return err
	}
	b.Production = b.estimate.system
	if b.definition.separatePeers {
		if err := design.SeparatePeers(b.Production); err != nil {
			return input.Errorf("scenario %s: %w", b.Scenario, err)
		}
	}
	return nil
}

func (b *builder) buildLab() error {
	hostCount := min(max(b.HostCount/3, design.MinHostCount), maxLabHostCount)
	lab, err := b.deploySystem(hostCount, labLoadShare*b.HostRate)
	if err != nil {
		return err
	}
	lab.sizeWorkerPools()
	design.PlaceInLab(lab.system, b.random)
	b.Profiled = lab.system
	b.ProfiledRate = lab.predictTotalRate()
	b.Structure = lab.system.Handlers
	return nil
}
