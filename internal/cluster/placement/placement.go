// Package placement ranks collectors for a host's time slot by rendezvous hashing.
//
// A ranking is only a hint: writers skip collectors that are down or overloaded, and readers
// ask every live collector before they report a range as missing.
package placement

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
)

const (
	// CopyCount is the number of collectors that store each segment.
	CopyCount = 3
	// AcknowledgeCount is the number of durable copies that an acknowledgement requires.
	AcknowledgeCount = 2
)

// Member is one collector of a cluster.
type Member struct {
	ID      string `json:"id"` // random; created with the data directory
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// IsTiebreaker says that it only votes in the catalog, and is in no roster.
	IsTiebreaker bool `json:"tiebreaker,omitempty"`
}

// SharesZone reports whether m and other are in one zone. A member without a zone is a zone of its own.
func (m Member) SharesZone(other Member) bool {
	return m.ID == other.ID || m.Zone != "" && m.Zone == other.Zone
}

// CountZones returns the number of zones that members are in.
func CountZones(members []Member) (zoneCount int) {
	for i, member := range members {
		if !slices.ContainsFunc(members[:i], member.SharesZone) {
			zoneCount++
		}
	}
	return zoneCount
}

// Rank returns members in order of preference for the slot of host. The best member of each zone
// precedes the second member of any zone; a member without a zone is a zone of its own.
func Rank(members []Member, host string, slot timeline.Slot) []Member {
	return RankByHash(members, nil, HashHost(host), slot)
}

// HashHost returns the hash of a host's name.
func HashHost(host string) uint64 { return xxhash.Sum64String(host) }

// RankByHash is Rank under weights, for a host of which only HashHost is known.
func RankByHash(members []Member, weights Weights, hostHash uint64, slot timeline.Slot) []Member {
	type candidate struct {
		index, rankInZone int
		score             uint64
	}
	key := MixBits(hostHash + uint64(slot))
	candidates := make([]candidate, len(members))
	for i, member := range members {
		candidates[i] = candidate{index: i, score: weights.getScore(member.ID, MixBits(key^xxhash.Sum64String(member.ID)))}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.score, a.score) })
	zoneSizes := map[string]int{}
	for i := range candidates {
		if zone := members[candidates[i].index].Zone; zone != "" {
			candidates[i].rankInZone = zoneSizes[zone]
			zoneSizes[zone]++
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rankInZone, b.rankInZone) })
	ranked := make([]Member, len(members))
	for i, candidate := range candidates {
		ranked[i] = members[candidate.index]
	}
	return ranked
}

// ListHolders returns the members of a ranking that take the copies.
func ListHolders(ranked []Member) []Member { return ranked[:min(len(ranked), CopyCount)] }

// Defer moves the members that satisfy isDeferred to the end of ranked, keeping both orders.
func Defer(ranked []Member, isDeferred func(Member) bool) []Member {
	preferred, deferred := make([]Member, 0, len(ranked)), []Member(nil)
	for _, member := range ranked {
		if isDeferred(member) {
			deferred = append(deferred, member)
		} else {
			preferred = append(preferred, member)
		}
	}
	return append(preferred, deferred...)
}

// DeferWithinZones is Defer, after which the first preferred member of each zone precedes the second of any zone.
func DeferWithinZones(ranked []Member, isDeferred func(Member) bool) []Member {
	spread := make([]Member, 0, len(ranked))
	var repeated, deferred []Member
	for _, member := range ranked {
		switch {
		case isDeferred(member):
			deferred = append(deferred, member)
		case slices.ContainsFunc(spread, member.SharesZone):
			repeated = append(repeated, member)
		default:
			spread = append(spread, member)
		}
	}
	return append(append(spread, repeated...), deferred...)
}

// MixBits is the SplitMix64 finalizer, a bijection in which each input bit affects every output bit.
func MixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
