package index

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxSendLatency is how long after a process has stopped its last messages can reach the tap.
const maxSendLatency = int64(time.Millisecond)

// A success reply can be the fallback after a timeout that the model lacks if the call takes over minFallbackDelay, and over
// timeoutMarginFactor times the callee's typical time. Without these bounds, every tile of a busy host would be solved.
const minFallbackDelay = int64(10 * time.Millisecond)

// wholeHost is the key of messageTimes for the messages of all components.
const wholeHost = deployment.UnknownComponent

// messageTimes holds the sorted times of some messages of a tile, by component of the tap's host.
type messageTimes map[deployment.ComponentIndex][]int64

func (m messageTimes) addTime(component deployment.ComponentIndex, time int64) {
	m[wholeHost] = append(m[wholeHost], time)
	if component != wholeHost {
		m[component] = append(m[component], time)
	}
}

// hasTime reports whether component has a message in (start, end].
func (m messageTimes) hasTime(component deployment.ComponentIndex, start, end int64) bool {
	times := m[component]
	index, _ := slices.BinarySearch(times, start+1)
	return index < len(times) && times[index] <= end
}

// tileTraffic is when the components of a host sent messages, received calls, sent failures and sent replies in one tile.
type tileTraffic struct{ sent, called, failed, replied messageTimes }

func (b *entryBuilder) readTraffic(tile timeline.Tile) (tileTraffic, error) {
	if traffic, found := b.traffic[tile]; found {
		return traffic, nil
	}
	observation, err := b.observer.ReadObservation(b.ctx, b.host, tile)
	if err != nil {
		return tileTraffic{}, err
	}
	traffic := tileTraffic{messageTimes{}, messageTimes{}, messageTimes{}, messageTimes{}}
	for index := range observation.Events {
		event := &observation.Events[index]
		if event.Outbound && event.Failure {
			traffic.failed.addTime(event.From, event.Time)
		} else if event.Outbound && event.Kind == wire.KindReply {
			traffic.replied.addTime(wholeHost, event.Time)
		}
		switch {
		case event.Origin != wire.Captured || event.ConnectionError != wire.NoConnectionError:
		case event.Outbound:
			traffic.sent.addTime(event.From, event.Time)
		case event.Kind == wire.KindCall:
			traffic.called.addTime(event.To, event.Time)
		}
	}
	b.traffic[tile] = traffic
	return traffic, nil
}

// hasReactionDuring reports whether the host sent a failure, or a reply that can be a fallback, between call and reply. The run can
// then assume a timeout that the model lacks.
func (b *entryBuilder) hasReactionDuring(call, reply *wire.Event) (bool, error) {
	duration := b.rules.calleeDurations[call.Type]
	isOverdue := reply.Time-call.Time > max(minFallbackDelay, timeoutMarginFactor*duration)
	for tile := timeline.TileAt(call.Time); tile <= timeline.TileAt(reply.Time); tile++ {
		if traffic, err := b.readTraffic(tile); err != nil || traffic.failed.hasTime(wholeHost, call.Time, reply.Time) ||
			isOverdue && traffic.replied.hasTime(wholeHost, call.Time+duration, reply.Time) {
			return err == nil, err
		}
	}
	return false, nil
}

// mayTimeOut reports whether the run of call can state a timeout in spite of reply, so that the run must decide.
func (b *entryBuilder) mayTimeOut(call, reply *wire.Event) (bool, error) {
	expected := b.rules.expectMessage(b.host, call)
	if expected.allowsTimeout(call, reply) {
		return true, nil
	}
	if !call.Outbound || expected.shortestTimeout == noTimeout && !b.rules.mayAssumeTimeout[call.Type] {
		return false, nil
	} else if expected.shortestTimeout == noTimeout {
		return b.hasReactionDuring(call, reply)
	}
	// A caller that was stopped from the reply until the timeout can run its timer first. A captured message rules that
	// out for good, so the result does not depend on the coverage of these tiles.
	tile, expiry := timeline.TileAt(reply.Time), call.Time+expected.shortestTimeout
	current, err := b.readTraffic(tile)
	if err != nil || call.From != wholeHost && current.sent.hasTime(call.From, reply.Time+maxSendLatency, expiry) {
		return false, err
	}
	next, err := b.readTraffic(tile + 1)
	if err != nil {
		return false, err
	}
	hasSent := func(component deployment.ComponentIndex, start int64) bool {
		return current.sent.hasTime(component, start, expiry) || next.sent.hasTime(component, start, expiry)
	}
	ignoresCall := func(component deployment.ComponentIndex) bool {
		return !hasSent(component, reply.Time+maxSendLatency) &&
			(current.called.hasTime(component, reply.Time, expiry) || next.called.hasTime(component, reply.Time, expiry))
	}
	if !hasSent(call.From, reply.Time) || ignoresCall(call.From) {
		return true, nil
	}
	return call.From == wholeHost && slices.ContainsFunc(b.rules.Model.Deployment.ListHostComponents(b.host), ignoresCall), nil
}
