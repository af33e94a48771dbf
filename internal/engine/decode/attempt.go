package decode

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// connectTimeout is how long after its first SYN a connection may be established without being a failure.
	connectTimeout = int64(4 * time.Second)
	// maxRefusalInterval is how soon a caller repeats a SYN that was refused, as Windows does after 500 ms.
	maxRefusalInterval = int64(600 * time.Millisecond)
	// maxRejectionDelay is how soon after accepting a connection a server must close it to reject it. A later
	// close is an idle timeout.
	maxRejectionDelay = int64(250 * time.Millisecond)
	// attemptCallID is a flag that separates the call ids of attempts from those of messages.
	attemptCallID = 1 << 62
)

// GetMaxSYNInterval returns the longest time between two SYNs of a connection that is established later than connectTimeout.
// The intervals double, so the last is about half of the longest handshake.
func (d *Decoder) GetMaxSYNInterval() int64 {
	return min(d.getMaxPause()/2+int64(time.Second), flow.MaxBackoff)
}

// attempt is the outcome of a SYN.
type attempt struct {
	syn       locatedSegment
	direction flow.Direction // of syn
	outcome   wire.ConnectionError
	end       dissect.Arrival // of the packet that shows outcome; unused for wire.ConnectionTimeout
	// isUndecided says that the only SYN has no answer, and that the tap has dropped packets that may hold one.
	isUndecided bool
}

// addAttempt adds the events of a, the failed attempt of the current incarnation, that lie in the tile.
func (c *connectionDecoder) addAttempt(a attempt) {
	from, to, isExpected := c.findAttemptComponents(a)
	if !isExpected {
		return
	}
	if a.isUndecided {
		if c.session.Span.Contains(a.syn.Time) {
			c.session.Causes = append(c.session.Causes, "a connection attempt has no answer, but the capture has dropped "+
				"packets that may hold one; capture with a larger buffer")
		}
		return
	}
	c.addContextFlow()
	initialSequence := a.syn.Sequence - 1
	call := wire.Message{Time: a.syn.Time, Kind: wire.KindCall, From: from, To: to}
	call.ID.Sequence = uint64(initialSequence)
	call.CallID = attemptCallID | uint64(c.session.Flows[a.direction].Source.Port())<<32 | uint64(initialSequence)
	if c.session.Span.Contains(a.syn.Time) {
		c.session.AddConnectionError(call, a.direction, a.outcome, a.syn.getArrival())
	}
	if a.outcome != wire.ConnectionTimeout {
		c.session.AddConnectionFailure(call, a.direction, a.outcome, a.end)
	}
}

// findFailedAttempt returns the attempt to which the segments of the current tile belong, if it failed before the
// connection carried payload.
func (c *connectionDecoder) findFailedAttempt() (a attempt, found bool) {
	if c.Site == nil || c.current.Flow.Transport != wire.TCP || c.current.HasEstablishedPayload() {
		return a, false
	}
	// Only an ICMP error can be late: a router first waits for ARP.
	firstOffset := -1
	if len(c.current.Rejections) > 0 {
		firstOffset = -timeline.CountTiles(connectTimeout)
	}
	for a, found = c.findSYN(firstOffset, 0); found; {
		if a.syn.offset < -timeline.CountTiles(connectTimeout) {
			break
		}
		if c.findOutcome(&a); a.outcome == wire.NoConnectionError {
			break
		}
		interval := connectTimeout
		if a.outcome == wire.ConnectionTimeout {
			interval = flow.MaxBackoff
		}
		c.isSearching = true
		earlier, isRetransmission := c.findSYN(a.syn.offset-timeline.CountTiles(interval)-1, a.syn.offset-1)
		c.isSearching = false
		if !isRetransmission {
			return a, true
		}
		a = earlier
	}
	return a, false
}

// findSYN returns the first SYN of the latest tile at the offsets first to last that has one, unless a
// payload follows it.
func (h *history) findSYN(first, last int) (a attempt, found bool) {
	for offset := last; offset >= first && !h.getConnection(offset).HasEstablishedPayload() && !h.lacksWholeTile(offset); offset-- {
		for direction := range flow.DirectionCount {
			if syn, found := h.findSegment(direction, offset, offset, (*flow.Segment).IsOpening); found {
				return attempt{syn: syn, direction: direction}, true
			}
		}
	}
	return a, false
}

// findOutcome sets a.outcome, a.end and a.isUndecided. It reads later tiles only while the SYN can still be repeated.
func (c *connectionDecoder) findOutcome(a *attempt) {
	if c.findEarlyOutcome(a); a.outcome == wire.ConnectionTimeout && c.hasLateWrite(a) {
		a.outcome = wire.NoConnectionError
	}
}

// hasLateWrite reports whether a repeated SYN of a has established the connection, and the
// caller wrote at once.
func (c *connectionDecoder) hasLateWrite(a *attempt) bool {
	latestSYN, deadline := a.syn.Time, a.syn.Time+connectTimeout
	limit := a.syn.Time + c.getMaxPause()
	var establishTime int64
	for offset := a.syn.offset; c.getSpan(offset).Start <= deadline; offset++ {
		for _, segment := range c.getSegments(offset, a.direction) {
			switch interval := segment.Time - latestSYN; {
			case segment.Time > deadline || segment.Recovered:
			case segment.IsClosing():
				return false
			case segment.IsOpening():
				if interval < flow.MaxSYNCopyDelay || segment.Time > limit {
					continue
				}
				// The next interval is at most twice as long.
				latestSYN, deadline = segment.Time, max(deadline, segment.Time+maxRejectionDelay)
				if 2*interval <= min(c.GetMaxSYNInterval(), limit-segment.Time) {
					deadline = max(deadline, segment.Time+min(2*interval+interval/3, c.GetMaxSYNInterval()))
				}
			case segment.Length > 0:
				return true
			case establishTime == 0:
				establishTime, deadline = segment.Time, segment.Time+flow.MaxProcessReaction
			}
		}
	}
	return false
}

// findEarlyOutcome is findOutcome for the packets within connectTimeout.
func (c *connectionDecoder) findEarlyOutcome(a *attempt) {
	a.outcome = wire.ConnectionTimeout
	deadline, latestSYN := a.syn.Time+connectTimeout, a.syn.Time
	firstAnswer := timeline.Range{Start: a.syn.Time, End: a.syn.Time + maxRejectionDelay}
	isRepeated, hasDrops, lacksCoverage := false, false, false
	var answer locatedSegment // the first SYN-ACK, which the caller may never get
	isAnswerIgnored := false
	for offset := a.syn.offset; c.getSpan(offset).Start <= deadline; offset++ {
		connection := c.getConnection(offset)
		for direction, segment := range connection.IterateSegments() {
			switch {
			case segment.Time > deadline:
			case segment.IsOpening(): // the caller has had no answer, or has not accepted it
				isRepeated = isRepeated || segment.Time >= a.syn.Time+flow.MaxSYNCopyDelay
				isAnswerIgnored = isAnswerIgnored || answer.Segment != nil && segment.Time >= answer.Time+flow.MaxSYNCopyDelay
				deadline, latestSYN = a.syn.Time+connectTimeout, segment.Time
			case direction != a.direction && segment.Flags&packet.SYN != 0:
				if answer.Segment == nil {
					a.outcome, answer = wire.ConnectionTimeout, locatedSegment{segment, connection, offset}
				}
				// At the callee's tap, the caller's acknowledgement may be what the network has lost.
				isAnswerIgnored = isAnswerIgnored || direction == flow.Inbound && segment.Time >= answer.Time+maxRejectionDelay
			case answer.Segment != nil:
				// A caller that has given up resets the answer. A scanner does so at once.
				if direction != a.direction || segment.Flags != packet.RST || segment.Time < a.syn.Time+maxRejectionDelay {
					a.outcome = wire.NoConnectionError
					c.findRejection(a, answer.offset, answer.Time)
				} else if a.direction == flow.Inbound && c.hasCallerWritten(a, answer.Time) {
					a.outcome = wire.NoConnectionError
				}
				return
			case direction != a.direction && segment.Flags&packet.RST != 0:
				a.outcome, a.end = wire.ConnectionRefused, dissect.DescribeSegment(connection, segment)
				if a.direction == flow.Outbound || c.hasReachedCaller(connection, segment) {
					deadline = min(deadline, segment.Time+maxRefusalInterval)
				}
			case a.outcome == wire.ConnectionRefused && segment.Flags&packet.RST != 0:
			default:
				a.outcome = wire.NoConnectionError
				c.findRejection(a, offset, segment.Time)
				return
			}
		}
		// The caller may take an ICMP error for transient, and repeat its SYN (RFC 1122, section 4.2.3.9).
		for _, rejection := range connection.Rejections {
			isDecisive := answer.Segment == nil && (a.outcome == wire.ConnectionTimeout || a.end.First < latestSYN && latestSYN <= rejection.Time)
			if isDecisive && rejection.Direction == a.direction && rejection.Sequence+1 == a.syn.Sequence {
				a.outcome, a.end = wire.ConnectionUnreachable, dissect.Arrival{First: rejection.Time}
			}
		}
		packets := c.readTile(offset)
		hasDrops = hasDrops || slices.ContainsFunc(packets.Drops, firstAnswer.Overlaps)
		lacksCoverage = lacksCoverage ||
			slices.ContainsFunc(packets.Missing, func(missing timeline.Missing) bool { return missing.Overlaps(firstAnswer) })
	}
	if answer.Segment != nil {
		if !isAnswerIgnored { // the tap has missed the end of the handshake
			a.outcome = wire.NoConnectionError
		}
	} else if a.outcome == wire.ConnectionTimeout && !isRepeated {
		if a.isUndecided = hasDrops; lacksCoverage {
			a.outcome = wire.NoConnectionError
		}
	}
}

// hasReachedCaller reports whether the caller's tap holds refusal, an RST that the host has sent on connection. If the network has
// lost that, the caller repeats its SYN after a timeout.
func (c *connectionDecoder) hasReachedCaller(connection *flow.Connection, refusal *flow.Segment) bool {
	isCopy := func(s flow.Segment) bool {
		return s.Flags&packet.RST != 0 && s.Acknowledgement == refusal.Acknowledgement
	}
	return c.evidence != nil && slices.ContainsFunc(c.evidence.ReadSenderConnections(connection, refusal.Time), func(atCaller *flow.Connection) bool {
		return slices.ContainsFunc(atCaller.Segments[flow.Inbound], isCopy)
	})
}

// hasCallerWritten reports whether the caller's tap holds a payload of a, which the host has accepted at establishTime. That payload is then
// the call, although it never arrived.
func (c *connectionDecoder) hasCallerWritten(a *attempt, establishTime int64) bool {
	isFirstPayload := func(s flow.Segment) bool { return s.Length > 0 && s.Sequence == a.syn.Sequence }
	return c.evidence != nil && slices.ContainsFunc(c.evidence.ReadSenderConnections(c.current, establishTime), func(atCaller *flow.Connection) bool {
		return slices.ContainsFunc(atCaller.Segments[flow.Outbound], isFirstPayload)
	})
}

// findRejection sets the outcome of a, which was established at establishTime in the tile at offset, if the
// server closed the connection at once and the client sent nothing.
func (c *connectionDecoder) findRejection(a *attempt, offset int, establishTime int64) {
	closing, found := c.findSegment(a.direction.Reverse(), offset, offset+1, (*flow.Segment).IsClosing)
	if !found || closing.Time-establishTime > maxRejectionDelay || closing.Acknowledges(a.syn.Sequence+1) {
		return
	}
	if other, found := c.findSegment(a.direction, offset, closing.offset, (*flow.Segment).IsClosing); found && other.Time <= closing.Time &&
		(other.Flags|closing.Flags)&packet.RST != 0 {
		return
	}
	// Where either side may connect, a server may close a redundant connection, which is no failure.
	if closing.Flags&packet.RST == 0 && !c.Codecs[c.current.Protocol].GetTraits().HasRoles {
		return
	}
	for next := offset; next <= closing.offset+1; next++ {
		if c.getConnection(next).HasPayload() {
			return
		}
	}
	if a.direction == flow.Inbound && c.hasCallerWritten(a, establishTime) {
		return
	}
	a.outcome = wire.ConnectionAborted
	a.end = closing.getArrival()
}

// findAttemptComponents returns the caller and the callee of a, each unknown if several are possible.
// isExpected is false if the deployment has no such pair, so that a comes from a scanner or a probe.
func (c *connectionDecoder) findAttemptComponents(a attempt) (from, to deployment.ComponentIndex, isExpected bool) {
	clientHost, serverHost := c.session.GetHosts(a.direction)
	port := c.session.Flows[a.direction].Destination.Port()
	if !c.getProtocol().PortRanges.Contains(port) {
		return from, to, false
	}
	callees := []deployment.ComponentIndex{c.Site.FindListener(serverHost, port)}
	if !c.Site.MayRunOn(callees[0], serverHost) {
		// Only the components of a protocol with roles must list their ports.
		hasPorts := func(component deployment.ComponentIndex) bool { return len(c.Site.Components[component].Ports) > 0 }
		callees = slices.DeleteFunc(c.listPossibleComponents(serverHost), hasPorts)
		if c.Codecs[c.current.Protocol].GetTraits().HasRoles || c.countAttemptedPorts(a) > len(callees) {
			return from, to, false
		}
	}
	callers := c.listPossibleComponents(clientHost)
	for _, callee := range callees {
		if !slices.ContainsFunc(callers, func(caller deployment.ComponentIndex) bool { return c.Site.HasPeer(caller, callee) }) {
			continue
		}
		caller := c.Site.FindSoleCaller(clientHost, callee)
		if !isExpected {
			from, to = caller, callee
			isExpected = true
			continue
		}
		to = deployment.UnknownComponent
		if caller != from {
			from = deployment.UnknownComponent
		}
	}
	return from, to, isExpected
}

func (d *Decoder) listPossibleComponents(host deployment.HostIndex) []deployment.ComponentIndex {
	return slices.Concat(d.Site.ListHostComponents(host), d.Site.ListStandbyComponents(host))
}

// scanKey identifies the SYNs between two hosts for one protocol, in and next to one tile.
type scanKey struct {
	offset    int
	peer      deployment.HostIndex
	protocol  int32
	direction flow.Direction
}

// countAttemptedPorts returns the number of server ports to which the client of a sent a SYN at about that
// time. A port scan tries more of them than the server has components.
func (c *connectionDecoder) countAttemptedPorts(a attempt) int {
	key := scanKey{offset: a.syn.offset, peer: c.current.Peer, protocol: c.current.Protocol, direction: a.direction}
	if count, found := c.attemptedPortCounts[key]; found {
		return count
	}
	ports := map[uint16]bool{}
	for offset := key.offset - 1; offset <= key.offset+1; offset++ {
		for _, connection := range c.readTile(offset).Connections {
			segments := connection.Segments[a.direction]
			if connection.Peer == key.peer && connection.Protocol == key.protocol && len(segments) > 0 && segments[0].IsOpening() {
				ports[connection.GetFlow(a.direction).Destination.Port()] = true
			}
		}
	}
	if c.attemptedPortCounts == nil {
		c.attemptedPortCounts = map[scanKey]int{}
	}
	c.attemptedPortCounts[key] = len(ports)
	return len(ports)
}
