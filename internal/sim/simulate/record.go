package simulate

import "kilntrace/internal/sim/app"

// Trace is the true tree under one root. Steps are in order of sending.
type Trace struct {
	ID    int
	Steps []*Step
	kept  bool
}

// Side is one end of a flow.
type Side int

// The sides.
const (
	Sender Side = iota
	Receiver
)

// Step is the record of one message or timer. Its times are on the true clock.
type Step struct {
	*app.Message
	Trace       *Trace
	Index       int
	SendTime    int64
	ReceiveTime int64       // 0 if never received
	Flow        *Flow       // nil for a hidden message or a timer
	Sightings   [2]Sighting // by Side
	Sequence    uint32
	Answered    bool  // for a call: a reply reached the caller, in time or not
	NotSent     bool  // it was written to a TCP socket, and none of its bytes left the host
	Faults      []int // see AttributeFaults; indexes into app.System.Faults

	sentParts   parts // of a TCP message: those that its host has transmitted
	hiddenDepth uint8 // the number of hidden messages since the nearest ancestor on the wire
	openIndex   int32 // for an unanswered call: its index in recorder.openCalls
	socket      *socket
}

// parts is a set of 64 evenly spaced bytes of a message, from its first to its last. Few messages have more bytes.
type parts uint64

const (
	headPart parts = 1
	allParts       = ^parts(0)
)

// selectParts returns the parts that lie in the bytes [start, end) of a message of size bytes. The range may exceed the message.
func selectParts(start, end, size int64) parts {
	selectFrom := func(offset int64) parts { return allParts << ((max(offset, 0)*63 + size - 2) / (size - 1)) }
	return selectFrom(start) &^ selectFrom(end)
}

// Sighting says what one tap holds of a message.
type Sighting struct {
	First, Last int64 // raw times of the first and the last packet with any of its bytes
	parts       parts
}

// NewSighting returns the sighting of a tap that holds every byte of a message, or only some.
func NewSighting(first, last int64, whole bool) Sighting {
	if whole {
		return Sighting{first, last, allParts}
	}
	return Sighting{first, last, headPart}
}

// IsWhole reports whether the tap holds every byte.
func (s Sighting) IsWhole() bool { return s.parts == allParts }

// IsEmpty reports whether the tap holds no byte.
func (s Sighting) IsEmpty() bool { return s.parts == 0 }

// IsObserved reports whether a tap holds the whole message.
func (s *Step) IsObserved() bool {
	return s.Sightings[Sender].IsWhole() || s.Sightings[Receiver].IsWhole()
}

// FindParent returns the step that started the sending activation, or nil for a root.
func (s *Step) FindParent() *Step {
	if s.Parent == nil {
		return nil
	}
	return s.Parent.Tag.(*Step)
}

// FindCause returns the originating failure of a failure message: a failure message or a call that timed out or was aborted.
func (s *Step) FindCause() *Step {
	for s.Cause != nil {
		s = s.Cause.Tag.(*Step)
	}
	return s
}

// ListLinkedSteps returns the steps of s.Link. That of a call counts only if the call timed out.
func (s *Step) ListLinkedSteps() (steps []*Step) {
	if s.Link != nil && (s.Type.Kind != app.KindCall || s.TimedOut) {
		for _, message := range s.Link.Messages {
			steps = append(steps, message.Tag.(*Step))
		}
	}
	return steps
}

// BuildTraces groups steps by their roots. The id of a trace is its index, and its steps are in breadth-first order.
func BuildTraces(steps []*Step) (traces []*Trace) {
	children := map[*Step][]*Step{} // the roots are under nil
	for _, step := range steps {
		children[step.FindParent()] = append(children[step.FindParent()], step)
	}
	for id, root := range children[nil] {
		built := &Trace{ID: id, Steps: []*Step{root}}
		for index := 0; index < len(built.Steps); index++ {
			step := built.Steps[index]
			step.Trace, step.Index = built, index
			built.Steps = append(built.Steps, children[step]...)
		}
		traces = append(traces, built)
	}
	return traces
}

// FindLastFailure returns the failure message that was sent last, or nil.
func (t *Trace) FindLastFailure() (last *Step) {
	for _, step := range t.Steps {
		if step.Type.Failure {
			last = step
		}
	}
	return last
}

// FindEndTime returns the time of the last send or receipt.
func (t *Trace) FindEndTime() (end int64) {
	for _, step := range t.Steps {
		end = max(end, step.SendTime, step.ReceiveTime)
	}
	return end
}

// recorder builds traces. A trace that it does not keep becomes garbage when its last activation ends.
type recorder struct {
	traceCount int
	keptTraces []*Trace
	openCalls  []*Step
}

func (r *recorder) recordStep(message *app.Message, now int64, keep bool) *Step {
	step := &Step{Message: message, SendTime: now}
	message.Tag = step
	if parent := step.FindParent(); parent != nil {
		step.Trace = parent.Trace
	} else {
		step.Trace = &Trace{ID: r.traceCount}
		r.traceCount++
	}
	step.Index = len(step.Trace.Steps)
	step.Trace.Steps = append(step.Trace.Steps, step)
	if message.Type.Kind == app.KindCall {
		step.openIndex = int32(len(r.openCalls))
		r.openCalls = append(r.openCalls, step)
	}
	if keep || message.Type.Failure {
		r.keepTrace(step.Trace)
	}
	return step
}

func (r *recorder) recordDelivery(step *Step, now int64) {
	step.ReceiveTime = now
	if step.Type.Kind == app.KindReply {
		call := step.FindParent()
		lastIndex := len(r.openCalls) - 1
		moved := r.openCalls[lastIndex]
		r.openCalls[call.openIndex], moved.openIndex = moved, call.openIndex
		r.openCalls[lastIndex] = nil
		r.openCalls, call.Answered = r.openCalls[:lastIndex], true
	}
}

func (r *recorder) keepTrace(trace *Trace) {
	if !trace.kept {
		trace.kept = true
		r.keptTraces = append(r.keptTraces, trace)
	}
}

// addCutMessages adds to Flow.ObservedSequences each message whose end never left its host, if a tap holds all that did.
func (r *recorder) addCutMessages() {
	for _, trace := range r.keptTraces {
		for _, step := range trace.Steps {
			if step.sentParts != 0 && step.sentParts != allParts &&
				(step.Sightings[Sender].parts == step.sentParts || step.Sightings[Receiver].parts == step.sentParts) {
				step.Flow.ObservedSequences = append(step.Flow.ObservedSequences, uint64(step.Sequence))
			}
		}
	}
}

func (r *recorder) keepUnanswered() {
	for _, call := range r.openCalls {
		r.keepTrace(call.Trace)
	}
}
