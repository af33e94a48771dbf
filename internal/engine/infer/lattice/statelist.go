package lattice

// allocateStates returns an empty list of states. releaseStates makes a list available again.
func (b *Builder) allocateStates() []state {
	if len(b.freeLists) == 0 {
		return make([]state, 0, 16)
	}
	list := b.freeLists[len(b.freeLists)-1]
	b.freeLists = b.freeLists[:len(b.freeLists)-1]
	return list[:0]
}

func (b *Builder) releaseStates(list []state) { b.freeLists = append(b.freeLists, list) }

// extendSlice appends an element with any content. Assigning that afterwards copies a large value once; append copies
// it twice.
func extendSlice[T any](list []T) []T {
	if len(list) < cap(list) {
		return list[:len(list)+1]
	}
	var zero T
	return append(list, zero)
}

// appendState appends a copy of s.
func appendState(states []state, s *state) []state {
	states = extendSlice(states)
	states[len(states)-1] = *s
	return states
}

// concatenateStates appends more to states and releases more. states may be nil.
func (b *Builder) concatenateStates(states, more []state) []state {
	if states == nil {
		return more
	}
	if len(states) == 0 {
		states, more = more, states
	}
	states = append(states, more...)
	b.releaseStates(more)
	return states
}

// extractStates moves the states that satisfy predicate to extracted, which may be nil.
func (b *Builder) extractStates(states, extracted []state, predicate func(*state) bool) (remaining, result []state) {
	count := 0
	for index := range states {
		if predicate(&states[index]) {
			if extracted == nil {
				extracted = b.allocateStates()
			}
			extracted = appendState(extracted, &states[index])
			continue
		}
		if count != index {
			states[count] = states[index]
		}
		count++
	}
	return states[:count], extracted
}

// keepStates removes the states that do not satisfy predicate.
func keepStates(states []state, predicate func(*state) bool) []state {
	count := 0
	for index := range states {
		if !predicate(&states[index]) {
			continue
		}
		if count != index {
			states[count] = states[index]
		}
		count++
	}
	return states[:count]
}
