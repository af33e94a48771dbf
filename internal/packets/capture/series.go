package capture

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

const (
	// maxParallelSeries is the number of series above which files are not those of a host's interfaces, but of single flows.
	maxParallelSeries = 32
	// A series below minSteadyPackets or minSteadyLength is too sparse for its silence to show that its capture has stopped.
	minSteadyPackets = 32
	minSteadyLength  = int64(time.Second)
	// sampleCount is the number of times at which two series are compared.
	sampleCount = 8
	// foreignDivisor gives the share of a series' packets in flows of its own from which no other series replaces it.
	foreignDivisor = 20
)

// series is the consecutive files of one capturing process. A host has several if each interface has its own.
type series struct {
	files    []*fileIndex
	coverage []timeline.Range
}

// computeCoverage returns the time in which files, ordered by their starts, hold the whole traffic of their host. It adds
// the causes of the holes to details.
func computeCoverage(files []*fileIndex, details map[int64]string) ([]timeline.Range, []conditionalHoles, error) {
	allSeries := groupSeries(files)
	emptyFiles := slices.DeleteFunc(slices.Clone(files), func(file *fileIndex) bool { return len(file.chunks) > 0 || file.truncation != "" })
	var union, holes []timeline.Range
	for _, next := range allSeries {
		if err := next.addCoverage(emptyFiles, details); err != nil {
			return nil, nil, err
		}
		union = append(union, next.coverage...)
	}
	union = timeline.MergeRanges(union)
	if len(allSeries) > maxParallelSeries {
		return union, nil, nil
	}
	var allConditional []conditionalHoles
	for _, next := range allSeries {
		lacking, conditional, err := next.listLackingTime(union, allSeries)
		if err != nil {
			return nil, nil, err
		}
		detail := fmt.Sprintf("%s belongs to a second capture of this host, which lacks "+
			"this time; if its interface was only idle, join the files with mergecap", next.files[0].name)
		if conditional.detail = detail; len(conditional.ranges) > 0 {
			allConditional = append(allConditional, conditional)
		}
		for _, hole := range lacking {
			details[hole.Start] = cmp.Or(details[hole.Start], detail)
		}
		holes = append(holes, lacking...)
	}
	return timeline.SubtractRanges(union, holes), allConditional, nil
}

// groupSeries continues, with each file, the series that has ended before it and has the most similar path.
func groupSeries(files []*fileIndex) (allSeries []*series) {
	files = slices.DeleteFunc(slices.Clone(files), func(file *fileIndex) bool { return file.covered.IsEmpty() })
	slices.SortStableFunc(files, func(a, b *fileIndex) int { return cmp.Compare(a.recorded.Start, b.recorded.Start) })
	for _, file := range files {
		var best *series
		for _, candidate := range allSeries {
			last := candidate.getLast()
			if mayFollow(last, file) && (best == nil || cmp.Or(
				cmp.Compare(measureCommonPrefix(last.path, file.path), measureCommonPrefix(best.getLast().path, file.path)),
				cmp.Compare(last.recorded.End, best.getLast().recorded.End)) > 0) {
				best = candidate
			}
		}
		if best == nil {
			best = &series{}
			allSeries = append(allSeries, best)
		}
		best.files = append(best.files, file)
	}
	return allSeries
}

// mayFollow reports whether later can be the next file of the process that wrote earlier. The files of a process that reads
// several interfaces overlap by the time for which it buffers each.
func mayFollow(earlier, later *fileIndex) bool {
	overlap := earlier.recorded.End - later.recorded.Start
	shorterLength := min(earlier.recorded.End-earlier.recorded.Start, later.recorded.End-later.recorded.Start)
	return measureCounterStep(toolCounter, earlier.name, later.name) == 1 && earlier.recorded.End <= later.recorded.End+minSteadyLength ||
		earlier.recorded.End <= later.recorded.End && overlap <= max(MaxCoveredInterruption, min(minSteadyLength, shorterLength/4))
}

func measureCommonPrefix(a, b string) (length int) {
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

func (s *series) getLast() *fileIndex { return s.files[len(s.files)-1] }

// addCoverage sets the coverage of s: its files, and the intervals between them in which none can be absent.
func (s *series) addCoverage(emptyFiles []*fileIndex, details map[int64]string) error {
	for index, counterStep := range listCounterSteps(s.files) {
		earlier, later := s.files[index], s.files[index+1]
		// The last file of a ring buffer declares the start of the whole capture.
		if later.covered.Start < earlier.recorded.End-MaxCoveredInterruption {
			later.covered.Start, later.isDeclared = later.recorded.Start, false
		}
		interval := timeline.Range{Start: earlier.covered.End, End: later.covered.Start}
		if interval.IsEmpty() || earlier.truncation != "" {
			continue
		}
		isIdle := counterStep > 1 && countBetween(earlier, later, emptyFiles) == counterStep-1
		if isContiguous, err := areContiguous(earlier, later, counterStep, isIdle); err != nil {
			return err
		} else if isContiguous {
			s.coverage = append(s.coverage, interval)
		} else if earlier.path == later.path {
			details[interval.Start] = fmt.Sprintf("the capture was stopped between two sections of %s", earlier.name)
		} else {
			details[interval.Start] = fmt.Sprintf("a file is absent between %s and %s, or the capture was stopped", earlier.name, later.name)
		}
	}
	for _, file := range s.files {
		s.coverage = append(s.coverage, timeline.SubtractRanges([]timeline.Range{file.covered}, file.silences)...)
	}
	s.coverage = timeline.MergeRanges(s.coverage)
	return nil
}

// countBetween returns how many counters between those of earlier and later belong to emptyFiles, which a tool writes when
// it rotates on an idle interface.
func countBetween(earlier, later *fileIndex, emptyFiles []*fileIndex) int {
	steps := map[int]bool{}
	for _, file := range emptyFiles {
		// dumpcap restarts its counter in each run, and leaves the files of earlier runs.
		if !isRotatedBetween(earlier, file, later) {
			continue
		}
		if step := measureCounterStep(toolCounter, earlier.name, file.name); step > 0 && measureCounterStep(toolCounter, file.name, later.name) > 0 {
			steps[step] = true
		}
	}
	return len(steps)
}

// listLackingTime returns the parts of union in which s has captured nothing, and no other series has its traffic.
func (s *series) listLackingTime(union []timeline.Range, allSeries []*series) ([]timeline.Range, conditionalHoles, error) {
	packetCount, silence := 0, MaxCoveredInterruption
	for _, file := range s.files {
		silence = max(silence, silenceFactor*file.longestSilence)
		for _, c := range file.chunks {
			packetCount += c.packetCount
		}
	}
	hull := s.files[0].covered.Hull(s.getLast().covered)
	if packetCount < minSteadyPackets || hull.End-hull.Start < minSteadyLength {
		if s.getLast().truncation == "" {
			return nil, conditionalHoles{}, nil
		}
		// It is sparse only as far as it can be read, and shows too few flows for another series to replace it.
		return timeline.SubtractRanges(union, []timeline.Range{{End: hull.End}}), conditionalHoles{}, nil
	}
	lacking := slices.DeleteFunc(timeline.SubtractRanges(union, s.coverage), func(part timeline.Range) bool {
		isEdge := part.End == hull.Start || part.Start == hull.End && s.getLast().truncation == ""
		return isEdge && part.End-part.Start <= silence
	})
	conditional := conditionalHoles{ranges: lacking, ports: map[packet.Ports]bool{}}
	for _, other := range allSeries {
		if rest := timeline.SubtractRanges(conditional.ranges, other.coverage); !slices.Equal(rest, conditional.ranges) {
			hasOwnFlows, sharesTheirPorts, err := s.compareFlows(other, conditional.ports)
			if err != nil {
				return nil, conditionalHoles{}, err
			} else if !hasOwnFlows {
				lacking, conditional.ranges = timeline.SubtractRanges(lacking, other.coverage), rest
			} else if !sharesTheirPorts { // a capture of other services, which may start and end at any time
				lacking = timeline.SubtractRanges(lacking, timeline.SubtractRanges(other.coverage, []timeline.Range{hull}))
			}
		}
	}
	conditional.ranges = timeline.SubtractRanges(conditional.ranges, lacking)
	return lacking, conditional, nil
}

// compareFlows reports whether s has flows that other lacks while both capture, and whether other has flows on their ports, as
// two networks of one application do. It adds the ports of those flows to ownPorts.
func (s *series) compareFlows(other *series, ownPorts map[packet.Ports]bool) (hasOwnFlows, sharesTheirPorts bool, err error) {
	isShared := func(span timeline.Range) bool {
		first, end := findOverlapping(other.coverage, span)
		return first < end
	}
	candidates := s.listChunks(isShared)
	totalCount, foreignCount, sharedPortCount := 0, 0, 0
	for index := 0; index < len(candidates); index += 1 + len(candidates)/sampleCount {
		sample := candidates[index]
		first, _ := findOverlapping(other.coverage, sample.span)
		span := sample.span.Intersect(other.coverage[first])
		reference := other.listChunks(span.Widen(MaxCoveredInterruption).Overlaps)
		if len(reference) > boundaryChunkCount*sampleCount {
			reference = reference[:boundaryChunkCount*sampleCount]
			span.End = min(span.End, reference[len(reference)-1].span.Start)
		}
		own, ownError := countFlowPackets([]chunk{sample}, span)
		others, otherError := countFlowPackets(reference, span.Widen(MaxCoveredInterruption))
		if err := cmp.Or(ownError, otherError); err != nil {
			return false, false, err
		}
		otherPorts := map[uint16]bool{}
		for flow := range others {
			otherPorts[flow.Source.Port()], otherPorts[flow.Destination.Port()] = true, true
		}
		for flow, count := range own {
			if totalCount += count; others[flow] == 0 {
				foreignCount += count
				ownPorts[packet.Ports{Protocol: flow.Protocol, Source: flow.Source.Port(), Destination: flow.Destination.Port()}] = true
				if otherPorts[flow.Source.Port()] || otherPorts[flow.Destination.Port()] {
					sharedPortCount += count
				}
			}
		}
	}
	return foreignCount*foreignDivisor > totalCount, sharedPortCount*foreignDivisor > totalCount, nil
}

func (s *series) listChunks(accept func(timeline.Range) bool) (chunks []chunk) {
	for _, file := range s.files {
		for _, c := range file.chunks {
			if accept(c.span) {
				chunks = append(chunks, c)
			}
		}
	}
	return chunks
}

func countFlowPackets(chunks []chunk, span timeline.Range) (map[packet.Flow]int, error) {
	frames, err := new(chunkReader).readChunks(chunks, span)
	counts := map[packet.Flow]int{}
	var parser packet.Parser
	var parsed packet.Packet
	for index := range frames {
		if parser.Parse(&frames[index], &parsed) {
			counts[parsed.Flow]++
		}
	}
	return counts, err
}
