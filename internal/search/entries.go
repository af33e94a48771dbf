package search

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/index"
)

const (
	entryPollInterval    = 100 * time.Millisecond
	maxConcurrentFetches = 32
	// maxLiveSolves is the number of entries without decisions, of one slot and collector, that a live search computes.
	maxLiveSolves = 8
	// maxLiveComputeTime is how much longer than its wait a read of class liveIndex computes entries. The wait is negative
	// in the later reads of a rollup, so all of them share that time.
	maxLiveComputeTime = 2 * time.Second
	// expiryReach is the distance from expired time within which each step of expiry outdates the entries of every host.
	expiryReach  = 2 * timeline.SlotLength
	expiryDetail = "the runs in this range may depend on time that has expired"
)

// readEntries returns stored entries where they are current, computes and stores others, and waits for the rest.
func (t indexContext) readEntries(ctx context.Context, request entriesRequest) (encodedEntries, error) {
	entries := make(encodedEntries, len(request.Hosts))
	deadline := time.Now().Add(request.Limits.Wait)
	mayFetch := !isRecent(request.Slot.Range().End, entryDelay)
	computeCtx := ctx
	if t.class == liveIndex {
		var cancel context.CancelFunc
		computeCtx, cancel = context.WithTimeout(ctx, request.Limits.Wait+maxLiveComputeTime)
		defer cancel()
	}
	for hosts := request.Hosts; ; mayFetch = false {
		session, err := t.node.NewSession(ctx, t.store.Model)
		if err != nil {
			return nil, err
		}
		session.SetPriority(t.getPriority())
		attempt := &entryAttempt{
			indexContext: t, session: session, probe: t.newCoverageProbe(ctx), entries: entries, updatable: index.EntrySet{},
			slot: request.Slot, span: request.Slot.Range().Intersect(request.Limits.Span), mayFetch: mayFetch,
		}
		hosts, err = attempt.addEntries(ctx, computeCtx, hosts)
		if err != nil || len(hosts) == 0 || time.Until(deadline) < entryPollInterval || !wait.Sleep(ctx, entryPollInterval) {
			return entries, err
		}
	}
}

// entryAttempt is one round of readEntries.
type entryAttempt struct {
	indexContext
	session *query.Session
	probe   coverageProbe
	slot    timeline.Slot
	span    timeline.Range // the part of slot to compute
	entries encodedEntries
	// mayFetch is false in later rounds, and for entries that the passes have yet to supply.
	mayFetch bool

	// These list the hosts without a current entry.
	computable, unsolved, awaited []deployment.HostIndex
	// updatable holds those entries of computable in which only the open calls are outdated.
	updatable index.EntrySet
}

// addEntries sets the entry of each of hosts. It returns the hosts whose entry is a placeholder that the presolver will replace. What is
// not computed when computeCtx ends, before ctx, stays not indexed.
func (a *entryAttempt) addEntries(ctx, computeCtx context.Context, hosts []deployment.HostIndex) ([]deployment.HostIndex, error) {
	stored, err := a.loadEntries(ctx, hosts)
	if err != nil {
		return nil, err
	}
	for position, host := range hosts {
		data, isStored := stored[position], stored[position] != nil
		isCurrent := a.addStoredEntry(host, data)
		if !isCurrent && !a.span.IsEmpty() {
			a.classifyHost(computeCtx, host, isStored)
		}
	}
	if a.class == historySearch || a.class == liveSearch && len(a.unsolved) <= maxLiveSolves {
		a.computable = append(a.computable, a.unsolved...)
	} else {
		a.awaited = append(a.awaited, a.unsolved...)
	}
	if a.class.isBackground() { // the pass has left these slots
		a.awaited = slices.DeleteFunc(a.awaited, func(host deployment.HostIndex) bool { return isPreliminary(a.entries[host], a.slot) })
	}
	computed := make([][]byte, len(a.computable))
	err = schedule.RunAll(computeCtx, len(computed), 2*a.session.Engine().Scheduler().CoreCount(),
		func(ctx context.Context, position int) (err error) {
			computed[position], err = a.supplyEntry(ctx, a.computable[position])
			return err
		})
	for position, host := range a.computable {
		if computed[position] != nil {
			a.entries[host] = computed[position]
		}
	}
	if computeCtx.Err() != nil {
		return nil, ctx.Err()
	}
	return a.awaited, err
}

func isPreliminary(data []byte, slot timeline.Slot) bool {
	header, err := index.DecodeEntryHeader(data, slot)
	return err == nil && header.IsPreliminary()
}

// isSaturated reports whether the live passes persistently wait for cores.
func isSaturated(session *query.Session) bool {
	return session.Engine().Scheduler().IsSaturated(schedule.LateDecisions)
}

// loadEntries returns the stored entry of each of hosts, or nil. A collector that is new or was down owns slots whose
// entries only the other holders have.
func (a *entryAttempt) loadEntries(ctx context.Context, hosts []deployment.HostIndex) ([][]byte, error) {
	stored := make([][]byte, len(hosts))
	var absent []int // positions in hosts
	for position, host := range hosts {
		stored[position], _ = a.Entries.Get(a.getEntryKey(host, a.slot))
		if stored[position] == nil && a.mayFetch {
			absent = append(absent, position)
		}
	}
	return stored, schedule.RunAll(ctx, len(absent), maxConcurrentFetches, func(ctx context.Context, index int) error {
		stored[absent[index]], _ = a.Entries.Fetch(ctx, a.getEntryKey(hosts[absent[index]], a.slot))
		return nil
	})
}

func (a *entryAttempt) supplyEntry(ctx context.Context, host deployment.HostIndex) ([]byte, error) {
	if previous := a.updatable[host]; previous != nil {
		// An update fails if its tiles have changed since the entry was checked.
		if data, err := a.updateEntry(ctx, host, previous); err == nil {
			return data, nil
		}
	}
	return a.computeEntry(ctx, a.session, host, a.slot, a.span)
}

func (a *entryAttempt) updateEntry(ctx context.Context, host deployment.HostIndex, previous *index.Entry) ([]byte, error) {
	var entry *index.Entry
	provenance, err := a.session.Derive(ctx, host, a.slot, func(ctx context.Context, source query.Derivation) (err error) {
		entry, err = index.UpdateEntry(ctx, a.store.Rules, source, host, previous)
		return err
	})
	if err != nil {
		return nil, err
	}
	entry.UpdateProvenance, entry.Reach = provenance.Encoded, entry.Reach.Hull(provenance.Reach)
	data := index.EncodeEntry(entry, a.slot)
	if provenance.Encoded != nil {
		a.Entries.Put(a.getEntryKey(host, a.slot), data)
	}
	return data, nil
}

// addStoredEntry sets the entry of host to data if that is current, and otherwise to a placeholder. The placeholder
// keeps the findings of an entry whose only defect is that some of its missing coverage has arrived.
func (a *entryAttempt) addStoredEntry(host deployment.HostIndex, data []byte) (isCurrent bool) {
	header, err := index.DecodeEntryHeader(data, a.slot)
	if err != nil || !hasCurrentProvenance(a.session.Engine(), header, a.slot) {
		a.addPlaceholder(host, NotIndexed, "")
		return false
	}
	missing, isOutdated := markOutdated(header.Missing, a.probe.hasChanged)
	if slices.Equal(missing, header.Missing) {
		a.entries[host] = data
		return !isOutdated
	}
	entry, err := a.store.DecodeEntry(data, a.slot)
	if err != nil {
		a.addPlaceholder(host, NotIndexed, "")
		return false
	}
	if len(entry.OpenCalls) > 0 && !a.probe.hasAnyChanged(entry.BaseMissing) {
		a.updatable[host] = entry
	}
	entry.Missing = missing
	a.entries[host] = index.EncodeEntry(entry, a.slot)
	return false
}

func hasCurrentProvenance(engine *query.Engine, header index.EntryHeader, slot timeline.Slot) bool {
	return engine.IsProvenanceCurrent(header.Provenance, slot) &&
		(len(header.UpdateProvenance) == 0 || engine.IsProvenanceCurrent(header.UpdateProvenance, slot))
}

func (a *entryAttempt) addPlaceholder(host deployment.HostIndex, reason timeline.Reason, detail string) {
	missing := []timeline.Missing{{Host: a.getHostName(host), Range: a.slot.Range(), Reason: reason, Detail: detail}}
	a.entries[host] = index.EncodeEntry(&index.Entry{EntryHeader: index.EntryHeader{Missing: missing}}, a.slot)
}

// classifyHost decides who supplies an entry that is absent or stale. The presolver calls IndexSlot for each slot with a
// capture whose decisions it stores, unless it stops first.
func (a *entryAttempt) classifyHost(ctx context.Context, host deployment.HostIndex, isStored bool) {
	name := a.getHostName(host)
	span := a.slot.Range()
	isNearExpiry := a.IsPresolving && len(a.node.ListExpired(ctx, name, span.Widen(expiryReach))) > 0
	switch {
	case isNearExpiry && isStored:
		a.addExpired(ctx, host)
	case a.IsPresolving && a.class.isBackground() && (a.isInBacklog(name) || isSaturated(a.session) && (a.class == background || isPreliminary(a.entries[host], a.slot))):
		a.awaited = append(a.awaited, host)
	case !a.IsPresolving || a.updatable[host] != nil || !a.probe.hasCapture(name, span):
		a.computable = append(a.computable, host)
	case !isStored && isRecent(span.End, maxPassLag) && a.probe.isUploading(name) && !a.hasLaterEntry(host):
		a.awaited = append(a.awaited, host)
	case a.hasDecisions(ctx, host):
		a.computable = append(a.computable, host)
	case isNearExpiry:
		a.addExpired(ctx, host)
	default:
		a.unsolved = append(a.unsolved, host)
	}
}

// hasLaterEntry reports whether the pass of host has left out the slot, as the pass of a new owner does.
func (a *entryAttempt) hasLaterEntry(host deployment.HostIndex) bool {
	for slot := a.slot + 1; measureAge(slot.Range().End) > 0; slot++ {
		if _, found := a.Entries.Get(a.getEntryKey(host, slot)); found {
			return true
		}
	}
	return false
}

// isInBacklog reports whether a running agent has yet to deliver the end of the slot. Its arrival would outdate an entry.
func (a *entryAttempt) isInBacklog(host string) bool {
	return a.probe.isUploading(host) && a.probe.findReason(host, a.slot.Range().End-1) == timeline.NotFlushed
}

// addExpired names the slot as expired, with expiryDetail unless all of it is.
func (a *entryAttempt) addExpired(ctx context.Context, host deployment.HostIndex) {
	detail := expiryDetail
	span := a.slot.Range()
	if slices.Contains(a.node.ListExpired(ctx, a.getHostName(host), span), span) {
		detail = ""
	}
	a.addPlaceholder(host, timeline.Expired, detail)
}

func (a *entryAttempt) hasDecisions(ctx context.Context, host deployment.HostIndex) bool {
	found, _ := a.session.HasSlot(ctx, host, a.slot, query.Decisions) // computeEntry returns the same error
	return found
}

// computeEntry returns the encoded entry of the tiles of slot in span, and stores it if that is the whole slot.
func (t indexContext) computeEntry(
	ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot, span timeline.Range,
) ([]byte, error) {
	var entry *index.Entry
	provenance, err := session.Derive(ctx, host, slot, func(ctx context.Context, source query.Derivation) (err error) {
		entry, err = index.BuildEntry(ctx, t.store.Rules, source, host, span)
		return err
	})
	if err != nil {
		return nil, err
	}
	entry.Provenance, entry.Reach = provenance.Encoded, provenance.Reach
	for _, omitted := range timeline.SubtractRanges([]timeline.Range{slot.Range()}, []timeline.Range{span}) {
		entry.Missing = append(entry.Missing, timeline.Missing{Host: t.getHostName(host), Range: omitted, Reason: NotIndexed})
	}
	data := index.EncodeEntry(entry, slot)
	if span == slot.Range() {
		t.Entries.Put(t.getEntryKey(host, slot), data)
	}
	return data, nil
}

// storePreliminaryEntry stores that of slot, unless the slot has a whole entry of the present captures.
func (t indexContext) storePreliminaryEntry(ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot) error {
	var entry *index.Entry
	provenance, err := session.Derive(ctx, host, slot, func(ctx context.Context, source query.Derivation) (err error) {
		entry, err = index.BuildPreliminaryEntry(ctx, t.store.Rules, source, host, slot.Range())
		return err
	})
	if err != nil {
		return err
	}
	entry.Provenance, entry.Reach = provenance.Encoded, provenance.Reach
	data, _ := t.Entries.Get(t.getEntryKey(host, slot))
	if header, err := index.DecodeEntryHeader(data, slot); err != nil || header.IsPreliminary() || !hasCurrentProvenance(session.Engine(), header, slot) {
		t.Entries.Put(t.getEntryKey(host, slot), index.EncodeEntry(entry, slot))
	}
	return nil
}

func (t indexContext) getEntryKey(host deployment.HostIndex, slot timeline.Slot) EntryKey {
	return EntryKey{t.getHostName(host), slot, t.store.GetEntryVariant()}
}

func (t indexContext) getHostName(host deployment.HostIndex) string {
	return t.store.Model.Deployment.Hosts[host].Name
}
