package profile

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// A truncated start says little about a delay below coarseResolution. But durations are exact, and so is the time that a span spends
// outside its children. The truncation does not bias the mean of a delay, so the means over a handler's activations divide that time.

// layout is a span with the spans of its messages on the same clock.
type layout struct {
	parent   *span
	children []*span // by start
	// gaps holds the reported time before each child and after the last. The truncation can make one negative.
	gaps     []int64
	meanGaps []float64 // of the layouts with the same names; positive
	idleTime int64     // the sum of gaps, which is exact
	// isSequence: the truncation explains every overlap.
	isSequence bool
}

// getStartError returns the greatest difference between the true start of s and its expected start.
func (s *span) getStartError() int64 {
	if s.hasCoarseStart {
		return coarseResolution / 2
	}
	return 0
}

// getExpectedStart returns the middle of the times at which s can have started.
func (s *span) getExpectedStart() int64 { return s.reportedStart + s.getStartError() }

// listLayouts returns the layouts of the trees of roots, ancestors first.
func listLayouts(roots []*span) (layouts []*layout) {
	for pending := slices.Clone(roots); len(pending) > 0; pending = pending[1:] {
		parent := pending[0]
		children := parent.listMessageSpans()
		pending = append(pending, children...)
		children = slices.DeleteFunc(children, func(child *span) bool { return child.getClockName() != parent.getClockName() })
		if len(children) == 0 {
			continue
		}
		slices.SortStableFunc(children, compareStarts)
		current, previous, busyUntil := &layout{parent: parent, children: children, isSequence: true}, parent, parent.getExpectedStart()
		addGap := func(next *span, until int64) {
			gap := until - busyUntil
			current.gaps, current.idleTime = append(current.gaps, gap), current.idleTime+gap
			current.isSequence = current.isSequence && (gap >= 0 || -gap < previous.getStartError()+next.getStartError())
		}
		for _, child := range children {
			addGap(child, child.getExpectedStart())
			previous, busyUntil = child, child.getExpectedStart()+child.getDuration()
		}
		addGap(parent, parent.getExpectedStart()+parent.getDuration())
		current.isSequence = current.isSequence && current.idleTime >= 0
		layouts = append(layouts, current)
	}
	return layouts
}

// estimateGaps sets the meanGaps of layouts.
func estimateGaps(layouts []*layout) {
	type shape struct {
		service, names string
		childCount     int
		isSequence     bool
	}
	groups := map[shape][]*layout{}
	for _, current := range layouts {
		names := []string{current.parent.name}
		for _, child := range current.children {
			names = append(names, child.name)
		}
		slices.Sort(names[1:]) // their order within a millisecond is unknown
		key := shape{current.parent.process[serviceNameKey], strings.Join(names, "\n"), len(current.children), current.isSequence}
		groups[key] = append(groups[key], current)
	}
	for key, group := range groups {
		// A few pauses would dominate the means. Selecting by idleTime is independent of the truncation.
		slices.SortStableFunc(group, func(a, b *layout) int { return cmp.Compare(a.idleTime, b.idleTime) })
		typical, means := group[:len(group)-len(group)/10], make([]float64, key.childCount+1)
		standardError := float64(coarseResolution) / math.Sqrt(6*float64(len(typical))) // of the difference of two uniform errors
		for index := range means {
			for _, current := range typical {
				means[index] += float64(current.gaps[index]) / float64(len(typical))
			}
			means[index] = max(means[index], standardError)
		}
		for _, current := range group {
			current.meanGaps = means
		}
	}
}

// moveChildren sets the starts of the children relative to that of the parent. It reports whether that removed an overlap.
func (l *layout) moveChildren() (hasOrdered bool) {
	if !l.isSequence {
		return l.moveOverlappingChildren()
	}
	var remainingMean float64
	for _, mean := range l.meanGaps {
		remainingMean += mean
	}
	busyUntil, remainingTime := l.parent.start, l.idleTime
	for index, child := range l.children {
		estimate := busyUntil + int64(float64(remainingTime)*l.meanGaps[index]/remainingMean)
		start := max(min(l.limitStart(child, estimate), busyUntil+remainingTime-1), busyUntil+1)
		remainingTime, remainingMean = remainingTime-(start-busyUntil), remainingMean-l.meanGaps[index]
		child.start, child.end = start, start+child.getDuration()
		busyUntil, hasOrdered = child.end, hasOrdered || child.hasCoarseStart && index > 0 && l.gaps[index] <= 0
	}
	return hasOrdered
}

// moveOverlappingChildren estimates only the first gap. It shrinks the reported one towards its mean, the more so the less that is
// compared with coarseResolution.
func (l *layout) moveOverlappingChildren() (hasOrdered bool) {
	mean := l.meanGaps[0]
	firstGap := max(int64(mean+(float64(l.gaps[0])-mean)*mean/(mean+float64(coarseResolution))), 1)
	for _, child := range l.children {
		offset := child.getExpectedStart() - l.parent.getExpectedStart()
		if offset == l.gaps[0] {
			offset = firstGap
		}
		start := l.limitStart(child, l.parent.start+offset)
		child.start, child.end = start, start+child.getDuration()
	}
	isVisited := map[*span]bool{}
	for _, child := range l.children {
		if enclosing := child.parent; enclosing.hasCoarseStart && !isVisited[enclosing] { // l.parent or an internal span
			isVisited[enclosing], hasOrdered = true, enclosing.orderCalls() || hasOrdered
		}
	}
	return hasOrdered
}

// limitStart returns the start nearest to estimate that agrees with the reported starts of child and the parent.
func (l *layout) limitStart(child *span, estimate int64) int64 {
	expected := l.parent.start + child.getExpectedStart() - l.parent.getExpectedStart()
	tolerance := child.getStartError() + l.parent.getStartError()
	return min(max(estimate, expected-tolerance), expected+tolerance)
}
