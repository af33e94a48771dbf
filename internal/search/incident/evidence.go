package incident

import (
	"fmt"
	"slices"
	"strings"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

// evidenceTexts describes each sign, for one and for several hosts that show it.
var evidenceTexts = map[index.Sign][2]string{
	index.Abort:            {"the connections of 1 host are refused or aborted", "the connections of %d hosts are refused or aborted"},
	index.NoReply:          {"the calls of 1 host get no timely reply", "the calls of %d hosts get no timely reply"},
	index.ZeroWindow:       {"1 peer is offered no receive window", "%d peers are offered no receive window"},
	index.Unacknowledged:   {"1 peer retransmits without an acknowledgement", "%d peers retransmit without an acknowledgement"},
	index.PendingHandshake: {"1 peer gets no answer to its SYNs", "%d peers get no answer to their SYNs"},
	index.Disconnected:     {"its own flows to 1 peer are blocked", "its own flows to %d peers are blocked"},
	index.Undelivered:      {"the network loses or delays the calls of 1 peer, or their replies", "the network loses or delays the calls of %d peers, or their replies"},
}

func (f *fault) listEvidence() (evidence []string) {
	if f.category == refusalCategory {
		evidence = append(evidence, fmt.Sprintf("its own failure messages are at least %d times as frequent as usual", unusualFactor))
	}
	hosts := f.hosts
	for sign := index.Abort; sign <= index.Undelivered; sign++ {
		shown := slices.DeleteFunc(slices.Concat(f.symptoms, f.consequences), func(symptom *Symptom) bool {
			return symptom.Sign != sign || getCategory(sign) != f.category || !slices.Contains(hosts, symptom.HostName)
		})
		if witnessCount := len(listNames(shown, getWitness)); witnessCount > 1 {
			evidence = append(evidence, fmt.Sprintf(evidenceTexts[sign][1], witnessCount))
		} else if len(shown) > 0 {
			evidence = append(evidence, evidenceTexts[sign][0])
		}
	}
	if slices.ContainsFunc(f.symptoms, func(symptom *Symptom) bool { return symptom.listenerName != "" }) {
		evidence = append(evidence, "SYNs reach the host and get no answer, as with a full accept queue or a rule of its firewall")
	}
	if peer := f.findSolePeer(); peer != "" {
		evidence = append(evidence, "it still communicates, and only its flows with "+peer+" fail, so the fault can be at that host")
	}
	if f.suspendedCallers != nil {
		evidence = append(evidence, "failures without a call followed at "+strings.Join(slices.Compact(slices.Sorted(slices.Values(f.suspendedCallers))), ", ")+
			", as with an exhausted connection pool or an open circuit breaker")
	}
	if f.category == silenceCategory && slices.Equal(listNames(f.symptoms, getWitness), hosts) {
		evidence = append(evidence, "these calls are inferred, so another component of the host can be the faulty one")
	}
	if f.mayAwaitUnseenCall() && slices.Contains(f.listMissingReasons(), index.NotIndexed) {
		evidence = append(evidence, "its own capture is not wholly indexed, so it can be waiting for another host")
	} else if f.mayAwaitUnseenCall() {
		evidence = append(evidence, "its own capture is missing, so it can be down, or waiting for another host")
	}
	return evidence
}

// mayAwaitUnseenCall reports whether f is the silence or the failures of a host whose own calls would show, but are missing.
func (f *fault) mayAwaitUnseenCall() bool {
	return f.category >= silenceCategory && len(f.listMissingReasons()) > 0
}

// isProvisional reports whether the calls that mayAwaitUnseenCall lacks can still be indexed. Those of a host that waits for a dead one are
// indexed later than its callers' findings, since a connection attempt takes seconds to fail.
func (f *fault) isProvisional() bool {
	return f.category >= silenceCategory && slices.ContainsFunc(f.listMissingReasons(), func(reason timeline.Reason) bool { return !reason.IsFinal() })
}

// listMissingReasons returns why the host is missing in the middle of the part of f that lies in the window.
func (f *fault) listMissingReasons() []timeline.Reason {
	span := f.span.Intersect(f.suspect.site.Window)
	return f.suspect.site.ListMissingReasons(f.suspect.host, (span.Start+span.End)/2)
}

// lacksCapture reports whether no tap shows that the host of f is running.
func (f *fault) lacksCapture() bool {
	return !f.suspect.site.HasTap(f.suspect.host) || slices.ContainsFunc(f.listMissingReasons(), func(reason timeline.Reason) bool {
		return reason != timeline.ClockSkew && reason != timeline.NotUnderstood && reason != index.NotIndexed
	})
}

func (f *fault) classify() Kind {
	switch {
	case f.category == abortCategory:
		return Refusing
	case f.category == refusalCategory:
		return Failing
	case f.category == pathCategory && f.lacksCapture():
		return HostUnreachable
	case f.category == pathCategory:
		return LinkInterrupted
	case f.hasRepliesMeanwhile() || !f.isSilent(func(work index.Work) int64 { return work.ReplyCount }):
		return Slow
	}
	return Stalled
}

// hasRepliesMeanwhile reports whether the late replies of f arrive throughout it. Those of a stall arrive only at its end.
func (f *fault) hasRepliesMeanwhile() bool {
	span := f.span
	return slices.ContainsFunc(f.symptoms, func(symptom *Symptom) bool {
		return symptom.OpenCount == 0 && symptom.RequestCount > 1 && symptom.End < (span.Start+span.End)/2
	})
}

// listComponents returns the faulty components, which are all of a host that cannot be reached.
func (f *fault) listComponents() []string {
	if f.category != pathCategory {
		return listNames(f.symptoms, getComponent)
	}
	components := []string{}
	for _, host := range f.hosts {
		components = append(components, f.suspect.site.ListComponents(host)...)
	}
	slices.Sort(components)
	return components
}
