package catalog

import (
	"maps"
	"math"
	"slices"

	"kilntrace/internal/cluster/api"
)

// Each recovery starts a new history of the log, which reuses the indexes of the entries that it has discarded. A history is named by the
// Time of its Recovery, and the first one by 0. Two log indexes compare only within one history.

// Recovery is a command with RecoveredAt.
type Recovery struct {
	Index uint64
	Time  int64 // in Unix nanoseconds; it exceeds that of the previous one
}

// Positions is, by history, the log index up to which a catalog has every change of an owner or a dispute, and every addition to the archive.
type Positions map[int64]uint64

// merge returns the Positions of a catalog that has the changes of both p and other.
func (p Positions) merge(other Positions) Positions {
	merged := Positions{}
	maps.Copy(merged, p)
	for history, index := range other {
		merged[history] = max(merged[history], index)
	}
	return merged
}

// GetRecoveryTime returns the Time of the last Recovery, or 0. It names the current history.
func (s *State) GetRecoveryTime() int64 {
	if len(s.Recoveries) == 0 {
		return 0
	}
	return s.Recoveries[len(s.Recoveries)-1].Time
}

// GetEndBeforeRecovery returns the end of the time of an ended epoch of a host, unless an import has claimed it since the last Recovery.
// Otherwise it returns 0.
func (s *State) GetEndBeforeRecovery(name string, epoch uint64) int64 {
	spans := s.Hosts[name].listSpansOf(epoch)
	if len(spans) == 0 || spans[len(spans)-1].End == api.OpenEnd || s.Hosts[name].isRenewedAfter(epoch, s.GetRecoveryTime()) {
		return 0
	}
	return spans[len(spans)-1].End
}

func (s *State) recordRecovery(recoveredAt int64) {
	if s.RecoveryIndex = s.Index; recoveredAt != 0 {
		s.Recoveries = append(slices.Clip(s.Recoveries), Recovery{s.Index, max(recoveredAt, s.GetRecoveryTime()+1)})
	}
}

// getDecisionIndex returns the index of the last change of an owner or a dispute.
func (h Host) getDecisionIndex() uint64 { return max(h.Version, h.DisputeIndex) }

// getPositions does not depend on State.Index, so that a backup changes only with its content.
func (s *State) getPositions() Positions {
	positions, history := Positions{}, int64(0)
	for _, recovery := range s.Recoveries {
		positions[history], history = recovery.getForkIndex()-1, recovery.Time
	}
	positions[history] = s.GetArchive().RestoredIndex
	for _, period := range s.GetArchive().Periods {
		positions[history] = max(positions[history], period.Index)
	}
	for _, host := range s.Hosts {
		positions[history] = max(positions[history], host.getDecisionIndex())
	}
	return positions.merge(s.GetArchive().Positions)
}

// getForkIndex returns the first index of the history of r, at which it has a configuration.
func (r Recovery) getForkIndex() uint64 { return r.Index - 1 }

// AddPositions records that the catalog has taken over a backup of its own with the given Positions.
func (a *Ancestry) AddPositions(positions Positions) { a.Positions = a.Positions.merge(positions) }

// decisionOrder compares a decision of the catalog with one of a backup, by their log indexes. Index 0 is an inherited decision, or none.
type decisionOrder struct {
	isOwn bool
	// knownIndex is the index of the catalog up to which the backup has every decision.
	knownIndex uint64
	// forkIndex is the index up to which, exclusively, the catalog's log is a prefix of the backup's history, or 0.
	forkIndex uint64
	// newIndex is the first index of the backup's history that the catalog lacks.
	newIndex uint64
	// isStale says that the catalog has every decision of the backup.
	isStale bool
}

func (s *State) newDecisionOrder(backup StoredBackup) decisionOrder {
	if backup.ClusterID != s.ClusterID {
		return decisionOrder{}
	} else if s.RecoveryIndex == 0 {
		return decisionOrder{isOwn: true, newIndex: math.MaxUint64}
	}
	order, history := decisionOrder{isOwn: true}, int64(0)
	for _, recovery := range s.Recoveries {
		order.knownIndex = max(order.knownIndex, min(backup.Positions[history], recovery.getForkIndex()-1))
		if history == backup.History {
			order.forkIndex = recovery.getForkIndex()
		}
		history = recovery.Time
	}
	if history == backup.History { // the recovery has no time
		order.forkIndex = Recovery{Index: s.RecoveryIndex}.getForkIndex()
	}
	order.newIndex = max(order.forkIndex, s.GetArchive().Positions[backup.History]+1)
	order.isStale = len(backup.Positions) > 0 && backup.Positions[backup.History] < order.newIndex
	if backup.RestoredIndex >= order.newIndex { // its restoration has added decisions without their indexes
		order.newIndex = 0
		if order.forkIndex == 0 && s.hasAncestryOf(backup.Backup) {
			order.newIndex = backup.RestoredIndex + 1
		}
	}
	return order
}

// hasAncestryOf reports whether s has every decision that the history of backup has started with, or has taken over.
func (s *State) hasAncestryOf(backup Backup) bool {
	positions := s.getPositions()
	for history, index := range backup.Positions {
		if history != backup.History && index > positions[history] {
			return false
		}
	}
	return maps.Equal(backup.Ancestry.Sources, s.GetArchive().Sources)
}

// isKnown reports whether the backup was written after the catalog's decision.
func (o decisionOrder) isKnown(catalogIndex, backupIndex uint64) bool {
	if catalogIndex == 0 {
		return !o.isStale
	}
	return catalogIndex <= o.knownIndex || catalogIndex < o.forkIndex && catalogIndex <= backupIndex
}

// isNew reports whether the catalog may lack the backup's decision.
func (o decisionOrder) isNew(backupIndex uint64) bool { return backupIndex >= o.newIndex }
