package grpc

import (
	"slices"

	"kilntrace/internal/model/wire"
)

// Calls whose trailers refer to the same unknown entry have one status. An encoder adds no entry that its table holds, so at most one
// of the entries that are in use together means OK. The responses that precede each entry weigh which one that is.

// The weights of the hypothesis that an entry means OK, by the best evidence among its calls.
const (
	// noSuccessWeight is that of the hypothesis that no entry of the input does.
	noSuccessWeight = 4
	// trailersOnlyWeight holds for a stream without a response header, which some libraries omit if there is no payload.
	trailersOnlyWeight = 3
	// ambiguousWeight holds for a stream, which can fail at any point, and for an empty response, which some handlers send with a failure.
	ambiguousWeight = 32
	// contentWeight holds for a unary response with content, and for an entry whose value is 0.
	contentWeight = 1 << 16
	// maxAmbiguousOdds bounds the odds for OK that any number of ambiguous calls give, since an outage fails them all.
	maxAmbiguousOdds = 128
)

// evenDoubt is the wire.Event.TypeDoubt of a status that is as probably wrong as right.
const evenDoubt = wire.MaxTypeDoubt / 2

// minStatusSampleCount is the number of calls that are replayed to compare the entries of statuses.
const minStatusSampleCount = 32

// statusIdentity is the calls that end with one entry.
type statusIdentity struct {
	table        *statusTable
	entry        int
	first, last  int // the positions of their trailers
	count        uint64
	payloadCount uint64 // of all their responses
	evidence     uint64 // the greatest weight among them
	isKnown      bool   // the value is that of OK
	isFailure    bool   // one of them is a unary call without a response
}

// statusTable is the identities whose entries can be compared, since no hole lies between their blocks.
type statusTable struct {
	base        int // of the headerTable
	identities  []*statusIdentity
	sampleCount int
}

// findIdentity returns that of entry, which it adds if that is new or 0.
func (t *statusTable) findIdentity(entry, position int) *statusIdentity {
	for _, found := range t.identities {
		if found.entry == entry {
			return found
		}
	}
	if entry == 0 || len(t.identities) >= maxComparedIdentityCount {
		t = &statusTable{sampleCount: minStatusSampleCount}
	}
	t.identities = append(t.identities, &statusIdentity{table: t, entry: entry, first: position})
	return t.identities[len(t.identities)-1]
}

// addStatusSample adds own, whose trailers have just been consumed, to the identity of its status.
func (m *machine) addStatusSample(own *call) {
	s := &own.status
	if s.isKnown && (s.code != statusOK || s.entry == 0) {
		return
	}
	if base := m.tables[server].base; m.statuses == nil || m.statuses.base != base {
		m.statuses = &statusTable{base: base}
	}
	s.shared = m.statuses.findIdentity(s.entry, own.trailers.Start)
	evidence := m.weighResponse(own)
	s.shared.isKnown, s.shared.isFailure = s.isKnown, s.shared.isFailure || evidence == 0
	s.shared.last, s.shared.count, s.shared.evidence = own.trailers.Start, s.shared.count+1, max(s.shared.evidence, evidence)
	s.shared.payloadCount += uint64(own.payloads[server].count)
	m.statuses.sampleCount++
}

// weighResponse returns the weight that own, which has ended, gives to OK. It is 0 for a unary call that has no response.
func (m *machine) weighResponse(own *call) uint64 {
	found, _ := m.identifyMethod(own)
	responses := &own.payloads[server]
	isWhole := own.status.isTrailersOnly || own.response.exists() && own.response.epoch == own.trailers.epoch
	switch isUnary := !m.hasStreams || found != nil && !found.Response.IsStream; {
	case isUnary && isWhole && responses.count == 0:
		return 0
	case own.status.isTrailersOnly:
		return trailersOnlyWeight
	case isUnary && responses.count == 1 && (m.payloads[responses.current].size != 0 || found != nil && len(found.formats[server].schema.fields) == 0):
		return contentWeight
	}
	return ambiguousWeight
}

// getWeight returns that of the hypothesis that i means OK. Successes are usually the majority.
func (i *statusIdentity) getWeight() uint64 {
	const maxCount = 1 << 10
	switch count := min(i.count, maxCount); {
	case i.isKnown:
		return contentWeight * count * count
	case i.isFailure && i.evidence < contentWeight:
		return 0
	case i.evidence == trailersOnlyWeight:
		return i.evidence
	default:
		return i.evidence * count * count
	}
}

// estimateFailure returns the probability that i does not mean OK, in units of 1/wire.MaxTypeDoubt.
func (i *statusIdentity) estimateFailure() uint16 {
	own, others := i.getWeight(), uint64(noSuccessWeight)
	if own == 0 {
		return wire.MaxTypeDoubt
	} else if i.evidence < contentWeight {
		others = max(others, own/maxAmbiguousOdds)
	}
	for _, other := range i.table.identities {
		if other != i && (!other.isKnown || other.first < i.last) { // a later entry can replace i after its eviction
			others += other.getRelativeWeight(i)
		}
	}
	failure := uint16(max(1, others*wire.MaxTypeDoubt/(own+others)))
	if i.isLongerThanOthers() {
		return min(failure, evenDoubt)
	}
	return failure
}

// isAmbiguous reports whether the calls of i have responses that a success and a failure both give.
func (i *statusIdentity) isAmbiguous() bool {
	return i.evidence == ambiguousWeight && !i.isKnown && !i.isFailure
}

// getRelativeWeight is getWeight for the comparison with base. If only their counts tell them apart, the odds are the ratio of those.
func (i *statusIdentity) getRelativeWeight(base *statusIdentity) uint64 {
	if i.isAmbiguous() && base.isAmbiguous() {
		return base.getWeight() * i.count / base.count
	}
	return i.getWeight()
}

// isLongerThanOthers reports whether the streams of i have more responses on average than those of every identity that outweighs it. A
// failure cuts its stream short, so the majority may then be the failures.
func (i *statusIdentity) isLongerThanOthers() bool {
	return i.isAmbiguous() && !slices.ContainsFunc(i.table.identities, func(other *statusIdentity) bool {
		return other.getWeight() > i.getWeight() && (!other.isAmbiguous() || other.payloadCount*i.count >= i.payloadCount*other.count)
	})
}

// identifyStatus returns the type of the reply of own, which has trailers.
func (m *machine) identifyStatus(own *call) (replyType wire.TypeIndex, doubt uint16) {
	// Some libraries put the application's trailers first, so the field at the usual position alone makes no response with content a failure.
	s := &own.status
	switch {
	case s.isKnown && (s.doubt == 0 || s.code == statusOK):
		return m.statusTypes[s.code], s.doubt
	case s.isOfHTTP:
		return m.errorType, 0
	}
	evidence := m.weighResponse(own)
	switch {
	case s.isKnown && evidence == contentWeight:
		return m.statusTypes[statusOK], evenDoubt
	case s.isKnown:
		return m.statusTypes[s.code], s.doubt
	case evidence == 0:
		return m.errorType, 0
	}
	failure := s.shared.estimateFailure()
	if failure <= evenDoubt || evidence == contentWeight {
		return m.statusTypes[statusOK], min(failure, evenDoubt)
	}
	return m.errorType, wire.MaxTypeDoubt - failure
}
