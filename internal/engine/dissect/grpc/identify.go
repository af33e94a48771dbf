package grpc

import (
	"math/bits"
	"slices"
	"strings"

	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// Calls whose headers refer to the same unknown entries are of one method. It is inferred from the components at the two ends, and
// from the shapes of the first payloads of those calls. Each cost is a number of bits, so the result is the same on any processor.

const (
	// The costs of a method that the model does not show at the callee, if it shows another of its service or only other services.
	unusedMethodCost, unusedServiceCost = 6, 12
	// otherClientCost is that of a method that the model shows only from other callers.
	otherClientCost = 5
	// unnamedServiceCost is that of a service whose name the callee's class lacks, if the model shows no method there.
	unnamedServiceCost = 4
	// extensionCost is that of fields which a schema lacks. omissionCost is that of each of up to maxOmissionCount fields of a
	// schema that no payload holds.
	extensionCost, omissionCost, maxOmissionCount = 8, 2, 3
	// maxOmissionExcess bounds what omissions cost one method more than another. A caller can leave the same fields unset every time, so
	// they alone must stay above maxSettledDoubt.
	maxOmissionExcess = 6
	// The costs of a method that the .proto files lack, such as a health check. Empty payloads fit any.
	undescribedCost, emptyUndescribedCost = 12, 6
	maxOddsBits                           = 12
	maxCost                               = 40

	maxSettledDoubt = dissect.MaxSettledDoubt
	// Each side of an identity takes minSampleCount payloads, and up to maxSampleCount while it is not settled.
	minSampleCount, maxSampleCount = 2, 16
	// pseudoHeaderCount is the number of fields at the start of a request among which :path is.
	pseudoHeaderCount = 4
)

// identity is the calls that are known to be of one method.
type identity struct {
	method *method // the most probable one, or nil for one that is not described
	doubt  uint16
	used   dissect.Extent // from the opening of its first call to that of its last
	// oddsBits is the logarithm of the odds for method, without the evidence of other identities.
	oddsBits int
	// isNamed says that a header has named the method. The remaining fields are for the other case.
	isNamed      bool
	candidates   []candidate
	sampleCounts [2]int // by side
	hasContent   bool   // a sample was not empty
}

// candidate is a method that fits all samples of an identity.
type candidate struct {
	*method
	priorCost int
	takenCost int // see excludeTakenMethods
	fits      [2]shapeFit
	present   [2]uint64 // see schema.measureFit
}

// identifier is the part of a machine that knows the methods of its calls.
type identifier struct {
	// identities is keyed by the entry of :path, or else by the unknown entries that can be it.
	identities map[[pseudoHeaderCount]int]*identity
	shared     []*identity                                  // the values of identities, in the order of their first calls
	statuses   *statusTable                                 // of the latest trailers, or nil
	priors     map[[2]deployment.ComponentIndex][]candidate // by caller and callee; it outlasts a connection
}

func newIdentifier() identifier {
	return identifier{
		identities: map[[pseudoHeaderCount]int]*identity{}, priors: map[[2]deployment.ComponentIndex][]candidate{},
	}
}

func (i *identifier) resetIdentities() {
	clear(i.identities)
	clear(i.shared)
	i.shared, i.statuses = i.shared[:0], nil
}

// findIdentity returns that of a request with fields. Unless isWhole, they are only its first ones.
func (m *machine) findIdentity(fields []headerField, isWhole bool) *identity {
	var key [pseudoHeaderCount]int
	var path *headerField
	for i := range min(len(fields), pseudoHeaderCount) {
		if field := &fields[i]; field.name == pathName {
			key, path = [pseudoHeaderCount]int{field.entry}, field
			break
		} else if field.name == unknownName {
			key[i] = field.entry
		}
	}
	isShared := key != [pseudoHeaderCount]int{} && (isWhole || path != nil)
	if found := m.identities[key]; isShared && found != nil {
		return found
	}
	var added *identity
	if path != nil {
		added = &identity{method: m.methodsByPath[path.value.decodeText()], isNamed: true, oddsBits: maxOddsBits}
	} else {
		added = m.newUnnamedIdentity(fields)
	}
	if isShared {
		m.identities[key], m.shared = added, append(m.shared, added)
	}
	return added
}

// newUnnamedIdentity returns an identity for a request with fields, of which none is known to be its :path.
func (m *machine) newUnnamedIdentity(fields []headerField) *identity {
	for i := range min(len(fields), pseudoHeaderCount) {
		if field := &fields[i]; field.name == unknownName && m.methodsByPath[field.value.decodeText()] != nil {
			return &identity{method: m.methodsByPath[field.value.decodeText()], isNamed: true, oddsBits: maxOddsBits}
		}
	}
	ends := [2]deployment.ComponentIndex{m.Caller, m.Callee}
	if m.priors[ends] == nil {
		m.priors[ends] = m.listCandidates(m.getClass(m.Caller), m.getClass(m.Callee))
	}
	added := &identity{candidates: slices.Clone(m.priors[ends])}
	added.chooseMethod()
	return added
}

func (c *Codec) getClass(component deployment.ComponentIndex) string {
	if component == deployment.UnknownComponent {
		return ""
	}
	return c.Site.Components[component].Class
}

// listCandidates returns every method, with its cost for a call between two classes. Either may be "".
func (c *Codec) listCandidates(caller, callee string) []candidate {
	isServed, isCallerKnown, hasNamedService := map[string]bool{}, false, false
	isNamedLikeCallee := func(m *method) bool {
		return callee != "" && strings.Contains(strings.ToLower(m.service[strings.LastIndex(m.service, ".")+1:]), strings.ToLower(callee))
	}
	for i := range c.methods {
		if m := &c.methods[i]; slices.Contains(m.Servers, callee) {
			isServed[m.service], isCallerKnown = true, isCallerKnown || slices.Contains(m.Clients, caller)
		}
		hasNamedService = hasNamedService || isNamedLikeCallee(&c.methods[i])
	}
	candidates := make([]candidate, len(c.methods))
	for i := range c.methods {
		next := &candidates[i]
		switch next.method = &c.methods[i]; {
		case slices.Contains(next.Servers, callee):
			if isCallerKnown && !slices.Contains(next.Clients, caller) {
				next.priorCost = otherClientCost
			}
		case isServed[next.service]:
			next.priorCost = unusedMethodCost
		case len(isServed) > 0:
			next.priorCost = unusedServiceCost
		case hasNamedService && !isNamedLikeCallee(next.method):
			next.priorCost = unnamedServiceCost
		}
	}
	return candidates
}

// getIdentity returns that of own. A stream whose opening the input lacks has one of its own.
func (m *machine) getIdentity(own *call) *identity {
	if own.identity == nil {
		own.identity = m.newUnnamedIdentity(nil)
	}
	return own.identity
}

// identifyMethod returns the most probable method of own, or nil if that is not described.
func (m *machine) identifyMethod(own *call) (found *method, doubt uint16) {
	return m.getIdentity(own).method, own.identity.doubt
}

// addSample removes the candidates that p, which has just ended, does not fit.
func (m *machine) addSample(p *payload) {
	own := &m.calls[p.call]
	i := m.getIdentity(own)
	isRepeated := own.payloads[p.side].count > 1
	if count := i.sampleCounts[p.side]; i.isNamed || count >= maxSampleCount || count >= minSampleCount && i.doubt <= maxSettledDoubt {
		return
	}
	data, isCut := m.readContent(p)
	if isCut && len(data) == 0 {
		return
	}
	i.sampleCounts[p.side]++
	i.hasContent = i.hasContent || len(data) > 0
	kept := i.candidates[:0]
	for _, next := range i.candidates {
		format := &next.formats[p.side]
		fit, present := format.schema.measureFit(data, isCut, protocol.MaxProtobufFieldDepth)
		if isCut {
			present = ^uint64(0)
		}
		if fit != noFit && (format.isStream || !isRepeated) {
			next.fits[p.side], next.present[p.side] = max(next.fits[p.side], fit), next.present[p.side]|present
			kept = append(kept, next)
		}
	}
	i.candidates = kept
	i.chooseMethod()
}

// maxComparedIdentityCount bounds the identities that excludeTakenMethods compares with each other.
const maxComparedIdentityCount = 256

// excludeTakenMethods gives each candidate that is the method of another identity, whose calls interleave, the odds against that as a
// cost. An encoder adds no entry that its table holds, so the two differ.
func (i *identifier) excludeTakenMethods() {
	compared := i.shared[max(0, len(i.shared)-maxComparedIdentityCount):]
	for _, own := range compared {
		for index := range own.candidates {
			next := &own.candidates[index]
			for _, other := range compared {
				if other.method == next.method && other != own && other.used.Start < own.used.End && own.used.Start < other.used.End {
					next.takenCost = max(next.takenCost, other.oddsBits)
				}
			}
		}
	}
	for _, own := range compared {
		if !own.isNamed {
			own.chooseMethod()
		}
	}
}

// getOmissionCost returns the cost of the fields of next that no sample of i holds.
func (i *identity) getOmissionCost(next *candidate) (cost int) {
	for from, format := range next.formats {
		if count := min(len(format.schema.fields), 64); i.sampleCounts[from] > 0 {
			cost += omissionCost * min(count-bits.OnesCount64(next.present[from]&(1<<count-1)), maxOmissionCount)
		}
	}
	return cost
}

// chooseMethod sets the method and the doubt of i from its candidates.
func (i *identity) chooseMethod() {
	getWeight := func(cost int) uint64 { return 1 << (maxCost - min(cost, maxCost)) }
	best, total, leastOmissionCost, omissionLimit := uint64(0), uint64(0), maxCost, maxCost
	for index := range i.candidates {
		omissionLimit = min(omissionLimit, i.getOmissionCost(&i.candidates[index])+maxOmissionExcess)
	}
	i.method = nil
	for index := range i.candidates {
		next := &i.candidates[index]
		cost, ownOmissionCost := next.priorCost+next.takenCost+extensionCost*int(next.fits[client]+next.fits[server]), min(i.getOmissionCost(next), omissionLimit)
		weight := getWeight(cost + ownOmissionCost)
		if total += weight; weight > best {
			i.method, best, leastOmissionCost = next.method, weight, ownOmissionCost
		}
	}
	// Omitted zeros are as usual for a method that is not described.
	undescribed := getWeight(emptyUndescribedCost + leastOmissionCost)
	if i.hasContent {
		undescribed = getWeight(undescribedCost + leastOmissionCost)
	}
	if total += undescribed; undescribed > best {
		i.method, best = nil, undescribed
	}
	i.doubt = uint16(max(1, wire.MaxTypeDoubt-best*wire.MaxTypeDoubt/total))
	if !slices.ContainsFunc(i.candidates, func(next candidate) bool { return next.takenCost > 0 }) {
		i.oddsBits = min(max(0, bits.Len64(best/max(1, total-best))-1), maxOddsBits)
	}
}
