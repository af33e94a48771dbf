package verify

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/faults/history"
)

// findPieces returns what the first audit of host serves.
func findPieces(audits []history.Audit, host string) []history.Piece {
	if index := slices.IndexFunc(audits, func(audit history.Audit) bool { return audit.Host == host }); index >= 0 {
		return audits[index].Pieces
	}
	return nil
}

func listServedRanges(audits []history.Audit, host string) (served []timeline.Range) {
	for _, piece := range findPieces(audits, host) {
		served = append(served, piece.Range)
	}
	return timeline.MergeRanges(served)
}

// findKeptRange returns the part of a piece of host that deletion must keep.
func (c *checker) findKeptRange(deletion history.Deletion, host string, piece history.Piece) timeline.Range {
	if deletion.Reason == timeline.Expired {
		return piece.Intersect(deletion.Held)
	}
	if e := c.byID[piece.Segment]; host == deletion.Host && e != nil && e.Epoch == deletion.Epoch {
		return timeline.Range{}
	}
	return piece.Range
}

// checkDeletion checks that every collector serves what deletion had to keep of host, with all copies, and no other segment.
func (c *checker) checkDeletion(deletion history.Deletion, host string) {
	audits := slices.DeleteFunc(slices.Clone(deletion.Audits), func(audit history.Audit) bool { return audit.Host != host })
	for _, audit := range audits {
		c.checkAudit(audit, audits[0])
	}
	for _, piece := range findPieces(audits, host) {
		if c.findKeptRange(deletion, host, piece).IsEmpty() {
			c.report.AddViolation(DeletedData, "%s of host %s is served, expected %s", formatRange(piece.Range), host, deletion.Reason)
		}
	}
	served, copies := listServedRanges(audits, host), history.CountCopies(audits)
	for _, piece := range findPieces(c.Audits, host) {
		switch kept := c.findKeptRange(deletion, host, piece); {
		case kept.IsEmpty():
			c.report.Counts["segments deleted on purpose"]++
		case len(subtractFrom(kept, served)) > 0:
			c.report.AddViolation(LostSegment, "%s of host %s is not served after the deletion of other data", formatRange(kept), host)
		case len(copies[piece.Segment]) < min(history.CopyCount, len(audits)):
			c.report.AddViolation(CopiesRestored, "%s of host %s has %d copies after the deletion of other data",
				formatRange(kept), host, len(copies[piece.Segment]))
		}
	}
}

// checkAfterDeletion checks that answer cites no deleted packet, names the deleted time of its window with the true
// reason, and names no time as absent that is still served.
func (c *checker) checkAfterDeletion(deletion history.Deletion, event history.Query, answer *trace.Answer) {
	deleted, served := hostRanges{}, hostRanges{}
	for host := range c.byHost {
		served[host] = listServedRanges(deletion.Audits, host)
		deleted[host] = timeline.SubtractRanges(listServedRanges(c.Audits, host), served[host])
	}
	for _, answered := range answer.Traces {
		for _, step := range answered.Steps {
			for _, evidence := range step.Evidence {
				if slices.ContainsFunc(deleted[evidence.Host], func(span timeline.Range) bool { return span.Contains(int64(evidence.CaptureTime)) }) {
					c.report.AddViolation(DeletedData, "%s cites the deleted packet of host %s at %v", describeQuery(event), evidence.Host, evidence.CaptureTime)
				}
			}
		}
	}
	named := hostRanges{}
	for _, missing := range answer.Missing {
		if missing.Reason == string(deletion.Reason) {
			named[missing.Host] = append(named[missing.Host], getMissingRange(missing))
		}
		for _, span := range intersectRanges(getMissingRange(missing), served[missing.Host]) {
			missing.Start, missing.End = trace.Time(span.Start), trace.Time(span.End)
			c.checkNamedRanges(event, []trace.Missing{missing})
		}
	}
	c.checkWindowNamed(event, subtractByHost(deleted, named))
}
