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
			extracted = append(extracted, states[index])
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
