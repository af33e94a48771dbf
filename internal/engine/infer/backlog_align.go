package infer

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A backlog holds its messages in the order of their writes. The drafts show most of those, invent some, and lack others, such as those
// of timers and of optional steps. This file weighs all alignments that keep both orders, by the forward-backward algorithm.

const (
	// maxAlignmentShift bounds by how many positions a message can differ from the one that its write's rank suggests.
	maxAlignmentShift = 256
	// maxWriteTimeError is by how much the estimated time of a write can lie outside the range of its backlog.
	maxWriteTimeError = 5 * minSilence
	// orderedMatchConfidence is the most for a message of a backlog that only its position distinguishes from another.
	orderedMatchConfidence = 0.9
	// minWriteProbability bounds the probabilities that a write is in a backlog, that it is not, and that a message has no known write.
	minWriteProbability = 0.02
	// evenGapShare is the share of the unknown writes that falls evenly between the known ones, instead of evenly in time.
	evenGapShare = 0.3
)

// mayBecome reports whether message agrees with all that the run of w determines.
func (w *write) mayBecome(message *wire.Event) bool {
	if w.messageType != message.Type || w.from != message.From && message.From != deployment.UnknownComponent ||
		w.time > message.Time+maxWriteTimeError || message.To != deployment.UnknownComponent && !slices.Contains(w.receivers, message.To) {
		return false
	}
	for field, value := range w.fields[:min(len(w.fields), len(message.Fields))] {
		if other := &message.Fields[field]; value.Present && other.Present && value.Number != other.Number {
			return false
		}
	}
	return true
}

// alignment is the grid of the alignments. The cell (row, column) follows the writes before row and the messages before column.
type alignment struct {
	writes   []*write
	messages []queuedMessage
	span     timeline.Range
	// By write: the log probabilities that it is in the backlog and that it is not.
	presentScores, absentScores []logspace.Score
	// gapScores holds, by row, that of one more unknown write before the known one. typeScores holds, by message, that of its type.
	gapScores, typeScores []logspace.Score
	// valueScores holds, by message and field, what it says if a write has that value.
	valueScores [][]logspace.Score
	// isOpenEnded says that the flow has not transmitted its latest writes.
	isOpenEnded       bool
	forward, backward [][]int64
}

// alignBacklog estimates the writes of messages, and pairs them. writes is in time order, and mayCarry says whether the flow can
// carry one to a receiver.
func alignBacklog(writes []write, messages []queuedMessage, span timeline.Range, isOpenEnded bool,
	mayCarry func(*write, deployment.ComponentIndex) bool) {
	a := &alignment{messages: messages, span: span, isOpenEnded: isOpenEnded}
	expectedCounts := map[wire.TypeIndex]float64{}
	for index := range writes {
		next := &writes[index]
		receiver := slices.IndexFunc(next.receivers, func(to deployment.ComponentIndex) bool { return mayCarry(next, to) })
		if receiver < 0 || next.latestTime < messages[0].event.Time || !slices.ContainsFunc(messages, func(message queuedMessage) bool { return next.mayBecome(message.event) }) {
			continue
		}
		probability := max(next.confidence, 1/float64(max(len(next.receivers), 2)))
		if receiver > 0 {
			probability = min(probability, 1-probability)
		}
		probability = min(max(probability, minWriteProbability), 1-minWriteProbability)
		a.writes, expectedCounts[next.messageType] = append(a.writes, next), expectedCounts[next.messageType]+probability
		a.presentScores, a.absentScores = append(a.presentScores, logspace.Log(probability)), append(a.absentScores, logspace.Log(1-probability))
	}
	a.scoreUnknownWrites(expectedCounts)
	a.scoreValues()
	a.sumAlignments()
	a.pairMessages(a.estimateWrites())
}

// scoreUnknownWrites sets gapScores and typeScores from the numbers of messages that the writes are expected to explain.
func (a *alignment) scoreUnknownWrites(expectedCounts map[wire.TypeIndex]float64) {
	counts := map[wire.TypeIndex]float64{}
	for _, message := range a.messages {
		counts[message.event.Type]++
	}
	// getUnknownCount returns the number of unknown writes of the type of message.
	getUnknownCount := func(message *wire.Event) float64 {
		return max(counts[message.Type]-expectedCounts[message.Type], 0) + float64(2*minWriteProbability*counts[message.Type])
	}
	var total float64
	for _, message := range a.messages {
		total += getUnknownCount(message.event) / counts[message.event.Type]
	}
	for _, message := range a.messages {
		a.typeScores = append(a.typeScores, logspace.Log(getUnknownCount(message.event)/total))
	}
	for row := range len(a.writes) + 1 {
		gap := a.getGap(row)
		share := float64((1-evenGapShare)*float64(gap.End-gap.Start)/float64(a.span.End-a.span.Start)) + evenGapShare/float64(len(a.writes)+1)
		mean := float64(total * share)
		a.gapScores = append(a.gapScores, logspace.Log(mean/(1+mean))) // a geometric distribution
	}
}

// getGap returns the time between the write of row and the one before.
func (a *alignment) getGap(row int) timeline.Range {
	gap := a.span
	if row > 0 {
		gap.Start = a.writes[row-1].time
	}
	if row < len(a.writes) {
		gap.End = a.writes[row].time
	}
	gap.End = max(gap.End, gap.Start)
	return gap
}

func (a *alignment) scoreValues() {
	type fieldValue struct {
		messageType wire.TypeIndex
		field       int
		number      uint64
	}
	valueCounts, typeCounts := map[fieldValue]int{}, map[wire.TypeIndex]int{}
	for _, message := range a.messages {
		typeCounts[message.event.Type]++
		for field, value := range message.event.Fields {
			valueCounts[fieldValue{message.event.Type, field, value.Number}]++
		}
	}
	for _, message := range a.messages {
		scores := make([]logspace.Score, len(message.event.Fields))
		for field, value := range message.event.Fields {
			if value.Present {
				scores[field] = logspace.Log(float64(typeCounts[message.event.Type]+1) / float64(valueCounts[fieldValue{message.event.Type, field, value.Number}]))
			}
		}
		a.valueScores = append(a.valueScores, scores)
	}
}

const impossibleSum = math.MinInt64 / 4

// scorePair returns the score of the step on which the write of row becomes the message of column.
func (a *alignment) scorePair(row, column int) int64 {
	next := a.writes[row]
	if !next.mayBecome(a.messages[column].event) {
		return impossibleSum
	}
	score := a.presentScores[row]
	for field, value := range next.fields[:min(len(next.fields), len(a.valueScores[column]))] {
		if value.Present {
			score += a.valueScores[column][field]
		}
	}
	return int64(score)
}

// scoreAbsence returns the score of the step that passes over the write of row before the message of column.
func (a *alignment) scoreAbsence(row, column int) int64 {
	if a.isOpenEnded && column == len(a.messages) {
		return 0
	}
	return int64(a.absentScores[row])
}

// scoreUnknown returns the score of the step on which the message of column has an unknown write in the gap of row.
func (a *alignment) scoreUnknown(row, column int) int64 {
	return int64(a.gapScores[row] + a.typeScores[column])
}

// getColumns returns the first and the last column of row that are weighed.
func (a *alignment) getColumns(row int) (first, last int) {
	rowCount := len(a.writes) + 1
	return max(row*len(a.messages)/rowCount-maxAlignmentShift, 0), min((row+1)*len(a.messages)/rowCount+maxAlignmentShift, len(a.messages))
}

// getSum returns a cell of a.forward or a.backward.
func (a *alignment) getSum(sums [][]int64, row, column int) int64 {
	if first, _ := a.getColumns(row); column >= first && column-first < len(sums[row]) {
		return sums[row][column-first]
	}
	return impossibleSum
}

// addLogarithms returns the logarithm of the sum of two numbers that are given as sums of logspace.Score.
func addLogarithms(a, b int64) int64 {
	larger := max(a, b, impossibleSum)
	if difference := larger - min(a, b); difference < int64(12*logspace.Bit) {
		return larger + int64(logspace.Log(1+logspace.Score(-difference).Exp()))
	}
	return larger
}

// sumAlignments sets forward and backward to the log weights of the alignments before and after each cell.
func (a *alignment) sumAlignments() {
	writeCount := len(a.writes)
	a.forward, a.backward = make([][]int64, writeCount+1), make([][]int64, writeCount+1)
	for row := range a.forward {
		first, last := a.getColumns(row)
		a.forward[row] = make([]int64, last-first+1)
		for column := first; column <= last; column++ {
			sum := int64(impossibleSum)
			if row > 0 {
				sum = a.getSum(a.forward, row-1, column) + a.scoreAbsence(row-1, column)
			} else if column == 0 {
				sum = 0
			}
			if column > first {
				sum = addLogarithms(sum, a.forward[row][column-first-1]+a.scoreUnknown(row, column-1))
			}
			if row > 0 && column > 0 {
				sum = addLogarithms(sum, a.getSum(a.forward, row-1, column-1)+a.scorePair(row-1, column-1))
			}
			a.forward[row][column-first] = sum
		}
	}
	for row := writeCount; row >= 0; row-- {
		first, last := a.getColumns(row)
		a.backward[row] = make([]int64, last-first+1)
		for column := last; column >= first; column-- {
			sum := int64(impossibleSum)
			if row < writeCount {
				sum = a.getSum(a.backward, row+1, column) + a.scoreAbsence(row, column)
			} else if column == len(a.messages) {
				sum = 0
			}
			if column < last {
				sum = addLogarithms(sum, a.backward[row][column-first+1]+a.scoreUnknown(row, column))
			}
			if row < writeCount && column < len(a.messages) {
				sum = addLogarithms(sum, a.getSum(a.backward, row+1, column+1)+a.scorePair(row, column))
			}
			a.backward[row][column-first] = sum
		}
	}
}

// alignedPair holds the indexes of a write and of a message, and the probability that the one has become the other.
type alignedPair struct {
	row, column int
	probability float64
}

// estimateWrites sets the WriteEstimate of each message, and returns the pairs with at least minWriteProbability, the most probable first.
func (a *alignment) estimateWrites() (pairs []alignedPair) {
	type moments struct{ weight, sum, squareSum float64 }
	times, total := make([]moments, len(a.messages)), a.getSum(a.backward, 0, 0)
	// addTime adds a way in which the message of column was written within gap, and returns its weight.
	addTime := func(column int, gap timeline.Range, score int64) float64 {
		weight := logspace.Score(max(score-total, int64(logspace.Impossible))).Exp()
		time, length, target := float64((gap.Start+gap.End)/2-a.span.Start), float64(gap.End-gap.Start), &times[column]
		target.weight += weight
		target.sum += float64(weight * time)
		target.squareSum += float64(weight * (float64(time*time) + float64(length*length)/12))
		return weight
	}
	for row := range a.forward {
		first, last := a.getColumns(row)
		for column := first; column <= min(last, len(a.messages)-1); column++ {
			before := a.forward[row][column-first]
			addTime(column, a.getGap(row), before+a.scoreUnknown(row, column)+a.getSum(a.backward, row, column+1))
			if row == len(a.writes) {
				continue
			}
			instant := timeline.Range{Start: a.writes[row].time, End: a.writes[row].time}
			if weight := addTime(column, instant, before+a.scorePair(row, column)+a.getSum(a.backward, row+1, column+1)); weight >= minWriteProbability {
				pairs = append(pairs, alignedPair{row, column, weight})
			}
		}
	}
	for index := range pairs {
		pairs[index].probability /= times[pairs[index].column].weight // which differs from 1 by rounding
	}
	slices.SortStableFunc(pairs, func(a, b alignedPair) int { return cmp.Compare(b.probability, a.probability) })
	interval := (a.span.End - a.span.Start) / int64(len(a.messages)+1)
	for column, time := range times {
		mean := time.sum / time.weight
		deviation := int64(math.Sqrt(max(time.squareSum/time.weight-float64(mean*mean), 0)))
		a.messages[column].WriteEstimate = lattice.WriteEstimate{Time: a.span.Start + int64(mean), Deviation: deviation + 2*interval, Interval: interval}
	}
	for _, pair := range pairs {
		a.messages[pair.column].AddWriter(a.writes[pair.row].start, pair.probability*(1-minWriteProbability))
	}
	return pairs
}

// pairMessages gives the messages their most probable writes, of which pairs holds those that keep the order.
func (a *alignment) pairMessages(pairs []alignedPair) {
	columns := slices.Repeat([]int{-1}, len(a.writes))
	addPair := func(pair alignedPair) {
		if message := &a.messages[pair.column]; columns[pair.row] < 0 && message.write == nil {
			columns[pair.row], message.write, message.probability = pair.column, a.writes[pair.row], pair.probability
		}
	}
	for _, pair := range pairs {
		addPair(pair)
	}
	// Writes at about the same time can be in reverse order.
	center := 0
	for row, next := range a.writes {
		for distance := 0; distance <= 2*maxAlignmentShift && columns[row] < 0 && a.presentScores[row] > a.absentScores[row]; distance++ {
			column := center + (distance+1)/2*(distance%2*2-1)
			if column >= 0 && column < len(a.messages) && a.messages[column].write == nil && next.mayBecome(a.messages[column].event) {
				addPair(alignedPair{row, column, minWriteProbability})
				a.messages[column].AddWriter(next.start, unknownConfidence)
			}
		}
		center = max(center, columns[row])
	}
	for row, column := range columns {
		if column >= 0 {
			a.messages[column].confidence = a.estimateConfidence(row, column)
		}
	}
}

// estimateConfidence returns the confidence of a pair. It is 1 if neither of its elements has another candidate.
func (a *alignment) estimateConfidence(row, column int) float64 {
	next, message := a.writes[row], &a.messages[column]
	hasRival := slices.ContainsFunc(a.writes[max(row-maxAlignmentShift, 0):min(row+maxAlignmentShift, len(a.writes))], func(other *write) bool {
		return other != next && other.mayBecome(message.event)
	}) || slices.ContainsFunc(a.messages[max(column-maxAlignmentShift, 0):min(column+maxAlignmentShift, len(a.messages))], func(other queuedMessage) bool {
		return other.event != message.event && next.mayBecome(other.event)
	})
	if !hasRival {
		return 1
	}
	return min(max(message.probability, lackedCallConfidence), orderedMatchConfidence)
}
