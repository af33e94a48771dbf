// Package ledger finds how the calls of one host ended. A call is an interval, whose opening and closing are separate facts, each in
// its own tile. A Ledger indexes the facts of the tiles that it has read, so all calls that are open in a tile share one read of it.
//
// A lookup reads tiles in time order and stops at the first that decides it. Its result therefore does not change with later captures.
package ledger

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Status says what the captures show of the reply to a call: it is found, proved absent, or unknown for one of several reasons.
type Status uint8

const (
	// Found: a tap captured the reply, or the packet that ended the call without one.
	Found Status = iota
	// Absent: the connection ended, or the longest activation passed, and no loss can hold a reply.
	Absent
	// Uncovered: the reply may lie in Lookup.Missing.
	Uncovered
	// Missed: every tap missed the reply, and a captured byte or the order of the replies proves that it was sent.
	Missed
	// ProbablyMissed: a loss has room for the reply, but other messages can fill it too.
	ProbablyMissed
	// MissedOrLate: a loss can hold the reply, and a later reply or none is about as probable.
	MissedOrLate
)

// Ending is how the captures of one host show a call to end.
type Ending struct {
	Status Status
	// MayBeHalfClosed marks a discarded reply whose caller sent its FIN before that was due. Without a reply, it marks a call that
	// its FIN followed at once, and whose callee then closed: after a half-close, that close has aborted it.
	MayBeHalfClosed bool
	// IsUnproved marks an Absent reply that the callee's sequence numbers do not rule out. Every tap can have missed it.
	IsUnproved bool
	// LacksHole marks a lost reply for which the only evidence is a loss of other packets.
	LacksHole bool
	// IsUndelivered marks a call that the network has probably lost. See Witness.IsUndelivered.
	IsUndelivered bool
	// MayBeIdleFeed marks a call without a reply whose callee has sent the start of one that need not end.
	MayBeIdleFeed bool
	// MayStayOpen and IsOneWay mark a call without a reply that has the signal dissect.OpenStream or dissect.OneWayCall.
	MayStayOpen, IsOneWay bool
	// IsAbandoned marks a call without a reply that was cancelled, or whose connection was closed.
	IsAbandoned bool
	// IsCloseIgnored marks a call without a reply whose callee has not reacted to the caller's FIN either, as one does that reads its socket.
	IsCloseIgnored bool
}

// Lookup is the result of the search for a reply.
type Lookup struct {
	Ending
	// Reply is nil if Status is Absent or Uncovered. A Lost one may be in no wire.Observation.
	Reply *wire.Event
	// AbandonTime is that of the caller's FIN or RST, or of the cancellation of the call. It is 0 without one, and if the caller took Reply.
	AbandonTime int64
	// Missing lists the absent coverage that may hold the reply or explain its lack. It is empty if Status is Found or Absent.
	Missing []timeline.Missing
}

func newLookup(status Status, reply *wire.Event) Lookup {
	return Lookup{Ending: Ending{Status: status}, Reply: reply}
}

// Source reads the tiles of one host.
type Source interface {
	// ReadEvents returns the events of tile.
	ReadEvents(tile timeline.Tile) (*Events, error)
	// ReadPage returns the facts of tile. It reads no packets if they are stored.
	ReadPage(tile timeline.Tile) (*Page, error)
	// FindUnprovedLoss returns a range within searched in which every tap can have missed the reply to call without a hole, or
	// an empty one. losses are those of the tiles of searched.
	FindUnprovedLoss(call *wire.Event, searched timeline.Range, losses *Losses) (timeline.Range, []timeline.Missing, error)
	// ReadLastTimes returns those of the connection of call in tile.
	ReadLastTimes(call *wire.Event, tile timeline.Tile) (LastTimes, error)
	// FindIdleHoles returns the holes on the flow of the reply to call between two tiles, as in Losses.IdleHoles. The host's tap has
	// that flow in both, and in none between them.
	FindIdleHoles(call *wire.Event, earlier, later timeline.Tile) ([]Hole, []timeline.Missing, error)
	// DiagnoseUndescribedReply names tile as not understood if one of its messages of an unknown type may be the reply to call.
	DiagnoseUndescribedReply(call *wire.Event, tile timeline.Tile) ([]timeline.Missing, error)
}

// Ledger is the index of the calls of one host. It is not safe for concurrent use.
type Ledger struct {
	*Limits
	// Witness may be nil. The connection of a call then decides alone.
	Witness Witness
	// AssumedLoss is a call whose reply lies in the first hole that can hold it, whatever the other calls need. It may be zero.
	AssumedLoss wire.Ref
	source      Source
	host        deployment.HostIndex
	pages       map[timeline.Tile]*Page
	recent      [4]struct { // by tile, modulo the length
		tile   timeline.Tile
		events *Events
	}
	traffic   map[flowTile]*tileTraffic
	lastTimes map[flowTile]LastTimes
	lookups   map[wire.Ref]Lookup // those that are not Found
}

// New returns an empty ledger of host.
func New(limits *Limits, source Source, host deployment.HostIndex) *Ledger {
	return &Ledger{Limits: limits, source: source, host: host, lastTimes: map[flowTile]LastTimes{}}
}

// Fork returns a ledger with another witness, which shares the facts of the tiles with l. They must not be used concurrently.
func (l *Ledger) Fork(witness Witness) *Ledger {
	if l.pages == nil {
		l.pages = map[timeline.Tile]*Page{}
	}
	if l.traffic == nil {
		l.traffic = map[flowTile]*tileTraffic{}
	}
	forked := *l
	forked.Witness, forked.AssumedLoss, forked.lookups = witness, wire.Ref{}, nil
	return &forked
}

// FindReply returns what the captures show of the reply to a call that the host sent or received.
func (l *Ledger) FindReply(call *wire.Event) (Lookup, error) {
	if lookup, isKnown := l.lookups[call.Ref()]; isKnown {
		return lookup, nil
	}
	search := replySearch{Ledger: l, call: call}
	lookup := search.findReply()
	if search.err != nil {
		return Lookup{}, search.err
	}
	if lookup.Status != Found {
		if l.lookups == nil {
			l.lookups = map[wire.Ref]Lookup{}
		}
		l.lookups[call.Ref()] = lookup
	}
	return lookup, nil
}

// HasReplyIn reports whether an event of tile, lost or not, replies to call.
func (l *Ledger) HasReplyIn(tile timeline.Tile, call *wire.Event) (bool, error) {
	search := replySearch{Ledger: l, call: call}
	return search.readEvents(tile).findReply(call) != nil, search.err
}

// After an error, every tile is empty and uncovered.
var (
	noEvents      = &Events{}
	uncoveredPage = &Page{Losses: Losses{IsUncovered: true}}
)

func (s *replySearch) readEvents(tile timeline.Tile) *Events {
	entry := &s.recent[uint64(tile)%uint64(len(s.recent))]
	if s.err == nil && !s.holdsEvents(tile) {
		entry.tile = tile
		entry.events, s.err = s.source.ReadEvents(tile)
	}
	if s.err != nil {
		return noEvents
	}
	return entry.events
}

func (l *Ledger) holdsEvents(tile timeline.Tile) bool {
	entry := &l.recent[uint64(tile)%uint64(len(l.recent))]
	return entry.events != nil && entry.tile == tile
}

func (s *replySearch) readPage(tile timeline.Tile) *Page {
	page := s.pages[tile]
	if page == nil && s.err == nil {
		if s.pages == nil {
			s.pages = map[timeline.Tile]*Page{}
		}
		page, s.err = s.source.ReadPage(tile)
		s.pages[tile] = page
	}
	if s.err != nil {
		return uncoveredPage
	}
	return page
}
