package capture

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
)

// Recording is the capture of one host, in one file or a directory of rotated files, indexed by time.
// It is safe for concurrent use.
type Recording struct {
	path      string
	spill     *spillStore
	chunks    []chunk          // in capture order
	bounds    []timeline.Range // per chunk: the least time from it on, and the greatest End up to it
	coverage  []timeline.Range
	busyTiles []timeline.Range // the covered parts of the tiles that hold a packet, merged
	drops     []Drop
	// details holds the known causes of uncovered ranges, by their starts. The first range starts at 0.
	details             map[int64]string
	truncations         []string
	hasUncoveredPackets bool // which no window holds
	conditionalHoles    []conditionalHoles
}

// OpenRecording reads the file or directory at path once, to validate and index it.
func OpenRecording(path string) (*Recording, error) {
	spill := &spillStore{memoryLimit: spillMemoryLimit}
	recording, err := openRecording([]string{path}, spill)
	if err != nil {
		spill.Close()
		return nil, err
	}
	recording.spill = spill
	return recording, nil
}

func openRecording(paths []string, spill *spillStore) (*Recording, error) {
	files, err := indexFiles(paths, spill)
	if err != nil {
		return nil, err
	}
	r := &Recording{path: paths[0], details: map[int64]string{}}
	for _, file := range files {
		if file.truncation != "" {
			r.truncations = append(r.truncations, file.truncation)
			r.details[file.covered.End] = file.truncation
		}
		if !file.covered.IsEmpty() {
			r.chunks = append(r.chunks, file.chunks...)
			r.busyTiles = append(r.busyTiles, file.busyTiles...)
			r.drops = append(r.drops, file.drops...)
		}
	}
	coverage, conditional, err := computeCoverage(files, r.details)
	if err != nil {
		return nil, r.describeRereadError(err)
	}
	r.bounds, r.conditionalHoles = computeBounds(r.chunks), conditional
	r.setCoverage(coverage)
	return r, nil
}

// setCoverage requires coverage to lie within any earlier one.
func (r *Recording) setCoverage(coverage []timeline.Range) {
	r.coverage = coverage
	r.hasUncoveredPackets = slices.ContainsFunc(r.chunks, func(c chunk) bool {
		first, end := findOverlapping(r.coverage, c.span)
		return first == end || r.coverage[first].Intersect(c.span) != c.span
	})
	r.busyTiles = timeline.SubtractRanges(r.busyTiles, timeline.SubtractRanges(r.busyTiles, r.coverage))
}

// indexFiles returns the indexes of the files at or below roots, ordered by their starts.
func indexFiles(roots []string, spill *spillStore) ([]*fileIndex, error) {
	paths, unreadable, err := listAllFiles(roots)
	if err != nil {
		return nil, err
	}
	sections, fileErrors := make([][]*fileIndex, len(paths)), make([]error, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, filePath := range paths {
		group.Go(func() error {
			sections[index], fileErrors[index] = indexFile(filePath, spill)
			return fileErrors[index]
		})
	}
	if group.Wait() != nil {
		return nil, cmp.Or(fileErrors...) // the first in file order, whatever the scheduling
	}
	for index, parts := range sections {
		if len(parts) == 1 && parts[0].covered.IsEmpty() && parts[0].truncation != "" {
			unreadable = append(unreadable, paths[index])
		}
	}
	files := slices.Concat(sections...)
	slices.SortStableFunc(files, func(a, b *fileIndex) int { return cmp.Compare(a.covered.Start, b.covered.Start) })
	return files, checkUnreadableFiles(unreadable, files)
}

// computeBounds makes chunks searchable by bisection although their times need not be ordered.
func computeBounds(chunks []chunk) []timeline.Range {
	bounds := make([]timeline.Range, len(chunks))
	for index, c := range chunks {
		bounds[index] = c.span
		bounds[index].End = max(c.span.End, bounds[max(index-1, 0)].End)
	}
	for index := len(bounds) - 2; index >= 0; index-- {
		bounds[index].Start = min(bounds[index].Start, bounds[index+1].Start)
	}
	return bounds
}

// findOverlapping returns the indexes [first, end) of the ranges that overlap span. Both the starts
// and the ends of ranges must ascend.
func findOverlapping(ranges []timeline.Range, span timeline.Range) (first, end int) {
	first = sort.Search(len(ranges), func(index int) bool { return ranges[index].End > span.Start })
	end = sort.Search(len(ranges), func(index int) bool { return ranges[index].Start >= span.End })
	return first, max(first, end)
}

// Coverage returns the captured ranges, sorted and disjoint. The caller must not modify them.
func (r *Recording) Coverage() []timeline.Range { return r.coverage }

// getExtent returns the hull of the coverage.
func (r *Recording) getExtent() timeline.Range {
	if len(r.coverage) == 0 {
		return timeline.Range{}
	}
	return r.coverage[0].Hull(r.coverage[len(r.coverage)-1])
}

func (r *Recording) isCovered(time int64) bool {
	first, end := findOverlapping(r.coverage, timeline.Range{Start: time, End: time + 1})
	return first < end
}

// UncoverSilence removes from the coverage the interval between two packets that contains all of span, and returns it. It must
// precede any concurrent use.
func (r *Recording) UncoverSilence(span timeline.Range) (silence timeline.Range) {
	if first, end := findOverlapping(r.busyTiles, span); first == end && first > 0 && first < len(r.busyTiles) && r.isCovered(span.Start) {
		silence = timeline.Range{Start: r.busyTiles[first-1].End, End: r.busyTiles[first].Start}
		r.coverage = timeline.SubtractRanges(r.coverage, []timeline.Range{silence})
	}
	return silence
}

// PacketCount returns the number of packets in all files.
func (r *Recording) PacketCount() int {
	count := 0
	for _, c := range r.chunks {
		count += c.packetCount
	}
	return count
}

// WriteContent writes the coverage and the decompressed records to digest, to identify the recording.
func (r *Recording) WriteContent(digest io.Writer) error {
	buffer := make([]byte, 2*chunkSize)
	for _, c := range r.chunks {
		if _, err := io.CopyBuffer(digest, io.NewSectionReader(c.storage, c.offset, int64(c.size)), buffer); err != nil {
			return r.describeRereadError(err)
		}
	}
	return binary.Write(digest, binary.LittleEndian, r.coverage)
}

// WriteMetadata writes to digest what decides the meaning of the records besides the input of WriteContent: the headers of
// pcap files, and the drop counts.
func (r *Recording) WriteMetadata(digest io.Writer) error {
	var headers [][2]int64
	for _, c := range r.chunks {
		if format, isPcap := c.format.(*pcapFormat); isPcap {
			headers = append(headers, [2]int64{int64(format.linkType), format.nanosecondsPerTick})
		}
	}
	if err := binary.Write(digest, binary.LittleEndian, slices.Compact(headers)); err != nil {
		return err
	}
	for _, drop := range r.drops {
		if err := binary.Write(digest, binary.LittleEndian, [3]int64{drop.Start, drop.End, int64(drop.Count)}); err != nil {
			return err
		}
	}
	return nil
}

// ReadWindow implements Source. host only labels the missing ranges.
func (r *Recording) ReadWindow(ctx context.Context, host string, span timeline.Range) (Window, error) {
	if err := ctx.Err(); err != nil || span.IsEmpty() {
		return Window{}, err
	}
	return Window{Frames: recordedFrames{r, span}, Drops: r.findDrops(span), Missing: r.listUncovered(host, span)}, nil
}

func (r *Recording) listUncovered(host string, span timeline.Range) (missing []timeline.Missing) {
	first, end := findOverlapping(r.coverage, span)
	for _, uncovered := range timeline.SubtractRanges([]timeline.Range{span}, r.coverage[first:end]) {
		missing = append(missing, timeline.Missing{
			Host:   host,
			Range:  uncovered,
			Reason: timeline.NotCaptured,
			Detail: r.explainAbsence(uncovered),
		})
	}
	return timeline.MarkHoles(missing, r.getExtent())
}

// explainAbsence returns the known cause of uncovered, or "".
func (r *Recording) explainAbsence(uncovered timeline.Range) string {
	var coverageEnd int64
	if next, _ := findOverlapping(r.coverage, uncovered); next > 0 {
		coverageEnd = r.coverage[next-1].End
	}
	return r.details[coverageEnd]
}

// HasUncoveredPackets reports whether some packets may lie outside the coverage, so that no window holds them.
func (r *Recording) HasUncoveredPackets() bool { return r.hasUncoveredPackets }

// ListTruncations describes each file whose content ends early.
func (r *Recording) ListTruncations() []string { return r.truncations }

// findDrops reports drops per busy tile, as the segments of an imported recording do. A statistics
// block does not say when its packets were dropped, so each tile gets the block's whole count.
func (r *Recording) findDrops(span timeline.Range) []Drop {
	if len(r.drops) == 0 {
		return nil
	}
	var drops []Drop
	for piece := range r.SplitBusyRanges(span) {
		total := Drop{Range: piece}
		for _, drop := range r.drops {
			if drop.Overlaps(piece) {
				total.Count += drop.Count
			}
		}
		if total.Count > 0 {
			drops = append(drops, total)
		}
	}
	return drops
}

// SplitBusyRanges yields, in order and unclipped, the covered parts of the tiles that hold a packet,
// if they overlap span.
func (r *Recording) SplitBusyRanges(span timeline.Range) iter.Seq[timeline.Range] {
	return func(yield func(timeline.Range) bool) {
		first, end := findOverlapping(r.busyTiles, span)
		for _, busy := range r.busyTiles[first:end] {
			overlap := busy.Intersect(span)
			for tile := timeline.TileAt(overlap.Start); tile.Range().Start < overlap.End; tile++ {
				if !yield(tile.Range().Intersect(busy)) {
					return
				}
			}
		}
	}
}

func (r *Recording) describeRereadError(err error) error {
	return fmt.Errorf("%s: capture changed or became unreadable after it was indexed: %w", r.path, err)
}

// Close releases the temporary file. It has no effect on a Recording that belongs to a Directory.
func (r *Recording) Close() error {
	if r.spill == nil {
		return nil
	}
	return r.spill.Close()
}
