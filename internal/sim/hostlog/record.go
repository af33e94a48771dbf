package hostlog

import (
	"slices"
	"sort"
	"time"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/workload"
)

// maxTapDelay bounds the difference between the time of an entry and the raw time of its packets.
const maxTapDelay = int64(5 * time.Second)

// Record is an entry in the form in which it leaves its host. With Index 0 it is what the tap knows of a
// message that the process never read, because it died or closed the connection first.
type Record struct {
	Index, Parent, Cause Index
	Time                 int64
	Type                 string
	From, To             int
	Values               *app.Values // of a failure message
	Key                  *Key        // nil within a host
	Size                 uint32      // in positions
	Sequence             uint32      // as on the wire; valid on a captured host
	Sighting             Sighting
	Link                 Link // its Kind is empty if there is none
}

// SizedKey is a Key with the number of positions that its message takes.
type SizedKey struct {
	Key
	Size uint32
}

// FragmentRequest names messages. The response holds the records of their fragments.
type FragmentRequest struct {
	Entries      []Index
	Keys         []SizedKey
	AbsoluteKeys []Key // with the sequence number on the wire for Position
	// Queries either have no filter, or select only failure messages.
	Queries []*workload.Query
}

// getRecord requires l.mutex.
func (l *Log) getRecord(index Index) Record {
	source := l.getEntry(index)
	messageType := l.types[source.messageType]
	record := Record{
		Index: index, Parent: source.parent, Cause: source.cause, Time: source.time,
		Type: messageType.Name, From: int(source.from), To: int(source.to), Link: l.links[index],
	}
	if messageType.Failure {
		record.Values = new(l.failureValues[index])
	}
	if source.flow != 0 {
		flow := l.flows[source.flow-1]
		record.Key, record.Sequence = &Key{flow.Flow, source.position}, flow.firstSequence+source.position
		record.Size = uint32(source.size)
		record.Sighting = flow.findSighting(source)
	}
	return record
}

// ListRefusals returns the failure messages to uncaptured hosts, without the first skipCount of them and
// without those sent from endTime on.
func (l *Log) ListRefusals(skipCount int, endTime int64) (records []Record) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, index := range l.refusals[min(max(skipCount, 0), len(l.refusals)):] {
		if l.getEntry(index).time >= endTime {
			break
		}
		records = append(records, l.getRecord(index))
	}
	return records
}

// ListFragments returns each record of the requested fragments once.
func (l *Log) ListFragments(request FragmentRequest) (records []Record) {
	members := slices.Clone(request.Entries)
	addKey := func(key SizedKey, absolute bool) {
		index, unread := l.findEntry(key, absolute)
		members = append(members, index)
		if unread != nil {
			records = append(records, *unread)
		}
	}
	for _, key := range request.Keys {
		addKey(key, false)
	}
	for _, key := range request.AbsoluteKeys {
		addKey(SizedKey{Key: key}, true)
	}
	for _, query := range request.Queries {
		members = append(members, l.selectEntries(query)...)
	}
	listed := map[Index]bool{0: true}
	for _, index := range members {
		l.mutex.Lock()
		for ; !listed[index]; index = l.getEntry(index).next {
			listed[index] = true
			records = append(records, l.getRecord(index))
		}
		l.mutex.Unlock()
	}
	return records
}

// selectEntries returns the entries that query may select by this host's tap.
func (l *Log) selectEntries(query *workload.Query) (selected []Index) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, getIndex := int(l.lastIndex), func(i int) Index { return Index(i + 1) }
	if query.Failures || query.Type != "" {
		count, getIndex = len(l.failures), func(i int) Index { return l.failures[i] }
	}
	i := sort.Search(count, func(i int) bool { return l.getEntry(getIndex(i)).time >= query.Window.Start-maxTapDelay })
	for ; i < count && l.getEntry(getIndex(i)).time < query.Window.End+maxTapDelay; i++ {
		candidate := l.getEntry(getIndex(i))
		if candidate.flow == 0 {
			continue
		}
		sighting := l.flows[candidate.flow-1].findSighting(candidate)
		if sighting.First < query.Window.End && sighting.Last >= query.Window.Start {
			record := l.getRecord(getIndex(i))
			step := &simulate.Step{}
			record.fillStep(step, l.system, l.host, l.types[candidate.messageType])
			if query.MaySelect(l.system, step) {
				selected = append(selected, record.Index)
			}
		}
	}
	return selected
}

// fillStep copies into step what r, a record of host, knows about it, except its parent and its cause.
func (r *Record) fillStep(step *simulate.Step, system *app.System, host int, messageType *app.MessageType) {
	hosts := [2]int{system.Components[r.From].Host, system.Components[r.To].Host}
	if step.Message == nil {
		step.Message = &app.Message{Type: messageType, From: r.From, To: r.To, Tag: step}
		if r.Values != nil {
			step.Values = *r.Values
		}
		if r.Key != nil {
			step.Flow = &simulate.Flow{
				Transport:   messageType.Transport,
				Source:      r.Key.Flow.Source,
				Destination: r.Key.Flow.Destination,
				Hosts:       hosts,
			}
		}
	}
	if system.Hosts[host].Captured {
		step.Sequence = r.Sequence
	}
	side := simulate.Receiver
	if host == hosts[simulate.Receiver] {
		step.ReceiveTime = r.Time
	}
	if host == hosts[simulate.Sender] {
		step.SendTime, side = r.Time, simulate.Sender
	}
	step.Sightings[side] = r.Sighting.convertSighting()
}
