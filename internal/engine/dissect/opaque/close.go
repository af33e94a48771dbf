package opaque

import (
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
)

// findClose returns the segment with which the sender of direction starts to close: that of the alerts that end its stream, or else its
// FIN or RST. It is nil if there is neither.
func (m *machine) findClose(direction flow.Direction) *flow.Segment {
	stream := &m.session.Streams[direction]
	if start := m.findFinalAlerts(stream); start != dissect.MaxPosition {
		return stream.GetSegment(start)
	} else if len(m.session.ListClosings()) == 0 {
		return nil
	} else if closing := m.session.GetSender(direction).Close; closing != nil {
		return closing.Segment
	}
	return nil
}

// findFinalAlerts returns the start of the last segments of stream that hold only alerts, or dissect.MaxPosition.
func (m *machine) findFinalAlerts(stream *dissect.Stream) int {
	start := dissect.MaxPosition
	for index := len(stream.Ranges) - 1; index >= 0 && m.isAlert(stream, stream.Ranges[index].Extent); index-- {
		start = stream.Ranges[index].Start
	}
	return start
}

// findNotice returns the segment of the first alert with which the sender of direction ends the open calls, or nil. One that directly
// follows a request is a half-close.
func (m *machine) findNotice(direction flow.Direction) *flow.Segment {
	stream := &m.session.Streams[direction]
	start := m.findFinalAlerts(stream)
	if start == dissect.MaxPosition {
		return nil
	}
	notice, previous := stream.GetSegment(start), stream.FindRange(start)-1
	if direction == m.ToServer && previous >= 0 && notice.Time-stream.Ranges[previous].Segment.Time <= dissect.MaxWriteGap {
		return nil
	}
	return notice
}

// orderCloses sets dissect.Findings.AnswersCloseNotice. A side that has sent close_notify may await the other's before it sends its FIN.
func (m *machine) orderCloses() {
	for direction := range flow.DirectionCount {
		m.session.AnswersCloseNotice[direction] = false
		if notice := m.findNotice(direction.Reverse()); notice != nil {
			own := m.findClose(direction)
			m.session.AnswersCloseNotice[direction] = own != nil && own.Acknowledges(notice.GetEnd())
		}
	}
}
