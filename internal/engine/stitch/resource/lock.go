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

// lockUse is an acquisition or a release with the key of a conflict.
type lockUse struct {
	use
	instant
	owner wire.Value
}

// findHolder searches back to the last use of the lock that certainly precedes the conflict. The conflict proves
// that the lock was held, so the holder is the latest acquisition that no release has undone.
func (c *Conflict) findHolder(history History) ([]Reason, error) {
	var acquisitions, releases []lockUse
	now := c.findInstant()
	margin := reorderMargin + 2*(now.estimate-c.run.Steps[0].ReceiveTime)
	start := now.earliest - MaxLockAge
	filter := Filter{Accept: c.newKeyFilter(), Lock: new(newLockID(c.component, c.key))}
	err := scanRuns(history, &start, now.latest+1, filter, func(run *infer.Run) {
		for index := range run.Steps {
			candidate, isAcquisition, isUse := c.catalog.findLockUse(c.Resource, run, index)
			if !isUse || run.Steps[index].To != c.component || !c.hasKey(candidate) {
				continue
			}
			found := lockUse{candidate, candidate.findInstant(), c.catalog.findValue(candidate, c.Resource.OwnerField)}
			if isAcquisition {
				acquisitions = append(acquisitions, found)
			} else {
				releases = append(releases, found)
			}
			// A release by another owner has no effect, so only an acquisition proves the lock's state then.
			if found.latest <= now.earliest && (isAcquisition || !found.owner.Present) {
				start = max(start, found.earliest-margin)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return c.chooseHolder(acquisitions, releases, now), nil
}

// newKeyFilter accepts the events that carry the key, in its own field or in one that carries it in the conflict's run.
func (c *Conflict) newKeyFilter() func(*wire.Event) bool {
	types, names := c.catalog.model.Types, []string{c.Resource.KeyField}
	listNames := func(event *wire.Event, yield func(string) bool) bool {
		for index, value := range event.Fields {
			if value.Present && value.Number == c.key.Number && yield(types[event.Type].Fields[index].Name) {
				return true
			}
		}
		return false
	}
	for _, step := range c.run.Steps {
		if step.Event != nil && step.Kind != wire.KindReply {
			listNames(step.Event, func(name string) bool { names = append(names, name); return false })
		}
	}
	return func(event *wire.Event) bool {
		if !c.key.Present {
			return event.Kind != wire.KindReply
		}
		return listNames(event, func(name string) bool { return slices.Contains(names, name) })
	}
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
		if other.estimate > u.estimate && !isOtherOwner && (!found || other.estimate < end.estimate) {
			end, found = other.instant, true
		}
	}
	return end, found
}
