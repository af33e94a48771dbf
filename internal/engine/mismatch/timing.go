package mismatch

import (
	"cmp"
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A release that adds or removes a hidden call changes no message, only the interval between two of them. One run cannot show
// that, so other runs of its handler vote in a sequential test. The change must persist, which congestion does not; it must
// exceed that of the host's other intervals, which a slower machine's does not; and the runs must show no outage.
// journal/model-mismatches.md has the error rates.
const (
	// shiftPercent is the least ratio between a deviating interval and its profiled median, in either direction.
	shiftPercent = 150
	// An interval gains a vote if it deviates, and loses usualCost (or 1, for a short one) on the other side of the profiled median.
	// The vote ends at
	// requiredVotes or rejectingVotes, and a tile adds at most maxTileVotes.
	usualCost      = 2
	requiredVotes  = 12
	rejectingVotes = -8
	maxTileVotes   = 4
	// A vote that needs over narrowVoteDivisor voters for each net vote can go either way with other voters, and shows nothing.
	narrowVoteDivisor = 5
	// minVoterCount is the number of runs that the test of an origin seeks, and of the votes with which a test reads beyond
	// the adjacent tiles. At maxVoterCount it ends.
	minVoterCount = 2
	maxVoterCount = 128
	// outagePercent is the share of the voters above which their timeouts end a test.
	outagePercent = 5
	// The search for voters reads at most maxVoterTiles tiles and maxVoterEvents events in each direction.
	maxVoterTiles  = 12
	maxVoterEvents = 8000
	// While the votes are not negative, that of a quiet handler reads up to maxDistantTiles.
	maxDistantTiles = 160
	// onsetTiles is the time for which a change must have lasted.
	onsetTiles = 32
	// The slowdown of a host is measured on up to maxReferenceRuns runs, referenceRunsPerHandler of each handler.
	maxReferenceRuns        = 48
	referenceRunsPerHandler = 7
	// maxSlowdownPercent is the most that a single other interval can excuse.
	maxSlowdownPercent = 300
)

// Runs serves the events and runs of one host.
type Runs interface {
	infer.Observations
	// AssembleRun returns the result of infer.Solver.FindRun for event.
	AssembleRun(event *wire.Event) (*infer.Run, error)
	// HasReplyIn is ledger.Ledger.HasReplyIn.
	HasReplyIn(tile timeline.Tile, call *wire.Event) (bool, error)
}

// TimingKey identifies a test. Its result depends on nothing else of a run.
type TimingKey struct {
	Tile      timeline.Tile
	Component deployment.ComponentIndex
	Trigger   wire.TypeIndex
	// ReplyTileCount is the number of tiles after its own in which the reply of a voter may lie. It is 1, or that of the run.
	ReplyTileCount int32
	// IsOrigin: a failure originates in the run, so its own intervals need not be typical, and other tiles are read in any case.
	IsOrigin bool
}

// SelectTimingTest returns the test that run needs. It needs none if it succeeded in about its profiled times.
func (f *Finder) SelectTimingTest(run *infer.Run) (key TimingKey, isNeeded bool) {
	first := &run.Steps[0]
	if first.Event == nil || first.Event.Outbound || first.Kind == wire.KindReply || first.Rule == infer.UnmodeledRule || showsOutage(run) {
		return key, false
	}
	key = TimingKey{timeline.TileAt(first.Event.Time), first.To, first.Type, countReplyTiles(run), slices.ContainsFunc(run.Steps[1:], func(step infer.Step) bool {
		return step.Failure && step.Cause == infer.NoStep && (step.Event == nil || step.Event.Outbound)
	})}
	return key, key.IsOrigin || slices.ContainsFunc(f.delays.listIntervals(run), func(next interval) bool {
		return next.duration > next.profiled.median+f.delays.stackDelay || next.canBeShort && next.duration < next.profiled.median-f.delays.stackDelay
	})
}

// countReplyTiles returns TimingKey.ReplyTileCount. A run has been read up to its reply, so its test awaits no later tile.
func countReplyTiles(run *infer.Run) int32 {
	count := timeline.Tile(1)
	for _, step := range run.Steps {
		if step.Parent == 0 && step.Kind == wire.KindReply && step.Event != nil {
			count = max(count, timeline.TileAt(step.Event.Time)-timeline.TileAt(run.Steps[0].Event.Time))
		}
	}
	return int32(min(count, maxVoterTiles))
}

// showsOutage reports whether run has a call that got no reply in time, or a blocked message.
func showsOutage(run *infer.Run) bool {
	return slices.ContainsFunc(run.Steps, func(step infer.Step) bool { return step.TimedOut || step.Block != nil })
}

// ballot is the vote on one direction of the intervals of one rule.
type ballot struct {
	rule    string
	isShort bool
}

// intervalSource identifies the intervals of one rule in the runs of one handler.
type intervalSource struct {
	component deployment.ComponentIndex
	trigger   wire.TypeIndex
	rule      string
}

// timingTest is the state of one sequential test.
type timingTest struct {
	*Finder
	TimingKey
	runs       Runs
	voters     map[*wire.Event]*infer.Run // the results of assembleVoter, since a vote is restarted
	slowdowns  map[intervalSource]int64   // in percent; nil until measured
	votes      map[ballot]int
	castCounts map[ballot]int
	// outageCount counts the voters that show an outage, and so cast no vote.
	voterCount, outageCount int
	eventCount              int  // of the tiles that have voted
	lacksCoverage           bool // in a tile that has been read
}

// TestTiming returns the mismatch of the handler of key on host, if it has one.
func (f *Finder) TestTiming(host deployment.HostIndex, key TimingKey, runs Runs) ([]Mismatch, error) {
	t := timingTest{Finder: f, TimingKey: key, runs: runs, voters: map[*wire.Event]*infer.Run{}}
	err := t.collectVotes()
	leader, votes := t.findLeader()
	if err != nil || votes < requiredVotes || votes*narrowVoteDivisor < t.castCounts[leader] || t.hasOutage() {
		return nil, err
	}
	if !leader.isShort { // no fault makes an interval short
		if isRecent, err := t.hasRecentOnset(leader); isRecent || err != nil {
			return nil, err
		}
	}
	return []Mismatch{t.describeBallot(host, leader)}, nil
}

// collectVotes reads a tile only if those before give a reason, so that healthy traffic depends on no distant time.
func (t *timingTest) collectVotes() error {
	if err := t.restartVote(); err != nil || !t.isWorthContinuing() {
		return err
	}
	if err := cmp.Or(t.measureSlowdowns(t.Tile), t.restartVote()); err != nil {
		return err
	}
	if _, votes := t.findLeader(); votes >= 0 && votes < minVoterCount {
		if err := t.addOtherTiles(1, 1); err != nil {
			return err
		}
	}
	if _, votes := t.findLeader(); votes < 0 && !t.IsOrigin {
		return nil
	}
	err := t.addOtherTiles(-1, -1)
	if err == nil && t.voterCount <= minVoterCount {
		err = t.addDistantTiles(-2, minVoterCount)
	}
	if _, votes := t.findLeader(); err != nil || votes < minVoterCount {
		return err
	}
	// The other handlers of a quiet host can be absent from one tile.
	if err := cmp.Or(t.measureSlowdowns(t.Tile-2), t.restartVote(), t.addOtherTiles(-1, -maxVoterTiles),
		t.addDistantTiles(-maxVoterTiles-1, requiredVotes)); err != nil || !t.lacksCoverage {
		return err
	}
	// Later tiles may have to be awaited, so they only stand in for uncaptured ones.
	return cmp.Or(t.addOtherTiles(1, maxVoterTiles), t.addDistantTiles(maxVoterTiles+1, requiredVotes))
}

// addDistantTiles continues the vote from the offset first away from the test's tile, until it has voteCount votes or fewer than 0.
func (t *timingTest) addDistantTiles(first timeline.Tile, voteCount int) error {
	step := timeline.Tile(cmp.Compare(first, 0))
	for offset := first; offset*step <= maxDistantTiles && t.eventCount < maxVoterEvents && !t.hasOutage(); offset += step {
		if _, votes := t.findLeader(); votes >= voteCount || votes < 0 || t.voterCount == maxVoterCount {
			break
		}
		if _, err := t.addTile(t.Tile + offset); err != nil {
			return err
		}
	}
	return nil
}

// addOtherTiles continues the vote in the tiles from the offset first to last, which have the same sign.
func (t *timingTest) addOtherTiles(first, last timeline.Tile) error {
	step := timeline.Tile(cmp.Compare(first, 0))
	for offset, eventCount := first, 0; offset != last+step && eventCount < maxVoterEvents && t.isWorthContinuing(); offset += step {
		count, err := t.addTile(t.Tile + offset)
		if err != nil {
			return err
		}
		eventCount += count
	}
	return nil
}

// hasOutage reports whether too many voters show one for routine timeouts.
func (t *timingTest) hasOutage() bool {
	return t.outageCount*100 > t.voterCount*outagePercent
}

// hasRecentOnset reports whether the earliest runs within onsetTiles vote against subject. Such a change is a fault.
func (t *timingTest) hasRecentOnset(subject ballot) (isRecent bool, err error) {
	t.discardVotes()
	for tile := t.Tile - onsetTiles; tile < t.Tile && err == nil && !t.hasOutage() && t.voterCount < maxVoterCount; tile++ {
		if votes := t.votes[subject]; votes <= rejectingVotes || votes >= maxTileVotes {
			break
		}
		_, err = t.addTile(tile)
	}
	return t.hasOutage() || t.votes[subject] < 0, err
}

func (t *timingTest) discardVotes() {
	t.votes, t.castCounts = map[ballot]int{}, map[ballot]int{}
	t.voterCount, t.outageCount, t.eventCount = 0, 0, 0
}

// restartVote discards all votes, and collects those of the test's own tile.
func (t *timingTest) restartVote() error {
	t.discardVotes()
	_, err := t.addTile(t.Tile)
	return err
}

// findLeader returns the ballot with the most votes. Without any, votes is rejectingVotes.
func (t *timingTest) findLeader() (leader ballot, votes int) {
	votes = rejectingVotes
	for next, count := range t.votes {
		if count <= 0 && 2*t.castCounts[next] < t.voterCount {
			continue // a rare path would prolong every test
		}
		if count > votes || count == votes && (next.rule < leader.rule || next.rule == leader.rule && leader.isShort) {
			leader, votes = next, count
		}
	}
	return leader, votes
}

// isWorthContinuing reports whether the test should read another tile.
func (t *timingTest) isWorthContinuing() bool {
	_, votes := t.findLeader()
	return !t.hasOutage() && t.voterCount < maxVoterCount && votes < requiredVotes && (votes > rejectingVotes/2 || t.IsOrigin && t.voterCount < minVoterCount)
}

// readEvents returns the events of tile.
func (t *timingTest) readEvents(tile timeline.Tile) ([]wire.Event, error) {
	observation, err := t.runs.ReadObservation(tile, true)
	if err != nil {
		return nil, err
	}
	t.lacksCoverage = t.lacksCoverage || timeline.HasReason(observation.TapMissing, timeline.NotCaptured)
	return observation.Events, nil
}

// assembleVoter returns the run of trigger, an event of tile. It returns nil unless that is a received event, or
// a received call whose reply lies in tile or in the ReplyTileCount after it. The search for any other reply could read far ahead.
func (t *timingTest) assembleVoter(tile timeline.Tile, trigger *wire.Event) (run *infer.Run, err error) {
	if trigger.Outbound || !isExact(trigger) || trigger.Kind != wire.KindEvent && trigger.Kind != wire.KindCall {
		return nil, nil
	}
	run, isKnown := t.voters[trigger]
	if isKnown {
		return run, nil
	}
	isVoter := trigger.Kind == wire.KindEvent
	for last := tile + timeline.Tile(t.ReplyTileCount); !isVoter && tile <= last && err == nil; tile++ {
		if _, err = t.readEvents(tile); err == nil { // for its coverage
			isVoter, err = t.runs.HasReplyIn(tile, trigger)
		}
	}
	if isVoter {
		run, err = t.runs.AssembleRun(trigger)
	}
	t.voters[trigger] = run
	return run, err
}

// addTile lets runs of tile vote until they have decided its part.
func (t *timingTest) addTile(tile timeline.Tile) (eventCount int, err error) {
	events, err := t.readEvents(tile)
	t.eventCount += len(events)
	_, initialVotes := t.findLeader()
	for index := range events {
		if events[index].To != t.Component || events[index].Type != t.Trigger {
			continue
		}
		if _, votes := t.findLeader(); t.hasOutage() || t.voterCount == maxVoterCount || votes <= rejectingVotes && t.voterCount >= minVoterCount ||
			votes >= min(max(initialVotes, 0)+maxTileVotes, requiredVotes) {
			break
		}
		run, err := t.assembleVoter(tile, &events[index])
		if err != nil {
			return 0, err
		} else if run != nil {
			t.addVoter(run)
		}
	}
	return len(events), err
}

// addVoter counts the first interval of each rule of run.
func (t *timingTest) addVoter(run *infer.Run) {
	if showsOutage(run) {
		t.voterCount++
		t.outageCount++
		return
	}
	intervals := t.delays.listIntervals(run)
	if len(intervals) > 0 || !slices.ContainsFunc(run.Steps, func(step infer.Step) bool { return step.Failure }) {
		t.voterCount++
	}
	for index, next := range intervals {
		if slices.ContainsFunc(intervals[:index], func(earlier interval) bool { return earlier.rule == next.rule }) {
			continue
		}
		least, greatest := t.boundSlowdown(next.rule)
		profiled := next.profiled
		long := (next.duration - t.delays.stackDelay) * 100 / greatest
		t.castVote(ballot{next.rule, false}, long > profiled.median*shiftPercent/100, long <= profiled.median)
		short := next.duration * 100 / least
		if next.canBeShort && profiled.upper < timeline.TileLength/2 { // assembleVoter selects the faster ones of long runs
			t.castVote(ballot{next.rule, true},
				short < min(profiled.median*100/shiftPercent, profiled.median-t.delays.stackDelay), short >= profiled.median-t.delays.stackDelay)
		}
	}
}

func (t *timingTest) castVote(subject ballot, deviates, isUsual bool) {
	votes := t.votes[subject]
	if deviates {
		votes++
	} else if isUsual && subject.isShort { // no load makes an interval short
		votes--
	} else if isUsual {
		votes -= usualCost
	}
	t.votes[subject] = votes
	t.castCounts[subject]++
}

// measureSlowdowns sets t.slowdowns from runs of all handlers in the tiles from first to the test's own.
func (t *timingTest) measureSlowdowns(first timeline.Tile) error {
	t.slowdowns = map[intervalSource]int64{}
	counts, ratios, total := map[[2]int32]int{}, map[intervalSource][]int64{}, 0
	for tile := t.Tile; tile >= first; tile-- {
		events, err := t.readEvents(tile)
		for index := 0; index < len(events) && total < maxReferenceRuns && err == nil; index++ {
			trigger := &events[index]
			handler := [2]int32{int32(trigger.To), int32(trigger.Type)}
			if trigger.Outbound || trigger.Kind == wire.KindReply || counts[handler] == referenceRunsPerHandler {
				continue
			}
			var run *infer.Run
			if run, err = t.assembleVoter(tile, trigger); run == nil {
				continue
			}
			counts[handler]++
			total++
			for _, next := range t.delays.listIntervals(run) {
				source := intervalSource{trigger.To, trigger.Type, next.rule}
				ratios[source] = append(ratios[source], t.measureSlowdown(next))
			}
		}
		if err != nil {
			return err
		}
	}
	for source, values := range ratios {
		t.slowdowns[source] = findMedian(values)
	}
	return nil
}

// measureSlowdown returns the ratio of measured to its profile in percent, as far as the stack does not explain it.
func (t *timingTest) measureSlowdown(measured interval) int64 {
	usual := max(measured.profiled.median, 1)
	return max(measured.duration-t.delays.stackDelay/2, min(measured.duration, usual)) * 100 / usual
}

// boundSlowdown returns the range of slowdowns, in percent, that the intervals of other rules make plausible for those of rule.
// Intervals that mostly wait show none, so any other handler counts. The handler's own may have changed with its release.
func (t *timingTest) boundSlowdown(rule string) (least, greatest int64) {
	least, greatest = 100, 100
	var ratios []int64
	for source, ratio := range t.slowdowns {
		if source.rule != rule {
			ratios = append(ratios, ratio)
		}
		if source.rule != rule && (source.component != t.Component || source.trigger != t.Trigger) {
			greatest = max(greatest, min(ratio, maxSlowdownPercent))
		}
	}
	if len(ratios) > 0 {
		median := findMedian(ratios)
		if greatest = max(greatest, median); median*shiftPercent < 100*100 { // a lesser gain makes no interval deviate
			least = max(median, 1)
		}
	}
	return least, greatest
}

// findMedian returns the lower median of values, which it sorts.
func findMedian(values []int64) int64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// describeBallot states no measured time, since that would depend on which runs have voted.
func (t *timingTest) describeBallot(host deployment.HostIndex, leader ballot) Mismatch {
	reading := "later than in the profile; its release may have more hidden steps, or it is overloaded"
	if leader.isShort {
		reading = "sooner than in the profile; its release may have fewer hidden steps"
	}
	found := t.newMismatch(trace.TimingMismatch, host, t.Component,
		fmt.Sprintf("after a message of %s, the next captured one persistently follows much %s", leader.rule, reading))
	found.Rule = leader.rule
	return found
}
