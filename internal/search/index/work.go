package index

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/varint"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Symptoms show only what failed. This file counts what worked, so that an incident has a share of failures and an end.

const (
	intervalsPerSlot = timeline.SlotLength / SymptomLength
	// IntervalsPerBlock is the number of intervals of SymptomLength in a block.
	IntervalsPerBlock = BlockLength / SymptomLength
)

// replyFlow identifies the replies of one component that a tap captured to or from one peer.
type replyFlow struct {
	Peer      deployment.HostIndex
	Component deployment.ComponentIndex // the sender
	Outbound  bool
}

// ReplyCount counts the replies of one replyFlow in each interval of a slot, whether timely or late, and failures too.
type ReplyCount struct {
	replyFlow
	Counts [intervalsPerSlot]int64
	// LongestLatency is the greatest time from a call to the start of one of those replies, at this tap.
	LongestLatency int64
}

// Replier is a component on a host. With deployment.UnknownComponent it is the host as a whole.
type Replier struct {
	Host      deployment.HostIndex
	Component deployment.ComponentIndex
}

var noReplier = Replier{deployment.UnknownHost, deployment.UnknownComponent}

// Work measures what a Replier has done in some time.
type Work struct {
	// ReplyCount counts the replies of a component. It is 0 for a host.
	ReplyCount int64
	// IndirectCount stands for the work that no reply shows. If timers, events or hidden calls trigger a component, it counts the other
	// messages of its host. For a host, it counts the round trips with any peer, also those of its kernel alone.
	IndirectCount int64
	// RefusalCount counts the requests that the component has refused, also if they are too few for a Symptom.
	RefusalCount int64
	// UnresolvedCount is the part of ReplyCount and IndirectCount of a component from time in which the index lacks the runs of its tapped host.
	UnresolvedCount int64
}

// IsUnresolved reports whether the index lacks the runs of most of w. RefusalCount then omits the failures that no caller has passed on, and
// includes those that the component has only passed on.
func (w Work) IsUnresolved() bool { return 2*w.UnresolvedCount > w.ReplyCount+w.IndirectCount }

// Add merges other into w.
func (w *Work) Add(other Work) {
	*w = Work{w.ReplyCount + other.ReplyCount, w.IndirectCount + other.IndirectCount, w.RefusalCount + other.RefusalCount, w.UnresolvedCount + other.UnresolvedCount}
}

// WorkSeries is the work in each interval of a block.
type WorkSeries [IntervalsPerBlock]Work

// SuspectWork is the work of a Replier that has symptoms in a block.
type SuspectWork struct {
	Replier
	Series WorkSeries
}

// BlockWork is the work of a site in one block. Only suspects have a series, which keeps it small.
type BlockWork struct {
	Block    Block
	Suspects []SuspectWork // sorted by compareRepliers
	// Active has two bits for each component, which say whether its ReplyCount and its IndirectCount are positive, and then
	// the same two for each host.
	Active []byte
}

func compareRepliers(a, b Replier) int {
	return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Component, b.Component))
}

// GetSeries returns the work of replier, which is of site. Unless it is a suspect, a positive count is given as 1 for each interval.
func (w *BlockWork) GetSeries(site *deployment.Deployment, replier Replier) (series WorkSeries) {
	if position, found := slices.BinarySearchFunc(w.Suspects, replier, func(suspect SuspectWork, target Replier) int {
		return compareRepliers(suspect.Replier, target)
	}); found {
		return w.Suspects[position].Series
	}
	position := getWorkIndex(len(site.Components), replier)
	if position < 0 || position/4 >= len(w.Active) {
		return series
	}
	bits := int64(w.Active[position/4] >> (position % 4 * 2))
	for interval := range series {
		series[interval] = Work{ReplyCount: bits & 1, IndirectCount: bits >> 1 & 1}
	}
	return series
}

// getWorkIndex returns the position of replier in a list of all components and then all hosts, or -1 if neither is known.
func getWorkIndex(componentCount int, replier Replier) int {
	switch {
	case replier.Component != deployment.UnknownComponent:
		return int(replier.Component)
	case replier.Host != deployment.UnknownHost:
		return componentCount + int(replier.Host)
	}
	return -1
}

func (b *entryBuilder) addTraffic(time int64, traffic Traffic) {
	b.entry.Add(traffic)
	b.entry.Intervals[time/SymptomLength%intervalsPerSlot].Add(traffic)
}

// countMessage adds a captured message to the counts of the entry.
func (b *entryBuilder) countMessage(event *wire.Event) {
	b.addTraffic(event.Time, Traffic{MessageCount: 1, LastMessage: convertFlag(event.Outbound) * event.Time})
	if event.Kind != wire.KindReply {
		return
	}
	key := replyFlow{event.Peer, event.From, event.Outbound}
	position, found := b.replyFlows[key]
	if !found {
		position = len(b.entry.Replies)
		b.replyFlows[key], b.entry.Replies = position, append(b.entry.Replies, ReplyCount{replyFlow: key})
	}
	replies := &b.entry.Replies[position]
	if replies.Counts[event.Time/SymptomLength%intervalsPerSlot]++; event.Call != nil {
		replies.LongestLatency = max(replies.LongestLatency, event.Time-event.Call.Time)
	}
}

// workCounter holds the counts of the entries of one block.
type workCounter struct {
	rules *Rules
	// sent and received count the replies of each Replier at its own tap and at those of its callers.
	sent, received       map[Replier]*[IntervalsPerBlock]int64
	messages, roundTrips [][IntervalsPerBlock]int64 // by host
	refusals             map[Replier]*[IntervalsPerBlock]int64
	lacksRuns            [][IntervalsPerBlock]bool // by host
}

func addCount(counts map[Replier]*[IntervalsPerBlock]int64, replier Replier, interval, count int64) {
	if counts[replier] == nil {
		counts[replier] = new([IntervalsPerBlock]int64)
	}
	counts[replier][interval] += count
}

func getCount(counts map[Replier]*[IntervalsPerBlock]int64, replier Replier) [IntervalsPerBlock]int64 {
	if series := counts[replier]; series != nil {
		return *series
	}
	return [IntervalsPerBlock]int64{}
}

// countWork returns the counts of the block, without refusals.
func (r *rollup) countWork(known tapFindingIndex) *workCounter {
	c := &workCounter{
		rules: r.rules, sent: map[Replier]*[IntervalsPerBlock]int64{}, received: map[Replier]*[IntervalsPerBlock]int64{},
		refusals: map[Replier]*[IntervalsPerBlock]int64{}, lacksRuns: make([][IntervalsPerBlock]bool, len(r.histories)),
		messages: make([][IntervalsPerBlock]int64, len(r.histories)), roundTrips: make([][IntervalsPerBlock]int64, len(r.histories)),
	}
	span := r.block.Range()
	for _, history := range r.histories {
		if history == nil {
			continue
		}
		for slot, entry := range history.listEntries(span.Start, span.End) {
			for index := range entry.TapFindings {
				if call := &entry.TapFindings[index]; isAcknowledged(call, known) {
					c.addRoundTrips(history.host, call.Peer, call.Time/SymptomLength%IntervalsPerBlock, 1)
				}
			}
			for offset := range intervalsPerSlot {
				interval := int64(slot)*intervalsPerSlot + offset
				c.messages[history.host][interval] = entry.Intervals[offset].MessageCount
				c.lacksRuns[history.host][interval] = slices.ContainsFunc(entry.Missing, func(missing timeline.Missing) bool {
					return missing.Host == history.name && missing.Contains(span.Start+interval*SymptomLength+SymptomLength/2) &&
						missing.Reason != timeline.ClockSkew && missing.Reason != timeline.NotUnderstood
				})
				for _, replies := range entry.Replies {
					c.addReplies(history.host, replies.replyFlow, interval, replies.Counts[offset])
				}
			}
		}
	}
	return c
}

// addReplies adds count replies that the tap of host captured.
func (c *workCounter) addReplies(host deployment.HostIndex, replies replyFlow, interval, count int64) {
	if replies.Outbound {
		addCount(c.sent, Replier{host, replies.Component}, interval, count)
		if c.rules.hasTap(replies.Peer) {
			return // only that tap shows whether they arrived
		}
	} else {
		addCount(c.received, Replier{replies.Peer, replies.Component}, interval, count)
	}
	c.addRoundTrips(host, replies.Peer, interval, count)
}

func (c *workCounter) addRoundTrips(host, peer deployment.HostIndex, interval, count int64) {
	c.roundTrips[host][interval] += count
	if peer != deployment.UnknownHost {
		c.roundTrips[peer][interval] += count
	}
}

// isAcknowledged reports whether call is a failed one that the callee's kernel has answered, so that the path works although no reply shows it:
// an RST has refused it, or the callee's tap holds it and nothing has blocked its TCP flow.
func isAcknowledged(call *Finding, known tapFindingIndex) bool {
	if !call.Outbound || call.Kind != Unanswered && call.Kind != Timeout || isDatagramKey(call.Key) {
		return false
	} else if call.ConnectionError == wire.ConnectionRefused {
		return true
	}
	sign := call.Origin.Attribution.Sign
	return sign != NoSign && !sign.IsOfPath() && call.ConnectionError != wire.ConnectionTimeout &&
		known.findNearest(call.getTapFindingKey(), call.Time, false) != nil
}

func (c *workCounter) getSeries(replier Replier) (series WorkSeries) {
	refusals := getCount(c.refusals, replier)
	if replier.Component == deployment.UnknownComponent {
		for interval, count := range c.roundTrips[replier.Host] {
			series[interval] = Work{IndirectCount: count, RefusalCount: refusals[interval]}
		}
		return series
	}
	for _, sender := range [...]Replier{replier, {replier.Host, deployment.UnknownComponent}} { // an unknown sender can be any
		sent, received := getCount(c.sent, sender), getCount(c.received, sender)
		for interval := range series {
			series[interval].ReplyCount += max(sent[interval], received[interval])
		}
	}
	hasIndirectWork := replier.Host != deployment.UnknownHost && c.rules.hasUnansweredTriggers[replier.Component]
	for interval := range series {
		if series[interval].RefusalCount = refusals[interval]; hasIndirectWork {
			series[interval].IndirectCount = max(0, c.messages[replier.Host][interval]-2*series[interval].ReplyCount)
		}
		if replier.Host != deployment.UnknownHost && c.lacksRuns[replier.Host][interval] {
			series[interval].UnresolvedCount = series[interval].ReplyCount + series[interval].IndirectCount
		}
	}
	return series
}

// summarizeWork returns the series of the suspects of symptoms, and the totals of all components and then all hosts.
func (c *workCounter) summarizeWork(symptoms []Symptom) (suspects []SuspectWork, totals []Work) {
	isSuspect := map[Replier]bool{}
	for _, symptom := range symptoms {
		isSuspect[Replier{symptom.Host, symptom.Component}] = true
		if symptom.Sign == IgnoredHandshake || symptom.IsUndelivered { // it can be a fault of either
			isSuspect[Replier{symptom.Host, deployment.UnknownComponent}] = true
		}
		if symptom.IsUndelivered { // or of the other end
			isSuspect[Replier{symptom.Witness, deployment.UnknownComponent}] = true
		}
	}
	delete(isSuspect, noReplier)
	for _, replier := range slices.SortedFunc(maps.Keys(isSuspect), compareRepliers) {
		suspects = append(suspects, SuspectWork{replier, c.getSeries(replier)})
	}
	site := c.rules.Model.Deployment
	totals = make([]Work, len(site.Components)+len(site.Hosts))
	addTotal := func(replier Replier) {
		for _, work := range c.getSeries(replier) {
			totals[getWorkIndex(len(site.Components), replier)].Add(work)
		}
	}
	for component := range deployment.ComponentIndex(len(site.Components)) {
		for _, host := range site.ListComponentHosts(component) {
			addTotal(Replier{host, component})
		}
	}
	for host := range deployment.HostIndex(len(site.Hosts)) {
		addTotal(Replier{host, deployment.UnknownComponent})
	}
	return suspects, totals
}

func appendWork(buffer []byte, work ...Work) []byte {
	for _, counts := range work {
		buffer = appendIntegers(buffer, counts.ReplyCount, counts.IndirectCount, counts.RefusalCount, counts.UnresolvedCount)
	}
	return buffer
}

func (d *decoder) readReplier(limits *dimensions) Replier {
	return Replier{deployment.HostIndex(d.readIndex(limits.hostCount)), deployment.ComponentIndex(d.readIndex(limits.componentCount))}
}

func (d *decoder) readWork() Work {
	return Work{d.ReadSigned(), d.ReadSigned(), d.ReadSigned(), d.ReadSigned()}
}

func encodeWork(suspects []SuspectWork, totals []Work) []byte {
	section := appendIntegers(nil, int64(len(suspects)))
	for _, suspect := range suspects {
		section = appendWork(appendIntegers(section, int64(suspect.Host), int64(suspect.Component)), suspect.Series[:]...)
	}
	return appendWork(section, totals...)
}

// decodeWork returns the work in a section of block, and the totals of the components that are no suspects there and have their runs.
// The counts of an interval at an end of span are reduced to its share of that.
func decodeWork(section []byte, block Block, span timeline.Range, limits *dimensions) (work BlockWork, usual []Work, err error) {
	d := decoder{varint.NewReader(section)}
	work = BlockWork{Block: block, Active: make([]byte, (limits.componentCount+limits.hostCount+3)/4)}
	for range d.readLength() {
		suspect := SuspectWork{Replier: d.readReplier(limits)}
		for interval := range suspect.Series {
			start := block.Range().Start + int64(interval)*SymptomLength
			overlap, counts := span.Intersect(timeline.Range{Start: start, End: start + SymptomLength}), d.readWork()
			scale := func(count int64) int64 {
				return (count*max(0, overlap.End-overlap.Start) + SymptomLength - 1) / SymptomLength
			}
			suspect.Series[interval] = Work{scale(counts.ReplyCount), scale(counts.IndirectCount), scale(counts.RefusalCount), scale(counts.UnresolvedCount)}
		}
		work.Suspects = append(work.Suspects, suspect)
	}
	usual = make([]Work, limits.componentCount)
	for position := 0; position < limits.componentCount+limits.hostCount && d.Len() > 0; position++ {
		total := d.readWork()
		work.Active[position/4] |= byte(convertFlag(total.ReplyCount > 0)|convertFlag(total.IndirectCount > 0)<<1) << (position % 4 * 2)
		if position < len(usual) && !total.IsUnresolved() {
			usual[position] = total
		}
	}
	for _, suspect := range work.Suspects {
		if suspect.Component != deployment.UnknownComponent {
			usual[suspect.Component] = Work{}
		}
	}
	return work, usual, d.getError()
}
