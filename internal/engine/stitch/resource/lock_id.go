package resource

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// LockID is a hash of the component and the key of a lock.
type LockID uint32

// newLockID returns one id for all unknown keys of component.
func newLockID(component deployment.ComponentIndex, key wire.Value) LockID {
	data := binary.LittleEndian.AppendUint32(nil, uint32(component))
	if key.Present {
		data = binary.LittleEndian.AppendUint64(data, key.Number)
	}
	return LockID(xxhash.Sum64(data))
}

// NewSenderID returns the id that is listed if component sends a message in each part of the slot that is period long.
func NewSenderID(component deployment.ComponentIndex, period int64) LockID {
	return newLockID(deployment.UnknownComponent, wire.Value{Number: uint64(period)<<32 | uint64(uint32(component)), Present: true})
}

// NewMoveID returns the id that is listed for the messages that show component on another host than its primary one.
func NewMoveID(component deployment.ComponentIndex) LockID { return NewSenderID(component, 0) }

// LostUseID is listed for the events for which MayBeLostLockUse holds, and for a wire.LostInput for which MayLeadToLockUse does.
var LostUseID = newLockID(deployment.UnknownComponent, wire.Value{})

// MayBeLostLockUse reports whether event is a message that every tap missed, and that can have led to an acquisition.
func (c *Catalog) MayBeLostLockUse(event *wire.Event) bool {
	return event.Origin == wire.Lost && !event.Outbound && event.Kind != wire.KindReply && c.MayLeadToLockUse(event.To)
}

// MayLeadToLockUse reports whether a call or an event to receiver, which may be unknown, can lead to an acquisition.
func (c *Catalog) MayLeadToLockUse(receiver deployment.ComponentIndex) bool {
	return receiver == deployment.UnknownComponent || c.lockClasses[c.model.Deployment.Components[receiver].Class]
}

// isIndexed reports whether resource is a lock that can be held for long enough to need the lock indexes.
func isIndexed(resource *model.Resource) bool {
	return resource.Kind == model.Lock && (resource.Expiry == 0 || resource.Expiry > timeline.SlotLength)
}

// HasLocks reports whether a component with an indexed lock may run on host.
func (c *Catalog) HasLocks(host deployment.HostIndex) bool {
	return slices.ContainsFunc(c.model.Resources, func(lock model.Resource) bool {
		return isIndexed(&lock) && c.hasClass(host, lock.Class)
	})
}

// HasIndexedLock reports whether HasLocks can hold for any host.
func (c *Catalog) HasIndexedLock() bool {
	return slices.ContainsFunc(c.model.Resources, func(lock model.Resource) bool { return isIndexed(&lock) })
}

// MayCarryLockKey reports whether the search for the holder of some lock can examine the run of event.
func (c *Catalog) MayCarryLockKey(event *wire.Event) bool {
	return slices.ContainsFunc(event.Fields, func(value wire.Value) bool { return value.Present }) ||
		event.Kind != wire.KindReply && slices.ContainsFunc(c.model.Resources, func(lock model.Resource) bool {
			return lock.Kind == model.Lock && (lock.KeyField == "" || c.keyless[lock.Name].acquisitions.contains(event))
		})
}

// AddLockIDs adds the locks that run acquires or releases to locks.
func (c *Catalog) AddLockIDs(locks map[LockID]bool, run *infer.Run) {
	for position := range c.model.Resources {
		lock := &c.model.Resources[position]
		for index := range run.Steps {
			candidate, isAcquisition, isUse := c.findLockUse(lock, run, index)
			if !isUse {
				continue
			}
			if key := c.findValue(candidate, lock.KeyField); key.Present || isAcquisition || lock.KeyField == "" {
				locks[newLockID(run.Steps[index].To, key)] = true
			}
		}
	}
}

// findLockUse reports whether the step at index of run acquires or releases a lock of the given kind. The lock can also have
// granted a request after its timeout.
func (c *Catalog) findLockUse(lock *model.Resource, run *infer.Run, index int) (candidate use, isAcquisition, isUse bool) {
	step := &run.Steps[index]
	if step.Kind == wire.KindReply || step.To == deployment.UnknownComponent || c.model.Deployment.Components[step.To].Class != lock.Class {
		return candidate, false, false
	}
	candidate = newUse(run, index)
	isAcquisition = c.matchesAny(lock.Acquisitions, candidate) || candidate.isUnanswered() && slices.ContainsFunc(lock.Acquisitions,
		func(pattern model.ResourceUse) bool { return pattern.Message == c.getTypeName(step) }) && !c.matchesAny(lock.Releases, candidate)
	return candidate, isAcquisition, isAcquisition || c.matchesAny(lock.Releases, candidate)
}
