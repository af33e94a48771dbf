package catalog

import (
	"fmt"
	"maps"
	"math/bits"
	"net/url"
	"testing"
)

// checkRestarts explores processCount further processes of voter a, each on the oldest disk. Each probes any set of the other
// voters. One with a floor then votes, and crashes or hands over to any set of holders. votedTerm is the latest vote so far.
func checkRestarts(t *testing.T, voterIDs string, tables []map[string]knownProcess, votedTerm uint64, processCount int, history string) (handoverCount int) {
	voters := makeMembers(voterIDs)
	restoreOthers := func(tables []map[string]knownProcess) (others []*Catalog) {
		for _, table := range tables {
			others = append(others, &Catalog{handovers: handoverTable{byID: maps.Clone(table)}})
		}
		return others
	}
	saveOthers := func(others []*Catalog) (tables []map[string]knownProcess) {
		for _, other := range others {
			tables = append(tables, other.handovers.byID)
		}
		return tables
	}
	incarnation := fmt.Sprint(processCount)
	for probedMask := 1; processCount > 0 && probedMask < 1<<len(tables); probedMask++ {
		others, results := restoreOthers(tables), map[string]probeResult{}
		for index, other := range others {
			if probedMask>>index&1 == 1 {
				result := probeResult{NodeID: voters[index+1].ID, Voters: voters}
				if handed := other.recordRestart(url.Values{"for": {"a"}, "incarnation": {incarnation}}); handed != nil {
					result.HandedOver, result.HandedOverBy = &handed.Floor, handed.Incarnation
				}
				results[result.NodeID] = result
			}
		}
		history := fmt.Sprintf("%s probe %b,", history, probedMask)
		floor, _ := compareLogs(probeResult{NodeID: "a", Voters: voters}, results, nil)
		if floor == nil {
			handoverCount += checkRestarts(t, voterIDs, saveOthers(others), votedTerm, processCount-1, history)
			continue
		}
		if len(results) < countMajority(voters) { // a majority of others has one that knows of each vote that counted
			if handoverCount++; floor.Term < votedTerm {
				t.Fatalf("%s the floor has the term %d, after a vote in term %d", history, floor.Term, votedTerm)
			}
		}
		for holderMask := range 1 << len(tables) {
			if bits.OnesCount(uint(holderMask)) > countHolders(voters) {
				continue
			}
			holders := restoreOthers(saveOthers(others))
			for index, holder := range holders {
				if holderMask>>index&1 == 1 {
					holder.storeHandover(handover{"a", incarnation, voteFloor{Term: votedTerm + 1}})
				}
			}
			handoverCount += checkRestarts(t, voterIDs, saveOthers(holders), votedTerm+1, processCount-1, fmt.Sprintf("%s hand over %b,", history, holderMask))
		}
	}
	return handoverCount
}

func TestHandoverBoundsTheVotesOfEveryEarlierProcess(t *testing.T) {
	t.Parallel()
	for voterIDs, processCount := range map[string]int{"abc": 6, "abcde": 3} {
		if checkRestarts(t, voterIDs, make([]map[string]knownProcess, len(voterIDs)-1), 0, processCount, "") == 0 {
			t.Errorf("no process among the voters %s has started with a handover", voterIDs)
		}
	}
}
