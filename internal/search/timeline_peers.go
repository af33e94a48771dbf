package search

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

const (
	// A probe is a query of all hosts for a component that may have moved. It lasts for probeHostTime divided by the
	// number of hosts, and at least for minProbeLength.
	probeHostTime  = int64(900 * time.Second)
	minProbeLength = int64(4 * time.Second)
	// A timeline has at most maxProbeCount probes, which are together as long as probeBudget whole ones.
	maxProbeCount = 16
	probeBudget   = 4
	// maxWitnessCount is the number of hosts up to which the taps of a component's callers are read for all its silences.
	maxWitnessCount = 8
	// minInnerSilence is the shortest silence that is probed for a move and a return.
	minInnerSilence = int64(time.Second)
)

// peerSearch finds the visits of a component that only the taps of other hosts show.
type peerSearch struct {
	site      *deployment.Deployment
	component string
	selection trace.Query // the window and the content filters
	explain   func(context.Context, trace.Query) (*trace.Answer, error)
}

// explainComponent queries host, or all hosts if that is "", for the messages of the component in span.
func (p peerSearch) explainComponent(ctx context.Context, host string, span timeline.Range) (*trace.Answer, error) {
	probe := p.selection
	probe.SeeksMove = true
	probe.Host, probe.Component, probe.Start, probe.End = host, p.component, trace.Time(span.Start), trace.Time(span.End)
	return p.explain(ctx, probe)
}

// listSilences returns the parts of the window in which the local answers have no message from the component: first those
// at the ends of the window, then the longest.
func (p peerSearch) listSilences(local []*trace.Answer) []timeline.Range {
	var active []timeline.Range
	for _, answer := range local {
		active = append(active, answer.Local.SendRanges[p.component]...)
		for _, visit := range answer.Traces {
			for _, step := range visit.Steps {
				if step.From == p.component && step.Wire == nil {
					active = append(active, timeline.Range{Start: int64(step.SendTime), End: int64(step.SendTime) + 1})
				}
			}
		}
	}
	window := p.selection.Range()
	var outer, inner []timeline.Range
	for _, silence := range timeline.SubtractRanges([]timeline.Range{window}, active) {
		if length := silence.End - silence.Start; length >= timeline.TileLength && (silence.Start == window.Start || silence.End == window.End) {
			outer = append(outer, silence)
		} else if length >= minInnerSilence {
			inner = append(inner, silence)
		}
	}
	slices.SortStableFunc(inner, func(a, b timeline.Range) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	return slices.Concat(outer, inner)
}

// listProbes returns as much of silences as the budget allows. A long silence is probed at both of its ends.
func (p peerSearch) listProbes(silences []timeline.Range) (probes []timeline.Range) {
	length := max(minProbeLength, probeHostTime/int64(len(p.site.Hosts)))
	budget := probeBudget * length
	for _, silence := range silences {
		head := timeline.Range{Start: silence.Start, End: min(silence.End, silence.Start+length)}
		for _, probe := range []timeline.Range{head, {Start: max(head.End, silence.End-length), End: silence.End}} {
			if !probe.IsEmpty() && probe.End-probe.Start <= budget && len(probes) < maxProbeCount {
				probes, budget = append(probes, probe), budget-(probe.End-probe.Start)
			}
		}
	}
	return probes
}

// joinSilences returns at most maxProbeCount ranges that contain silences, and as little other time as possible.
func joinSilences(silences []timeline.Range) []timeline.Range {
	silences = timeline.MergeRanges(silences)
	if len(silences) <= maxProbeCount {
		return silences
	}
	hull := []timeline.Range{silences[0].Hull(silences[len(silences)-1])}
	gaps := timeline.SubtractRanges(hull, silences)
	slices.SortStableFunc(gaps, func(a, b timeline.Range) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	return timeline.SubtractRanges(hull, timeline.MergeRanges(gaps[:maxProbeCount-1]))
}

// probeSilences returns the answers of the probes, and of the witnesses for the remaining silences. That of a refused query names its
// time as not searched, under homeHost. With too many witnesses, that time is returned as unread instead. If a probe shows the
// component on a host without a tap, which no local query can read, it is not searched too.
func (p peerSearch) probeSilences(
	ctx context.Context, silences []timeline.Range, homeHost string, witnesses []deployment.HostIndex,
) (answers []*trace.Answer, unread []timeline.Range, err error) {
	newUnsearchedAnswer := func(span timeline.Range, detail string) *trace.Answer {
		missing := []timeline.Missing{{Host: homeHost, Range: span, Reason: stitch.NotSearched, Detail: detail}}
		return &trace.Answer{Status: trace.Partial, Missing: trace.ConvertMissing(missing)}
	}
	probes := p.listProbes(silences)
	addAnswers := func(host string, spans []timeline.Range) error {
		for _, span := range spans {
			answer, err := p.explainComponent(ctx, host, span)
			if err != nil {
				return err
			}
			if answer.Status == trace.Refused {
				answer = newUnsearchedAnswer(span, "the component may have moved, and the query of the other hosts was refused: "+answer.Reason)
			}
			answers = append(answers, answer)
		}
		return nil
	}
	if err := addAnswers("", probes); err != nil {
		return nil, nil, err
	}
	unread = timeline.SubtractRanges(timeline.MergeRanges(silences), timeline.MergeRanges(probes))
	if len(witnesses) <= maxWitnessCount {
		for _, witness := range witnesses {
			if err := addAnswers(p.site.Hosts[witness].Name, joinSilences(unread)); err != nil {
				return nil, nil, err
			}
		}
		unread = nil
	}
	removeRepeatedTraces(answers)
	if slices.ContainsFunc(answers, p.hasUncapturedVisit) {
		for _, span := range unread {
			answers = append(answers, newUnsearchedAnswer(span, "the component ran on a host without a tap; ask for a shorter window"))
		}
	}
	return answers, unread, nil
}

// hasUncapturedVisit reports whether answer shows the component on a host without a tap.
func (p peerSearch) hasUncapturedVisit(answer *trace.Answer) bool {
	return slices.ContainsFunc(answer.Traces, func(current trace.Trace) bool {
		return slices.ContainsFunc(current.Steps, func(step trace.Step) bool {
			host, found := p.findOtherHost(&step, nil)
			return found && !p.site.Hosts[host].IsCaptured()
		})
	})
}

// findOtherHost returns the host on which step shows the component, unless that is one of hosts.
func (p peerSearch) findOtherHost(step *trace.Step, hosts []deployment.HostIndex) (host deployment.HostIndex, found bool) {
	if step.From == p.component {
		host, found = p.site.FindHost(step.FromHost)
	} else if step.To == p.component {
		host, found = p.site.FindHost(step.ToHost)
	}
	return host, found && !slices.Contains(hosts, host)
}

// removePeerVisits removes from the local answer of each of hosts the visits that show the component only on others of hosts.
// They are those of its peers, and the other host's answer has their messages.
func (p peerSearch) removePeerVisits(local []*trace.Answer, hosts []deployment.HostIndex) {
	for position, answer := range local {
		others := slices.Delete(slices.Clone(hosts), position, position+1)
		answer.Traces = slices.DeleteFunc(answer.Traces, func(visit trace.Trace) bool {
			hasStepOutside := func(hosts []deployment.HostIndex) bool {
				return slices.ContainsFunc(visit.Steps, func(step trace.Step) bool {
					_, found := p.findOtherHost(&step, hosts)
					return found
				})
			}
			return hasStepOutside(nil) && !hasStepOutside(others)
		})
	}
}

// listOtherHosts returns the captured hosts, except for hosts, on which answers show the component.
func (p peerSearch) listOtherHosts(answers []*trace.Answer, hosts []deployment.HostIndex) (others []deployment.HostIndex) {
	for _, answer := range answers {
		for _, current := range answer.Traces {
			for index := range current.Steps {
				if host, found := p.findOtherHost(&current.Steps[index], hosts); found && p.site.Hosts[host].IsCaptured() && !slices.Contains(others, host) {
					others = append(others, host)
				}
			}
		}
	}
	return others
}

// restrictToOtherHosts removes from whole, an answer of all taps, what the local answers of hosts have. If no step remains, it keeps
// only the missing ranges that may yet reveal a move, or that overlap one of silences, in which they can hide one.
func (p peerSearch) restrictToOtherHosts(
	whole *trace.Answer, hosts []deployment.HostIndex, isListed map[trace.Wire]bool, silences []timeline.Range,
) {
	for index := range whole.Traces {
		whole.Traces[index].Steps = slices.DeleteFunc(whole.Traces[index].Steps, func(step trace.Step) bool {
			_, found := p.findOtherHost(&step, hosts)
			return !found || step.Wire != nil && isListed[*step.Wire]
		})
	}
	whole.Traces = slices.DeleteFunc(whole.Traces, func(current trace.Trace) bool { return len(current.Steps) == 0 })
	if len(whole.Traces) == 0 {
		whole.Missing = slices.DeleteFunc(whole.Missing, func(missing trace.Missing) bool {
			if slices.ContainsFunc(silences, timeline.Range{Start: int64(missing.Start), End: int64(missing.End)}.Overlaps) {
				return false
			}
			return timeline.Reason(missing.Reason).IsFinal() || missing.End <= p.selection.Start || missing.Start >= p.selection.End
		})
	}
}

// collectMessages returns the set of the observed messages of answers.
func collectMessages(answers []*trace.Answer) map[trace.Wire]bool {
	messages := map[trace.Wire]bool{}
	for _, answer := range answers {
		for _, visit := range answer.Traces {
			for _, step := range visit.Steps {
				if step.Wire != nil {
					messages[*step.Wire] = true
				}
			}
		}
	}
	return messages
}

// selectHalfOpenAttempts returns a visit for each connection attempt that a host of local has answered, and that has failed at its caller.
func (p peerSearch) selectHalfOpenAttempts(ctx context.Context, local []*trace.Answer) ([]*trace.Answer, error) {
	var queries []trace.Query
	for _, answer := range local {
		queries = append(queries, answer.Local.AttemptQueries...)
	}
	if len(queries) == 0 {
		return nil, nil
	}
	answers := make([]*trace.Answer, len(queries))
	err := schedule.RunAll(ctx, len(queries), maxConcurrentSearches, func(ctx context.Context, index int) (err error) {
		queries[index].Component = p.component
		answers[index], err = p.explain(ctx, queries[index])
		return err
	})
	if err != nil {
		return nil, err
	}
	isListed := collectMessages(local)
	for _, answer := range answers {
		var visits []trace.Trace
		for _, current := range answer.Traces {
			for _, step := range current.Steps {
				isReceived := slices.ContainsFunc(step.Evidence, func(tap trace.Evidence) bool {
					return tap.Host == step.ToHost && p.selection.Range().Contains(int64(tap.CaptureTime))
				})
				if step.To == p.component && step.Outcome == trace.ConnectionTimeout && isReceived && !isListed[*step.Wire] {
					isListed[*step.Wire] = true
					step.Parent, step.After = nil, []string{}
					visits = append(visits, trace.Trace{ID: current.ID, Steps: []trace.Step{step}})
				}
			}
		}
		answer.Traces = visits
	}
	return answers, nil
}
