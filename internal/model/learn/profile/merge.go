package profile

import (
	"cmp"
	"maps"
	"slices"
)

// compareVersions orders the reports of one span, the final one first. An exporter can also report a span when it starts.
func compareVersions(a, b *span) int {
	getEnd := func(s *span) int64 {
		if s.end > maxTime {
			return 0
		}
		return s.end
	}
	return cmp.Or(cmp.Compare(getEnd(b), getEnd(a)), cmp.Compare(len(b.attributes), len(a.attributes)))
}

// mergeReports returns one span for each id and kind, sorted by those. A span can be reported repeatedly, or in parts of
// which only one has its kind and its times.
func mergeReports(reports []*span) (spans []*span) {
	compareIDs := func(a, b *span) int {
		return cmp.Or(cmp.Compare(a.id.trace, b.id.trace), cmp.Compare(a.id.span, b.id.span))
	}
	slices.SortStableFunc(reports, func(a, b *span) int { // the parts without a kind are last
		return cmp.Or(compareIDs(a, b), cmp.Compare(b.kind, a.kind), compareVersions(a, b))
	})
	firstOfID := 0
	for _, report := range reports {
		if len(spans) > 0 && spans[firstOfID].id != report.id {
			firstOfID = len(spans)
		}
		if index := slices.IndexFunc(spans[firstOfID:], report.isPartOf); index >= 0 {
			spans[firstOfID+index].addPart(report)
		} else {
			spans = append(spans, report)
		}
	}
	slices.SortFunc(spans, func(a, b *span) int { return cmp.Or(compareIDs(a, b), cmp.Compare(a.kind, b.kind)) })
	return spans
}

// isPartOf requires that s and whole have one id, which a client span can share with its server span.
func (s *span) isPartOf(whole *span) bool {
	service := s.process[serviceNameKey]
	return s.kind == whole.kind || s.kind == internalSpan && (service == "" || service == whole.process[serviceNameKey])
}

// addPart copies what s lacks from part.
func (s *span) addPart(part *span) {
	attributes := map[string]string{}
	maps.Copy(attributes, s.attributes)
	for key, value := range part.attributes {
		attributes[key] = cmp.Or(attributes[key], value)
	}
	s.attributes, s.name = attributes, cmp.Or(s.name, part.name)
	s.failed, s.errorText = s.failed || part.failed, cmp.Or(s.errorText, part.errorText)
	if s.parentID.span == "" {
		s.parentID = part.parentID
	}
}
