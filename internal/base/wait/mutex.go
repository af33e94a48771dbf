package wait

import "sync"

// RWMutex is a sync.RWMutex for a lock that is held across a timer or a request. The virtual time of testing/synctest advances
// while a goroutine waits for it, which it does not for the mutexes of package sync. The zero value is unlocked.
type RWMutex struct {
	mutex       sync.Mutex
	released    sync.Cond
	readerCount int
	hasWriter   bool // one holds the lock, or waits for the readers
}

// waitUntil requires m.mutex.
func (m *RWMutex) waitUntil(condition func() bool) {
	if m.released.L == nil {
		m.released.L = &m.mutex
	}
	for !condition() {
		m.released.Wait()
	}
}

// Lock acquires the exclusive lock. Later readers wait for it.
func (m *RWMutex) Lock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitUntil(func() bool { return !m.hasWriter })
	m.hasWriter = true
	m.waitUntil(func() bool { return m.readerCount == 0 })
}

// TryLock acquires the exclusive lock if that needs no wait, and reports whether it did.
func (m *RWMutex) TryLock() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasWriter || m.readerCount > 0 {
		return false
	}
	m.hasWriter = true
	return true
}

// Unlock releases the exclusive lock.
func (m *RWMutex) Unlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasWriter = false
	m.released.Broadcast()
}

// RLock acquires a shared lock.
func (m *RWMutex) RLock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitUntil(func() bool { return !m.hasWriter })
	m.readerCount++
}

// RUnlock releases a shared lock.
func (m *RWMutex) RUnlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.readerCount--; m.readerCount == 0 {
		m.released.Broadcast()
	}
}
