package profile

import (
	"cmp"
	"slices"
	"strings"
)

// maxTime bounds times so that their sums and differences cannot overflow.
const maxTime = 1 << 62

type spanKind uint8

const (
	internalSpan spanKind = iota
	clientSpan
	serverSpan
	producerSpan
	consumerSpan
)

func parseSpanKind(name string) spanKind {
	return spanKind(max(slices.Index([]string{"internal", "client", "server", "producer", "consumer"}, strings.ToLower(name)), 0))
}

// spanID identifies a span. Exporters differ in letter case and leading zeros, so it has neither.
type spanID struct{ trace, span string }

func newSpanID(traceID, id string) spanID {
	return spanID{strings.TrimLeft(strings.ToLower(traceID), "0"), strings.TrimLeft(strings.ToLower(id), "0")}
}

// span is what all span formats have in common. Times are Unix nanoseconds on the clock of its process.
type span struct {
	id, parentID        spanID // parentID.span is empty for a root
	links               []spanID
	name, scope, path   string
	kind                spanKind
	start, end          int64
	reportedStart       int64 // start before refineStarts
	hasCoarseStart      bool  // its SDK truncates starts to coarseResolution
	failed              bool
	isExpired           bool   // its error names a closed connection, but its duration shows a timeout
	isSampled           bool   // a sampler has dropped other traces of its kind
	errorText           string // the status description and the exceptions
	process, attributes map[string]string

	parent   *span
	children []*span
	// linkedSenders are the other senders of the messages that a consumer span handles as a batch.
	linkedSenders []*span
	// senderShift converts the times of a server span without a client span to the clock of its caller.
	senderShift int64
}

func (s *span) isSender() bool   { return s.kind == clientSpan || s.kind == producerSpan }
func (s *span) isReceiver() bool { return s.kind == serverSpan || s.kind == consumerSpan }

func (s *span) getDuration() int64 { return s.end - s.start }

// findAttribute returns the value of the first of keys that the span has.
func (s *span) findAttribute(keys ...string) string {
	for _, key := range keys {
		if value := s.attributes[key]; value != "" {
			return value
		}
	}
	return ""
}

func (s *span) isInSameProcess(other *span) bool {
	return s.process[serviceNameKey] == other.process[serviceNameKey] && findInstance(s.process) == findInstance(other.process)
}

// listMessageSpans returns the children of s, with each internal span of its component replaced by that span's own.
func (s *span) listMessageSpans() (spans []*span) {
	for pending := slices.Clone(s.children); len(pending) > 0; pending = pending[1:] {
		if child := pending[0]; child.kind == internalSpan && child.isInSameProcess(s) && child.findAttribute(componentKey, classKey) == "" {
			pending = append(pending, child.children...)
		} else {
			spans = append(spans, child)
		}
	}
	return spans
}

// convertMicroseconds returns nanoseconds. It saturates outside (0, maxTime] instead of overflowing.
func convertMicroseconds(microseconds int64) int64 {
	return min(max(microseconds, 0), maxTime/1000+1) * 1000
}

// linkSpans merges repeated spans, builds the trees and returns their roots, all in an order that does not
// depend on the files.
func linkSpans(spans []*span, warnings *warningSet) (roots []*span) {
	spans = slices.DeleteFunc(mergeReports(spans), func(s *span) bool {
		isInvalid := s.start <= 0 || s.start > maxTime
		if isInvalid {
			warnings.addName("spans that are ignored because they have no valid start time", s.formatLocation())
		}
		return isInvalid
	})
	byID := make(map[spanID]*span, len(spans))
	receivers := map[string][]*span{} // by trace
	for _, s := range spans {
		// With Zipkin propagation, a server span has the id of its client span.
		s.parent, byID[s.id] = byID[s.id], s
		if s.isReceiver() {
			receivers[s.id.trace] = append(receivers[s.id.trace], s)
		}
	}
	for _, s := range spans {
		if s.parentID == s.id {
			s.parentID = spanID{}
		}
		s.parent = cmp.Or(s.parent, byID[s.parentID])
		s.followLinks(byID)
		if s.isOrphan() && !s.isReceiver() {
			warnings.addName("spans whose parent the profile lacks", s.formatLocation())
			s.parent = findEnclosingSpan(s, receivers[s.id.trace])
		}
		if s.parent != nil {
			s.parent.children = append(s.parent.children, s)
		} else {
			roots = append(roots, s)
		}
	}
	for _, s := range spans {
		if s.end < s.start || s.end > maxTime {
			warnings.addName("spans that end before they start, and are taken to end with their children", s.formatLocation())
			s.estimateEnd()
		}
	}
	warnOfCycles(spans, roots, warnings)
	refineStarts(spans, roots, warnings)
	estimateSenderShifts(spans, warnings)
	samples := collectOffsetSamples(spans)
	for _, s := range spans {
		s.splitAttempts(samples, warnings)
	}
	return roots
}

// warnOfCycles names the spans that are under none of roots.
func warnOfCycles(spans, roots []*span, warnings *warningSet) {
	isReached := make(map[*span]bool, len(spans))
	for pending := slices.Clone(roots); len(pending) > 0; pending = append(pending[1:], pending[0].children...) {
		isReached[pending[0]] = true
	}
	for _, s := range spans {
		if !isReached[s] {
			warnings.addName("spans that are ignored because their ancestors form a cycle", s.formatLocation())
		}
	}
}

func (s *span) formatLocation() string { return s.path + ": " + s.id.span }

func (s *span) isOrphan() bool { return s.parent == nil && s.parentID.span != "" }

// followLinks makes the latest sender that a receiver links to its parent, unless its parent is a sender.
func (s *span) followLinks(byID map[spanID]*span) {
	if !s.isReceiver() {
		return
	}
	var senders []*span
	for _, link := range s.links {
		if sender := byID[link]; sender != nil && sender.isSender() && sender != s.parent {
			senders = append(senders, sender)
		}
	}
	slices.SortFunc(senders, func(a, b *span) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.id.span, b.id.span)) })
	senders = slices.Compact(senders)
	if len(senders) > 0 && (s.parent == nil || !s.parent.isSender()) {
		s.parent, senders = senders[len(senders)-1], senders[:len(senders)-1]
	}
	if s.kind == consumerSpan {
		s.linkedSenders = senders
	}
}

// maxEnclosingCandidates bounds the search for the parent of an orphan.
const maxEnclosingCandidates = 1000

// findEnclosingSpan returns the only one of receivers in the process of s during which s starts, or nil.
func findEnclosingSpan(s *span, receivers []*span) (enclosing *span) {
	if len(receivers) > maxEnclosingCandidates {
		return nil
	}
	for _, candidate := range receivers {
		if candidate.start < s.start && s.start <= candidate.end && candidate.isInSameProcess(s) {
			if enclosing != nil {
				return nil
			}
			enclosing = candidate
		}
	}
	return enclosing
}

func (s *span) estimateEnd() {
	s.end = s.start
	for _, child := range s.children {
		switch {
		case child.end < child.start || child.end > maxTime:
		case child.isInSameProcess(s):
			s.end = max(s.end, child.end)
		default: // its clock is another
			s.end = max(s.end, min(s.start+child.end-child.start, maxTime))
		}
	}
}
