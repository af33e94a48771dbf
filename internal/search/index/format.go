package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/varint"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A block file has six sections, so that a reader stops after those that it needs. Integers are signed
// varints, times count from the start of the block, and a string is its length followed by its bytes.
//
//	dependencies: coverage version, reach start, reach end, range count, {host, reason, detail, start, end}...,
//	              coverage dependency count, {host, reason, detail, start, end, general, group, affected start, affected end}...
//	summary:      host count, {message count, hole count, last message}..., {group, row count, byte count, first time, last time}...
//	group:        kind, type, component, and the type, call type, component, outcome and unresolved flag of the cause
//	symptoms:     {suspect, the other members of a Symptom, {time, flag of a first finding}...}...
//	work:         suspect count, {host, component, work of each interval}..., work of each component..., work of each host...
//	rows:         {time, other component, host, peer, outbound, possible, connection error, key, duration, fields, call type,
//	              call fields, hidden origin, lost origin, next key, [next host, next time], attribution, run}..., in the order of the groups
//	intervals:    {traffic of each interval}..., in the order of the hosts
const (
	dependencySection = iota
	summarySection
	symptomSection
	workSection
	rowSection
	intervalSection
)

var errCorrupt = errors.New("index file is corrupt")

// The encodings of a field value.
const (
	absentValue = iota
	numberValue
	textValue
)

func appendIntegers(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}

func appendString(buffer []byte, text string) []byte {
	return append(appendIntegers(buffer, int64(len(text))), text...)
}

// decoder reads a section.
type decoder struct{ varint.Reader }

func (d *decoder) getError() error {
	if d.HasFailed() {
		return fmt.Errorf("%w: malformed value at offset %d of a section", errCorrupt, d.Offset())
	}
	return nil
}

// readIndex reads an integer in [-1, count), and returns -1 for any other.
func (d *decoder) readIndex(count int) int32 {
	value := d.ReadSigned()
	if value < -1 || value >= int64(count) || d.HasFailed() {
		d.MarkFailed()
		return -1
	}
	return int32(value)
}

// readLength reads a count of elements that take at least one byte each.
func (d *decoder) readLength() int { return d.CheckCount(d.ReadSigned(), 1) }

func (d *decoder) readString() string { return string(d.ReadBytes(d.readLength())) }

// encodeContent returns the sections of a block file.
func encodeContent(content *Content) [][]byte {
	start := content.Block.Range().Start
	var rows []byte
	summary := appendIntegers(nil, int64(len(content.Traffic)))
	for _, traffic := range content.Traffic {
		summary = appendTraffic(summary, traffic, start)
	}
	for sorted := sortByGroup(content.Findings); len(sorted) > 0; {
		first := sorted[0]
		rowCount := 0
		offset := len(rows)
		for ; rowCount < len(sorted) && sorted[rowCount].groupKey == first.groupKey; rowCount++ {
			rows = appendRow(rows, sorted[rowCount].Finding, start)
		}
		summary = appendIntegers(appendGroup(summary, first.getGroup()), int64(rowCount), int64(len(rows)-offset),
			first.Time-start, sorted[rowCount-1].Time-start)
		sorted = sorted[rowCount:]
	}
	var intervals []byte
	for _, series := range content.Intervals {
		for _, traffic := range series {
			intervals = appendTraffic(intervals, traffic, start)
		}
	}
	dependencies := encodeCoverageDependencies(appendDependencies(nil, content.Dependencies, start), content.CoverageDependencies, start)
	return [][]byte{
		dependencySection: dependencies, summarySection: summary, symptomSection: encodeSymptoms(content.Symptoms, start),
		workSection: encodeWork(content.Suspects, content.Totals), rowSection: rows, intervalSection: intervals,
	}
}

// keyedFinding repeats the group of a finding, so that sorting moves and reads few bytes.
type keyedFinding struct {
	groupKey groupKey
	*Finding
}

// sortByGroup returns findings in the order of their groups, and then of their positions.
func sortByGroup(findings []Finding) []keyedFinding {
	sorted := make([]keyedFinding, len(findings))
	for index := range findings {
		sorted[index] = keyedFinding{findings[index].getGroup().getKey(), &findings[index]}
	}
	slices.SortFunc(sorted, func(a, b keyedFinding) int {
		if order := slices.Compare(a.groupKey[:], b.groupKey[:]); order != 0 {
			return order
		}
		return a.Position().Compare(b.Position())
	})
	return sorted
}

func appendDependencies(buffer []byte, dependencies Dependencies, start int64) []byte {
	buffer = appendRange(appendIntegers(buffer, int64(dependencies.CoverageVersion)), dependencies.Reach, start)
	return appendMissing(buffer, dependencies.Missing, start)
}

func appendRange(buffer []byte, span timeline.Range, start int64) []byte {
	return appendIntegers(buffer, span.Start-start, span.End-start)
}

func (d *decoder) readRange(start int64) timeline.Range {
	return timeline.Range{Start: start + d.ReadSigned(), End: start + d.ReadSigned()}
}

func appendMissing(buffer []byte, ranges []timeline.Missing, start int64) []byte {
	buffer = appendIntegers(buffer, int64(len(ranges)))
	for _, missing := range ranges {
		buffer = appendMissingRange(buffer, missing, start)
	}
	return buffer
}

func appendMissingRange(buffer []byte, missing timeline.Missing, start int64) []byte {
	buffer = appendString(appendString(appendString(buffer, missing.Host), string(missing.Reason)), missing.Detail)
	return appendRange(buffer, missing.Range, start)
}

func (d *decoder) readMissing(start int64) (ranges []timeline.Missing) {
	for range d.readLength() {
		ranges = append(ranges, d.readMissingRange(start))
	}
	return ranges
}

func (d *decoder) readMissingRange(start int64) timeline.Missing {
	return timeline.Missing{Host: d.readString(), Reason: timeline.Reason(d.readString()), Detail: d.readString(), Range: d.readRange(start)}
}

func encodeCoverageDependencies(buffer []byte, coverageDependencies []CoverageDependency, start int64) []byte {
	buffer = appendIntegers(buffer, int64(len(coverageDependencies)))
	for _, dependency := range coverageDependencies {
		buffer = appendIntegers(appendMissingRange(buffer, dependency.Missing, start), convertFlag(dependency.IsGeneral))
		buffer = appendRange(appendGroup(buffer, dependency.Group), dependency.Affected, start)
	}
	return buffer
}

func (d *decoder) readCoverageDependencies(start int64, limits *dimensions) (coverageDependencies []CoverageDependency) {
	for range d.readLength() {
		coverageDependencies = append(coverageDependencies, CoverageDependency{
			d.readMissingRange(start), Subject{IsGeneral: d.ReadSigned() == 1, Group: d.readGroup(limits)}, d.readRange(start),
		})
	}
	return coverageDependencies
}

func decodeDependencies(section []byte, block Block) (Dependencies, error) {
	d := decoder{varint.NewReader(section)}
	dependencies := d.readDependencies(block.Range().Start)
	return dependencies, d.getError()
}

func (d *decoder) readDependencies(start int64) Dependencies {
	return Dependencies{CoverageVersion: uint64(d.ReadSigned()), Reach: d.readRange(start), Missing: d.readMissing(start)}
}

func appendTraffic(buffer []byte, traffic Traffic, start int64) []byte {
	return appendIntegers(buffer, traffic.MessageCount, traffic.HoleCount, traffic.LongestLatency, max(-1, traffic.LastMessage-start))
}

func (d *decoder) readTraffic(start int64) Traffic {
	traffic := Traffic{MessageCount: d.ReadSigned(), HoleCount: d.ReadSigned(), LongestLatency: d.ReadSigned()}
	if offset := d.ReadSigned(); offset >= 0 {
		traffic.LastMessage = start + offset
	}
	return traffic
}

func appendGroup(buffer []byte, group Group) []byte {
	for _, member := range group.getKey() {
		buffer = appendIntegers(buffer, int64(member))
	}
	return buffer
}

func (d *decoder) readGroup(limits *dimensions) Group {
	return Group{
		Kind:      Kind(max(0, d.readIndex(len(KindNames)))),
		Type:      wire.TypeIndex(d.readIndex(limits.typeCount)),
		Component: deployment.ComponentIndex(d.readIndex(limits.componentCount)),
		Cause: Cause{
			Type:         wire.TypeIndex(d.readIndex(limits.typeCount)),
			CallType:     wire.TypeIndex(d.readIndex(limits.typeCount)),
			Component:    deployment.ComponentIndex(d.readIndex(limits.componentCount)),
			Outcome:      Outcome(max(0, d.readIndex(len(OutcomeNames)))),
			IsUnresolved: d.ReadSigned() == 1,
		},
	}
}

func appendRow(rows []byte, finding *Finding, start int64) []byte {
	_, other := finding.getRoles()
	rows = appendIntegers(rows, finding.Time-start, int64(*other), int64(finding.Host), int64(finding.Peer), convertFlag(finding.Outbound),
		convertFlag(finding.IsPossible), int64(finding.ConnectionError), int64(finding.Key), finding.Duration)
	rows = appendIntegers(appendValues(rows, finding.Fields), int64(finding.CallType))
	rows = appendIntegers(appendValues(rows, finding.CallFields), convertFlag(finding.Origin.IsHidden), convertFlag(finding.Origin.IsLost),
		int64(finding.Origin.NextKey))
	if finding.Origin.NextKey != 0 {
		rows = appendIntegers(rows, int64(finding.Origin.NextHost), finding.Origin.NextTime-start, convertFlag(finding.Origin.isShared))
	}
	return appendRunLinks(appendAttribution(rows, &finding.Origin.Attribution, start), &finding.Origin.Run, start)
}

func convertFlag(flag bool) int64 {
	if flag {
		return 1
	}
	return 0
}

// readRow overwrites finding, and reuses its field slices.
func (d *decoder) readRow(finding *Finding, group Group, start int64, limits *dimensions) {
	finding.Kind = group.Kind
	finding.Type = group.Type
	finding.Time = start + d.ReadSigned()
	responsible, other := finding.getRoles()
	*responsible = group.Component
	*other = deployment.ComponentIndex(d.readIndex(limits.componentCount))
	finding.Host = deployment.HostIndex(max(0, d.readIndex(limits.hostCount)))
	finding.Peer = deployment.HostIndex(d.readIndex(limits.hostCount))
	finding.Outbound = d.ReadSigned() == 1
	finding.IsPossible = d.ReadSigned() == 1
	finding.ConnectionError = wire.ConnectionError(max(0, d.readIndex(int(wire.ConnectionAborted)+1)))
	finding.Key = uint64(d.ReadSigned())
	finding.Duration = d.ReadSigned()
	finding.Fields = d.readValues(finding.Fields[:0])
	finding.CallType = wire.TypeIndex(d.readIndex(limits.typeCount))
	finding.CallFields = d.readValues(finding.CallFields[:0])
	finding.Origin = Origin{Cause: group.Cause, IsHidden: d.ReadSigned() == 1, IsLost: d.ReadSigned() == 1, NextKey: uint64(d.ReadSigned())}
	if finding.Origin.NextKey != 0 {
		finding.Origin.NextHost = deployment.HostIndex(d.readIndex(limits.hostCount))
		finding.Origin.NextTime = start + d.ReadSigned()
		finding.Origin.isShared = d.ReadSigned() == 1
	}
	finding.Origin.Attribution, finding.Origin.Run = d.readAttribution(start, limits), d.readRunLinks(start)
}

func appendValues(buffer []byte, values []wire.Value) []byte {
	buffer = appendIntegers(buffer, int64(len(values)))
	for _, value := range values {
		switch {
		case !value.Present:
			buffer = appendIntegers(buffer, absentValue)
		case value.Text == "":
			buffer = appendIntegers(buffer, numberValue, int64(value.Number))
		default:
			buffer = appendString(appendIntegers(buffer, textValue, int64(value.Number)), value.Text)
		}
	}
	return buffer
}

func (d *decoder) readValues(values []wire.Value) []wire.Value {
	for range d.readLength() {
		var value wire.Value
		encoding := d.ReadSigned()
		value.Present = encoding != absentValue
		if value.Present {
			value.Number = uint64(d.ReadSigned())
		}
		if encoding == textValue {
			value.Text = d.readString()
		}
		values = append(values, value)
	}
	return values
}
