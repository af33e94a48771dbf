package dataflow

import (
	"iter"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
)

// tracePercent is the share of traces in which a trace-wide variable must hold one value.
const tracePercent = 98

// slotName identifies a field of a message type.
type slotName struct{ messageType, field string }

// slot holds the statistics of one field of one message type.
type slot struct {
	slotName
	values distribution // the first value in each trace
	// isConclusive: some message with the field is neither a failure nor below a fanout to one peer. A
	// test trace rarely holds two of those, so their fields look trace-wide even where they are not.
	isConclusive bool
	cluster      int // index of one slot with the same value
}

// traceVariables holds the values that are constant throughout a trace.
type traceVariables struct {
	bySlot  map[slotName]model.Variable // 0 for a profiled slot without one
	byField map[string]model.Variable   // for field names whose slots all have the same
	values  []map[model.Variable]uint64 // by trace
	origins map[origin]bool
}

// origin is the first message of a trace that carries a variable.
type origin struct {
	message  *profile.Message
	variable model.Variable
}

func (t *traceVariables) findVariable(messageType, field string) model.Variable {
	if variable, isProfiled := t.bySlot[slotName{messageType, field}]; isProfiled {
		return variable
	}
	return t.byField[field]
}

// declareFields gives an unused variable, while there is one, to each of fields that the profile lacks.
func (t *traceVariables) declareFields(fields []string) {
	var lowest model.Variable
	for _, variable := range t.bySlot {
		lowest = min(lowest, variable)
	}
	for _, field := range fields {
		if _, isProfiled := t.byField[field]; !isProfiled && lowest > -model.MaxVariables {
			lowest--
			t.byField[field] = lowest
		}
	}
}

type slotTable struct {
	slots   []slot
	indexes map[slotName]int
	// tallies compares two slots once for each trace that has both; first <= second. A slot is compared
	// with itself in the traces that have it twice.
	tallies           map[indexPair]*tally
	belowSingleFanout map[*profile.Message]bool
}

// markSingleFanouts returns the messages of fanouts that had one receiver, and their descendants.
func markSingleFanouts(paths [][]align.Path, messages []*profile.Message) map[*profile.Message]bool {
	marked := map[*profile.Message]bool{}
	for _, path := range slices.Concat(paths...) {
		for _, execution := range path.Executions {
			if execution.Step.FanoutAll && len(execution.Messages) == 1 {
				marked[execution.Messages[0]] = true
			}
		}
	}
	for _, message := range messages {
		if marked[message.Parent] {
			marked[message] = true
		}
	}
	return marked
}

func findTraceVariables(paths [][]align.Path, messages []*profile.Message) *traceVariables {
	table := slotTable{indexes: map[slotName]int{}, tallies: map[indexPair]*tally{}, belowSingleFanout: markSingleFanouts(paths, messages)}
	var summaries [][]slotSummary
	for trace := range splitTraces(messages) {
		summaries = append(summaries, table.summarizeTrace(trace))
	}
	for _, summary := range summaries {
		table.compareSlots(summary)
	}
	table.clusterSlots()
	result := table.numberClusters()
	result.values = make([]map[model.Variable]uint64, len(summaries))
	for _, message := range messages {
		for _, field := range message.Fields {
			result.recordValue(message, result.bySlot[slotName{message.Type, field.Name}], field.Value)
		}
	}
	return result
}

func (t *traceVariables) recordValue(message *profile.Message, variable model.Variable, value uint64) {
	if _, isAssigned := t.values[message.Trace][variable]; variable == 0 || isAssigned {
		return
	}
	if t.values[message.Trace] == nil {
		t.values[message.Trace] = map[model.Variable]uint64{}
	}
	t.values[message.Trace][variable], t.origins[origin{message, variable}] = value, true
}

func splitTraces(messages []*profile.Message) iter.Seq[[]*profile.Message] {
	return func(yield func([]*profile.Message) bool) {
		for start, end := 0, 1; end <= len(messages); end++ {
			if end == len(messages) || messages[end].Trace != messages[start].Trace {
				if !yield(messages[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// slotSummary describes the values of one slot in one trace.
type slotSummary struct {
	slot              int
	value             uint64
	repeats, isVaried bool
}

func (t *slotTable) summarizeTrace(messages []*profile.Message) (summaries []slotSummary) {
	for _, message := range messages {
		for _, field := range message.Fields {
			name := slotName{message.Type, field.Name}
			index, found := t.indexes[name]
			if !found {
				index = len(t.slots)
				t.indexes[name] = index
				t.slots = append(t.slots, slot{slotName: name, cluster: index})
			}
			t.slots[index].isConclusive = t.slots[index].isConclusive || !message.Failure && !t.belowSingleFanout[message]
			position, found := slices.BinarySearchFunc(summaries, index, func(s slotSummary, slot int) int { return s.slot - slot })
			if found {
				summary := &summaries[position]
				summary.repeats, summary.isVaried = true, summary.isVaried || summary.value != field.Value
			} else {
				summaries = slices.Insert(summaries, position, slotSummary{slot: index, value: field.Value})
				t.slots[index].values.addValue(field.Value)
			}
		}
	}
	return summaries
}

func (t *slotTable) compareSlots(summaries []slotSummary) {
	for index, a := range summaries {
		for _, b := range summaries[index:] {
			if a.slot != b.slot || a.repeats {
				chance := computeChance(a.value, &t.slots[a.slot].values, &t.slots[b.slot].values)
				ensureEntry(t.tallies, indexPair{a.slot, b.slot}).addTrial(a.value == b.value && !a.isVaried && !b.isVaried, chance)
			}
		}
	}
}

// clusterSlots joins slots by evidence, and then by name.
func (t *slotTable) clusterSlots() {
	for _, pair := range sortByEvidence(t.tallies) {
		if t.tallies[pair].isSignificant() {
			t.joinClusters(pair.first, pair.second)
		}
	}
	for second := range t.slots {
		for first := range second {
			if t.slots[first].field == t.slots[second].field {
				t.joinClusters(first, second)
			}
		}
	}
}

// joinClusters joins the clusters of two slots, unless two of their members differ within traces.
func (t *slotTable) joinClusters(first, second int) {
	kept, removed := t.slots[first].cluster, t.slots[second].cluster
	if kept == removed {
		return
	}
	var members []int
	for index := range t.slots {
		if cluster := t.slots[index].cluster; cluster == kept || cluster == removed {
			members = append(members, index)
			for _, member := range members {
				if comparison := t.tallies[indexPair{member, index}]; comparison != nil && !comparison.hasMatchPercent(tracePercent) {
					return
				}
			}
		}
	}
	for _, member := range members {
		t.slots[member].cluster = kept
	}
}

// numberClusters gives variables to the clusters with the most evidence. When variables run out, clusters
// that share no trace share one.
func (t *slotTable) numberClusters() *traceVariables {
	weights, conflicts := map[indexPair]*tally{}, map[indexPair]bool{}
	for _, pair := range sortByEvidence(t.tallies) {
		a, b := &t.slots[pair.first], &t.slots[pair.second]
		conflicts[indexPair{a.cluster, b.cluster}], conflicts[indexPair{b.cluster, a.cluster}] = true, true
		comparison := t.tallies[pair]
		if a.cluster == b.cluster && (a.isConclusive || b.isConclusive) && comparison.hasMatchPercent(tracePercent) {
			ensureEntry(weights, indexPair{a.cluster, a.cluster}).evidence += comparison.evidence
		}
	}
	variables := map[int]model.Variable{}
	for _, pair := range sortByEvidence(weights) {
		if weights[pair].isSignificant() {
			variables[pair.first] = allocateTraceVariable(pair.first, variables, conflicts)
		}
	}
	result := &traceVariables{bySlot: map[slotName]model.Variable{}, byField: map[string]model.Variable{}, origins: map[origin]bool{}}
	for _, s := range t.slots {
		variable := variables[s.cluster]
		result.bySlot[s.slotName] = variable
		if other, found := result.byField[s.field]; found && other != variable {
			variable = 0
		}
		result.byField[s.field] = variable
	}
	return result
}

func allocateTraceVariable(cluster int, allocated map[int]model.Variable, conflicts map[indexPair]bool) model.Variable {
	if len(allocated) < model.MaxVariables {
		return model.Variable(-1 - len(allocated))
	}
	excluded := map[model.Variable]bool{}
	for other, variable := range allocated {
		excluded[variable] = excluded[variable] || conflicts[indexPair{cluster, other}]
	}
	for variable := model.Variable(-model.MaxVariables); variable < 0; variable++ {
		if !excluded[variable] {
			return variable
		}
	}
	return 0
}
