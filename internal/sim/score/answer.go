package score

import (
	"encoding/json"
	"errors"
	"fmt"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/truth"
)

// Answer is one parsed answer.
type Answer struct {
	trace.Answer
	encodings []digest // of each trace's JSON bytes
}

// ParseAnswer parses one line of the output of explain.
func ParseAnswer(line []byte) (*Answer, error) {
	var envelope struct {
		trace.Answer
		Traces []json.RawMessage `json:"traces"`
	}
	if err := json.Unmarshal(line, &envelope); err != nil {
		return nil, err
	}
	answer := &Answer{Answer: envelope.Answer}
	answer.Traces = make([]trace.Trace, len(envelope.Traces))
	for i, encoded := range envelope.Traces {
		if err := json.Unmarshal(encoded, &answer.Traces[i]); err != nil {
			return nil, fmt.Errorf("trace %d: %w", i, err)
		}
		answer.encodings = append(answer.encodings, computeDigest(string(encoded)))
	}
	return answer, nil
}

// ListWires returns the wire of every step and of every linked request that has one.
func (a *Answer) ListWires() (wires []truth.Wire) {
	for _, wire := range a.listWires() {
		wires = append(wires, *convertWire(wire))
	}
	return wires
}

func (a *Answer) listWires() (wires []*trace.Wire) {
	for _, answered := range a.Traces {
		for _, step := range answered.Steps {
			if step.Wire != nil {
				wires = append(wires, step.Wire)
			}
			for _, link := range step.Links {
				if link.Request != nil && link.Request.Wire != nil {
					wires = append(wires, link.Request.Wire)
				}
			}
		}
	}
	return wires
}

func convertWire(wire *trace.Wire) *truth.Wire {
	if wire == nil {
		return nil
	}
	return &truth.Wire{Transport: wire.Transport, Source: wire.Source, Destination: wire.Destination, Sequence: wire.Sequence}
}

// answeredTrace is a trace of an answer, as a tree.
type answeredTrace struct {
	*trace.Trace
	nodes    []*node        // the steps in order, then the gaps that name no step
	indexes  map[string]int // into nodes, by id; -1 for a gap that names a step
	tree     digest
	encoding digest
}

// newAnsweredTrace returns an error if the ids and references of source do not form a forest.
func newAnsweredTrace(source *trace.Trace, encoding digest) (*answeredTrace, error) {
	t := &answeredTrace{Trace: source, indexes: map[string]int{}, encoding: encoding}
	var parentIDs []*string
	for _, step := range source.Steps {
		t.indexes[step.ID] = len(t.nodes)
		t.nodes = append(t.nodes, newStepNode(&step))
		parentIDs = append(parentIDs, step.Parent)
	}
	for _, gap := range source.Gaps {
		t.indexes[gap.ID] = -1
		if gap.Step == nil {
			t.indexes[gap.ID] = len(t.nodes)
			t.nodes = append(t.nodes, newNode(truth.Lost, "", gap.From, gap.To, nil))
			parentIDs = append(parentIDs, gap.Parent)
		}
	}
	if _, hasEmptyID := t.indexes[""]; hasEmptyID || len(t.indexes) < len(source.Steps)+len(source.Gaps) {
		return nil, errors.New("a step or gap has an empty or duplicate id")
	}
	for _, id := range listReferences(source) {
		if index, found := t.indexes[id]; !found || index < 0 {
			return nil, fmt.Errorf("%q refers to no node", id)
		}
	}
	for index, id := range parentIDs {
		if id != nil {
			t.nodes[index].setParent(t.findNode(*id))
		}
	}
	var acyclic bool
	t.tree, acyclic = digestForest(t.nodes)
	if !acyclic {
		return nil, errors.New("the parents form a cycle")
	}
	return t, nil
}

// connectionErrorOrdinal is set in Wire.Ordinal of a step that stands for a failed attempt to connect.
const connectionErrorOrdinal = 1 << 28

func isConnectionError(step *trace.Step) bool {
	return step.Wire != nil && step.Wire.Ordinal&connectionErrorOrdinal != 0
}

// newStepNode treats a call without a connection as the truth does: no tap holds the message, so it is lost.
func newStepNode(step *trace.Step) *node {
	if isConnectionError(step) {
		return newNode(truth.Lost, "", step.From, step.To, nil)
	}
	return newNode(step.Label, step.Type, step.From, step.To, convertWire(step.Wire))
}

func listReferences(source *trace.Trace) (ids []string) {
	addID := func(id *string) {
		if id != nil {
			ids = append(ids, *id)
		}
	}
	for _, step := range source.Steps {
		addID(step.Parent)
		ids = append(ids, step.After...)
		if step.Cause != "" {
			addID(&step.Cause)
		}
	}
	for _, gap := range source.Gaps {
		addID(gap.Parent)
		addID(gap.Step)
	}
	if source.Cause != nil {
		ids = append(append(ids, source.Cause.Step), source.Cause.Path...)
	}
	return ids
}

func (t *answeredTrace) findNode(id string) *node { return t.nodes[t.indexes[id]] }

type answeredStep struct {
	*trace.Step
	node  *node
	trace *answeredTrace
}

func (t *answeredTrace) getStep(index int) answeredStep {
	return answeredStep{&t.Steps[index], t.nodes[index], t}
}
