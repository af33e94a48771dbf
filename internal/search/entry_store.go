package search

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"kilntrace/internal/base/timeline"
)

// maxMemoryEntries holds the slots of two adjacent blocks of 1,000 hosts.
const maxMemoryEntries = 16_000

// EntryKey identifies a stored entry.
type EntryKey struct {
	Host    string
	Slot    timeline.Slot
	Variant uint64 // of the model and the format
}

// EntryStore keeps encoded entries. It may lose any of them, and is safe for concurrent use.
type EntryStore interface {
	Get(key EntryKey) (data []byte, found bool)
	// Fetch is Get, but also asks another holder.
	Fetch(ctx context.Context, key EntryKey) (data []byte, found bool)
	Put(key EntryKey, data []byte)
}

type memoryEntries struct{ *lru.Cache[EntryKey, []byte] }

func newMemoryEntries() memoryEntries {
	entries, _ := lru.New[EntryKey, []byte](maxMemoryEntries) // fails only for a size below 1
	return memoryEntries{entries}
}

func (m memoryEntries) Put(key EntryKey, data []byte) { m.Add(key, data) }

func (m memoryEntries) Fetch(_ context.Context, key EntryKey) ([]byte, bool) { return m.Get(key) }
