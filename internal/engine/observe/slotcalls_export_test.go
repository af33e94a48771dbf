package observe

// CallSearchStore counts the tiles whose messages a computation requests. With DisablesSummaries, no search can skip a slot.
type CallSearchStore struct {
	*MemoryStore
	DisablesSummaries bool
	MessageKeys       map[Key]bool
}

// Memoize implements Store. It omits the messages that a summary reads, since a pass computes that while they are cached.
func (s CallSearchStore) Memoize(key Key, compute func(Store) (Result, error)) (Result, error) {
	switch {
	case key.Stage == slotCallStage && s.DisablesSummaries:
		return &stageResult{value: &slotCalls{hasUncovered: true}}, nil
	case key.Stage == slotCallStage:
		return s.MemoryStore.Memoize(key, compute)
	case key.Stage == messageStage:
		s.MessageKeys[key] = true
	}
	return s.MemoryStore.Memoize(key, func(Store) (Result, error) { return compute(s) })
}
