package repair

import (
	"context"
	"slices"
	"strconv"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/store"
)

// cutoffParameter of FindPath, in Unix seconds, makes the response distinguish OldCopy from YoungCopy.
const cutoffParameter = "cutoff"

// CopyAge is the byte for one key in a response of ServeFind.
type CopyAge = byte

// The values of CopyAge.
const (
	NoCopy     CopyAge = iota
	UnknownAge         // the request had no cutoff, or the collector's release ignores it
	OldCopy
	YoungCopy // the cluster received it at or after the cutoff
)

func makeSurveyPath(cutoff int64) string {
	return FindPath + "?" + cutoffParameter + "=" + strconv.FormatInt(cutoff, 10)
}

// SurveyCopies returns the age of the youngest copy of each key on the other collectors, and how many of them did not
// respond. UnknownAge takes precedence over OldCopy.
func (s *Service) SurveyCopies(ctx context.Context, state *catalog.State, keys []store.Key,
	cutoff int64) (ages []CopyAge, silentCount int) {
	peers := slices.DeleteFunc(slices.Clone(state.Roster.Members), s.cluster.IsSelf)
	ages, silentCount = make([]CopyAge, len(keys)), len(peers)
	path := makeSurveyPath(cutoff)
	peers = slices.DeleteFunc(peers, s.hasLostCopies)
	for result := range hedge.RunAll(ctx, peers, func(member api.Member) (found []CopyAge, err error) {
		for batch := range slices.Chunk(keys, maxCheckedKeys) {
			response, err := s.findOnPeer(ctx, member, path, batch)
			if err != nil {
				return nil, err
			}
			found = append(found, response...)
		}
		return found, nil
	}) {
		if result.Err != nil {
			continue
		}
		silentCount--
		for i, age := range result.Value {
			if age == YoungCopy || ages[i] == NoCopy || ages[i] == OldCopy && age == UnknownAge {
				ages[i] = age
			}
		}
	}
	return ages, silentCount
}

// classifyCopy returns the age of a local copy. The age of its partition bounds a receipt from a clock that was ahead.
func (s *Service) classifyCopy(entry store.Entry, cutoff int64) CopyAge {
	if int64(entry.ReceivedAt) < cutoff {
		return OldCopy
	}
	if sealedAt := s.replica.GetSealTime(entry.Partition); !sealedAt.IsZero() && sealedAt.Unix() < cutoff {
		return OldCopy
	}
	return YoungCopy
}
