package score

import (
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/truth"
)

// Oracle is ground truth, indexed for scoring.
type Oracle struct {
	componentHosts map[string]string
	moves          []truth.Move
	faults         []truth.Fault
	captureEnd     int64
	traces         map[int]*trueTrace
	observed       map[string]trueStep // by node key
	links, trees   map[digest]bool
	strides        map[truth.Wire]uint32   // of a looped workload, by the key of flows
	flows          map[truth.Wire][]uint64 // sorted sequences, by a wire whose Sequence is 0
	synWires       map[truth.Wire]bool     // empty if the truth does not state them
}

type trueTrace struct {
	*truth.Trace
	nodes []*node // by step index
	tree  digest
}

type trueStep struct {
	*truth.Step
	node  *node
	trace *trueTrace
}

func (t *trueTrace) getStep(index int) trueStep { return trueStep{&t.Steps[index], t.nodes[index], t} }

// NewOracle indexes file. It returns an input error if an index in file refers to nothing.
func NewOracle(file *truth.File) (*Oracle, error) {
	o := &Oracle{
		componentHosts: file.Header.ComponentHosts, moves: file.Header.Moves, faults: file.Header.Faults, captureEnd: file.Header.CaptureEnd,
		traces: map[int]*trueTrace{}, observed: map[string]trueStep{},
		links: map[digest]bool{}, trees: map[digest]bool{}, flows: map[truth.Wire][]uint64{}, strides: map[truth.Wire]uint32{},
		synWires: map[truth.Wire]bool{},
	}
	for i := range file.Traces {
		if err := o.addTrace(&file.Traces[i]); err != nil {
			return nil, err
		}
	}
	for _, flow := range file.Flows {
		key := truth.Wire{Transport: flow.Transport, Source: flow.Source, Destination: flow.Destination}
		o.flows[key] = append(o.flows[key], flow.Sequences...)
		slices.Sort(o.flows[key])
		o.strides[key] = flow.Stride
		for _, sequence := range flow.SYNSequences {
			key.Sequence = sequence
			o.synWires[key] = true
		}
	}
	for _, query := range file.Queries {
		if query.Target != nil && !slices.Contains(query.Selected, *query.Target) {
			return nil, input.Errorf("query %d of %s does not select its target", query.Index, query.File)
		}
		for _, reference := range slices.Concat(query.Selected, query.Optional) {
			if found := o.traces[reference.Trace]; found == nil || !isValidIndex(&reference.Step, len(found.Steps)) {
				return nil, input.Errorf("query %d of %s refers to absent step %d of trace %d",
					query.Index, query.File, reference.Step, reference.Trace)
			}
		}
	}
	return o, nil
}

func isValidIndex(index *int, length int) bool { return index == nil || 0 <= *index && *index < length }

func (o *Oracle) addTrace(source *truth.Trace) error {
	added := &trueTrace{Trace: source}
	for _, step := range source.Steps {
		added.nodes = append(added.nodes, newNode(step.Label, step.Type, step.From, step.To, step.Wire))
	}
	for index, step := range source.Steps {
		if !isValidIndex(step.Parent, len(source.Steps)) || !isValidIndex(step.Cause, len(source.Steps)) {
			return input.Errorf("true trace %d: the parent or cause of step %d is out of range", source.ID, index)
		}
		if slices.ContainsFunc(step.Faults, func(fault int) bool { return !isValidIndex(&fault, len(o.faults)) }) {
			return input.Errorf("true trace %d: step %d names a fault that the header lacks", source.ID, index)
		}
		if step.Parent != nil {
			added.nodes[index].setParent(added.nodes[*step.Parent])
		}
	}
	var acyclic bool
	added.tree, acyclic = digestForest(added.nodes)
	if !acyclic {
		return input.Errorf("true trace %d has a cycle", source.ID)
	}
	o.traces[source.ID], o.trees[added.tree] = added, true
	for index, n := range added.nodes {
		o.links[n.link] = true
		if n.label == truth.Observed {
			o.observed[n.key] = added.getStep(index)
		}
	}
	return nil
}

func (o *Oracle) resolveSteps(references []truth.StepRef) []trueStep {
	steps := make([]trueStep, len(references))
	for i, reference := range references {
		steps[i] = o.traces[reference.Trace].getStep(reference.Step)
	}
	return steps
}

// RewindSequences changes an answer about one iteration of a looped workload into one about iteration 0.
func (o *Oracle) RewindSequences(answer *Answer, iteration int) {
	if iteration == 0 {
		return
	}
	for _, wire := range answer.listWires() {
		stride := o.strides[truth.Wire{Transport: wire.Transport, Source: wire.Source, Destination: wire.Destination}]
		wire.Sequence = uint64(uint32(wire.Sequence) - uint32(iteration)*stride)
	}
}

func (o *Oracle) isInFlow(wire truth.Wire) bool {
	sequence := wire.Sequence
	wire.Sequence = 0
	_, found := slices.BinarySearch(o.flows[wire], sequence)
	return found
}

func (o *Oracle) hasMessage(n *node) bool { return n != nil && o.observed[n.key].node != nil }

// canScoreLink reports whether the true traces hold an observed message of n's link. A link without
// observed messages is scored if they hold any message of its trace.
func (o *Oracle) canScoreLink(n *node, answered *answeredTrace) bool {
	if n.anchor == nil && n.label != truth.Observed {
		return slices.ContainsFunc(answered.nodes, o.hasMessage)
	}
	return o.hasMessage(n) || o.hasMessage(n.anchor)
}
