package ledger

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// Witness shows what the connection of a call cannot: how long its reply is worth searching. It reads either host of the call, and
// gives the ledgers of both the same result.
type Witness interface {
	// MeasureWait assumes that a loss holds the reply to call. It returns for how long the caller's run has then waited at most, which is
	// the longest activation if it still waits. It returns 0 if the run does not show that.
	MeasureWait(call *wire.Event) (int64, []timeline.Missing, error)
	// IsUndelivered reports whether the tap of the callee lacks call, a datagram, although it shows no other loss.
	IsUndelivered(call *wire.Event) (bool, []timeline.Missing, error)
	// HasGivenUp assumes that the network has lost call, and reports whether a captured message shows the timeout of its caller.
	HasGivenUp(call *wire.Event) (bool, []timeline.Missing, error)
	// IsSilentAtPeer returns Ledger.IsSilent for the other end of call, or true if there is none.
	IsSilentAtPeer(call *wire.Event) (bool, []timeline.Missing, error)
}

// boundByRun ends s.searched when the caller has stopped waiting, once a loss in the tiles up to last can hold the reply. The connection
// alone cannot tell a lost reply from a stall beside the loss of another message.
func (s *replySearch) boundByRun(last timeline.Tile, isFirstCheck bool) {
	if s.Witness == nil || s.hasReadRun || s.lost == nil && len(s.holes) == 0 && (!isFirstCheck || s.weighLosses(last, true).Reply == nil) {
		return
	}
	wait, missing, err := s.Witness.MeasureWait(s.call)
	s.hasReadRun = true
	s.witnessMissing = append(s.witnessMissing, missing...)
	s.addDependency(nil, err)
	if wait > 0 {
		s.waitEnd = s.call.Time + wait
		s.endSearchBy(max(last.Range().End, s.waitEnd+MaxClockStep))
	}
}

// readDelivery sets s.isUndelivered.
func (s *replySearch) readDelivery() {
	if s.Witness != nil && s.call.ID.Flow.Transport != wire.TCP && s.waitEnd == 0 {
		s.isUndelivered = s.askWitness(s.Witness.IsUndelivered)
	}
}

// boundByDelivery ends s.searched after the timeout of a datagram that the network has probably lost. One burst at both taps can hide
// its arrival and its reply, so the callee's next datagram or the caller's timeout must be captured first. last is the current tile.
func (s *replySearch) boundByDelivery(last timeline.Tile, isFirstCheck bool) {
	timeout := s.getTimeout(s.call)
	if !s.isUndelivered || timeout == 0 || s.call.ID.Flow.Transport != wire.UDP { // RaSTA retransmits
		return
	}
	end := max(last.Range().End, s.call.Time+timeout+SettleDelay)
	if _, isFinal := s.checkContinuity(s.getProofTime(), min(end, s.searched.End)); isFinal || isFirstCheck && s.askWitness(s.Witness.HasGivenUp) {
		s.endSearchBy(end)
	}
}

// askWitness returns the answer of a method of s.Witness about the call, and records its dependencies.
func (s *replySearch) askWitness(question func(*wire.Event) (bool, []timeline.Missing, error)) bool {
	answer, missing, err := question(s.call)
	s.witnessMissing = append(s.witnessMissing, missing...)
	s.addDependency(nil, err)
	return answer
}

func (s *replySearch) endSearchBy(end int64) { s.searched.End = min(s.searched.End, end) }
