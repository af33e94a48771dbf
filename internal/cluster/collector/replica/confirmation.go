package replica

import (
	"sync"

	"kilntrace/internal/cluster/store"
)

// Confirmations is the memory of confirmed and of fenced watermarks. Its zero value is empty.
//
// A takeover tolerates one unreachable collector, so it can reassign a range whose only copy is
// there. A read therefore returns a range only if it is confirmed: the watermarks of two collectors
// have reached its end, so every later takeover sees one of them.
type Confirmations struct {
	mutex   sync.Mutex
	byEpoch map[store.EpochKey]epochConfirmation
}

type epochConfirmation struct {
	confirmedEnd int64
	// fencedEnd is the local watermark that the takeover with the fence at fenceIndex was given first.
	fenceIndex uint64
	fencedEnd  int64
}

func (c *Confirmations) getConfirmation(key store.EpochKey) epochConfirmation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byEpoch[key]
}

func (c *Confirmations) updateConfirmation(key store.EpochKey, change func(*epochConfirmation)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.byEpoch == nil {
		c.byEpoch = map[store.EpochKey]epochConfirmation{}
	}
	entry := c.byEpoch[key]
	change(&entry)
	c.byEpoch[key] = entry
}

// GetConfirmedEnd returns the time up to which the epoch is known to be confirmed.
func (c *Confirmations) GetConfirmedEnd(key store.EpochKey) int64 {
	return c.getConfirmation(key).confirmedEnd
}

// RaiseConfirmedEnd records that the watermarks of two collectors have reached end.
func (c *Confirmations) RaiseConfirmedEnd(key store.EpochKey, end int64) {
	c.updateConfirmation(key, func(entry *epochConfirmation) { entry.confirmedEnd = max(entry.confirmedEnd, end) })
}

func (c *Confirmations) recordFencedEnd(key store.EpochKey, fenceIndex uint64, end int64) {
	c.updateConfirmation(key, func(entry *epochConfirmation) {
		if fenceIndex > entry.fenceIndex {
			entry.fenceIndex, entry.fencedEnd = fenceIndex, end
		}
	})
}

// Confirmation says that no claim after HostVersion uses a watermark below End from the collector that gave it.
type Confirmation struct {
	End          int64
	HostVersion  uint64
	ConfirmedEnd int64 // the collector's own Confirmations.GetConfirmedEnd
}

// ConfirmWatermark returns this collector's Confirmation of an epoch.
func (r *Replica) ConfirmWatermark(name string, epoch uint64) Confirmation {
	key := store.EpochKey{Host: store.HashHost(name), Epoch: epoch}
	// The watermark is read first, so that a fence which is applied meanwhile reports at least as much.
	end, confirmedEnd := r.GetWatermark(key).End, r.Confirmations.GetConfirmedEnd(key)
	host := r.cluster.GetState().Hosts[name]
	if entry := r.Confirmations.getConfirmation(key); host.Fenced && entry.fenceIndex == host.Version {
		end = min(end, entry.fencedEnd) // repair raises watermarks during a fence too
	}
	return Confirmation{end, host.Version, confirmedEnd}
}
