// Package payload proposes fields that a protocol description lacks: payload bytes that handlers copy from one
// message of a request to another, and that therefore distinguish concurrent requests.
//
// Bytes that agree within requests, and not between neighbouring ones, form clusters across message types. A
// cluster of least significant bytes is a value. It extends over the more significant bytes that agree in all
// types whenever that one does. A value takes the name of a described field that holds it.
package payload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// maxFieldSize is that of an integer field. Leading zeros may belong to a neighbour, so they extend a field only
// to the least size with which the protocol describes its value, or else to defaultFieldSize.
const (
	maxFieldSize     = 8
	defaultFieldSize = 2
)

// Proposal is one value, and the messages in which protocol.yaml does not describe it.
type Proposal struct {
	Name string `json:"name"`
	// IsDescribed: other messages have a field of this name and value. Otherwise the name is invented.
	IsDescribed bool `json:"described"`
	// IsTraceWide: all messages of a request that have the value agree on it.
	IsTraceWide bool       `json:"trace_wide"`
	LinkCount   int        `json:"links"`
	Locations   []Location `json:"messages"`
}

// Location is the position of a proposed field.
type Location struct {
	Type   string `json:"type"`
	Offset int    `json:"offset"`
	Size   int    `json:"size"`
}

// position is a byte of a type, by its index in layout.offsets.
type position struct {
	messageType wire.TypeIndex
	index       int
}

// cluster holds one byte of each of several types.
type cluster map[wire.TypeIndex]int

type proposer struct {
	*Probe
	pairs   []*typePair
	isTaken map[position]bool
}

// ProposeFields returns the proposals that links support, those with the most messages first. It reorders links.
func (p *Probe) ProposeFields(links []Link) (proposals []Proposal) {
	finder := proposer{p, groupLinks(links), map[position]bool{}}
	inventedCount := 0
	for _, members := range finder.clusterCopies() {
		proposal := finder.makeProposal(members)
		if len(proposal.Locations) == 0 {
			continue
		}
		if !proposal.IsDescribed {
			inventedCount++
			proposal.Name = fmt.Sprint("copied_value_", inventedCount)
		}
		proposals = append(proposals, proposal)
	}
	return proposals
}

// clusterCopies returns the clusters of copied bytes, largest first.
func (p *proposer) clusterCopies() (clusters []cluster) {
	indexes := map[position]int{}
	findCluster := func(at position) int {
		if _, found := indexes[at]; !found {
			indexes[at] = len(clusters)
			clusters = append(clusters, cluster{at.messageType: at.index})
		}
		return indexes[at]
	}
	for _, pair := range p.pairs {
		for source := range maxProbedBytes {
			for target := range maxProbedBytes {
				if !pair.isCopy(source, target) {
					continue
				}
				kept := findCluster(position{pair.source, source})
				removed := findCluster(position{pair.target, target})
				if clusters[kept].sharesType(clusters[removed]) {
					continue
				}
				for messageType, index := range clusters[removed] {
					clusters[kept][messageType], indexes[position{messageType, index}] = index, kept
				}
				clusters[removed] = nil
			}
		}
	}
	clusters = slices.DeleteFunc(clusters, func(c cluster) bool { return len(c) == 0 })
	slices.SortStableFunc(clusters, func(a, b cluster) int { return cmp.Compare(len(b), len(a)) })
	return clusters
}

func (c cluster) sharesType(other cluster) bool {
	for messageType := range other {
		if _, found := c[messageType]; found {
			return true
		}
	}
	return false
}

// edge is a pair of types of a cluster, with the cluster's byte in each.
type edge struct {
	*typePair
	sourceIndex, targetIndex int
}

// listEdges returns, by type, the pairs of a cluster's types in which its bytes agree, and the types of the other pairs.
func (p *proposer) listEdges(members cluster) (edges map[wire.TypeIndex][]edge, isContradicted map[wire.TypeIndex]bool) {
	edges, isContradicted = map[wire.TypeIndex][]edge{}, map[wire.TypeIndex]bool{}
	for _, pair := range p.pairs {
		source, hasSource := members[pair.source]
		target, hasTarget := members[pair.target]
		for _, messageType := range []wire.TypeIndex{pair.source, pair.target} {
			if hasSource && hasTarget && pair.agrees(source, target) {
				edges[messageType] = append(edges[messageType], edge{pair, source, target})
			} else if hasSource && hasTarget && measureAgreement(pair.links, source, target) < contradictionShare {
				isContradicted[messageType] = true
			}
		}
	}
	return edges, isContradicted
}

func (p *proposer) makeProposal(members cluster) (proposal Proposal) {
	edges, isContradicted := p.listEdges(members)
	name, describedSize, isLeastSignificant := p.findDescribedField(members)
	if !isLeastSignificant || name == "" && p.continuesValue(edges) {
		return proposal
	}
	proposal = Proposal{Name: name, IsDescribed: name != "", IsTraceWide: name != "" || len(isContradicted) == 0}
	valueSize := cmp.Or(p.measureDescribedValue(members, edges), p.measureValue(edges))
	for _, messageType := range slices.Sorted(maps.Keys(members)) {
		base, layout := position{messageType, members[messageType]}, p.layouts[messageType]
		hasName := slices.ContainsFunc(layout.fields, func(field protocol.Field) bool { return field.Name == name })
		size := p.measureField(base, edges[messageType], valueSize, cmp.Or(describedSize, defaultFieldSize))
		if hasName || size < valueSize || proposal.IsDescribed && isContradicted[messageType] {
			continue
		}
		for count := range size {
			p.isTaken[position{messageType, base.index + count*layout.getDirection()}] = true
		}
		for _, current := range edges[messageType] {
			proposal.LinkCount += len(current.links)
		}
		offset := layout.offsets[base.index] + min((size-1)*layout.getDirection(), 0)
		proposal.Locations = append(proposal.Locations, Location{layout.name, offset, size})
	}
	return proposal
}

// findDescribedField returns the name of the integer fields that hold the cluster's byte in most types, or "", and
// their least size. isLeastSignificant is false if the byte is another one of any described field.
func (p *proposer) findDescribedField(members cluster) (name string, size int, isLeastSignificant bool) {
	counts := map[string]int{}
	for _, messageType := range slices.Sorted(maps.Keys(members)) {
		layout := p.layouts[messageType]
		offset := layout.offsets[members[messageType]]
		field := layout.findField(offset)
		if field == nil {
			continue
		}
		if field.String || field.Bits != nil || layout.findField(offset-layout.getDirection()) == field {
			return "", 0, false
		}
		size = min(cmp.Or(size, field.Size), field.Size)
		counts[field.Name]++
		if counts[field.Name] > counts[name] {
			name = field.Name
		}
	}
	return name, size, true
}

// holdsOnAllEdges reports whether there are edges, and condition holds for the bytes that are count more significant.
func (p *proposer) holdsOnAllEdges(edges map[wire.TypeIndex][]edge, count int, condition func(e edge, shift int) bool) bool {
	for messageType, typeEdges := range edges {
		if slices.ContainsFunc(typeEdges, func(e edge) bool { return !condition(e, count*p.layouts[messageType].getDirection()) }) {
			return false
		}
	}
	return len(edges) > 0
}

// continuesValue reports whether a cluster's bytes are the more significant ones of a copied value.
func (p *proposer) continuesValue(edges map[wire.TypeIndex][]edge) bool {
	return p.holdsOnAllEdges(edges, -1, func(e edge, shift int) bool {
		return e.agreesWithBase(shift) && e.isCopy(e.sourceIndex+shift, e.targetIndex+shift)
	})
}

// measureDescribedValue returns the number of significant bytes in the described fields of a cluster, or 0 if it has none.
func (p *proposer) measureDescribedValue(members cluster, edges map[wire.TypeIndex][]edge) (size int) {
	for messageType, index := range members {
		layout := p.layouts[messageType]
		field := layout.findField(layout.offsets[index])
		for count := 0; field != nil && count < field.Size; count++ {
			if slices.ContainsFunc(edges[messageType], func(e edge) bool {
				return !e.isZero(messageType, index+count*layout.getDirection())
			}) {
				size = max(size, count+1)
			}
		}
	}
	return size
}

// measureValue returns the number of bytes in which the values of a cluster vary.
func (p *proposer) measureValue(edges map[wire.TypeIndex][]edge) (size int) {
	for size = 1; size < maxFieldSize; size++ {
		if !p.holdsOnAllEdges(edges, size, edge.agreesWithBase) || p.holdsOnAllEdges(edges, size, edge.isShared) {
			break
		}
	}
	return size
}

// measureField returns the size of the field whose least significant byte is base: the free bytes among its
// valueSize that agree, and then the zeros up to usualSize.
func (p *proposer) measureField(base position, edges []edge, valueSize, usualSize int) (size int) {
	for direction := p.layouts[base.messageType].getDirection(); len(edges) > 0 && p.isFree(base, size*direction); size++ {
		isZero := !slices.ContainsFunc(edges, func(e edge) bool { return !e.isZero(base.messageType, base.index+size*direction) })
		agrees := slices.ContainsFunc(edges, func(e edge) bool { return e.agreesWithBase(size * direction) })
		if size < valueSize && !agrees || size >= valueSize && (size >= usualSize || !isZero) {
			break
		}
	}
	return size
}

// isFree reports whether the byte shift bytes after base is examined, and is in no field or proposal.
func (p *proposer) isFree(base position, shift int) bool {
	layout, at := p.layouts[base.messageType], base.index+shift
	return at >= 0 && at < len(layout.offsets) && layout.offsets[at] == layout.offsets[base.index]+shift &&
		layout.findField(layout.offsets[at]) == nil && !p.isTaken[position{base.messageType, at}]
}
