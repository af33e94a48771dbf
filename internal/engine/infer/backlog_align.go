package infer

import (
	"slices"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxAlignmentShift bounds by how many positions a message can differ from the one that its write's rank suggests.
const maxAlignmentShift = 256

// orderedMatchConfidence is the most for a message of a backlog that only its position distinguishes from another.
const orderedMatchConfidence = 0.9

// alignedPair holds the indexes of a write and of the message that it has become.
type alignedPair struct {
	write, message int
	confidence     float64
}

// mayBecome reports whether message agrees with all that the run of w determines.
func (w write) mayBecome(message *wire.Event) bool {
	if w.Type != message.Type || w.From != message.From && message.From != deployment.UnknownComponent ||
		w.To != message.To && message.To != deployment.UnknownComponent {
		return false
	}
	for field, value := range w.Fields[:min(len(w.Fields), len(message.Fields))] {
		if other := &message.Fields[field]; value.Present && other.Present && value.Number != other.Number {
			return false
		}
	}
	return true
}

// alignBacklog pairs writes, which are in the order of their estimated times, with messages, which are in stream order. Either
// list can lack elements of the other, and writes at about the same time can be in reverse order.
func alignBacklog(writes []write, messages []*wire.Event) []alignedPair {
	pairs := findCommonSubsequence(writes, messages)
	isWritePaired, isMessagePaired := make([]bool, len(writes)), make([]bool, len(messages))
	for _, pair := range pairs {
		isWritePaired[pair.write], isMessagePaired[pair.message] = true, true
	}
	// findFreeMessage returns the nearest unpaired message to center that the write at index can have become, or -1.
	findFreeMessage := func(index, center, radius int) int {
		for distance := range 2*radius + 1 {
			position := center + (distance+1)/2*(distance%2*2-1)
			if position >= 0 && position < len(messages) && !isMessagePaired[position] && writes[index].mayBecome(messages[position]) {
				return position
			}
		}
		return -1
	}
	ordered, center := slices.Clone(pairs), 0
	for index := range writes {
		if isWritePaired[index] {
			center, ordered = ordered[0].message, ordered[1:]
		} else if position := findFreeMessage(index, center, maxAlignmentShift); position >= 0 {
			isWritePaired[index], isMessagePaired[position] = true, true
			pairs = append(pairs, alignedPair{write: index, message: position})
		}
	}
	for position := range pairs {
		pair := &pairs[position]
		pair.confidence = 1
		if findFreeMessage(pair.write, pair.message, maxAlignmentShift) >= 0 {
			pair.confidence = unknownConfidence
		}
		for index := max(pair.write-maxAlignmentShift, 0); index < min(pair.write+maxAlignmentShift, len(writes)); index++ {
			distance := writes[index].SendTime - writes[pair.write].SendTime
			isRival := !isWritePaired[index] || max(distance, -distance) < minSilence
			switch {
			case index == pair.write || !writes[index].mayBecome(messages[pair.message]):
			case isRival:
				pair.confidence = unknownConfidence
			default:
				pair.confidence = min(pair.confidence, orderedMatchConfidence)
			}
		}
	}
	return pairs
}

// findCommonSubsequence returns the most pairs that keep both orders, within maxAlignmentShift of the diagonal.
func findCommonSubsequence(writes []write, messages []*wire.Event) (pairs []alignedPair) {
	width := min(2*maxAlignmentShift, len(messages))
	getFirst := func(row int) int { return min(max(row*len(messages)/len(writes)-width/2, 0), len(messages)-width) }
	// counts holds, for each write and each message of its band, the number of pairs from both on.
	counts := make([]int32, len(writes)*width)
	getCount := func(row, column int) int32 {
		for ; row < len(writes) && column < len(messages); row++ {
			if offset := max(column-getFirst(row), 0); offset < width {
				return counts[row*width+offset]
			}
		}
		return 0
	}
	for row := len(writes) - 1; row >= 0; row-- {
		for column := getFirst(row) + width - 1; column >= getFirst(row); column-- {
			count := max(getCount(row+1, column), getCount(row, column+1))
			if writes[row].mayBecome(messages[column]) {
				count = max(count, getCount(row+1, column+1)+1)
			}
			counts[row*width+column-getFirst(row)] = count
		}
	}
	for row, column := 0, 0; row < len(writes) && column < len(messages); {
		switch {
		case writes[row].mayBecome(messages[column]):
			pairs = append(pairs, alignedPair{write: row, message: column})
			row, column = row+1, column+1
		case column >= getFirst(row) && getCount(row+1, column) >= getCount(row, column+1):
			row++
		default:
			column++
		}
	}
	return pairs
}
