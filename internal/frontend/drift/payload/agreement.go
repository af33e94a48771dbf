package payload

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// minLinks is the least number of links of two types, and of each kind of control pair.
	minLinks = 10
	maxLinks = 400
	// Two bytes agree if they are equal in agreementShare of the links. They are a copy if that exceeds the share
	// in the control pairs by minExcess, and by minDeviation standard errors.
	agreementShare = 0.8
	minExcess      = 0.25
	minDeviation   = 4
	// Below contradictionShare, two bytes are not one value. Two bytes of one field agree in partShare.
	contradictionShare = 0.5
	partShare          = 0.98
	// maxControlGap is the longest time between two links that form a control pair for clocks.
	maxControlGap = int64(20 * time.Millisecond)
)

// Link is two messages of one request, in causal order.
type Link struct {
	SourceType, TargetType wire.TypeIndex
	Source, Target         []byte                    // from Probe.ReadBytes
	Component              deployment.ComponentIndex // that received or sent both
	Time                   int64
}

// typePair holds the links from one type to another.
type typePair struct {
	source, target wire.TypeIndex
	links          []Link
	// A control pair joins the source of one link with the target of another: the next in time, which exposes
	// clocks, or the next of the same component, which exposes constants and addresses.
	controls [2][]Link
}

func groupLinks(links []Link) (pairs []*typePair) {
	slices.SortFunc(links, func(a, b Link) int {
		return cmp.Or(cmp.Compare(a.SourceType, b.SourceType), cmp.Compare(a.TargetType, b.TargetType), cmp.Compare(a.Time, b.Time),
			cmp.Compare(a.Component, b.Component), slices.Compare(a.Source, b.Source), slices.Compare(a.Target, b.Target))
	})
	for len(links) > 0 {
		count := slices.IndexFunc(links, func(l Link) bool {
			return l.SourceType != links[0].SourceType || l.TargetType != links[0].TargetType
		})
		if count < 0 {
			count = len(links)
		}
		if pair := newTypePair(links[:count]); min(len(pair.controls[0]), len(pair.controls[1])) >= minLinks {
			pairs = append(pairs, pair)
		}
		links = links[count:]
	}
	return pairs
}

func newTypePair(links []Link) *typePair {
	p := &typePair{source: links[0].SourceType, target: links[0].TargetType}
	latest := map[deployment.ComponentIndex]Link{}
	for index, link := range links {
		previous, found := latest[link.Component]
		if found && previous.Time == link.Time { // a fanout is one trial
			continue
		}
		if found {
			p.controls[1] = append(p.controls[1], Link{Source: previous.Source, Target: link.Target})
		}
		if index > 0 && link.Time-links[index-1].Time <= maxControlGap {
			p.controls[0] = append(p.controls[0], Link{Source: links[index-1].Source, Target: link.Target})
		}
		latest[link.Component] = link
		p.links = append(p.links, link)
	}
	p.links = sampleLinks(p.links)
	p.controls = [2][]Link{sampleLinks(p.controls[0]), sampleLinks(p.controls[1])}
	return p
}

// sampleLinks returns at most maxLinks of links, evenly spread.
func sampleLinks(links []Link) []Link {
	thinned := make([]Link, min(len(links), maxLinks))
	for index := range thinned {
		thinned[index] = links[index*len(links)/len(thinned)]
	}
	return thinned
}

// measureAgreement returns the share of links in which the bytes at two indexes exist and are equal.
func measureAgreement(links []Link, source, target int) float64 {
	count := 0
	for _, link := range links {
		if source >= 0 && target >= 0 && source < len(link.Source) && target < len(link.Target) &&
			link.Source[source] == link.Target[target] {
			count++
		}
	}
	return float64(count) / float64(len(links))
}

func (p *typePair) agrees(source, target int) bool {
	return measureAgreement(p.links, source, target) >= agreementShare
}

// isCopy reports whether two bytes agree, and do so because they belong to one request.
func (p *typePair) isCopy(source, target int) bool {
	if !p.agrees(source, target) {
		return false
	}
	agreement := measureAgreement(p.links, source, target)
	return !slices.ContainsFunc(p.controls[:], func(controls []Link) bool {
		excess := agreement - measureAgreement(controls, source, target)
		maxVariance := 0.25/float64(len(controls)) + agreement*(1-agreement)/float64(len(p.links))
		return excess < minExcess || excess*excess < minDeviation*minDeviation*maxVariance
	})
}

// isZero reports whether a byte of one of the two types is 0 in every link.
func (p *typePair) isZero(messageType wire.TypeIndex, index int) bool {
	return !slices.ContainsFunc(p.links, func(link Link) bool {
		data := link.Target
		if messageType == p.source {
			data = link.Source
		}
		return index < 0 || index >= len(data) || data[index] != 0
	})
}

// agreesWithBase reports whether the bytes shift after those of e agree in nearly all links in which those do.
func (e edge) agreesWithBase(shift int) bool {
	matching := slices.DeleteFunc(slices.Clone(e.links), func(link Link) bool {
		return measureAgreement([]Link{link}, e.sourceIndex, e.targetIndex) == 0
	})
	return measureAgreement(matching, e.sourceIndex+shift, e.targetIndex+shift) >= partShare
}

// isShared reports whether the bytes shift after those of e agree between neighbouring requests, as a clock's do.
func (e edge) isShared(shift int) bool {
	return measureAgreement(e.controls[0], e.sourceIndex+shift, e.targetIndex+shift) >= partShare
}
