package binary

import (
	"fmt"
	"slices"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
)

// streamMachine decodes a TCP connection. Its two directions are independent until one is closed.
type streamMachine struct {
	codec   *Codec
	session *dissect.Session
	framers [2]framer // by flow.Direction
}

func (m *streamMachine) Reset(session *dissect.Session) {
	m.session = session
	tracksCalls := m.codec.Site != nil && (session.EndsCalls(flow.Inbound) || session.EndsCalls(flow.Outbound))
	for direction := range flow.DirectionCount {
		m.framers[direction].reset(m.codec, session, direction, tracksCalls)
	}
}

func (m *streamMachine) Advance() (demand dissect.Demand) {
	for direction := range flow.DirectionCount {
		f := &m.framers[direction]
		f.consumeStream()
		if f.stream.HasCurrent() && !f.evidence.isSufficient || f.tracksCalls && m.session.EndsCallsInSpan(direction) {
			demand.History = m.session.MaxPause
		}
		demand.Deadline = max(demand.Deadline, f.getDeadline())
	}
	return demand
}

func (m *streamMachine) Finish() {
	for direction := range flow.DirectionCount {
		f := &m.framers[direction]
		m.session.SkipBytes(direction, dissect.Extent{Start: f.position, End: dissect.MaxPosition})
		if f.isMimicked && f.Site != nil {
			m.session.Causes = append(m.session.Causes, fmt.Sprintf("a message of protocol %q is sent slowly, in segments "+
				"that hold whole embedded messages, so these appear as messages too; disregard the steps within it", f.described.Name))
		}
	}
	m.session.IsSelfContained = !m.framers[flow.Inbound].usesOtherTiles && !m.framers[flow.Outbound].usesOtherTiles && m.session.IsRegular()
	for direction := range flow.DirectionCount {
		if len(m.framers[direction].calls) > 0 && m.session.EndsCalls(direction.Reverse()) {
			m.session.OpenCalls = append(m.session.OpenCalls, m.listOpenCalls(direction)...)
		}
	}
}

// replyKey is what a call has in common with its reply.
type replyKey struct {
	callID         uint64
	caller, callee deployment.ComponentIndex
}

// listOpenCalls returns the calls of direction whose key no later reply repeats.
func (m *streamMachine) listOpenCalls(direction flow.Direction) []dissect.OpenCall {
	replyTimes := m.framers[direction.Reverse()].replyTimes
	calls := slices.DeleteFunc(m.framers[direction].calls, func(call dissect.OpenCall) bool {
		return replyTimes[replyKey{call.CallID, call.From, call.To}] >= call.Time
	})
	for i := range calls {
		calls[i].MayBeAnsweredElsewhere = len(replyTimes) == 0
	}
	return calls
}
