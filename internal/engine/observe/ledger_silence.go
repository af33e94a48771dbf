package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/wire"
)

// ReadLastTimes implements ledger.Source.
func (s *ledgerSource) ReadLastTimes(call *wire.Event, tile timeline.Tile) (last ledger.LastTimes, err error) {
	r := s.acquireReader(s.store, s.host)
	defer r.returnToPool()
	scan := r.newConnectionScan(call)
	if !scan.mayHoldConnection(tile) {
		return last, r.err
	}
	packets := r.readPackets(tile)
	connection := packets.FindConnection(scan.flow)
	activity := scan.measureActivity(packets)
	last.Packet, last.FirstSequence, last.Sequence = measureConnection(connection).End, activity.Start, activity.End
	for _, segment := range connection.Segments[scan.direction] {
		if segment.Length > 0 {
			last.Payload = segment.Time
		}
	}
	if scan.flow.Transport != wire.TCP && scan.showsSequence(connection) {
		numbers := connection.MeasureSequences(scan.direction)
		last.Numbers = ledger.DatagramNumbers{Start: numbers.Start, End: numbers.End + 1, Unit: connection.SequenceUnit}
	}
	return last, r.err
}

// FindIdleHoles implements ledger.Source.
func (s *ledgerSource) FindIdleHoles(call *wire.Event, earlier, later timeline.Tile) ([]ledger.Hole, []timeline.Missing, error) {
	r := s.newReader(s.store, s.host)
	holes := r.outlineIdleHoles(r.newConnectionScan(call).listHolesBetween(earlier, later))
	return holes, omitUndecided(selectUnreadable(r.missing)), r.err
}
