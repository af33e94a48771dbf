package rasta

import (
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// SCI has no call id. A status first takes the latest open command between its two names that it confirms, since that
// choice depends only on the recent past: one unanswered command shifts no later status. Equal fields overrule it. Then
// the commands that were open together and were all answered get their statuses in order.

// The results of compareFields. SCI encodes a state, such as the position of a point, in one byte, and a status may report
// the actual state instead of the commanded one. A wider field is an identifier, which no two commands share by chance.
const (
	otherIdentifier = iota - 2
	otherState
	noCommonField
	sameState
	sameIdentifier
)

// MaxChannelDelay is how much later than the fastest redundant channel another may deliver its copy.
const MaxChannelDelay = int64(2 * time.Second)

// sortCausally moves each of messages, which are in time order, before those that its sequence number shows to be later.
// A tap that has only the slow channel's copy of a PDU holds it late.
func sortCausally(messages []sciMessage) {
	isWithin := func(distance uint32) bool { return distance < flow.MaxDatagramHole }
	for i := range messages {
		late, position := messages[i], i
		late.sendBound = late.when.First
		for j := i - 1; j >= 0 && late.when.First-messages[j].when.First <= MaxChannelDelay; j-- {
			other := &messages[j]
			if other.direction == late.direction && !isWithin(other.sequence-late.sequence-1) {
				break
			}
			if other.direction == late.direction || isWithin(other.confirmed-late.sequence) && !late.confirmsCommand(other) {
				position, late.sendBound = j, min(late.sendBound, other.sendBound)
			}
			if position == j && other.direction == flow.Outbound && late.direction == flow.Inbound {
				late.when.Readable = min(late.when.Readable, other.when.First-1)
			}
		}
		copy(messages[position+1:], messages[position:i])
		messages[position] = late
	}
}

// exchangeKey identifies the commands from one name to another, and their statuses.
type exchangeKey struct {
	caller, callee [sciNameSize]byte
	direction      flow.Direction // of the commands
}

// sciExchange holds the messages of one exchangeKey.
type sciExchange struct {
	open     []*sciMessage // the commands without a status, earliest first
	answers  []*sciMessage // the statuses with a command
	commands []*sciMessage
}

// statusPairing is the state of pairStatuses.
type statusPairing struct {
	types    []wire.Type
	span     timeline.Range // of the tile
	maxDelay int64
	// requiredStart is the time from which on the messages decide the statuses in span.
	requiredStart int64
	// isAmbiguous is set if a status in span had several open commands, so that later statuses matter too.
	isAmbiguous bool
}

// pairStatuses sets the command of each of messages, which are in causal order.
func (p *statusPairing) pairStatuses(messages []sciMessage, flows *[2]pduFlow) {
	p.requiredStart, p.isAmbiguous = math.MaxInt64, false
	exchanges := map[exchangeKey]*sciExchange{}
	getExchange := func(caller, callee []byte, direction flow.Direction) *sciExchange {
		key := exchangeKey{[sciNameSize]byte(caller), [sciNameSize]byte(callee), direction}
		if exchanges[key] == nil {
			exchanges[key] = &sciExchange{}
		}
		return exchanges[key]
	}
	for i := range messages {
		message := &messages[i]
		if message.isAbandoned && message.direction == flow.Inbound && message.asReply == nil {
			continue
		}
		if message.asReply != nil {
			start, _ := flows[message.direction].findConnectionStart(message.when.First)
			p.pairStatus(message, getExchange(message.getReceiverBytes(), message.getSenderBytes(), message.direction.Reverse()), start,
				flows[message.direction.Reverse()].lacksPDU)
		}
		if message.command == nil && message.asRequest != nil && message.asRequest.Kind == wire.KindCall {
			exchange := getExchange(message.getSenderBytes(), message.getReceiverBytes(), message.direction)
			for _, other := range exchange.open {
				if other.successor == nil && message.sendBound-other.sendBound > horizon {
					other.successor = message
				}
			}
			exchange.open, exchange.commands = append(exchange.open, message), append(exchange.commands, message)
		}
	}
	for _, exchange := range exchanges {
		p.orderAnswers(exchange.answers)
	}
}

// pairStatus gives status its command. connectionStart is 0 if it is not known. mayLackCommand is pduFlow.lacksPDU.
func (p *statusPairing) pairStatus(status *sciMessage, exchange *sciExchange, connectionStart int64, mayLackCommand func(last uint32) bool) {
	start := status.when.First - p.maxDelay
	if !status.asReply.HasWideField() { // only an identifier outlasts a connection
		start = max(start, connectionStart)
	}
	exchange.open = slices.DeleteFunc(exchange.open, func(command *sciMessage) bool { return command.when.First < status.when.First-p.maxDelay })
	var best *sciMessage
	bestScore, rivalCount := math.MinInt, 0
	// A failure may report the actual value instead of the commanded one.
	isFailure := p.types[status.asReply.Type].Failure
	isRevisionPossible := p.reviseFailure(status, exchange)
	for _, command := range slices.Backward(exchange.open) {
		isEarlierConnection := command.when.First < connectionStart
		if !isEarlierConnection && !status.confirmsCommand(command) {
			continue
		}
		score, isSuperseded := p.compareFields(command, status), command.isSupersededFor(status)
		if score == sameIdentifier && bestScore < sameIdentifier {
			best, bestScore, rivalCount = command, score, 0
		} else if isEarlierConnection || isSuperseded && (best == nil || bestScore >= noCommonField) {
			continue // a superseded command needs equal fields, and a later command that cannot be meant
		} else if isFailure && isSuperseded {
			if score > 0 && status.alternative == nil {
				status.alternative = command
				rivalCount++
			}
		} else if score > bestScore && (!isSuperseded || score > 0) {
			rivalCount = 0
			if best != nil && (isFailure || isSuperseded) {
				rivalCount++
			}
			best, bestScore = command, score
		} else if score == bestScore && !isSuperseded {
			rivalCount++
		}
	}
	if bestScore == otherIdentifier && mayLackCommand(status.confirmed) {
		best = nil
	}
	if best != nil {
		status.command, status.isAmbiguous = best, rivalCount > 0 || bestScore == otherIdentifier
		exchange.open = slices.DeleteFunc(exchange.open, func(command *sciMessage) bool { return command == best })
		exchange.answers = append(exchange.answers, status)
	}
	if !p.span.Contains(status.when.First) {
		return
	}
	p.isAmbiguous = p.isAmbiguous || status.isAmbiguous
	required := start
	if best != nil && bestScore >= 0 {
		required = best.sendBound - horizon
	} else if best == nil {
		for _, command := range slices.Backward(exchange.commands) {
			if status.confirmsCommand(command) && p.compareFields(command, status) != otherIdentifier {
				required = command.sendBound - horizon // it has superseded the earlier ones
				break
			}
		}
	}
	// A status whose own command precedes messages may have taken that of this one.
	isCommandTaken := best == nil && slices.ContainsFunc(exchange.answers, func(earlier *sciMessage) bool {
		return p.compareFields(earlier.command, status) > 0 && p.compareFields(earlier.command, earlier) < 0
	})
	if isRevisionPossible || isCommandTaken {
		required = start
	}
	p.requiredStart = min(p.requiredStart, max(required, start))
}

// reviseFailure reopens the command of the preceding failure, if that has the fields of a superseded command, and status has
// those of the reopened one. The failure then answers the superseded command. The result is true if only the presence of
// that command decides.
func (p *statusPairing) reviseFailure(status *sciMessage, exchange *sciExchange) bool {
	if len(exchange.answers) == 0 {
		return false
	}
	failure := exchange.answers[len(exchange.answers)-1]
	command := failure.command
	if !p.types[failure.asReply.Type].Failure || status.when.First-failure.when.First > horizon ||
		p.compareFields(command, failure) >= 0 || p.compareFields(command, status) <= 0 ||
		exchange.commands[len(exchange.commands)-1] != command {
		return false
	}
	if index := slices.Index(exchange.open, failure.alternative); index >= 0 {
		exchange.open = append(slices.Delete(exchange.open, index, index+1), command)
		failure.command = failure.alternative
	}
	return true
}

// orderAnswers exchanges the commands of two of answers if the later status has the earlier command, unless their fields
// or their times speak against it.
func (p *statusPairing) orderAnswers(answers []*sciMessage) {
	for i, later := range answers {
		first := i
		for first > 0 && later.when.First-answers[first-1].when.First <= horizon {
			first--
		}
		for _, earlier := range answers[first:i] {
			if earlier.isAmbiguous && earlier.command.follows(later.command) && !later.command.isSupersededFor(later) &&
				p.compareFields(later.command, earlier)+p.compareFields(earlier.command, later) >=
					p.compareFields(earlier.command, earlier)+p.compareFields(later.command, later) {
				if later.isAmbiguous = true; !isPrompt(earlier, later) {
					earlier.command, later.command = later.command, earlier.command
				}
			}
		}
	}
}

// isPrompt reports whether the status earlier follows its command too soon for chance. It would otherwise answer the older command of
// later, with a delay that neither the time between the commands nor the delay of later makes probable.
func isPrompt(earlier, later *sciMessage) bool {
	const promptFactor = 4
	interval := earlier.command.when.First - later.command.when.First
	delayDifference := later.when.First - earlier.when.First - interval // if both are answered in order
	return promptFactor*(earlier.when.First-earlier.command.when.First) < min(interval, max(delayDifference, -delayDifference))
}

// follows reports whether m was sent after other, a message of the same direction and connection.
func (m *sciMessage) follows(other *sciMessage) bool {
	return m.sequence-other.sequence-1 < flow.MaxDatagramHole || m.sequence == other.sequence && m.ordinal > other.ordinal
}

// lacksPDU reports whether the tap has missed a PDU of f between its first one and that with the number last.
func (f *pduFlow) lacksPDU(last uint32) bool {
	presentCount, expectedCount := f.countPDUsUpTo(last)
	return presentCount < expectedCount
}

// compareFields rates the fields that command and status both have. Their identifiers decide, or else their states.
func (p *statusPairing) compareFields(command, status *sciMessage) (score int) {
	readValues := func(layout *dissect.Layout, data []byte) []wire.Value {
		var event wire.Event
		layout.ReadFields(&event, make([]wire.Value, layout.ValueCount), data)
		return event.Fields
	}
	for index, field := range p.types[command.asRequest.Type].Fields {
		other := p.types[status.asReply.Type].FindField(field.Name)
		if other < 0 {
			continue
		}
		sent, returned := readValues(command.asRequest, command.telegram)[index], readValues(status.asReply, status.telegram)[other]
		switch isEqual := sent.Number == returned.Number; {
		case !sent.Present || !returned.Present:
		case command.asRequest.IsWideField(index) && !isEqual:
			return otherIdentifier
		case command.asRequest.IsWideField(index):
			score = sameIdentifier
		case score != sameIdentifier && !isEqual:
			score = otherState
		case score == noCommonField:
			score = sameState
		}
	}
	return score
}

// FindConfirmation returns the time of the first outbound PDU of c that names sequence as the last one received.
func FindConfirmation(c *flow.Connection, sequence uint32) (time int64, found bool) {
	for i := range c.Segments[flow.Outbound] {
		segment := &c.Segments[flow.Outbound][i]
		if pdu, valid := parseHeader(c.GetPayload(segment)); valid && pdu.confirmed == sequence {
			return segment.Time, true
		}
	}
	return 0, false
}
