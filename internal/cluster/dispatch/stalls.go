package dispatch

import (
	"sync"
	"time"
)

const (
	// An owner is skipped for skipDuration once stallThreshold more of its tasks were finished by others than by itself.
	stallThreshold = 3
	skipDuration   = 5 * time.Second
)

// stallTable finds the owners that send heartbeats but finish no task, as with a disk whose reads hang. Its zero value is empty.
type stallTable struct {
	mutex sync.Mutex
	byID  map[string]stallRecord
}

type stallRecord struct {
	count    int // at most stallThreshold
	lastTime time.Time
}

// recordTask records whether the owner with the given id was overtaken on a task.
func (t *stallTable) recordTask(id string, isOvertaken bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch record := t.byID[id]; {
	case isOvertaken:
		if t.byID == nil {
			t.byID = map[string]stallRecord{}
		}
		t.byID[id] = stallRecord{min(record.count+1, stallThreshold), time.Now()}
	case record.count > 1:
		t.byID[id] = stallRecord{record.count - 1, record.lastTime}
	default:
		delete(t.byID, id)
	}
}

func (t *stallTable) isStalled(id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.byID[id]
	return record.count == stallThreshold && time.Since(record.lastTime) < skipDuration
}
