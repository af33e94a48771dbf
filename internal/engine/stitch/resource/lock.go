package resource

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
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
	// lostUseOdds are added to missedUseOdds if the captures lack a request that can have replaced the holder.
	lostUseOdds = 0.02
	// lateGrantConfidence is the most that is stated for a holder whose request timed out, and has no reply.
	lateGrantConfidence = 0.9
	// replicationProbability is the probability that a lock stays held when its component moves to another host.
	replicationProbability = 0.9
	// releasedElsewhereFactor applies to a holder that released the lock on another host, and has no successor.
	releasedElsewhereFactor = 0.5
	// MinFailbackTime is the least time in which a component moves to another host and returns.
	MinFailbackTime = int64(time.Second)
)

// lockUse is an acquisition or a release with a key that excludes that of a conflict.
type lockUse struct {
	use
	instant
	key, owner   wire.Value
	history      History
	precedesLoss bool // a lost request lies between it and the conflict
}

// lockHistory holds the uses of a lock that a search has found.
type lockHistory struct {
	acquisitions, releases []lockUse
	unknown                []lockUse // the acquisitions whose key no packet shows
	unanswered             []lockUse // the requests for the lock that timed out
	isShared               bool      // several owners can hold one key
}

// findHolder returns the holder of the lock. The conflict proves that it was held, so the holder is the latest
// acquisition that no release has undone.
func (c *Conflict) findHolder(history History) ([]Reason, error) {
	uses := lockHistory{isShared: len(c.Resource.OpposingKeys) > 0}
	now := c.findLockInstant()
	start := now.earliest - MaxLockAge
	if c.Resource.Expiry > 0 {
		start = max(start, now.earliest-c.Resource.Expiry-c.computeMargin(now))
	}
	if err := c.scanUses(history, &start, 0, &uses); err != nil {
		return nil, err
	}
	local := c.chooseHolder(&uses, now)
	if now.earliest-start < MinFailbackTime && len(local) > 0 {
		return local, nil
	}
	hosts, placementFactor, err := c.listOtherHosts(history, local, now)
	if err != nil {
		return nil, err
	}
	for _, host := range hosts {
		if err := c.scanUses(history.OpenHost(host), new(start), wire.MaxSkew, &uses); err != nil {
			return nil, err
		}
	}
	if len(local) > 0 {
		uses.removeMirroredAcquisitions(local[0])
	}
	reasons := c.chooseHolder(&uses, now)
	switch {
	case len(reasons) == 0 && len(local) > 0:
		local[0].Confidence *= releasedElsewhereFactor
		return local, nil
	case len(reasons) > 0 && reasons[0].History != history:
		reasons[0].Confidence *= replicationProbability
	case len(reasons) > 0:
		reasons[0].Confidence *= placementFactor
	}
	return reasons, nil
}

// listOtherHosts returns the other captured hosts on which the lock can have been used since the acquisition of local, which is
// the holder on the conflict's host, if any. placementFactor is the probability that no host beside them has replaced that holder.
func (c *Conflict) listOtherHosts(history History, local []Reason, now instant) (hosts []deployment.HostIndex, placementFactor float64, err error) {
	site := c.catalog.model.Deployment
	lacksTap := func(host deployment.HostIndex) bool { return !site.Hosts[host].IsCaptured() }
	hosts, placementFactor = slices.Clone(site.ListComponentHosts(c.component)), 1
	if len(local) > 0 {
		// The component of the lock may have only hidden messages, and then moves with the one that receives the request.
		hold := timeline.Range{Start: local[0].Run.Steps[local[0].Step].SendTime, End: now.earliest}
		found, isUncertain, err := history.FindOtherHosts(c.run.Steps[0].To, hold)
		switch {
		case err != nil:
			return nil, 0, err
		case slices.ContainsFunc(found, lacksTap):
			placementFactor = releasedElsewhereFactor
		case isUncertain:
			placementFactor = 1 - lostUseOdds
		}
		hosts = append(hosts, found...)
	}
	slices.Sort(hosts)
	return slices.DeleteFunc(slices.Compact(hosts), func(host deployment.HostIndex) bool { return host == c.host || lacksTap(host) }), placementFactor, nil
}

// removeMirroredAcquisitions removes the copies of the acquisition of holder that a hot standby has received: equal requests
// on another host, within the clock skew, that follow no release of its hold.
func (h *lockHistory) removeMirroredAcquisitions(holder Reason) {
	index := slices.IndexFunc(h.acquisitions, func(next lockUse) bool { return next.run == holder.Run && next.request == holder.Step })
	if index < 0 {
		return
	}
	original, request := h.acquisitions[index], &holder.Run.Steps[holder.Step]
	h.acquisitions = slices.DeleteFunc(h.acquisitions, func(other lockUse) bool {
		isInterveningRelease := func(release lockUse) bool {
			return original.hasSameHold(release) && original.estimate < release.estimate && release.estimate < other.estimate
		}
		step := &other.run.Steps[other.request]
		hasEqualFields := request.Event != nil && step.Event != nil && slices.Equal(request.Event.Fields, step.Event.Fields)
		return other.history != original.history && original.hasSameHold(other) && step.Type == request.Type &&
			(hasEqualFields || original.owner.Present && other.owner.Present) &&
			other.earliest <= original.latest && !slices.ContainsFunc(h.releases, isInterveningRelease)
	})
}

// computeMargin returns how long before a use of the lock the event by which a scan finds it may be.
func (c *Conflict) computeMargin(now instant) int64 {
	return reorderMargin + 2*(now.estimate-c.run.Steps[0].ReceiveTime)
}

// scanUses adds those of history to uses, and raises *start to the last one that certainly precedes the conflict.
// The clock of history differs from that of the conflict by at most maxSkew.
func (c *Conflict) scanUses(history History, start *int64, maxSkew int64, uses *lockHistory) error {
	now := c.findLockInstant()
	keys := c.Resource.ListExcludedKeys(c.key.Number)
	decidedKeys := map[uint64]bool{}
	return scanRuns(history, start, now.latest+1, c.newKeyFilter(keys, uses), func(run *infer.Run) {
		for index := range run.Steps {
			candidate, isAcquisition, isUse := c.catalog.findLockUse(c.Resource, run, index)
			if !isUse || run.Steps[index].To != c.component {
				continue
			}
			found := lockUse{
				use:          candidate,
				instant:      candidate.findInstant(),
				key:          c.catalog.findValue(candidate, c.Resource.KeyField),
				owner:        c.catalog.findValue(candidate, c.Resource.OwnerField),
				history:      history,
				precedesLoss: history.HasPassedLoss(),
			}
			found.earliest -= maxSkew
			found.latest += maxSkew
			isUnanswered := isAcquisition && !c.catalog.matchesAny(c.Resource.Acquisitions, candidate)
			switch {
			case found.key.Present != c.key.Present && isAcquisition && !isUnanswered:
				uses.unknown = append(uses.unknown, found)
				continue
			case found.key.Present != c.key.Present || !slices.Contains(keys, found.key.Number):
				continue
			case isUnanswered:
				uses.unanswered = append(uses.unanswered, found)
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
				*start = max(*start, found.earliest-c.computeMargin(now))
			}
		}
	})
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
	filter.TracksLoss = true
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
	// A request that has not been answered yet can have taken the lock, unless another one holds it.
	vacancy := 1 - slices.Max(append([]float64{0}, weights...))
	for index, pending := range uses.acquisitions {
		if pending.estimate > now.estimate {
			weights[index] = max(weights[index], float64(vacancy*pending.findLockInstant().estimatePrecedence(now)))
		}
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
	if holder != nil && holder.precedesLoss {
		totalWeight += lostUseOdds
	}
	if holder != nil && holder.estimate > now.estimate && len(uses.releases) == 0 {
		totalWeight += holderWeight // it may be waiting for a holder whose acquisition precedes the search
	}
	confidence := holderWeight / totalWeight
	if late, lateWeight := c.chooseLateHolder(uses, now); float64(lateWeight*(1-holderWeight)) > holderWeight {
		holder, confidence = late, lateWeight*(1-holderWeight)
	}
	keyless := c.catalog.keyless[c.Resource.Name]
	isUnknownHolder := func(unknown lockUse) bool { return unknown.estimate < now.estimate && uses.followsKnownUses(unknown) }
	candidates := slices.DeleteFunc(slices.Clone(uses.unknown), func(unknown lockUse) bool { return !isUnknownHolder(unknown) })
	switch {
	case holder == nil && len(candidates) == 0:
		return nil
	case holder == nil:
		holder = new(slices.MaxFunc(candidates, func(a, b lockUse) int { return cmp.Compare(a.estimate, b.estimate) }))
		confidence = unknownKeyConfidence / float64(len(candidates))
	case len(keyless.releases.types) > 0 && (len(candidates) > 0 || keyless.acquisitions.hasTimer):
		confidence *= unknownKeyConfidence
	}
	return []Reason{{holder.run, holder.request, confidence * holder.getConfidence() * c.estimateReliability(), holder.history}}
}

// chooseLateHolder returns the first unanswered request that can hold the lock at now, or nil, with its probability if no known acquisition does.
func (c *Conflict) chooseLateHolder(uses *lockHistory, now instant) (holder *lockUse, probability float64) {
	holderWeight, totalWeight := 0.0, 0.0
	for index := range uses.unanswered {
		candidate := &uses.unanswered[index]
		weight := c.estimateHold(candidate, uses, now)
		if totalWeight += weight; weight > holderWeight || weight > 0 && weight == holderWeight && candidate.estimate < holder.estimate {
			holder, holderWeight = candidate, weight
		}
	}
	return holder, lateGrantConfidence * holderWeight / max(totalWeight, 1)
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
