package resource

import (
	"slices"
	"time"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/wire"
)

const (
	// MaxLockAge is how long before a conflict its lock is searched for.
	MaxLockAge = int64(2 * time.Hour)
	// reorderMargin is how much longer than the refused request an earlier one may take to reach the lock.
	reorderMargin = int64(50 * time.Millisecond)
	// missedUseOdds are the odds that the true holder's acquisition is in no run, relative to a certain holder.
	missedUseOdds = 0.002
)

// lockUse is an acquisition or a release with a key that excludes that of a conflict.
type lockUse struct {
	use
	instant
	key, owner wire.Value
}

// findHolder searches back to the last use of the lock that certainly precedes the conflict. The conflict proves
// that the lock was held, so the holder is the latest acquisition that no release has undone.
func (c *Conflict) findHolder(history History) ([]Reason, error) {
	var acquisitions, releases []lockUse
	now := c.findInstant()
	keys := c.Resource.ListExcludedKeys(c.key.Number)
	margin := reorderMargin + 2*(now.estimate-c.run.Steps[0].ReceiveTime)
	start := now.earliest - MaxLockAge
	if c.Resource.Expiry > 0 {
		start = max(start, now.earliest-c.Resource.Expiry-margin)
	}
	decidedKeys := map[uint64]bool{}
	err := scanRuns(history, &start, now.latest+1, c.newKeyFilter(keys), func(run *infer.Run) {
		for index := range run.Steps {
			candidate, isAcquisition, isUse := c.catalog.findLockUse(c.Resource, run, index)
			if !isUse || run.Steps[index].To != c.component {
				continue
			}
			key := c.catalog.findValue(candidate, c.Resource.KeyField)
			if key.Present != c.key.Present || !slices.Contains(keys, key.Number) {
				continue
			}
			found := lockUse{
				use:     candidate,
				instant: candidate.findInstant(),
				key:     key,
				owner:   c.catalog.findValue(candidate, c.Resource.OwnerField),
			}
			if isAcquisition {
				acquisitions = append(acquisitions, found)
			} else {
				releases = append(releases, found)
			}
			// A release by another owner has no effect, so only an acquisition proves the lock's state then.
			if found.latest > now.earliest || !isAcquisition && found.owner.Present {
				continue
			}
			// An acquisition whose key has no later use is a holder.
			isHolder := isAcquisition && !slices.ContainsFunc(releases, func(release lockUse) bool { return release.key == key })
			decidedKeys[key.Number] = true
			if isHolder || len(decidedKeys) == len(keys) {
				start = max(start, found.earliest-margin)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return c.chooseHolder(acquisitions, releases, now), nil
}

// newKeyFilter accepts the events that carry one of keys, in the key's field or in one that carries the key of the
// conflict in its run.
func (c *Conflict) newKeyFilter(keys []uint64) (filter Filter) {
	types, names := c.catalog.model.Types, []string{c.Resource.KeyField}
	for _, step := range c.run.Steps {
		for index := 0; step.Event != nil && step.Kind != wire.KindReply && index < len(step.Event.Fields); index++ {
			if value := step.Event.Fields[index]; value.Present && value.Number == c.key.Number {
				names = append(names, types[step.Event.Type].Fields[index].Name)
			}
		}
	}
	filter.Accept = func(event *wire.Event) bool {
		for index, value := range event.Fields {
			if c.key.Present && value.Present && slices.Contains(keys, value.Number) &&
				slices.Contains(names, types[event.Type].Fields[index].Name) {
				return true
			}
		}
		return !c.key.Present && event.Kind != wire.KindReply
	}
	for index := 0; isIndexed(c.Resource) && index < len(keys); index++ {
		filter.Locks = append(filter.Locks, newLockID(c.component, keys[index]))
	}
	return filter
}

func (c *Conflict) chooseHolder(acquisitions, releases []lockUse, now instant) []Reason {
	var holder *lockUse
	holderWeight, totalWeight := 0.0, missedUseOdds
	for index := range acquisitions {
		candidate := &acquisitions[index]
		weight := candidate.estimatePrecedence(now)
		if end, found := candidate.findEnd(acquisitions, releases); found {
			weight *= 1 - end.estimatePrecedence(now)
		}
		if expiry := c.Resource.Expiry; expiry > 0 {
			weight *= max(now.estimatePrecedence(instant{
				candidate.earliest + expiry, candidate.estimate + expiry, candidate.latest + expiry,
			}), missedUseOdds)
		}
		totalWeight += weight
		if weight > holderWeight {
			holder, holderWeight = candidate, weight
		}
	}
	if holder == nil {
		return nil
	}
	return []Reason{{holder.run, holder.request, holderWeight / totalWeight * holder.getConfidence() * c.estimateReliability()}}
}

// findEnd returns when the hold that u acquired ended: at the next release by its owner, or the next acquisition.
func (u *lockUse) findEnd(acquisitions, releases []lockUse) (end instant, found bool) {
	for index, other := range slices.Concat(acquisitions, releases) {
		isOtherOwner := index >= len(acquisitions) && u.owner.Present && other.owner.Present && u.owner.Number != other.owner.Number
		if other.key == u.key && other.estimate > u.estimate && !isOtherOwner && (!found || other.estimate < end.estimate) {
			end, found = other.instant, true
		}
	}
	return end, found
}
