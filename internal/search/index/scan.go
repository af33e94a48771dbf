package index

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/varint"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Scan describes what to count and list.
type Scan struct {
	Filter
	Span timeline.Range
	// BucketLength is the length of a histogram bucket. Buckets start at its multiples.
	BucketLength int64
	// After and Limit select the findings to list. They do not affect counts.
	After Position
	Limit int
	// SkipsFirstInterval omits from Tally.Traffic an interval that starts before Span, since another scan counts it.
	SkipsFirstInterval bool
	// ListsSymptoms asks for Tally.Symptoms, Work and UsualWork, to which Filter does not apply.
	ListsSymptoms bool
	// SlowerThan, if not 0, asks for Tally.SlowHosts.
	SlowerThan int64
}

// BucketAt returns the index of the histogram bucket that contains t.
func (s *Scan) BucketAt(t int64) int { return int(t/s.BucketLength - s.Span.Start/s.BucketLength) }

// KindAndType is the first two members of a Group.
type KindAndType struct {
	Kind Kind
	Type wire.TypeIndex
}

// Tally is the result of scanning some blocks.
type Tally struct {
	Buckets [][len(KindNames)]int64
	// Types, Components and Causes count the findings by the members of their Group.
	Types        map[KindAndType]int64
	Components   []int64               // by component
	Causes       map[Cause]*CauseCount // without noCause
	Traffic      []Traffic             // by host, of the intervals of SymptomLength that overlap Scan.Span
	Findings     []Finding             // the first Scan.Limit after Scan.After, sorted
	Symptoms     []Symptom             // in no order
	Work         []BlockWork           // in no order
	UsualWork    []Work                // by component, of the blocks in which it has no symptom
	SlowHosts    []HostBlock           // those with a latency above Scan.SlowerThan, in no order
	AbsentBlocks []Block               // could not be read, or were not accepted
	// Pending is the absent coverage of each CoverageDependency that affects Scan.Span and does not lie within it.
	Pending []timeline.Missing
}

// Add merges other into t, and keeps the first limit findings.
func (t *Tally) Add(other *Tally, limit int) {
	for index, counts := range other.Buckets {
		for kind, count := range counts {
			t.Buckets[index][kind] += count
		}
	}
	for key, count := range other.Types {
		t.Types[key] += count
	}
	for component, count := range other.Components {
		t.Components[component] += count
	}
	for cause, count := range other.Causes {
		t.addCause(cause, *count)
	}
	for host, traffic := range other.Traffic {
		t.Traffic[host].Add(traffic)
	}
	t.Findings = append(t.Findings, other.Findings...)
	slices.SortFunc(t.Findings, func(a, b Finding) int { return a.Position().Compare(b.Position()) })
	t.Findings = t.Findings[:min(limit, len(t.Findings))]
	t.Pending = timeline.NormalizeMissing(append(t.Pending, other.Pending...))
	t.Symptoms = append(t.Symptoms, other.Symptoms...)
	t.Work = append(t.Work, other.Work...)
	t.addUsualWork(other.UsualWork)
	t.SlowHosts = append(t.SlowHosts, other.SlowHosts...)
	t.AbsentBlocks = append(t.AbsentBlocks, other.AbsentBlocks...)
}

func (t *Tally) addUsualWork(usual []Work) {
	if len(t.UsualWork) < len(usual) {
		t.UsualWork = make([]Work, len(usual))
	}
	for component, work := range usual {
		t.UsualWork[component].Add(work)
	}
}

func (t *Tally) addCause(cause Cause, count CauseCount) {
	if known := t.Causes[cause]; known != nil {
		known.Add(count)
	} else if cause.Outcome != NoCause {
		t.Causes[cause] = new(count)
	}
}

// addGroup counts some findings of group.
func (t *Tally) addGroup(group Group, count CauseCount) {
	t.Types[KindAndType{group.Kind, group.Type}] += count.Count
	if group.Component >= 0 {
		t.Components[group.Component] += count.Count
	}
	t.addCause(group.Cause, count)
}

// NewTally returns the tally of no block.
func (s *Store) NewTally(scan *Scan) *Tally {
	return &Tally{
		Buckets:    make([][len(KindNames)]int64, scan.BucketAt(scan.Span.End-1)+1),
		Types:      map[KindAndType]int64{},
		Components: make([]int64, len(s.Model.Deployment.Components)),
		Causes:     map[Cause]*CauseCount{},
		Traffic:    make([]Traffic, len(s.Model.Deployment.Hosts)),
	}
}

// ScanBlocks scans blocks in parallel.
func (s *Store) ScanBlocks(ctx context.Context, scan *Scan, blocks []Block) (*Tally, error) {
	return s.ScanAcceptedBlocks(ctx, scan, blocks, func(Block, Dependencies) bool { return true })
}

// ScanAcceptedBlocks is ScanBlocks for the blocks that satisfy accept, which it calls concurrently. A build can replace a
// file at any time, so only the dependencies that accept receives belong to the findings in the tally.
func (s *Store) ScanAcceptedBlocks(ctx context.Context, scan *Scan, blocks []Block, accept func(Block, Dependencies) bool) (*Tally, error) {
	matcher, err := newMatcher(s.Model, scan.Filter)
	if err != nil {
		return nil, err
	}
	limits := s.getDimensions()
	tallies := make([]*Tally, min(len(blocks), runtime.GOMAXPROCS(0)))
	var nextIndex atomic.Int64
	var group panics.WaitGroup
	for worker := range tallies {
		group.Go(func() {
			tallies[worker] = s.NewTally(scan)
			current := &scanner{Scan: scan, accept: accept, matcher: matcher, tally: tallies[worker], limits: limits}
			for index := nextIndex.Add(1) - 1; index < int64(len(blocks)) && ctx.Err() == nil; index = nextIndex.Add(1) - 1 {
				current.block = blocks[index]
				if readSections(s.getBlockPath(current.block), current.scanFile) != nil {
					current.tally.AbsentBlocks = append(current.tally.AbsentBlocks, current.block)
				}
			}
		})
	}
	group.Wait()
	tally := s.NewTally(scan)
	for _, partial := range tallies {
		tally.Add(partial, scan.Limit)
	}
	return tally, ctx.Err()
}

// dimensions bounds the indexes in a file.
type dimensions struct{ hostCount, componentCount, typeCount int }

func (r *Rules) getDimensions() dimensions {
	return dimensions{len(r.Model.Deployment.Hosts), len(r.Model.Deployment.Components), len(r.Model.Types)}
}

// groupRows locates the rows of one group in the row section.
type groupRows struct {
	Group
	rowCount, start, end int64
	firstTime, lastTime  int64
	// countsWhole: every row matches and lies in one bucket, and the tally has an earlier example of the cause. Only
	// listing then needs the rows.
	countsWhole bool
}

// scanner scans one block at a time, and reuses its buffers.
type scanner struct {
	*Scan
	accept  func(Block, Dependencies) bool
	matcher *matcher
	limits  dimensions
	tally   *Tally

	block   Block
	section []byte
	traffic []Traffic
	groups  []groupRows
	finding Finding
}

// scanFile changes the tally only after every section that it needs has passed its checksum.
func (s *scanner) scanFile(file *sectionReader) (err error) {
	if s.section, err = file.readSection(s.section); err != nil {
		return err
	}
	coverageDependencies, err := s.decodeCoverageDependencies()
	if err != nil {
		return err
	}
	if s.section, err = file.readSection(s.section); err != nil {
		return err
	}
	if err := s.decodeSummary(); err != nil {
		return err
	}
	span := s.block.Range()
	var symptoms []Symptom
	if s.section, err = file.readSection(s.section); err == nil && s.ListsSymptoms {
		symptoms, err = decodeSymptoms(s.section, span.Start, s.Span, &s.limits)
	}
	if err != nil {
		return err
	}
	var work BlockWork
	var usual []Work
	if s.section, err = file.readSection(s.section); err == nil && s.ListsSymptoms {
		work, usual, err = decodeWork(s.section, s.block, s.Span, &s.limits)
	}
	if err != nil {
		return err
	}
	isListed := span.End > s.After.Time && s.acceptsPosition(Position{Time: span.Start})
	if s.Span.Intersect(span) != span || slices.ContainsFunc(s.groups, func(group groupRows) bool { return isListed || !group.countsWhole }) {
		if s.section, err = file.readSection(s.section); err != nil {
			return err
		}
		if err := s.clipTraffic(file); err != nil {
			return err
		}
	}
	s.addCoverageDependencies(coverageDependencies)
	if s.ListsSymptoms {
		s.tally.Symptoms, s.tally.Work = append(s.tally.Symptoms, symptoms...), append(s.tally.Work, work)
		s.tally.addUsualWork(usual)
	}
	for host, traffic := range s.traffic {
		s.tally.Traffic[host].Add(traffic)
		if s.SlowerThan > 0 && traffic.LongestLatency > s.SlowerThan {
			s.tally.SlowHosts = append(s.tally.SlowHosts, HostBlock{deployment.HostIndex(host), s.block})
		}
	}
	for _, group := range s.groups {
		if group.countsWhole && !isListed {
			s.tally.Buckets[s.BucketAt(span.Start)][group.Kind] += group.rowCount
			s.tally.addGroup(group.Group, CauseCount{group.rowCount, group.lastTime, stitch.Locator{Time: group.firstTime}})
		} else if err := s.scanRows(group); err != nil {
			return err
		}
	}
	return nil
}

// clipTraffic reads the section of the intervals, and reduces s.traffic to those of s.Span. The rest of the block can lie beyond the margins
// in which a result names absent coverage.
func (s *scanner) clipTraffic(file *sectionReader) error {
	section, err := file.readSection(nil)
	d, span := decoder{varint.NewReader(section)}, s.block.Range()
	if err != nil || s.Span.Intersect(span) == span {
		return err
	}
	for host := 0; host < len(s.traffic) && d.Len() > 0; host++ {
		s.traffic[host] = Traffic{LongestLatency: s.traffic[host].LongestLatency}
		for start := span.Start; start < span.End; start += SymptomLength {
			traffic := d.readTraffic(span.Start)
			if s.Span.Overlaps(timeline.Range{Start: start, End: start + SymptomLength}) && (start >= s.Span.Start || !s.SkipsFirstInterval) {
				s.traffic[host].Add(traffic)
			}
		}
	}
	return d.getError()
}

var errNotAccepted = errors.New("the dependencies of the block were not accepted")

// decodeCoverageDependencies passes the dependencies in s.section to s.accept. It returns the coverage dependencies that follow them, unless all
// absent coverage lies within s.Span.
func (s *scanner) decodeCoverageDependencies() (coverageDependencies []CoverageDependency, err error) {
	d := decoder{varint.NewReader(s.section)}
	start := s.block.Range().Start
	dependencies := d.readDependencies(start)
	if slices.ContainsFunc(dependencies.Missing, func(missing timeline.Missing) bool { return missing.Intersect(s.Span) != missing.Range }) {
		coverageDependencies = d.readCoverageDependencies(start, &s.limits)
	}
	if err := d.getError(); err != nil {
		return nil, err
	} else if !s.accept(s.block, dependencies) {
		return nil, errNotAccepted
	}
	return coverageDependencies, nil
}

// decodeSummary fills in s.traffic, and s.groups with the groups that may hold a match.
func (s *scanner) decodeSummary() error {
	d := decoder{varint.NewReader(s.section)}
	span := s.block.Range()
	s.traffic = s.traffic[:0]
	s.groups = s.groups[:0]
	for range d.readIndex(s.limits.hostCount + 1) {
		s.traffic = append(s.traffic, d.readTraffic(span.Start))
	}
	inOneBucket := s.Span.Intersect(span) == span && s.BucketAt(span.Start) == s.BucketAt(span.End-1)
	for offset := int64(0); d.Len() > 0; {
		group := groupRows{start: offset, Group: d.readGroup(&s.limits)}
		group.rowCount = d.ReadSigned()
		offset += d.ReadSigned()
		group.end = offset
		group.firstTime = span.Start + d.ReadSigned()
		group.lastTime = span.Start + d.ReadSigned()
		if matchesSome, matchesAll := s.matcher.matchGroup(group.Group); matchesSome {
			group.countsWhole = matchesAll && inOneBucket && s.hasEarlierExample(group)
			s.groups = append(s.groups, group)
		}
	}
	return d.getError()
}

func (s *scanner) hasEarlierExample(group groupRows) bool {
	known := s.tally.Causes[group.Cause]
	return group.Cause.Outcome == NoCause || known != nil && known.First.Time < group.firstTime
}

// visitRows reads each row of group into s.finding, and calls visit if it lies in s.Span.
func (s *scanner) visitRows(group groupRows, visit func()) error {
	if group.start < 0 || group.end < group.start || group.end > int64(len(s.section)) {
		return fmt.Errorf("%w: rows [%d, %d) exceed their section of %d bytes", errCorrupt, group.start, group.end, len(s.section))
	}
	d := decoder{varint.NewReader(s.section[group.start:group.end])}
	start := s.block.Range().Start
	for d.Len() > 0 {
		d.readRow(&s.finding, group.Group, start, &s.limits)
		if !d.HasFailed() && s.Span.Contains(s.finding.Time) {
			visit()
		}
	}
	return d.getError()
}

func (s *scanner) scanRows(group groupRows) error {
	var matches CauseCount
	err := s.visitRows(group, func() {
		if s.matcher.matchFinding(&s.finding) {
			matches.Add(CauseCount{1, s.finding.Time, s.finding.GetLocator()})
			s.tally.Buckets[s.BucketAt(s.finding.Time)][group.Kind]++
			s.listFinding()
		}
	})
	if matches.Count > 0 {
		s.tally.addGroup(group.Group, matches)
	}
	return err
}

// acceptsPosition reports whether the page has capacity, or ends at or after position.
func (s *scanner) acceptsPosition(position Position) bool {
	findings := s.tally.Findings
	return len(findings) < s.Limit || s.Limit > 0 && position.Compare(findings[s.Limit-1].Position()) <= 0
}

func (s *scanner) listFinding() {
	position := s.finding.Position()
	if position.Compare(s.After) <= 0 || !s.acceptsPosition(position) {
		return
	}
	finding := s.finding
	finding.Fields, finding.CallFields = slices.Clone(finding.Fields), slices.Clone(finding.CallFields)
	index, _ := slices.BinarySearchFunc(s.tally.Findings, position, func(other Finding, target Position) int {
		return other.Position().Compare(target)
	})
	findings := slices.Insert(s.tally.Findings, index, finding)
	s.tally.Findings = findings[:min(s.Limit, len(findings))]
}
