package catalog

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/placement"
)

// With a tiebreaker, a zone has at most two of five votes, or one of three. A zone that is down keeps its votes, since the leader
// cannot distinguish its loss from a cut link. No change gives a zone a majority, so every committed entry is in two zones.

// readiness orders the members of a zone as candidates for its votes, the best first.
type readiness int

const (
	activeVoter readiness = iota
	readyNonvoter
	downVoter
	laggingNonvoter
	downNonvoter
)

// listVoteCandidates returns the members that may have a vote. It omits a tiebreaker that is lost: a voter that has been down for
// voterReplacementDelay, or a non-voter that is down.
func listVoteCandidates(state *State, voters []api.Member, getDowntime func(id string) time.Duration) []api.Member {
	return removeMatches(state.ListReplicas(), func(member api.Member) bool {
		downtime := getDowntime(member.ID)
		isLost := downtime > voterReplacementDelay || downtime > 0 && !slices.ContainsFunc(voters, hasID(member.ID))
		return state.IsDraining(member.ID) || member.IsTiebreaker && isLost
	})
}

// hasZoneVotes reports whether candidates include a tiebreaker and two other zones.
func hasZoneVotes(candidates []api.Member) bool {
	return slices.ContainsFunc(candidates, func(member api.Member) bool { return member.IsTiebreaker }) && placement.CountZones(candidates) >= 3
}

func countInZone(members []api.Member, member api.Member) int {
	return len(members) - len(removeMatches(members, member.SharesZone))
}

// selectVoters returns the five best of candidates with at most two in a zone. If there are fewer, or one of them would have to be
// promoted while it is down, it returns the three best in different zones.
func selectVoters(candidates []api.Member, getReadiness func(api.Member) readiness) []api.Member {
	candidates = slices.Clone(candidates)
	slices.SortStableFunc(candidates, func(a, b api.Member) int { return cmp.Compare(getReadiness(a), getReadiness(b)) })
	selectBest := func(maxPerZone int) (selected []api.Member) {
		for _, candidate := range candidates {
			if len(selected) <= 2*maxPerZone && countInZone(selected, candidate) < maxPerZone {
				selected = append(selected, candidate)
			}
		}
		return selected
	}
	if selected := selectBest(2); len(selected) == 5 && getReadiness(selected[4]) != downNonvoter {
		return selected
	}
	return selectBest(1)
}

// planZoneVotes is planVoterChange for candidates that satisfy hasZoneVotes. Of the changes towards selectVoters, it returns the one
// after which the fewest zones are indispensable.
func planZoneVotes(state *State, candidates, voters []api.Member, getDowntime func(id string) time.Duration,
	hasCaughtUp func(api.Member) bool) (best serverChange, found bool) {
	isUp := func(member api.Member) bool { return getDowntime(member.ID) == 0 }
	readinessByID := map[string]readiness{}
	for _, candidate := range candidates {
		switch isVoter := slices.Contains(voters, candidate); {
		case isVoter && getDowntime(candidate.ID) <= voterReplacementDelay:
			readinessByID[candidate.ID] = activeVoter
		case isVoter:
			readinessByID[candidate.ID] = downVoter
		case isUp(candidate):
			readinessByID[candidate.ID] = readyNonvoter
		default:
			readinessByID[candidate.ID] = downNonvoter
		}
	}
	getReadiness := func(member api.Member) readiness { return readinessByID[member.ID] }
	var selected []api.Member
	for isProbed := map[string]bool{}; selected == nil; { // only a selected non-voter is probed
		selected = selectVoters(candidates, getReadiness)
		for _, member := range selected {
			if getReadiness(member) == readyNonvoter && !isProbed[member.ID] {
				if isProbed[member.ID] = true; !hasCaughtUp(member) {
					readinessByID[member.ID], selected = laggingNonvoter, nil
				}
			}
		}
	}
	isAwaited := func(member api.Member) bool { return getReadiness(member) == laggingNonvoter }
	var bestRisk int
	considerChange := func(change serverChange, next []api.Member) {
		gainsMajority := slices.ContainsFunc(next, func(voter api.Member) bool {
			return countInZone(next, voter) >= countMajority(next) && countInZone(voters, voter) < countMajority(voters)
		})
		// Raft uses a configuration as soon as it is appended, so each must have a majority that is up.
		up := removeMatches(next, func(voter api.Member) bool { return !isUp(voter) })
		if gainsMajority || len(up) < countMajority(next) {
			return
		}
		risk := placement.CountZones(removeMatches(up, func(voter api.Member) bool { return len(up)-countInZone(up, voter) >= countMajority(next) }))
		if !found || risk < bestRisk {
			best, bestRisk, found = change, risk, true
		}
	}
	for _, member := range selected {
		if !slices.Contains(voters, member) && !isAwaited(member) {
			considerChange(serverChange{promoteVoter, member}, append(slices.Clip(voters), member))
		}
	}
	for _, voter := range voters {
		if !slices.Contains(selected, voter) && (state.IsDraining(voter.ID) || !slices.ContainsFunc(selected, isAwaited)) {
			considerChange(serverChange{demoteVoter, voter}, removeMatches(voters, hasID(voter.ID)))
		}
	}
	return best, found
}

// getVoteDowntime is Config.GetDowntime, except that a member is not lost while another collector reaches it, if its zone may decide
// between two others: its vote would otherwise move to one side of a cut link.
func (c *Catalog) getVoteDowntime(id string) time.Duration {
	downtime := c.config.GetDowntime(id)
	if downtime <= voterReplacementDelay {
		return downtime
	}
	state := c.GetState()
	member, _ := state.FindMember(id)
	isDeciding := member.IsTiebreaker || len(state.Tiebreakers) == 0 && member.Zone != "" && placement.CountZones(state.Roster.Members) >= 3
	if isDeciding && c.config.IsReachedIndirectly != nil && c.config.IsReachedIndirectly(id) {
		return voterReplacementDelay
	}
	return downtime
}
