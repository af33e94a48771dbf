package collector

import "time"

// SimulateSlowDisk makes n report a slow disk for the rest of a test.
func (n *Node) SimulateSlowDisk() {
	n.ingest.mutex.Lock()
	defer n.ingest.mutex.Unlock()
	n.ingest.slowUntil = time.Now().Add(time.Hour)
}

// RankWriteTargets is rankWriteTargets.
var RankWriteTargets = (*Node).rankWriteTargets

// OccupyBacklogBudget charges as many bytes to the uploads in progress as backlog may use.
func (n *Node) OccupyBacklogBudget() { n.ingest.uploads.used.Add(maxUploadBytes / 2) }

// StoreOnlyCopy stores a segment on n alone, like an upload whose other writes failed.
func (n *Node) StoreOnlyCopy(data []byte) error {
	parsed, err := parseSegment(data, n.getReceiptTime())
	if err == nil {
		_, err = n.storeSegments([]parsedSegment{parsed}, true)
	}
	return err
}

// RequireFreeBytes makes n report a full disk unless it has byteCount free bytes.
func (n *Node) RequireFreeBytes(byteCount int64) { n.ingest.freeBytesAtRefusal.Store(byteCount) }

// CountUnderReplicated returns the number of partitions whose missing copies no collector could take.
func (n *Node) CountUnderReplicated() int { return n.repair.countUnderReplicated() }

// ProposeCommand is propose.
var ProposeCommand = (*Node).proposeCommand
