package index

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// Lookahead is the margin on either side of a finding within which packets of any host can create it, or move it to the
// other tap's time.
const Lookahead = max(minSilence, wire.MaxSkew)

// CoverageDependency is absent coverage that can create, change or remove findings at another time than its own. A result
// depends on the absent coverage in its window, on the unreadable coverage in the margins of its window, and on the coverage dependencies that affect it.
type CoverageDependency struct {
	timeline.Missing
	Subject
	Affected timeline.Range // holds the times of those findings
}

// Subject is the findings that a CoverageDependency can change.
type Subject struct {
	// Group has the cause that the findings have now. An Unanswered call can become a Timeout or be aborted, and the reverse.
	Group
	IsGeneral bool // every finding, whatever Group
}

var anySubject = Subject{Group: Group{Cause: noCause}, IsGeneral: true}

// getSubject returns the subject that includes f. That of a failure has no cause, since any coverage dependency can change it.
func (f *Finding) getSubject() Subject {
	group := f.getGroup()
	switch f.Kind {
	case Failure:
		group.Cause = noCause
	case Timeout:
		group.Kind = Unanswered
	}
	return Subject{Group: group}
}

func getInstant(time int64) timeline.Range { return timeline.Range{Start: time, End: time + 1} }

func appendCoverageDependencies(coverageDependencies []CoverageDependency, missing []timeline.Missing, subject Subject, affected timeline.Range) []CoverageDependency {
	for _, absent := range missing {
		coverageDependencies = append(coverageDependencies, CoverageDependency{absent, subject, affected})
	}
	return coverageDependencies
}

// isImplied reports whether every window that overlaps i.Affected has all of i.Range in itself or in its margins.
func (i CoverageDependency) isImplied() bool {
	return i.IsUnreadable() && i.Start >= i.Affected.End-1-Lookahead && i.End <= i.Affected.Start+1+Lookahead
}

// mergeCoverageDependencies sorts coverageDependencies, and joins those of one subject and tile whose ranges touch.
func mergeCoverageDependencies(coverageDependencies []CoverageDependency) (merged []CoverageDependency) {
	compareKeys := func(a, b *CoverageDependency) int {
		aGroup, bGroup := a.getKey(), b.getKey()
		return cmp.Or(cmp.Compare(timeline.TileAt(a.Affected.Start), timeline.TileAt(b.Affected.Start)),
			cmp.Compare(a.Host, b.Host), cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Detail, b.Detail),
			cmp.Compare(convertFlag(a.IsGeneral), convertFlag(b.IsGeneral)), slices.Compare(aGroup[:], bGroup[:]))
	}
	slices.SortFunc(coverageDependencies, func(a, b CoverageDependency) int { return cmp.Or(compareKeys(&a, &b), cmp.Compare(a.Start, b.Start)) })
	for _, next := range coverageDependencies {
		if last := len(merged) - 1; last >= 0 && compareKeys(&merged[last], &next) == 0 && next.Start <= merged[last].End {
			merged[last].Range, merged[last].Affected = merged[last].Hull(next.Range), merged[last].Affected.Hull(next.Affected)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// listCoverageDependencies returns the coverage dependencies of the entry, those of its open calls included.
func (e *Entry) listCoverageDependencies() []CoverageDependency {
	return slices.Concat(e.CoverageDependencies, e.OpenDependencies)
}

// mayMatch reports whether a finding of subject matches now, or could once a coverage dependency has changed it.
func (m *matcher) mayMatch(subject Subject) bool {
	if subject.IsGeneral {
		return slices.Contains(m.excludedKinds[:], false)
	}
	group, relaxed := subject.Group, *m
	if group.Kind == Failure {
		relaxed.causeType, relaxed.causeComponent, relaxed.causeOutcome = -1, -1, ""
		if m.isTypeHidden {
			relaxed.typeIndex = -1
		}
	}
	if group.Component < 0 {
		relaxed.responsible = -1
	}
	if matches, _ := relaxed.matchGroup(group); matches || group.Kind != Unanswered {
		return matches
	}
	for _, group.Kind = range [...]Kind{Unanswered, Timeout} {
		for _, group.Cause.Outcome = range [...]Outcome{NoTimelyReply, AbortedCall} {
			if matches, _ := relaxed.matchGroup(group); matches {
				return true
			}
		}
	}
	return false
}

// addCoverageDependencies adds to the tally those of the block's coverage dependencies that affect s.Span from outside.
func (s *scanner) addCoverageDependencies(coverageDependencies []CoverageDependency) {
	for _, dependency := range coverageDependencies {
		if dependency.Affected.Overlaps(s.Span) && dependency.Intersect(s.Span) != dependency.Range && s.matcher.mayMatch(dependency.Subject) {
			s.tally.Pending = append(s.tally.Pending, dependency.Missing)
		}
	}
}
