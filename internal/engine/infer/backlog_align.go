package infer

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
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
	// maxPresence is the most for a write before fitErrorRates.
	maxPresence = 0.998
	// evenGapShare is the share of the unknown writes that falls evenly between the known ones, instead of evenly in time.
	evenGapShare = 0.3
	// alignmentIterations and errorCountDiscount are the parameters of fitErrorRates, and minAbsenceProbability bounds its result.
	alignmentIterations   = 16
	errorCountDiscount    = 0.5
	minAbsenceProbability = 1e-6
	// minCellWeight is the least weight of a cell, relative to the greatest of its row.
	minCellWeight = 1e-100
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
	// presences holds, by write, the probability that it is in the backlog.
	presences []float64
	// unknownCounts holds, by 1 + type, the expected number of messages without a known write.
	unknownCounts []float64
	// gapShares holds, by row, the share of those that lies before its write.
	gapShares []float64
	// firstColumns holds, by row, the column at which the grids start.
	firstColumns []int
	// likelihoods holds, for each cell, that of its message given its write, relative to an unknown one.
	likelihoods [][]float64
	// isOpenEnded says that the flow has not transmitted its latest writes.
	isOpenEnded bool
	// forward and backward hold the weights of the alignments before and after each cell. Each row has its own scale.
	forward, backward [][]float64
}

// alignBacklog estimates the writes of messages, and pairs them. writes is in time order, and mayCarry says whether the flow can
// carry one to a receiver.
func alignBacklog(writes []write, messages []queuedMessage, span timeline.Range, isOpenEnded bool,
	mayCarry func(*write, deployment.ComponentIndex) bool) {
	a := &alignment{messages: messages, span: span, isOpenEnded: isOpenEnded}
	for _, message := range messages {
		a.unknownCounts = append(a.unknownCounts, make([]float64, max(int(message.event.Type)+2-len(a.unknownCounts), 0))...)
		a.unknownCounts[message.event.Type+1] += 1 + 2*minWriteProbability
	}
	candidateCounts := map[wire.TypeIndex]float64{}
	for index := range writes {
		next := &writes[index]
		receiver := slices.IndexFunc(next.receivers, func(to deployment.ComponentIndex) bool { return mayCarry(next, to) })
		if receiver < 0 || next.latestTime < messages[0].event.Time || !slices.ContainsFunc(messages, func(message queuedMessage) bool { return next.mayBecome(message.event) }) {
			continue
		}
		if next.isCandidate() {
			a.writes, a.presences, candidateCounts[next.messageType] = append(a.writes, next), append(a.presences, 0), candidateCounts[next.messageType]+1
			continue
		}
		probability := max(next.confidence, 1/float64(max(len(next.receivers), 2)))
		if receiver > 0 {
			probability = min(probability, 1-probability)
		}
		// The caps on the confidence of a step concern its run more than its existence, so the odds are squared.
		present, absent := float64(probability*probability), float64((1-probability)*(1-probability))
		if probability = min(max(present/(present+absent), minWriteProbability), maxPresence); a.isLate(next) {
			probability = min(probability, unknownConfidence)
		}
		a.writes, a.presences = append(a.writes, next), append(a.presences, probability)
		a.unknownCounts[next.messageType+1] = max(a.unknownCounts[next.messageType+1]-probability, 1)
	}
	for row, next := range a.writes {
		if next.isCandidate() {
			a.presences[row] = min(a.unknownCounts[next.messageType+1]/candidateCounts[next.messageType], unknownConfidence)
		}
	}
	for row := range len(a.writes) + 1 {
		gap := a.getGap(row)
		a.gapShares = append(a.gapShares, float64((1-evenGapShare)*float64(gap.End-gap.Start)/float64(span.End-span.Start))+evenGapShare/float64(len(a.writes)+1))
	}
	a.weighValues()
	for range alignmentIterations {
		a.sumAlignments()
		a.fitErrorRates()
	}
	a.sumAlignments()
	a.pairMessages(a.estimateWrites())
}

// isLate reports whether next is so near to the transmission of the backlog that it can have followed it instead.
func (a *alignment) isLate(next *write) bool {
	return next.time > a.messages[0].event.Time-maxWriteTimeError
}

// fitErrorRates sets presences and unknownCounts from the errors that the alignments expect. Any number of absent writes and as many
// unknown ones would fit equal messages, so each count is lowered by errorCountDiscount. Only the errors that the messages show remain.
func (a *alignment) fitErrorRates() {
	type counts struct{ total, prior, posterior float64 }
	type writeClass struct {
		rule   string
		index  int
		isLate bool
	}
	absences := map[writeClass]counts{}
	clear(a.unknownCounts)
	for step := range a.iterateSteps {
		if step.kind == unknownWrite {
			a.unknownCounts[a.messages[step.column].event.Type+1] += step.probability
		} else if step.column < len(a.messages) || !a.isOpenEnded {
			class := writeClass{a.writes[step.row].rule, a.writes[step.row].index, a.isLate(a.writes[step.row])}
			sum := absences[class]
			sum.total += step.probability
			sum.prior += float64(step.probability * (1 - a.presences[step.row]))
			if step.kind == absentWrite {
				sum.posterior += step.probability
			}
			absences[class] = sum
		}
	}
	discountCount := func(count float64) float64 { return max(count-errorCountDiscount, minWriteProbability) }
	for index, count := range a.unknownCounts {
		a.unknownCounts[index] = discountCount(count)
	}
	for row, next := range a.writes {
		if sum := absences[writeClass{next.rule, next.index, a.isLate(next)}]; sum.prior > 0 && next.isCandidate() {
			a.presences[row] = min(max(1-sum.posterior/sum.total, minAbsenceProbability), 1-minWriteProbability)
		} else if sum.prior > 0 {
			absence := float64((1 - a.presences[row]) * (discountCount(sum.posterior) / sum.prior))
			a.presences[row] = 1 - min(max(absence, minAbsenceProbability), 1-minWriteProbability)
		}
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

// weighValues sets likelihoods. A value of a write counts by how rare it is among the messages.
func (a *alignment) weighValues() {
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
	for row := range len(a.writes) + 1 {
		first, last := a.getColumns(row)
		a.firstColumns, a.likelihoods = append(a.firstColumns, first), append(a.likelihoods, make([]float64, last-first+1))
		a.forward, a.backward = append(a.forward, make([]float64, last-first+1)), append(a.backward, make([]float64, last-first+1))
		for column := first; column <= min(last, len(a.messages)-1) && row < len(a.writes); column++ {
			next, message := a.writes[row], a.messages[column].event
			if !next.mayBecome(message) {
				continue
			}
			likelihood := 1.0
			for field, value := range next.fields[:min(len(next.fields), len(message.Fields))] {
				if value.Present && message.Fields[field].Present {
					likelihood = float64(likelihood*float64(typeCounts[message.Type]+1)) / float64(valueCounts[fieldValue{message.Type, field, value.Number}])
				}
			}
			a.likelihoods[row][column-first] = likelihood
		}
	}
}

// weighPair returns the weight of the step on which the write of row becomes the message of column.
func (a *alignment) weighPair(row, column int) float64 {
	return float64(a.presences[row] * a.getCell(a.likelihoods, row, column))
}

// weighAbsence returns the weight of the step that passes over the write of row before the message of column.
func (a *alignment) weighAbsence(row, column int) float64 {
	if a.isOpenEnded && column == len(a.messages) {
		return 1
	}
	return 1 - a.presences[row]
}

// weighUnknown returns the weight of the step on which the message of column has an unknown write in the gap of row.
func (a *alignment) weighUnknown(row, column int) float64 {
	mean := float64(a.gapShares[row] * a.unknownCounts[a.messages[column].event.Type+1])
	return mean / (1 + mean) // a geometric distribution
}

// getColumns returns the first and the last column of row that are weighed.
func (a *alignment) getColumns(row int) (first, last int) {
	rowCount := len(a.writes) + 1
	return max(row*len(a.messages)/rowCount-maxAlignmentShift, 0), min((row+1)*len(a.messages)/rowCount+maxAlignmentShift, len(a.messages))
}

// getCell returns a cell of grid, or 0 outside the weighed columns.
func (a *alignment) getCell(grid [][]float64, row, column int) float64 {
	if index := column - a.firstColumns[row]; uint(index) < uint(len(grid[row])) {
		return grid[row][index]
	}
	return 0
}

// rescaleRow makes the greatest of weights 1. None vanishes, since later rows can rule out all but an improbable one.
func rescaleRow(weights []float64) {
	scale := 1 / max(slices.Max(weights), minCellWeight)
	for index, weight := range weights {
		weights[index] = max(float64(weight*scale), minCellWeight)
	}
}

// sumAlignments sets forward and backward.
func (a *alignment) sumAlignments() {
	for row, weights := range a.forward {
		for index := range weights {
			column, sum := a.firstColumns[row]+index, 0.0
			if row > 0 {
				sum = float64(a.getCell(a.forward, row-1, column)*a.weighAbsence(row-1, column)) + float64(a.getCell(a.forward, row-1, column-1)*a.weighPair(row-1, column-1))
			} else if column == 0 {
				sum = 1
			}
			if index > 0 {
				sum += float64(weights[index-1] * a.weighUnknown(row, column-1))
			}
			weights[index] = sum
		}
		rescaleRow(weights)
	}
	for row, weights := range slices.Backward(a.backward) {
		for index := len(weights) - 1; index >= 0; index-- {
			column, sum := a.firstColumns[row]+index, 0.0
			if row < len(a.writes) {
				sum = float64(a.getCell(a.backward, row+1, column)*a.weighAbsence(row, column)) + float64(a.getCell(a.backward, row+1, column+1)*a.weighPair(row, column))
			} else if column == len(a.messages) {
				sum = 1
			}
			if index < len(weights)-1 {
				sum += float64(weights[index+1] * a.weighUnknown(row, column))
			}
			weights[index] = sum
		}
		rescaleRow(weights)
	}
}

// The kinds of alignmentStep.
const (
	pairedWrite = iota
	absentWrite
	unknownWrite
)

// alignmentStep leaves the cell (row, column).
type alignmentStep struct {
	row, column, kind int
	probability       float64
}

// iterateSteps yields the steps of the alignments that are not negligible.
func (a *alignment) iterateSteps(yield func(alignmentStep) bool) {
	for row, weights := range a.forward {
		// Each alignment leaves each row once.
		total, first := 0.0, a.firstColumns[row]
		weighExits := func(index int) (paired, absent float64) {
			if column := first + index; row < len(a.writes) {
				return float64(weights[index]*a.weighPair(row, column)) * a.getCell(a.backward, row+1, column+1),
					float64(weights[index]*a.weighAbsence(row, column)) * a.getCell(a.backward, row+1, column)
			}
			return 0, 0
		}
		// visitTotal is the weight of all alignments on the scale of this row of backward.
		visitTotal := 0.0
		for index := range weights {
			paired, absent := weighExits(index)
			total += float64(paired) + float64(absent)
			entered := weights[index]
			if index > 0 {
				entered = max(entered-float64(weights[index-1]*a.weighUnknown(row, first+index-1)), 0)
			}
			visitTotal += float64(entered * a.backward[row][index])
		}
		for index := range weights {
			var probabilities [3]float64
			if total > 0 {
				paired, absent := weighExits(index)
				probabilities[pairedWrite], probabilities[absentWrite] = paired/total, absent/total
			}
			if index < len(weights)-1 {
				probabilities[unknownWrite] = min(float64(weights[index]*a.weighUnknown(row, first+index))*a.backward[row][index+1]/visitTotal, 1)
			}
			for kind, probability := range probabilities {
				if probability >= minAbsenceProbability && !yield(alignmentStep{row, first + index, kind, probability}) {
					return
				}
			}
		}
	}
}

// estimateWrites sets the WriteEstimate of each message, and returns the pairs with at least minWriteProbability, the most probable first.
func (a *alignment) estimateWrites() (pairs []alignmentStep) {
	type moments struct{ weight, sum, squareSum float64 }
	times := slices.Repeat([]moments{{weight: minAbsenceProbability}}, len(a.messages))
	for step := range a.iterateSteps {
		gap := a.getGap(step.row)
		switch step.kind {
		case absentWrite:
			continue
		case pairedWrite:
			if gap.Start = gap.End; step.probability >= minWriteProbability {
				pairs = append(pairs, step)
			}
		}
		time, length, target := float64((gap.Start+gap.End)/2-a.span.Start), float64(gap.End-gap.Start), &times[step.column]
		target.weight += step.probability
		target.sum += float64(step.probability * time)
		target.squareSum += float64(step.probability * (float64(time*time) + float64(length*length)/12))
	}
	slices.SortStableFunc(pairs, func(a, b alignmentStep) int { return cmp.Compare(b.probability, a.probability) })
	interval := (a.span.End - a.span.Start) / int64(len(a.messages)+1)
	for column, time := range times {
		mean := time.sum / time.weight
		deviation := int64(math.Sqrt(max(time.squareSum/time.weight-float64(mean*mean), 0)))
		a.messages[column].WriteEstimate = lattice.WriteEstimate{Time: a.span.Start + int64(mean), Deviation: deviation + 2*interval, Interval: interval}
	}
	for _, pair := range pairs {
		if next := a.writes[pair.row]; !next.isCandidate() {
			a.messages[pair.column].AddWriter(next.start, pair.probability*(1-minWriteProbability))
		}
	}
	return pairs
}

// pairMessages gives the messages their most probable writes, of which pairs holds those that keep the order.
func (a *alignment) pairMessages(pairs []alignmentStep) {
	columns := slices.Repeat([]int{-1}, len(a.writes))
	addPair := func(pair alignmentStep) {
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
		for distance := 0; distance <= 2*maxAlignmentShift && columns[row] < 0 && a.presences[row] > unknownConfidence && !next.isCandidate(); distance++ {
			column := center + (distance+1)/2*(distance%2*2-1)
			if column >= 0 && column < len(a.messages) && a.messages[column].write == nil && next.mayBecome(a.messages[column].event) {
				addPair(alignmentStep{row, column, pairedWrite, minWriteProbability})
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
		return other != next && !other.isCandidate() && other.mayBecome(message.event)
	}) || slices.ContainsFunc(a.messages[max(column-maxAlignmentShift, 0):min(column+maxAlignmentShift, len(a.messages))], func(other queuedMessage) bool {
		return other.event != message.event && next.mayBecome(other.event)
	})
	if !hasRival && !next.isCandidate() {
		return 1
	}
	return min(max(message.probability, lackedCallConfidence), orderedMatchConfidence)
}
