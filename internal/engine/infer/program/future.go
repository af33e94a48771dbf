package program

// StreamSet is a set of streams. It may also hold others if a host has more than 64.
type StreamSet uint64

// Contains reports whether the set may hold stream.
func (s StreamSet) Contains(stream int) bool { return s>>(stream&63)&1 != 0 }

// findFutures sets Targets.Future for the messages of block, given the streams of the code that follows it.
// It returns the streams on which block can send.
func (p *Program) findFutures(block []Instruction, later StreamSet) (own StreamSet) {
	for index := len(block) - 1; index >= 0; index-- {
		instruction, following := &block[index], later|own
		if instruction.MaxIterations > 1 {
			following |= p.listStreams(instruction.Branches[0])
		}
		for branch := len(instruction.Branches) - 1; branch >= 0; branch-- {
			own |= p.findFutures(instruction.Branches[branch], following)
			if instruction.Operation == Parallel {
				following |= own
			}
		}
		if instruction.Operation <= Reply {
			p.Targets[instruction.Index].Future = later | own
			own |= p.listStreams(block[index : index+1])
		}
	}
	return own
}

func (p *Program) listStreams(block []Instruction) (streams StreamSet) {
	for index := range block {
		for _, branch := range block[index].Branches {
			streams |= p.listStreams(branch)
		}
		if block[index].Operation <= Reply {
			targets := &p.Targets[block[index].Index]
			streams |= ListStreams(targets.Hidden)
			if targets.Stream >= 0 {
				streams |= 1 << (targets.Stream & 63)
			}
		}
	}
	return streams
}

// ListStreams returns the streams on which runs of the programs can send.
func ListStreams(programs []*Program) (streams StreamSet) {
	for _, program := range programs {
		streams |= program.Summary.Streams
	}
	return streams
}
