package wire

import (
	"cmp"
	"maps"
	"slices"
	"time"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

const (
	// MaxSkew is the largest difference between two hosts' clocks at which their taps are compared and joined.
	MaxSkew = int64(2 * time.Second)
	// MaxCopyDistance bounds the difference between the raw times of one message at its two taps: MaxSkew and the transit.
	MaxCopyDistance = MaxSkew + int64(100*time.Millisecond)
)

// Origin says which tap an event comes from.
type Origin uint8

const (
	// Captured: the host's own tap holds the message.
	Captured Origin = iota
	// Recovered: only the peer's tap holds it, and Time is an estimate on this host's clock.
	Recovered
	// Lost: every tap missed it, and Time is the middle of the range in which it can lie. Type is
	// UnknownType. Kind, From and To are set where pairing or the flow proves them.
	Lost
)

// Ref locates an event of one host.
type Ref struct {
	ID   ID
	Time int64
}

// Event is a message that one host sent or received, after recovery and call pairing.
type Event struct {
	Message
	// EffectiveTime is when the application sent the message, or could first read it: for inbound TCP,
	// when its last byte and every earlier byte of the flow had arrived.
	EffectiveTime int64
	Uncertainty   int64 // half-width of the range around EffectiveTime; 0 for Captured, unless IsCutResponse has a recovered close
	// PeerTime is, for Recovered, the raw capture time at the peer's tap. For Captured it is 0, or the capture time of a reply
	// that preceded its call, and whose Time follows that call.
	PeerTime int64
	Call     *Ref // for a reply, its call (which may be Lost); nil if the call was not found
	Origin   Origin
	// DeliveryUnknown marks a Recovered inbound datagram with no other sign of tap loss around it: the
	// network may have lost it instead.
	DeliveryUnknown bool
	// IsCallAmbiguous marks a reply without a call id that had several open calls, and was paired by their order.
	IsCallAmbiguous bool
	// IsCallAssumed marks a reply without a call id whose connection is not known to have been without an open call at any time. In
	// a pipeline that never drains, it answers an earlier call.
	IsCallAssumed bool
	// IsBodyUnfinished marks a reply whose caller has not read the end of its body. It is more probably an idle feed, or a partial read,
	// than a timeout.
	IsBodyUnfinished bool
	// IsDiscarded marks a TCP reply that arrived after its caller had closed the socket, so that it was reset and never read.
	IsDiscarded bool
	// IsPartlyCaptured marks a Recovered TCP message of which the host's own tap holds a segment. The peer's tap may lack that one.
	IsPartlyCaptured bool
	// IsCutResponse marks a connection failure that ends a response whose header the caller had, while that was still reading.
	IsCutResponse bool
	// TypeDoubt is the probability that Type is wrong, in units of 1/MaxTypeDoubt. It is 0 if the packets name the type.
	TypeDoubt uint16
	// LostFailure is, for a Lost message whose captured start shows a failure, 1 plus its TypeIndex. Otherwise it is 0.
	LostFailure int32
	// BodyDelay is how many nanoseconds after EffectiveTime the body of a received HTTP message ended. Its receiver can have
	// acted before that. If IsCutResponse has the Time of its header, since its close lies in a later tile, that is the end at either host.
	// A sent reply with IsBodyUnfinished has one if its caller has closed while the body was still being sent.
	BodyDelay int64
	// MaxQueueDelay is how many nanoseconds before Time a message in the backlog of a Block can have been written. Otherwise it is 0.
	MaxQueueDelay int64
}

// MaxTypeDoubt is the Event.TypeDoubt of a type that is certainly wrong.
const MaxTypeDoubt = 10_000

// GetTypeConfidence returns the probability that the Type of e is right.
func (e *Event) GetTypeConfidence() float64 {
	return float64(MaxTypeDoubt-int(e.TypeDoubt)) / MaxTypeDoubt
}

// GetEarliestWriteTime returns the time before which e, which is outbound, was not written. Its Time is the latest one.
func (e *Event) GetEarliestWriteTime() int64 { return e.Time - e.MaxQueueDelay }

// MayBeUndelivered reports whether e is a received datagram that only its sender's tap holds.
func (e *Event) MayBeUndelivered() bool {
	return e.Origin == Recovered && !e.Outbound && e.ID.Flow.Transport != TCP
}

// MaxBodyDelay is the Event.BodyDelay of a body that ends at least that late, or never. Only one whose end was captured, or that its
// receiver has abandoned, has more.
const MaxBodyDelay = timeline.TileLength

// GetLatestReadTime returns when the receiver has e at the latest: at EffectiveTime, or at the end of the body of a call.
func (e *Event) GetLatestReadTime() int64 {
	if e.Kind == KindCall {
		return e.EffectiveTime + e.BodyDelay
	}
	return e.EffectiveTime
}

// MarkLostFailure records that the captured start of e, which is Lost, shows a failure of messageType.
func (e *Event) MarkLostFailure(messageType TypeIndex) { e.LostFailure = int32(messageType) + 1 }

// GetLostFailureType returns the argument of MarkLostFailure, or UnknownType.
func (e *Event) GetLostFailureType() TypeIndex { return TypeIndex(e.LostFailure - 1) }

// GetCaptureTime returns when the host's tap captured the first packet of e, whose Origin is Captured.
func (e *Event) GetCaptureTime() int64 {
	return min(cmp.Or(e.PeerTime, e.Time), e.Time)
}

// EndsCallInFailure reports whether e is a reply that shows that the caller got none.
func (e *Event) EndsCallInFailure() bool { return e.IsConnectionFailure() || e.IsDiscarded }

// MayEndCallInFailure is EndsCallInFailure, and also true for a reply that may not have arrived whole.
func (e *Event) MayEndCallInFailure() bool {
	return e.EndsCallInFailure() || e.IsBodyUnfinished || e.DeliveryUnknown && e.Kind == KindReply
}

// Ref returns the reference to e.
func (e *Event) Ref() Ref { return Ref{e.ID, e.Time} }

// Observation holds the events of one host whose Time lies in one tile. It is immutable.
type Observation struct {
	Events []Event // sorted by Time, in a total order
	// PossibleLoss lists the ranges in which the tap may have missed messages that Events lacks.
	PossibleLoss []timeline.Range
	// LostInputs lists the losses that the tile reveals, that can hold an inbound call or event, and that yield no Lost event.
	LostInputs []LostInput
	// Missing lists the absent coverage on which Events depends.
	Missing []timeline.Missing
	// OptionalMissing lists the ranges beyond the fixed neighbourhood that were searched and never captured.
	OptionalMissing []timeline.Missing
	// TapMissing lists the ranges of the tile that the host's own tap lacks or that are not understood. Only they can
	// hide a Captured event.
	TapMissing []timeline.Missing
	// Awaited lists the unreadable entries of Missing whose packets can change TapMissing or the Captured events. A
	// selection of such events depends on no coverage besides these two lists.
	Awaited []timeline.Missing
	// Resets holds the TCP resets and RaSTA disconnections, sorted by Time, with only ID.Flow, Time, Peer and Outbound known.
	Resets []Message
	// Blocks holds the blocked intervals of the connections that have a packet in the tile. An open one continues through
	// the tiles in which its connection has none.
	Blocks []Block
	// HasMoves is set if an event shows a component on a host other than its primary one.
	HasMoves bool
	// SendsMulticast is set if the tap has an outbound datagram to a group, which need not be an event.
	SendsMulticast bool
}

// LostInput is a range in which the host can have received a call or an event that no tap captured.
type LostInput struct {
	timeline.Range
	To deployment.ComponentIndex // may be unknown
}

// GetSightings returns the sender and the receiver of an event of host, each with the host on which it ran.
func (e *Event) GetSightings(host deployment.HostIndex) (sender, receiver deployment.Sighting) {
	sender = deployment.Sighting{Component: e.From, Host: e.Peer}
	receiver = deployment.Sighting{Component: e.To, Host: host}
	if e.Outbound {
		sender.Host, receiver.Host = host, e.Peer
	}
	return sender, receiver
}

// FindPlacement is Deployment.FindPlacement for consecutive observations of host.
func FindPlacement(site *deployment.Deployment, host deployment.HostIndex, observations ...*Observation) (deployment.Placement, bool) {
	if !slices.ContainsFunc(observations, func(o *Observation) bool { return o.HasMoves }) {
		return deployment.Placement{}, false
	}
	sightings := map[deployment.Sighting]bool{}
	for _, observation := range observations {
		for i := range observation.Events {
			sender, receiver := observation.Events[i].GetSightings(host)
			sightings[sender], sightings[receiver] = true, true
		}
	}
	maps.DeleteFunc(sightings, func(sighting deployment.Sighting, _ bool) bool {
		return sighting.Component == deployment.UnknownComponent
	})
	return site.FindPlacement(host, slices.SortedFunc(maps.Keys(sightings), deployment.Sighting.Compare))
}

// Size returns the approximate memory use of o in bytes.
func (o *Observation) Size() int { return int(unsafe.Sizeof(*o)) + MeasureEvents(o.Events) }

// MeasureEvents returns the approximate memory use of events in bytes.
func MeasureEvents(events []Event) int {
	size := len(events) * int(unsafe.Sizeof(Event{}))
	for i := range events {
		size += len(events[i].Fields) * int(unsafe.Sizeof(Value{}))
		if events[i].Call != nil {
			size += int(unsafe.Sizeof(Ref{}))
		}
	}
	return size
}
