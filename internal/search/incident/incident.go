// Package incident groups the symptoms of the search index into the faults behind them.
package incident

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search/index"
)

const (
	// maxExamples limits Incident.Examples.
	maxExamples = 3
	// maxEvidenceDelay bounds how long an alert waits for the findings of the host that it names.
	maxEvidenceDelay = int64(30 * time.Second)
)

// Kind classifies an incident.
type Kind string

// The kinds.
const (
	// HostUnreachable: the host answers no packet, and its own capture is absent.
	HostUnreachable Kind = "host_unreachable"
	// LinkInterrupted: the host answers no packet, but its capture continues.
	LinkInterrupted Kind = "link_interrupted"
	// Refusing: the component refuses or aborts connections.
	Refusing Kind = "refusing"
	// Stalled: the component answers no call.
	Stalled Kind = "stalled"
	// Slow: the component answers after its callers' timeouts.
	Slow Kind = "slow"
	// Failing: the component sends far more failure messages than usual.
	Failing Kind = "failing"
)

// Incident is one fault and the requests that failed through it.
type Incident struct {
	ID         string     `json:"id"`
	Kind       Kind       `json:"kind"`
	Host       string     `json:"host,omitempty"`  // the faulty one
	Hosts      []string   `json:"hosts,omitempty"` // instead of Host, if there are several
	Components []string   `json:"components"`
	Start      trace.Time `json:"start"`
	// MayStartEarlier says that the window shows no healthy time before Start.
	MayStartEarlier bool        `json:"may_start_earlier,omitempty"`
	End             *trace.Time `json:"end"` // nil while it lasts
	FailedRequests  int64       `json:"failed_requests"`
	// Confidence is the share of the requests with evidence of this kind that names the faulty host, counting one more that does not.
	Confidence float64       `json:"confidence"`
	Evidence   []string      `json:"evidence"`
	Shared     []SharedValue `json:"shared,omitempty"`
	Examples   []string      `json:"examples"` // trace ids
	// WaitingComponents answered late while their calls met the fault. A simultaneous fault of their own gives the same captures.
	WaitingComponents []string `json:"waiting_components,omitempty"`
	// MayFollow has the ids of the incidents of which this one can be a consequence. Confidence is then halved.
	MayFollow []string `json:"may_follow,omitempty"`
	// AffectedHosts lists the other hosts whose calls met the fault, or could not be reached from it.
	AffectedHosts []string `json:"affected_hosts,omitempty"`
	Spread        []Spread `json:"spread,omitempty"` // earliest first

	isProvisional bool // see fault.isProvisional
}

// Spread is the failed requests in which the components of one class waited for a fault.
type Spread struct {
	Class          string     `json:"class"`
	Start          trace.Time `json:"start"`
	End            trace.Time `json:"end"`
	FailedRequests int64      `json:"failed_requests"`
}

// SharedValue is a field value of most of an incident's requests.
type SharedValue struct {
	Field     string `json:"field"`
	Value     string `json:"value"`
	ValueName string `json:"value_name,omitempty"` // if the protocol names it
	Count     int64  `json:"count"`                // a lower bound
}

// ListHosts returns the faulty hosts.
func (i *Incident) ListHosts() []string {
	if i.Host != "" {
		return []string{i.Host}
	}
	return i.Hosts
}

// NeedsAlert reports whether i lasts at now, and names its host on all the evidence that can be expected by then.
func (i *Incident) NeedsAlert(now int64) bool {
	return i.End == nil && (!i.isProvisional || int64(i.Start) < now-maxEvidenceDelay)
}

// Symptom is an index.Symptom with the names that it has under its model. An unknown name is empty.
type Symptom struct {
	*index.Symptom
	HostName, WitnessName, ComponentName, ClassName string
	PreviousNames                                   [][2]string // the host and the component of each
	CallerNames, CallerClasses                      [2]string

	isExchanged bool // see attributeToSenders
	// listenerName is the ComponentName that it had with index.IgnoredHandshake; see attributeIgnoredHandshakes.
	listenerName string
	// receiverName is the ComponentName that it had before attributeUndeliveredCalls.
	receiverName string
}

// Site is what Group needs besides the symptoms.
type Site struct {
	// Window is the time whose findings the symptoms summarize, up to the end of the captures.
	Window timeline.Range
	// HasTap reports whether the deployment captures host.
	HasTap func(host string) bool
	// ListMissingReasons returns those of the missing ranges of host that contain instant.
	ListMissingReasons func(host string, instant int64) []timeline.Reason
	// ListComponents returns the components of host, and ListInstances a new slice with those of class.
	ListComponents func(host string) []string
	ListInstances  func(class string) []string
	// MayCall reports whether the model lets a component of the host from send to one of the host to.
	MayCall func(from, to string) bool
	// GetWork returns the work of component on host in block. Without a component it is that of the host.
	GetWork func(host, component string, block index.Block) index.WorkSeries
	// GetUsualWork returns the work of component in the blocks without a symptom of it.
	GetUsualWork func(component string) index.Work
	// GetProfiledShares returns zeros for an unknown component.
	GetProfiledShares func(component string) index.ProfiledShares
}

// Group returns the incidents of symptoms, in descending order of their failed requests. It reorders and changes symptoms, and fails only
// if ctx ends.
func Group(ctx context.Context, symptoms []*Symptom, site *Site) ([]Incident, error) {
	slices.SortFunc(symptoms, compareSymptoms)
	var failed, pending []*Symptom
	for _, symptom := range symptoms {
		if symptom.IsPending {
			pending = append(pending, symptom)
		} else {
			failed = append(failed, symptom)
		}
	}
	symptoms = failed
	attributeIgnoredHandshakes(symptoms, site)
	suspects := listSuspects(symptoms, site)
	if attributeUndeliveredCalls(suspects) {
		suspects = listSuspects(symptoms, site)
	}
	if attributeToSenders(suspects, site) {
		suspects = listSuspects(symptoms, site)
	}
	faults, err := findFaults(ctx, suspects, listSuspects(pending, site))
	if err != nil {
		return nil, err
	}
	incidents, others := []Incident{}, indexFaults(faults)
	for _, found := range faults {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		described := describeFault(found)
		for _, other := range others.listNear(found.span.Start) {
			if found.mayFollow(other) {
				described.MayFollow = append(described.MayFollow, other.computeID())
			}
		}
		if described.MayFollow != nil || found.mayAwaitUnseenCall() || found.findSolePeer() != "" {
			described.Confidence = math.Floor(500*described.Confidence) / 1000
		}
		incidents = append(incidents, described)
	}
	slices.SortStableFunc(incidents, func(a, b Incident) int { return cmp.Compare(b.FailedRequests, a.FailedRequests) })
	return incidents, nil
}

func compareSymptoms(a, b *Symptom) int {
	if a.Start != b.Start {
		return cmp.Compare(a.Start, b.Start)
	}
	return cmp.Or(cmp.Compare(a.Example.Time, b.Example.Time), cmp.Compare(a.Example.Hash, b.Example.Hash),
		cmp.Compare(a.HostName, b.HostName), cmp.Compare(a.Sign, b.Sign), cmp.Compare(a.FirstTime, b.FirstTime))
}

func describeFault(found *fault) Incident {
	all := slices.Concat(found.symptoms, found.consequences)
	hosts, span, distinct := found.hosts, found.span, listDistinctSymptoms(all)
	described := Incident{
		ID: found.computeID(), Kind: found.classify(), Start: trace.Time(span.Start), MayStartEarlier: found.mayStartEarlier(), FailedRequests: countRequests(distinct),
		Components: found.listComponents(), Evidence: found.listEvidence(), Examples: chooseExamples(found.symptoms), isProvisional: found.isProvisional(),
	}
	if described.Hosts = hosts; len(hosts) == 1 {
		described.Host, described.Hosts = hosts[0], nil
	}
	if !found.isOpen {
		described.End = new(trace.Time(span.End))
	}
	witnessing := slices.DeleteFunc(slices.Concat(found.symptoms, found.explained), func(symptom *Symptom) bool { return getCategory(symptom.Sign) != found.category })
	total := countRequests(witnessing)
	naming := slices.DeleteFunc(witnessing, func(symptom *Symptom) bool { return !slices.Contains(hosts, symptom.HostName) })
	described.Confidence = float64(1000*countRequests(naming)/(total+1)) / 1000
	described.WaitingComponents = slices.Compact(slices.Sorted(slices.Values(found.waitingComponents)))
	described.Spread = listSpread(all, described.FailedRequests)
	described.Shared = listSharedValues(distinct, described.FailedRequests)
	described.AffectedHosts = slices.DeleteFunc(slices.Sorted(maps.Keys(found.isInvolved)), func(host string) bool { return slices.Contains(hosts, host) })
	return described
}

// computeID returns an id that stays the same while f grows.
func (f *fault) computeID() string {
	return fmt.Sprintf("%08x", xxhash.Sum64String(fmt.Sprint(strings.Join(f.hosts, " "), f.suspect.component, f.category, getInterval(f.span.Start)))>>32)
}

// listDistinctSymptoms omits the symptoms whose requests have met another suspect of symptoms before, and so are counted there.
func listDistinctSymptoms(symptoms []*Symptom) []*Symptom {
	isSuspect := map[[2]string]bool{}
	for _, symptom := range symptoms {
		component := cmp.Or(symptom.listenerName, symptom.receiverName, symptom.ComponentName)
		isSuspect[[2]string{symptom.HostName, component}] = true
		if symptom.isExchanged {
			isSuspect[[2]string{symptom.WitnessName, symptom.receiverName}] = true
		}
	}
	delete(isSuspect, [2]string{})
	return slices.DeleteFunc(slices.Clone(symptoms), func(symptom *Symptom) bool {
		return slices.ContainsFunc(symptom.PreviousNames, func(names [2]string) bool { return isSuspect[names] })
	})
}

func listSpread(symptoms []*Symptom, requestCount int64) []Spread {
	byClass := map[string]Spread{}
	for _, symptom := range symptoms {
		for _, class := range slices.Compact(new(symptom.CallerClasses)[:]) {
			if class == "" {
				continue
			}
			part, start := byClass[class], trace.Time(symptom.FirstTime)
			byClass[class] = Spread{
				class, min(cmp.Or(part.Start, start), start), max(part.End, trace.Time(symptom.LastTime)),
				min(part.FailedRequests+symptom.RequestCount, requestCount),
			}
		}
	}
	return slices.SortedFunc(maps.Values(byClass), func(a, b Spread) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.Class, b.Class)) })
}

// chooseExamples returns traces from within symptoms. The first and the last requests of a fault are the least typical, and one that has
// met another fault before can state that as its cause.
func chooseExamples(symptoms []*Symptom) (examples []string) {
	if firstMet := slices.DeleteFunc(slices.Clone(symptoms), func(symptom *Symptom) bool { return symptom.PreviousNames != nil }); len(firstMet) >= maxExamples {
		symptoms = firstMet
	}
	for position := range maxExamples {
		examples = append(examples, symptoms[(position+1)*len(symptoms)/(maxExamples+1)].Example.String())
	}
	return slices.Compact(examples)
}

func listSharedValues(symptoms []*Symptom, requestCount int64) (shared []SharedValue) {
	counts := map[index.FieldValue]int64{}
	for _, symptom := range symptoms {
		for _, value := range symptom.Values {
			counts[value.FieldValue] += value.Count
		}
	}
	for _, value := range slices.SortedFunc(maps.Keys(counts), index.FieldValue.Compare) {
		if 2*counts[value] > requestCount {
			shared = append(shared, SharedValue{value.Name, value.Value, value.ValueName, counts[value]})
		}
	}
	return shared
}

func countRequests(symptoms []*Symptom) (count int64) {
	for _, symptom := range symptoms {
		count += symptom.RequestCount
	}
	return count
}

func getWitness(symptom *Symptom) string   { return symptom.WitnessName }
func getComponent(symptom *Symptom) string { return symptom.ComponentName }

// listNames returns the distinct known names that getName gives for symptoms, sorted.
func listNames(symptoms []*Symptom, getName func(*Symptom) string) []string {
	isListed := map[string]bool{}
	for _, symptom := range symptoms {
		isListed[getName(symptom)] = true
	}
	delete(isListed, "")
	return append([]string{}, slices.Sorted(maps.Keys(isListed))...)
}
