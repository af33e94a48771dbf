package profile

import (
	"cmp"
	"regexp"
	"slices"
	"time"
)

// Node's http client has no timeout error. A program destroys the request when its timer fires, and the span then has the text of
// a connection that the server has closed. Only the durations tell the two apart.

var hangUpText = regexp.MustCompile(`(?i)hang up`)

const (
	// minExpiryCount calls with equal durations show a timeout. They must be longer than answeredPercent of the answered calls.
	minExpiryCount  = 3
	answeredPercent = 90
	// Equal durations differ by at most 1/expirySpreadDivisor, plus minExpirySpread.
	expirySpreadDivisor = 8
	minExpirySpread     = int64(2 * time.Millisecond)
)

// callGroup holds the client spans of one service with the same name and address.
type callGroup struct {
	closed            []*span
	answeredDurations []int64
}

// markExpiredSpans sets span.isExpired.
func markExpiredSpans(spans []*span) {
	isClosed := func(s *span) bool {
		return s.kind == clientSpan && s.failed && hangUpText.MatchString(s.errorText) && !s.namesReply()
	}
	if !slices.ContainsFunc(spans, isClosed) {
		return
	}
	groups := map[[4]string]*callGroup{}
	for _, s := range spans {
		if s.kind != clientSpan {
			continue
		}
		host, port := findAddress(s)
		key := [...]string{s.process[serviceNameKey], s.name, host, port}
		if groups[key] == nil {
			groups[key] = &callGroup{}
		}
		if group := groups[key]; isClosed(s) {
			group.closed = append(group.closed, s)
		} else if !s.failed || s.namesReply() {
			group.answeredDurations = append(group.answeredDurations, s.getDuration())
		}
	}
	for _, group := range groups {
		group.markExpiredSpans()
	}
}

func (g *callGroup) markExpiredSpans() {
	if len(g.answeredDurations) == 0 {
		return
	}
	slices.Sort(g.answeredDurations)
	usual := g.answeredDurations[len(g.answeredDurations)*answeredPercent/100]
	closed := slices.DeleteFunc(g.closed, func(s *span) bool { return s.getDuration() <= usual+minExpirySpread })
	slices.SortStableFunc(closed, func(a, b *span) int { return cmp.Compare(a.getDuration(), b.getDuration()) })
	for len(closed) > 0 {
		spread, count := closed[0].getDuration()/expirySpreadDivisor+minExpirySpread, 1
		for count < len(closed) && closed[count].getDuration() <= closed[0].getDuration()+spread {
			count++
		}
		if countDistinctEnds(closed[:count], spread) >= minExpiryCount {
			for _, s := range closed[:count] {
				s.isExpired = true
			}
		}
		closed = closed[count:]
	}
}

// countDistinctEnds counts the ends of spans that are over spread apart. A server that dies ends all its calls at once.
func countDistinctEnds(spans []*span, spread int64) int {
	var ends []int64
	for _, s := range spans {
		ends = append(ends, s.end)
	}
	slices.Sort(ends)
	return len(slices.CompactFunc(ends, func(a, b int64) bool { return max(a-b, b-a) <= spread }))
}
