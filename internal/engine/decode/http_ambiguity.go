package decode

import (
	"slices"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// Without the SYN, pairing assumes that no request was open at the start of the history. That is wrong for a pipeline that
// has not drained since. This file finds the signs of one.

// maxEchoDistance is the number of earlier requests whose fields a response is compared with.
const maxEchoDistance = 16

// mayBeShifted reports whether the response at index, which matches described, may answer an earlier request than that of its slot.
func (c *httpConnection) mayBeShifted(index int, described *protocol.Message) bool {
	if c.isOpened {
		return false
	}
	if c.survey == nil {
		c.survey = new(c.surveyTurns())
	}
	return !c.survey.hasQuietState && (c.survey.isPipelined && !c.survey.hasIdleTurn || c.echoesEarlierRequest(index, described))
}

// hasShiftedEcho reports whether echoesEarlierRequest holds for a paired response of the current tile.
func (c *httpConnection) hasShiftedEcho() bool {
	for index := range c.responses {
		response := &c.responses[index]
		if !response.isInterim() && c.slots[c.slotOfResponse[index]].request != nil &&
			c.span.Contains(c.responseStream.getSegment(response.start).Time) &&
			c.echoesEarlierRequest(index, c.protocol.MatchStatus(response.status)) {
			return true
		}
	}
	return false
}

// echoesEarlierRequest reports whether a field of the response at index differs from the one with its name in its request,
// and equals that of an earlier request.
func (c *httpConnection) echoesEarlierRequest(index int, described *protocol.Message) bool {
	if described == nil {
		return false
	}
	slot := c.slotOfResponse[index]
	for field, value := range c.readValues(&c.responses[index], described, nil) {
		name := c.types[described.Type].Fields[field].Name
		if own := c.readRequestField(c.slots[slot].request, name); !value.Present || !own.Present || own.Number == value.Number {
			continue
		}
		for earlier, count := slot-1, 0; earlier > 0 && count < maxEchoDistance; earlier-- {
			if request := c.slots[earlier].request; request != nil {
				if count++; c.readRequestField(request, name) == value {
					return true
				}
			}
		}
	}
	return false
}

// readRequestField returns the value of the field of request with name, which may be absent.
func (c *httpConnection) readRequestField(request *httpMessage, name string) wire.Value {
	described := c.matcher.MatchRequest(c.protocol, request.method, string(request.target))
	if described == nil {
		return wire.Value{}
	}
	index := slices.IndexFunc(c.types[described.Type].Fields, func(field wire.Field) bool { return field.Name == name })
	if index < 0 {
		return wire.Value{}
	}
	return c.readValues(request, described, c.matcher.Fields)[index]
}
