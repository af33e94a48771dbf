package verify

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/faults/history"
)

func hasUnexpandedStep(answered trace.Trace) bool {
	return slices.ContainsFunc(answered.Steps, func(step trace.Step) bool { return step.Unexpanded })
}

// lastTileOmissionRevision is the last solver revision whose reduced answers name only the tile of an unexpanded message.
const lastTileOmissionRevision = 5

// listOmissions returns, by host, the time of each receiver's run that answer has not followed. It begins at the message, and lasts
// up to the longest activation, on a clock that may be skewed.
func (o *oracle) listOmissions(answer *trace.Answer) hostRanges {
	namesOnlyTiles := slices.Contains(o.versions[:lastTileOmissionRevision], answer.ModelVersion)
	omissions := hostRanges{}
	for _, answered := range answer.Traces {
		for _, step := range answered.Steps {
			if step.Unexpanded && step.Kind != trace.KindReply {
				run := timeline.Range{Start: int64(step.SendTime) - wire.MaxSkew, End: int64(step.SendTime) + o.model.Parameters.MaxActivation + wire.MaxSkew}
				if namesOnlyTiles {
					run = timeline.TileAt(int64(step.SendTime)).Range()
				}
				omissions[step.ToHost] = timeline.MergeRanges(append(omissions[step.ToHost], run))
			}
		}
	}
	return omissions
}

// convertReduced checks that the collector was allowed to answer events with only the causes, and that answer names what it omits.
// It removes those ranges from answer and from encoded, and returns the result of queries that ask for only the causes.
func (c *checker) convertReduced(o *oracle, answer *trace.Answer, encoded []byte,
	events []history.Query) ([]byte, []history.Query, error) {
	c.report.Counts["answers reduced to their causes"] += len(events)
	c.checkRefusals(events, "the collector followed only the causes") // which it may do only in place of a refusal
	var raw struct{ Missing json.RawMessage }
	var entries []json.RawMessage
	if err := json.Unmarshal(encoded, &raw); err != nil {
		return nil, nil, err
	} else if err := json.Unmarshal(raw.Missing, &entries); err != nil {
		return nil, nil, err
	}
	omissions, named := o.listOmissions(answer), hostRanges{}
	var kept []trace.Missing
	var keptEntries [][]byte
	for index, missing := range answer.Missing {
		if span := getMissingRange(missing); missing.Reason == string(stitch.NotSearched) && len(subtractFrom(span, omissions[missing.Host])) == 0 {
			named[missing.Host] = append(named[missing.Host], span)
		} else {
			kept, keptEntries = append(kept, missing), append(keptEntries, entries[index])
		}
	}
	for host, ranges := range subtractByHost(omissions, named) {
		c.report.AddViolation(WrongMissing, "%s does not name %s of host %s, in which it has an unexpanded step", describeQuery(events[0]),
			formatRange(ranges[0]), host)
	}
	encoded = bytes.Replace(encoded, fmt.Appendf(nil, `"missing":%s`, raw.Missing), fmt.Appendf(nil, `"missing":[%s]`, bytes.Join(keptEntries, []byte(","))), 1)
	if answer.Missing = kept; len(kept) == 0 {
		answer.Status, encoded = trace.Complete, bytes.Replace(encoded, []byte(`"status":"partial"`), []byte(`"status":"complete"`), 1)
	}
	events = slices.Clone(events)
	for index := range events {
		events[index].Query.CauseOnly = true
	}
	return encoded, events, nil
}
