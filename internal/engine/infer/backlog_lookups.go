package infer

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The model can know that a field or the receiver of a message is a function of a key, but not that function, which is particular to the
// site. The transmitted messages before a block show it, and so determine what its writes can have become.

// lookupTileCount is the number of tiles before a block from which those functions are learned.
const lookupTileCount = 8

// lookupKey is the argument of such a function. Its zero value is none.
type lookupKey struct {
	rule  string
	from  deployment.ComponentIndex
	value uint64
}

// lookupResult is the value of such a function.
type lookupResult struct {
	to    deployment.ComponentIndex // deployment.UnknownComponent unless the key determines it
	field int                       // -1 unless the key determines one
	value wire.Value
}

// lookupSample is an instance of such a function that a transmitted message shows.
type lookupSample struct {
	key    lookupKey
	result lookupResult
}

// findKeySlot returns the trace-wide variable that determines a field or the receiver of the messages of instruction, or program.NoSlot.
// field is -1 if it determines none.
func findKeySlot(instruction *program.Instruction) (slot program.Slot, field int, determinesReceiver bool) {
	routingSlot := instruction.Destination.KeySlot
	for _, binding := range instruction.Bindings {
		if binding.KeySlot >= program.LocalSlots {
			return binding.KeySlot, binding.Field, routingSlot != program.NoSlot && (routingSlot == binding.KeySlot || routingSlot == binding.Slot)
		}
	}
	if routingSlot >= program.LocalSlots {
		return routingSlot, -1, true
	}
	return program.NoSlot, -1, false
}

// hasLookup reports whether one of moves, which are those of d, is a wire message with a key.
func (d *decisions) hasLookup(moves []storedMove) bool {
	return slices.ContainsFunc(moves, func(next storedMove) bool {
		if _, instruction := next.resolveRule(d.host); next.hasEvent && instruction != nil {
			slot, _, _ := findKeySlot(instruction)
			return slot != program.NoSlot
		}
		return false
	})
}

// findLookup returns the key of the step at index, which the replayed run has sent, and the result that this step has.
func (r *replayer) findLookup(index int) (sample lookupSample) {
	step, instruction := &r.steps[index], r.details[index].instruction
	slot, field, determinesReceiver := findKeySlot(instruction)
	if slot == program.NoSlot || r.fields.values[r.fields.shared[slot]] == nil {
		return sample
	}
	sample.key = lookupKey{instruction.Name, step.From, r.fields.values[r.fields.shared[slot]].Number}
	sample.result = lookupResult{to: deployment.UnknownComponent, field: -1}
	if determinesReceiver && !instruction.FanoutAll {
		sample.result.to = step.To
	}
	if step.Event != nil && field >= 0 && field < len(step.Event.Fields) {
		sample.result.field, sample.result.value = field, step.Event.Fields[field]
	}
	return sample
}

// appendLookups appends the samples of the replayed run: its probable calls and events that no flow has queued.
func (r *replayer) appendLookups(samples []lookupSample) []lookupSample {
	for index := range r.steps {
		step := &r.steps[index]
		if r.details[index].instruction == nil || step.Event == nil || step.Event.Origin == wire.Lost || step.isQueued() || step.Confidence < approximateConfidence {
			continue
		}
		if sample := r.findLookup(index); sample.key != (lookupKey{}) {
			samples = append(samples, sample)
		}
	}
	return samples
}

// learnLookups returns the most frequent result of each key that has a sample in span or in the lookupTileCount tiles before it.
func learnLookups(span timeline.Range, locator BlockLocator) (map[lookupKey]lookupResult, error) {
	counts, results := map[lookupSample]int{}, map[lookupKey]lookupResult{}
	first := timeline.TileAt(span.Start)
	for tile := first - lookupTileCount; tile <= min(timeline.TileAt(span.End), first+maxRunTiles); tile++ {
		draft, err := locator.LoadWrites(tile)
		if err != nil {
			return nil, err
		}
		for _, sample := range draft.lookups {
			if counts[sample]++; counts[sample] >= counts[lookupSample{sample.key, results[sample.key]}] {
				results[sample.key] = sample.result
			}
		}
	}
	return results, nil
}

// correctReceiver gives the unsent step at index the receiver that the key of source determines, if one of blocks can hold it.
func (a *assembly) correctReceiver(run *Run, index int, source *write, blocks []wire.Block, locator BlockLocator) error {
	step := &run.Steps[index]
	isBlocked := func(to deployment.ComponentIndex) bool {
		return slices.ContainsFunc(blocks, func(block wire.Block) bool { return a.solver.library.MayCarry(&block, step.Type, to) })
	}
	if source.lookupKey == (lookupKey{}) || !slices.ContainsFunc(source.receivers[1:], isBlocked) {
		return nil
	}
	start := slices.MinFunc(blocks, func(a, b wire.Block) int { return cmp.Compare(a.Start, b.Start) }).Start
	results, err := learnLookups(timeline.Range{Start: start, End: start}, locator)
	if result, isKnown := results[source.lookupKey]; isKnown && slices.Contains(source.receivers[1:], result.to) && isBlocked(result.to) {
		run.replaceReceiver(index, result.to)
	}
	return err
}

// applyLookups gives writes, which lie in span, the fields and the receivers that their keys determine.
func applyLookups(writes []write, span timeline.Range, locator BlockLocator) error {
	if !slices.ContainsFunc(writes, func(next write) bool { return next.lookupKey != lookupKey{} }) {
		return nil
	}
	results, err := learnLookups(span, locator)
	if err != nil {
		return err
	}
	for index := range writes {
		next := &writes[index]
		result, isKnown := results[next.lookupKey]
		if !isKnown {
			continue
		}
		if result.field >= 0 && result.field < len(next.fields) {
			next.fields = slices.Clone(next.fields)
			next.fields[result.field] = result.value
		}
		if count := len(next.receivers); count > 1 && slices.Contains(next.receivers, result.to) {
			next.receivers = []deployment.ComponentIndex{result.to}
			next.confidence = max(next.confidence, min(float64(next.confidence*float64(count)), orderedMatchConfidence))
		}
	}
	return nil
}
