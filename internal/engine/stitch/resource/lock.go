package resource

import (
	"cmp"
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
	// unknownKeyConfidence is the most that is stated for a holder that an acquisition with an unknown key may be or replace.
	unknownKeyConfidence = 0.5
	// maxUnknownKeyCount bounds such acquisitions in one search.
	maxUnknownKeyCount = 16
)

// lockUse is an acquisition or a release with a key that excludes that of a conflict.
type lockUse struct {
	use
	instant
	key, owner wire.Value
}

// lockHistory holds the uses of a lock that a search has found.
type lockHistory struct {
	acquisitions, releases []lockUse
	unknown                []lockUse // the acquisitions whose key no packet shows
	isShared               bool      // several owners can hold one key
}

// findHolder searches back to the last use of the lock that certainly precedes the conflict. The conflict proves
// that the lock was held, so the holder is the latest acquisition that no release has undone.
func (c *Conflict) findHolder(history History) ([]Reason, error) {
	uses := lockHistory{isShared: len(c.Resource.OpposingKeys) > 0}
	now := c.findInstant()
	keys := c.Resource.ListExcludedKeys(c.key.Number)
	margin := reorderMargin + 2*(now.estimate-c.run.Steps[0].ReceiveTime)
	start := now.earliest - MaxLockAge
	if c.Resource.Expiry > 0 {
		start = max(start, now.earliest-c.Resource.Expiry-margin)
	}
	decidedKeys := map[uint64]bool{}
	err := scanRuns(history, &start, now.latest+1, c.newKeyFilter(keys, &uses), func(run *infer.Run) {
		for index := range run.Steps {
			candidate, isAcquisition, isUse := c.catalog.findLockUse(c.Resource, run, index)
			if !isUse || run.Steps[index].To != c.component {
				continue
			}
			found := lockUse{
				use:     candidate,
				instant: candidate.findInstant(),
				key:     c.catalog.findValue(candidate, c.Resource.KeyField),
				owner:   c.catalog.findValue(candidate, c.Resource.OwnerField),
			}
			switch {
			case found.key.Present != c.key.Present && isAcquisition:
				uses.unknown = append(uses.unknown, found)
				continue
			case found.key.Present != c.key.Present || !slices.Contains(keys, found.key.Number):
				continue
			case isAcquisition:
				uses.acquisitions = append(uses.acquisitions, found)
			default:
				uses.releases = append(uses.releases, found)
			}
			isHolder := isAcquisition && !slices.ContainsFunc(uses.releases, found.hasSameHold)
			// A release by one owner says nothing about the others, nor does a released acquisition of a shared lock.
			if found.latest > now.earliest || found.owner.Present && (!isAcquisition || uses.isShared && !isHolder) {
				continue
			}
			decidedKeys[found.key.Number] = true
			if isHolder || len(decidedKeys) == len(keys) {
				start = max(start, found.earliest-margin)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return c.chooseHolder(&uses, now), nil
}

// hasSameHold reports whether both uses have one key, and no two different owners.
func (u *lockUse) hasSameHold(other lockUse) bool {
	return other.key == u.key && (!u.owner.Present || !other.owner.Present || u.owner.Number == other.owner.Number)
}

// newKeyFilter accepts the events that have one of keys in any field, since a value can have another name in each
// type. Until uses holds maxUnknownKeyCount unknown ones, it also accepts the triggers that do not carry the key.
func (c *Conflict) newKeyFilter(keys []uint64, uses *lockHistory) (filter Filter) {
	hasKey := func(event *wire.Event) bool {
		if !c.key.Present {
			return event.Kind != wire.KindReply
		}
		return slices.ContainsFunc(event.Fields, func(value wire.Value) bool {
			return value.Present && slices.Contains(keys, value.Number)
		})
	}
	keyless := c.catalog.keyless[c.Resource.Name].acquisitions
	filter.Accept = func(event *wire.Event) bool { return hasKey(event) || keyless.contains(event) }
	filter.Skip = func(event *wire.Event) bool { return len(uses.unknown) >= maxUnknownKeyCount && !hasKey(event) }
	if !isIndexed(c.Resource) {
		return filter
	}
	for _, key := range keys {
		filter.Locks = append(filter.Locks, newLockID(c.component, wire.Value{Number: key, Present: c.key.Present}))
	}
	filter.Locks = append(filter.Locks, newLockID(c.component, wire.Value{}))
	return filter
}

func (c *Conflict) chooseHolder(uses *lockHistory, now instant) []Reason {
	weights := make([]float64, len(uses.acquisitions))
	for index := range uses.acquisitions {
		weights[index] = c.estimateHold(&uses.acquisitions[index], uses, now)
	}
	var holder *lockUse
	holderWeight, totalWeight := 0.0, missedUseOdds
	for index, weight := range weights {
		candidate := &uses.acquisitions[index]
		for position, later := range uses.acquisitions {
			// Of the owners that share a lock, the latest is stated.
			if later.key == candidate.key && later.estimate > candidate.estimate && !candidate.isEndedBy(later, uses) {
				weight *= 1 - weights[position]
			}
		}
		totalWeight += weight
		if weight > holderWeight {
			holder, holderWeight = candidate, weight
		}
	}
	confidence := holderWeight / totalWeight
	keyless := c.catalog.keyless[c.Resource.Name]
	isUnknownHolder := func(unknown lockUse) bool { return unknown.estimate < now.estimate && uses.followsKnownUses(unknown) }
	switch candidates := slices.DeleteFunc(uses.unknown, func(unknown lockUse) bool { return !isUnknownHolder(unknown) }); {
	case holder == nil && len(candidates) == 0:
		return nil
	case holder == nil:
		holder = new(slices.MaxFunc(candidates, func(a, b lockUse) int { return cmp.Compare(a.estimate, b.estimate) }))
		confidence = unknownKeyConfidence / float64(len(candidates))
	case len(keyless.releases.types) > 0 && (len(candidates) > 0 || keyless.acquisitions.hasTimer):
		confidence *= unknownKeyConfidence
	}
	return []Reason{{holder.run, holder.request, confidence * holder.getConfidence() * c.estimateReliability()}}
}

// followsKnownUses reports whether unknown is later than every use that proves the state of the lock.
func (h *lockHistory) followsKnownUses(unknown lockUse) bool {
	return !slices.ContainsFunc(h.acquisitions, func(known lockUse) bool { return known.earliest > unknown.latest }) &&
		!slices.ContainsFunc(h.releases, func(known lockUse) bool { return known.earliest > unknown.latest && !known.owner.Present })
}

// estimateHold returns the probability that an acquisition holds its lock at now.
func (c *Conflict) estimateHold(acquisition *lockUse, uses *lockHistory, now instant) float64 {
	weight := acquisition.estimatePrecedence(now)
	if end, found := acquisition.findEnd(uses); found {
		weight *= 1 - end.estimatePrecedence(now)
	}
	if expiry := c.Resource.Expiry; expiry > 0 {
		weight *= max(now.estimatePrecedence(instant{
			acquisition.earliest + expiry, acquisition.estimate + expiry, acquisition.latest + expiry,
		}), missedUseOdds)
	}
	return weight
}

// isEndedBy reports whether a later acquisition replaces u. Other owners of a shared lock do not.
func (u *lockUse) isEndedBy(acquisition lockUse, uses *lockHistory) bool {
	return u.hasSameHold(acquisition) || !uses.isShared && acquisition.key == u.key
}

// findEnd returns when the hold that u acquired ended: at the next release by its owner, or the acquisition that replaces it.
func (u *lockUse) findEnd(uses *lockHistory) (end instant, found bool) {
	for index, other := range slices.Concat(uses.acquisitions, uses.releases) {
		endsHold := u.hasSameHold(other) || index < len(uses.acquisitions) && u.isEndedBy(other, uses)
		if endsHold && other.estimate > u.estimate && (!found || other.estimate < end.estimate) {
			end, found = other.instant, true
		}
	}
	return end, found
}
