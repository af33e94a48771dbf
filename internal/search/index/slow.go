package index

import (
	"context"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The index cannot hold every call that some threshold would select. It holds the longest latency of each host in each block,
// and a search reads the observations of those that exceed its threshold.

// HostBlock is one host's tap in one block.
type HostBlock struct {
	Host  deployment.HostIndex
	Block Block
}

// measureLatency returns the time from its call to event, or 0 unless that is a reply. Each call counts at one tap: its caller's, or
// else its callee's.
func (r *Rules) measureLatency(event *wire.Event) int64 {
	if event.Kind != wire.KindReply || event.Call == nil || event.Origin == wire.Lost || event.ConnectionError != wire.NoConnectionError ||
		event.Outbound && event.Peer != deployment.UnknownHost && r.Model.Deployment.Hosts[event.Peer].IsCaptured() {
		return 0
	}
	return event.Time - event.Call.Time
}

// ScanSlowCalls returns the tally of the calls of source that match scan, and whose replies took longer than scan.SlowerThan. Its
// Pending is the ranges that it has found unreadable, which the block may have read.
func (s *Store) ScanSlowCalls(ctx context.Context, observer Observer, scan *Scan, source HostBlock) (*Tally, error) {
	matcher, err := newMatcher(s.Model, scan.Filter)
	if err != nil {
		return nil, err
	}
	current := &scanner{Scan: scan, matcher: matcher, tally: s.NewTally(scan)}
	b := newEntryBuilder(ctx, s.Rules, observer, source.Host)
	span := source.Block.Range().Intersect(scan.Span)
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End-1); tile++ {
		observation, err := observer.ReadObservation(ctx, source.Host, tile)
		if err != nil {
			return nil, err
		}
		b.runMissing = append(b.runMissing, observation.Missing...)
		for index := range observation.Events {
			reply := &observation.Events[index]
			if s.measureLatency(reply) <= scan.SlowerThan || !span.Contains(reply.Time) {
				continue
			}
			if current.finding, err = b.describeSlowCall(reply); err != nil {
				return nil, err
			}
			group := current.finding.getGroup()
			if matchesSome, _ := matcher.matchGroup(group); matchesSome && matcher.matchFinding(&current.finding) {
				current.tally.Buckets[scan.BucketAt(reply.Time)][Slow]++
				current.tally.addGroup(group, CauseCount{Count: 1})
				current.listFinding()
			}
		}
	}
	current.tally.Pending = timeline.NormalizeMissing(selectUnreadable(b.takeRunMissing()))
	return current.tally, nil
}

// describeSlowCall returns a finding with the time and the key of reply, and otherwise the members of its call.
func (b *entryBuilder) describeSlowCall(reply *wire.Event) (Finding, error) {
	finding := Finding{b.newRecord(reply), Slow}
	if err := b.completeRecord(&finding.Record, reply); err != nil {
		return finding, err
	}
	finding.From, finding.To, finding.Outbound = finding.To, finding.From, !reply.Outbound
	finding.Type, finding.Fields, finding.Duration = wire.UnknownType, nil, reply.Time-reply.Call.Time
	observation, err := b.observer.ReadObservation(b.ctx, b.host, timeline.TileAt(reply.Call.Time))
	if err != nil {
		return finding, err
	}
	b.runMissing = append(b.runMissing, observation.Missing...)
	if index := infer.FindEventIndex(observation.Events, *reply.Call); index >= 0 {
		finding.Type, finding.Fields = observation.Events[index].Type, observation.Events[index].Fields
	}
	return finding, nil
}
