package resource

import (
	"maps"
	"slices"
	"time"

	"kilntrace/internal/model"
)

const (
	// violationRatio is the least number of explained conflicts for each acquisition of a mined lock that is held.
	violationRatio = 4
	// ownerPercent is the share of releases that must repeat a field of the acquisition for it to be the owner.
	ownerPercent = 90
	// expiryTolerance allows for the time that a handler takes to reach its lock.
	expiryTolerance = int64(10 * time.Millisecond)
)

// lockReplay counts what contradicts or supports a lock, beside its conflicts.
type lockReplay struct {
	violationCount int            // acquisitions while another holds it
	releaseCount   int            // releases while it is held
	repeatCounts   map[string]int // by field: those that have the acquisition's value
}

// replayLock sets the statistics of lock.
func (h history) replayLock(lock *model.Resource) lockReplay {
	lock.ConflictCount = 0
	lock.ExplainedCount = 0
	lock.Age = nil
	result := lockReplay{repeatCounts: map[string]int{}}
	for _, events := range h {
		holders := map[uint64]*event{}
		for index := range events {
			e := &events[index]
			key, _ := e.FindField(lock.KeyField)
			switch holder := findHolder(lock, holders, key, e.time); {
			case e.matchesAny(lock.Conflicts, false) && !e.hasFailedCall:
				lock.ConflictCount++
				if holder != nil {
					lock.ExplainedCount++
					lock.Age.Add(e.time - holder.time)
				}
			case e.matchesAny(lock.Acquisitions, false):
				if holder != nil && (lock.OwnerField == "" || hasOtherOwner(e, holder, lock.OwnerField)) {
					result.violationCount++
				}
				holders[key] = e
			case holders[key] != nil && e.matchesAny(lock.Releases, false) && !hasOtherOwner(e, holders[key], lock.OwnerField):
				result.countRelease(e, holders[key])
				delete(holders, key)
			}
		}
	}
	return result
}

// findHolder returns the latest of holders that excludes a request for key at now, or nil.
func findHolder(lock *model.Resource, holders map[uint64]*event, key uint64, now int64) (latest *event) {
	for _, excluded := range lock.ListExcludedKeys(key) {
		holder := holders[excluded]
		if holder != nil && (lock.Expiry == 0 || now-holder.time <= lock.Expiry+expiryTolerance) &&
			(latest == nil || holder.time > latest.time) {
			latest = holder
		}
	}
	return latest
}

func hasOtherOwner(e, holder *event, ownerField string) bool {
	owner, found := e.FindField(ownerField)
	expected, _ := holder.FindField(ownerField)
	return found && owner != expected
}

func (r *lockReplay) countRelease(release, holder *event) {
	r.releaseCount++
	for _, field := range release.Fields {
		if value, found := holder.FindField(field.Name); found && value == field.Value {
			r.repeatCounts[field.Name]++
		}
	}
}

// mineLock returns a lock that the success of conflict's call acquires, or nil. That call must fail if and
// only if the lock is held.
func (h history) mineLock(conflict model.ResourceUse) (best *model.Resource) {
	fields := h.listFields(false)
	bestScore := 0
	for _, keyField := range append([]string{""}, fields[conflict.Message]...) {
		lock := &model.Resource{
			Kind: model.Lock, KeyField: keyField,
			Conflicts: []model.ResourceUse{conflict}, Acquisitions: []model.ResourceUse{{Message: conflict.Message}},
		}
		h.replayLock(lock)
		if !explainsConflicts(lock) { // releases only reduce what it explains
			continue
		}
		h.addReleases(lock, fields)
		h.addOwner(lock, fields[conflict.Message])
		replay := h.replayLock(lock)
		score := lock.ExplainedCount - violationRatio*replay.violationCount
		if explainsConflicts(lock) && replay.releaseCount > 0 && score > bestScore {
			best, bestScore = lock, score
		}
	}
	return best
}

// addReleases adds, one at a time, the message that removes most violations and keeps the conflicts explained.
func (h history) addReleases(lock *model.Resource, fields map[string][]string) {
	bestScore := h.scoreLock(*lock)
	for {
		var best []model.ResourceUse
		for _, message := range slices.Sorted(maps.Keys(fields)) {
			if message == lock.Conflicts[0].Message || lock.KeyField != "" && !slices.Contains(fields[message], lock.KeyField) {
				continue
			}
			trial := *lock
			trial.Releases = slices.Concat(lock.Releases, []model.ResourceUse{{Message: message}})
			if score := h.scoreLock(trial); score > bestScore {
				best, bestScore = trial.Releases, score
			}
		}
		if best == nil {
			return
		}
		lock.Releases = best
	}
}

func (h history) scoreLock(lock model.Resource) int {
	replay := h.replayLock(&lock)
	return violationRatio*lock.ExplainedCount - replay.violationCount
}

// addOwner sets OwnerField to the first other field that the releases repeat, and the conflicts do not.
func (h history) addOwner(lock *model.Resource, fields []string) {
	replay := h.replayLock(lock)
	for _, field := range fields {
		if field != lock.KeyField && replay.repeatCounts[field]*100 >= replay.releaseCount*ownerPercent &&
			!h.isDeterminedByKey(lock, field) {
			lock.OwnerField = field
			return
		}
	}
}

// isDeterminedByKey reports whether all acquisitions with one key have one value of field.
func (h history) isDeterminedByKey(lock *model.Resource, field string) bool {
	for _, events := range h {
		values := map[uint64]uint64{}
		for _, e := range events {
			if !e.matchesAny(lock.Acquisitions, false) {
				continue
			}
			key, _ := e.FindField(lock.KeyField)
			value, _ := e.FindField(field)
			if earlier, found := values[key]; found && earlier != value {
				return false
			}
			values[key] = value
		}
	}
	return true
}
