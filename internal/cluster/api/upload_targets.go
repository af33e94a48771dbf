package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/placement"
)

// suspicion is the latest failure of a collector that has taken no upload since.
type suspicion struct {
	backoff wait.Backoff
	end     time.Time
	// needsProbe keeps the collector last beyond end, until it has responded to a request that delays no upload.
	needsProbe bool
}

func (s suspicion) isActive(now time.Time) bool { return s.needsProbe || now.Before(s.end) }

func (u *Uploader) ensureRoster(ctx context.Context) error {
	u.mutex.Lock()
	hasRoster := len(u.roster.Members) > 0
	u.mutex.Unlock()
	if hasRoster {
		return nil
	}
	return u.refreshRoster(ctx)
}

// rankTargets returns the roster in placement order, then the other seeds, with suspects last.
// The targets have no id, since any collector at an address may take an upload.
func (u *Uploader) rankTargets(host string, slot timeline.Slot) []Member {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	var targets []Member
	for _, member := range append(placement.Rank(u.roster.Members, host, slot), u.seeds...) {
		if target := (Member{Address: member.Address}); !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	now := time.Now()
	return placement.Defer(targets, func(target Member) bool { return u.suspects[target.Address].isActive(now) })
}

// recordResponse ranks the targets that failed last, and refreshes a roster that may be stale. responder is the zero value if all
// have failed. That says nothing about their differences, so it lengthens no suspicion.
func (u *Uploader) recordResponse(ctx context.Context, failed []Member, responder Member, rosterVersion uint64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	now := time.Now()
	for _, target := range failed {
		if suspect := u.suspects[target.Address]; responder == (Member{}) {
			u.suspects[target.Address] = suspicion{end: now.Add(minSuspectDuration)}
		} else if !suspect.isActive(now) {
			suspect.end, suspect.needsProbe = now.Add(suspect.backoff.DrawDelay(minSuspectDuration, maxSuspectDuration)), true
			u.suspects[target.Address] = suspect
		}
	}
	delete(u.suspects, responder.Address)
	for address, suspect := range u.suspects {
		if suspect.needsProbe && !now.Before(suspect.end) {
			suspect.end = now.Add(suspect.backoff.DrawDelay(minSuspectDuration, maxSuspectDuration))
			u.suspects[address] = suspect
			go u.probeSuspect(context.WithoutCancel(ctx), address)
		}
	}
	if rosterVersion != u.roster.Version && now.Sub(u.refreshedAt) >= rosterInterval {
		u.refreshedAt = now
		go u.refreshRoster(context.WithoutCancel(ctx)) // after an error, the next response triggers another attempt
	}
}

// probeSuspect ends the suspicion of the collector at address if it responds. Another failure continues the backoff.
func (u *Uploader) probeSuspect(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, rosterTimeout)
	defer cancel()
	if _, err := u.client.ForMember(Member{Address: address}).GetRoster(ctx); err == nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.suspects[address] = suspicion{backoff: u.suspects[address].backoff}
	}
}

func (u *Uploader) refreshRoster(ctx context.Context) error {
	roster, err := u.fetchRoster(ctx)
	if err != nil {
		return fmt.Errorf("get roster: %w", err)
	}
	u.adoptRoster(roster)
	return nil
}
