package incident

import (
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

// Once a component has stopped answering, its calls stop reaching it: its accept queue fills, and its callers exhaust their connection pools or
// open their circuit breakers. Only the first calls then show the fault. This file attributes the later failures to it.

// minFinalFailureCount is the least excess of failed calls after a component's last success that shows that it has stopped answering.
const minFinalFailureCount = 2

func searchFinding(symptoms []*Symptom, instant int64) int {
	return sort.Search(len(symptoms), func(position int) bool { return symptoms[position].FirstTime >= instant })
}

// listFinalFailures returns those of symptoms, in the order of their findings, that no success of s follows before the interval after instant.
// It returns nil if they are ordinary.
func (s *suspect) listFinalFailures(symptoms []*Symptom, instant int64) []*Symptom {
	first, end, excess := len(symptoms), instant+index.SymptomLength, 0.0
	for ; first > 0; first-- {
		symptom := symptoms[first-1]
		if s.hasSuccess(symptom.FirstTime+max(0, symptom.ClockOffset)+index.SymptomLength, end) {
			break
		}
		interval := getInterval(symptom.FirstTime)
		if first == len(symptoms) || interval != getInterval(symptoms[first].FirstTime) {
			excess -= min(s.sumTolerated(interval, interval+1), float64(countRequests(symptoms[searchFinding(symptoms, interval*index.SymptomLength):first])))
		}
		excess, end = excess+float64(symptom.RequestCount), min(end, symptom.FirstTime+max(0, symptom.ClockOffset)+index.SymptomLength)
	}
	if excess < minFinalFailureCount {
		return nil
	}
	return symptoms[first:]
}

// attributeIgnoredHandshakes replaces each index.IgnoredHandshake: by index.NoReply if its component had stopped answering the calls that its
// host still accepted, and otherwise by index.PendingHandshake.
func attributeIgnoredHandshakes(symptoms []*Symptom, site *Site) {
	ignored, unanswered := map[suspectKey][]*Symptom{}, map[suspectKey][]*Symptom{}
	for _, symptom := range symptoms {
		switch key := (suspectKey{silenceCategory, symptom.HostName, symptom.ComponentName}); symptom.Sign {
		case index.IgnoredHandshake:
			ignored[key] = append(ignored[key], symptom)
		case index.NoReply:
			unanswered[key] = append(unanswered[key], symptom)
		}
	}
	for key, handshakes := range ignored {
		s, calls := &suspect{suspectKey: key, site: site, profiledOdds: getProfiledOdds(site, key)}, unanswered[key]
		sortByFinding(handshakes)
		sortByFinding(calls)
		var isStalled bool
		for position, symptom := range handshakes {
			if start := symptom.FirstTime; position == 0 || start > handshakes[position-1].LastTime+maxRecurrence && s.hasSuccess(handshakes[position-1].LastTime, start) {
				isStalled = s.listFinalFailures(calls[:searchFinding(calls, start+spanTolerance)], start) != nil
			}
			if symptom.Sign, symptom.listenerName = index.NoReply, key.component; !isStalled {
				symptom.Sign, symptom.ComponentName = index.PendingHandshake, ""
			}
		}
	}
}

// removeOverflowingHandshakes removes each fault of a path that has only pending handshakes, while far more calls of the same callers are
// late at a component of that host which still answers. Its accept queue has then dropped those SYNs too, and its fault explains them.
func removeOverflowingHandshakes(candidates []*fault) []*fault {
	slow := map[string]faultIndex{} // by host
	for _, f := range candidates {
		if f.category == silenceCategory && !f.isSilent(func(work index.Work) int64 { return work.ReplyCount }) {
			if slow[f.suspect.host] == nil {
				slow[f.suspect.host] = faultIndex{}
			}
			slow[f.suspect.host].addFault(f, f.span)
		}
	}
	return slices.DeleteFunc(candidates, func(f *fault) bool {
		return f.category == pathCategory && slices.ContainsFunc(slow[f.suspect.host].listNear(f.span.Start), func(other *fault) bool {
			return minCallShare*f.requestCount <= other.requestCount && !slices.ContainsFunc(f.symptoms, func(symptom *Symptom) bool {
				return symptom.Sign != index.PendingHandshake || !other.findReach().Contains(symptom.Start) ||
					symptom.CallerNames[0] != "" && other.byCaller[symptom.CallerNames[0]] == nil
			})
		})
	})
}

// callSeries is the symptoms of the calls of one component to one suspect, in the order of their findings.
type callSeries struct {
	callee   *suspect
	symptoms []*Symptom
}

// absorbSuspendedCallers removes each failing fault that starts just after a callee of its component has stopped answering, and lasts while
// that is silent. The fault of that callee gets its requests, and is added if it had too few of its own.
func absorbSuspendedCallers(faults []*fault, suspects []*suspect) []*fault {
	calls, owners := map[string][]callSeries{}, map[*Symptom]*fault{} // by failing component
	for _, f := range faults {
		if f.category == refusalCategory && f.suspect.component != "" {
			calls[f.suspect.component] = nil
		}
	}
	if len(calls) == 0 {
		return faults
	}
	for _, s := range suspects {
		for _, symptom := range s.symptoms {
			caller := symptom.CallerNames[0]
			if series, isFailing := calls[caller]; isFailing && s.category != refusalCategory {
				if len(series) == 0 || series[len(series)-1].callee != s {
					series = append(series, callSeries{callee: s})
				}
				series[len(series)-1].symptoms, calls[caller] = append(series[len(series)-1].symptoms, symptom), series
			}
		}
	}
	byCallee := map[suspectKey][]*fault{}
	for _, f := range faults {
		byCallee[f.suspect.suspectKey] = append(byCallee[f.suspect.suspectKey], f)
		for _, symptom := range slices.Concat(f.symptoms, f.consequences) {
			owners[symptom] = f
		}
	}
	var added []*fault
	faults = slices.DeleteFunc(faults, func(failing *fault) bool {
		for _, series := range calls[failing.suspect.component] {
			failed := series.listSuspendingCalls(failing)
			if failed == nil {
				continue
			}
			cause := findOwner(failed, owners)
			if cause == nil && failed[0].IsPending { // other callers can have timed out, or be suspended too
				position := slices.IndexFunc(byCallee[series.callee.suspectKey], func(other *fault) bool { return other.span.Widen(maxPause).Overlaps(failing.span) })
				if position >= 0 {
					cause = byCallee[series.callee.suspectKey][position]
				}
			}
			if cause == nil {
				cause = newFault(series.callee)
				cause.addSymptoms(slices.SortedFunc(slices.Values(failed), compareSymptoms)...)
				added, byCallee[series.callee.suspectKey] = append(added, cause), append(byCallee[series.callee.suspectKey], cause)
				for _, symptom := range failed {
					owners[symptom] = cause
				}
			} else if cause.span.Start < failing.span.Start-maxRecurrence {
				continue
			}
			cause.addConsequences(slices.Concat(failing.symptoms, failing.consequences)...)
			cause.suspendedCallers = append(cause.suspendedCallers, failing.suspect.component)
			cause.waitingComponents = append(cause.waitingComponents, failing.suspect.component)
			cause.span.End, cause.isOpen = max(cause.span.End, failing.span.End), cause.isOpen || failing.isOpen
			return true
		}
		return false
	})
	return append(faults, added...)
}

// listSuspendingCalls returns the failed calls of c since the last success of its callee, if those start just before failing, and that
// callee is silent throughout it.
func (c callSeries) listSuspendingCalls(failing *fault) []*Symptom {
	span := failing.span
	if failing.category != refusalCategory || !(&fault{suspect: c.callee, span: span}).isSilent(c.callee.countSuccesses) {
		return nil
	}
	if c.symptoms[0].IsPending {
		return c.listBlockingCalls(failing)
	}
	failed := c.callee.listFinalFailures(c.symptoms[:searchFinding(c.symptoms, span.End)], span.Start)
	if failed == nil || failed[0].Start < span.Start-maxRecurrence || failed[0].Start > span.Start+spanTolerance {
		return nil
	}
	return failed
}

// listBlockingCalls returns the pending calls of c that start just before failing, and end only with it. It returns nil if that is too short
// to show that their callee is silent, or if the caller also awaits such calls while it does not fail, as with long polls.
func (c callSeries) listBlockingCalls(failing *fault) (blocking []*Symptom) {
	if failing.getInnerIntervals().IsEmpty() {
		return nil
	}
	span := failing.span
	for _, symptom := range c.symptoms[searchFinding(c.symptoms, span.Start-maxRecurrence):searchFinding(c.symptoms, span.Start+spanTolerance)] {
		if symptom.OpenCount > 0 || symptom.End > span.End-spanTolerance && (failing.isOpen || symptom.End < span.End+maxRecurrence) {
			blocking = append(blocking, symptom)
		}
	}
	if len(blocking) > 0 && c.hasAdjacentWait(blocking[0], span) {
		return nil
	}
	return blocking
}

// hasAdjacentWait reports whether a pending call of c lies wholly outside span, and within maxRecurrence of blocking.
func (c callSeries) hasAdjacentWait(blocking *Symptom, span timeline.Range) bool {
	return slices.ContainsFunc(c.symptoms, func(other *Symptom) bool {
		return other.OpenCount == 0 && other.End < span.Start && other.End > blocking.Start-maxRecurrence ||
			blocking.OpenCount == 0 && other.Start > span.End && other.Start < blocking.End+maxRecurrence
	})
}

// findOwner returns the fault of the first of symptoms that belongs to one, or nil.
func findOwner(symptoms []*Symptom, owners map[*Symptom]*fault) *fault {
	for _, symptom := range symptoms {
		if owner := owners[symptom]; owner != nil {
			return owner
		}
	}
	return nil
}
