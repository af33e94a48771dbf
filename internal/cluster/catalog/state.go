package catalog

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/placement"
)

// State is the catalog after a prefix of the log. It is immutable.
type State struct {
	Index     uint64 // of the last applied log entry
	ClusterID string
	Roster    api.Roster
	Draining  []string // ids of the members that are being decommissioned
	Retired   []string // ids that were decommissioned and may not join again
	Hosts     map[string]Host
	// Protocol is a version of the peer protocol that every member has, or 0 before the first Upgrade.
	Protocol int `json:",omitempty"`
	// CoverageIndex is the index of the last command that may have changed a result of GetCoverageVersion.
	CoverageIndex uint64                          `json:"ClaimIndex"`
	Owners        map[string]placement.Assignment `json:",omitempty"` // by host
	Models        []Model                         // in order of publication
	Holds         []api.Hold

	// The fields below stay zero until HasProtocol3, since a snapshot of an earlier release would omit them.

	// PendingModel is a publication whose From is not decided yet. No query is answered while there is one.
	PendingModel *PendingModel `json:",omitempty"`
	// Changes are the latest commands with a Request. ForgottenIndex is the index of the last one before them.
	Changes        []Change `json:",omitempty"`
	ForgottenIndex uint64   `json:",omitempty"`
	// RepeatedHolds are the ids of the Holds that were created more than once. No command's effect depends on it.
	RepeatedHolds []string `json:",omitempty"`
	// DepartureIndex is the index at which a member last left the roster without handing over its segments.
	DepartureIndex uint64 `json:",omitempty"`

	// Losses is the latest LossList. It stays nil before protocol 4, and no command's effect depends on it.
	Losses map[string]api.Loss `json:",omitempty"`

	// Tiebreakers stays nil before protocol 4.
	Tiebreakers []api.Member `json:",omitempty"`

	// Archive is nil until a leader with an archive has attached it.
	Archive *Archive `json:",omitempty"`

	// RecoveryIndex is the index of the last command with IsRecovery.
	RecoveryIndex uint64 `json:",omitempty"`
	// Recoveries are those that led to this state, the earliest first. No command's effect depends on it.
	Recoveries []Recovery `json:",omitempty"`

	// Promotion is the last Command.Promote. No command's effect depends on it.
	Promotion *Promotion `json:",omitempty"`

	// Revocations is by serial number. It stays nil until HasAccessControl.
	Revocations map[string]api.Revocation `json:",omitempty"`

	// earlierRemovals takes the place of each Host.Removed until HasProtocol3. No snapshot has it, so it differs between
	// replicas, and no command reads it.
	earlierRemovals map[string][]RemovedEpoch
}

// Model is a published model.
type Model struct {
	api.ModelInfo
	Compressed []byte `json:"compressed"` // the model file, compressed with zstd
	// IsInherited marks the model of another cluster, which precedes every model of this one. It requires State.HasProtocol6.
	IsInherited bool `json:"inherited,omitempty"`
	// IsTrial marks an inherited model that only a test of a restore has published. It precedes every other model.
	IsTrial bool `json:"trial,omitempty"`
}

// Promotion says that Member may be a voter in the first configuration after Index.
type Promotion struct {
	Member api.Member
	Index  uint64
}

// LossList is the result of a comparison of all indexes with the watermarks.
type LossList struct {
	ByHost map[string]api.Loss `json:"by_host"`
}

// Upgrade records the protocol version of the members, if the roster's version is still RosterVersion.
type Upgrade struct {
	Protocol      int    `json:"protocol"`
	RosterVersion uint64 `json:"roster_version"`
	// Removed is the proposer's State.ListEarlierRemovals.
	Removed map[string][]RemovedEpoch `json:"removed,omitempty"`
}

// Command is one change of the catalog. Exactly one field besides ClusterID, Repeated, IsUnconfirmed, IsRecovery, RecoveredAt and Request is set.
//
// A proposal whose outcome is unknown is repeated, and any copy may arrive late. A command that could then undo a later
// one has a Request, or another condition.
type Command struct {
	ClusterID   string         `json:"cluster_id,omitempty"` // the proposer's; the first command sets the cluster's
	Join        *api.Member    `json:"join,omitempty"`       // also replaces any other identity at its address
	Drain       string         `json:"drain,omitempty"`      // a member's id
	Retire      string         `json:"retire,omitempty"`     // the id of a member that has drained
	Remove      string         `json:"remove,omitempty"`     // the id of a member that is down; it may join again
	Fence       *Fence         `json:"fence,omitempty"`
	Claim       *Claim         `json:"claim,omitempty"`
	EndEpoch    *api.Epoch     `json:"end_epoch,omitempty"` // releases what the epoch owns from its End on
	Repeated    timeline.Range `json:"repeated,omitzero"`   // with EndEpoch: the time that the next epoch repeats
	Publish     *Model         `json:"publish,omitempty"`
	AddHold     *api.Hold      `json:"add_hold,omitempty"`
	ReleaseHold string         `json:"release_hold,omitempty"`

	Upgrade     *Upgrade                        `json:"upgrade,omitempty"`
	Expire      *Expiry                         `json:"expire,omitempty"`
	RemoveEpoch *Removal                        `json:"remove_epoch,omitempty"`
	Assign      map[string]placement.Assignment `json:"assign,omitempty"` // by host; the other hosts keep their owners

	// The fields below require State.HasProtocol3.
	Request  *Request    `json:"request,omitempty"`
	Announce *Model      `json:"announce,omitempty"` // sets State.PendingModel
	Activate *Activation `json:"activate,omitempty"`
	Resume   *Resumption `json:"resume,omitempty"`
	Conflict *Conflict   `json:"conflict,omitempty"`
	// IsUnconfirmed, with EndEpoch, adds to Host.UnconfirmedEnds.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// IsRecovery marks the first command after a forced configuration, which may have discarded committed ones. It is not
	// proposed, and replicas of an earlier protocol may ignore it.
	IsRecovery bool `json:"recovery,omitempty"`
	// RecoveredAt, with IsRecovery, is the Recovery.Time.
	RecoveredAt int64 `json:"recovered_at,omitempty"`

	// Catalog.Propose refuses the commands below before protocol 4; see needsProtocol4.
	Dispute    *DisputeUpdate `json:"dispute,omitempty"`
	Prefer     *Preference    `json:"prefer,omitempty"`
	UpdateHold *HoldUpdate    `json:"update_hold,omitempty"`
	SetLosses  *LossList      `json:"set_losses,omitempty"`

	// Catalog.Propose refuses the commands below before protocol 5; see needsProtocol5.
	Archive *ArchiveUpdate  `json:"archive,omitempty"`
	Revoke  *api.Revocation `json:"revoke,omitempty"`

	// Promote sets State.Promotion. It requires State.HasProtocol6.
	Promote *api.Member `json:"promote,omitempty"`
}

// HasProtocol3 is false while a log of an earlier release is replayed. Every replica must apply those commands exactly as
// protocol 2 did.
func (s *State) HasProtocol3() bool { return s.Protocol >= 3 }

// HasAccessControl reports whether every member has peer protocol 5, and so enforces Revocations and stores the authors of holds.
func (s *State) HasAccessControl() bool { return s.Protocol >= 5 }

// HasProtocol6 is false while a member or the replayed log has an earlier protocol, whose effects of commands then apply.
func (s *State) HasProtocol6() bool { return s.Protocol >= 6 }

// FindMember returns the member or the tiebreaker with the given id.
func (s *State) FindMember(id string) (api.Member, bool) {
	for _, members := range [][]api.Member{s.Roster.Members, s.Tiebreakers} {
		if index := slices.IndexFunc(members, hasID(id)); index >= 0 {
			return members[index], true
		}
	}
	return api.Member{}, false
}

// ListHostNames returns the keys of Hosts in ascending order.
func (s *State) ListHostNames() []string { return slices.Sorted(maps.Keys(s.Hosts)) }

// IsDraining reports whether the member with the given id is being decommissioned.
func (s *State) IsDraining(id string) bool { return slices.Contains(s.Draining, id) }

// ListStorageMembers returns the members that take new segments.
func (s *State) ListStorageMembers() []api.Member {
	return removeMatches(s.Roster.Members, func(member api.Member) bool { return s.IsDraining(member.ID) })
}

// applyCommand returns the state after the command at the given log index.
func (s State) applyCommand(index uint64, command Command) *State {
	s.Index = index
	s.ClusterID = cmp.Or(s.ClusterID, command.ClusterID)
	if command.IsRecovery {
		s.recordRecovery(command.RecoveredAt)
	}
	if command.Request != nil && !s.admitRequest(command) {
		return &s
	}
	switch {
	case command.Join != nil:
		s.addMember(*command.Join)
	case command.Drain != "":
		s.Draining = append(slices.Clip(s.Draining), command.Drain)
		s.Roster.Version = index
	case command.Retire != "":
		s.Retired = append(slices.Clip(s.Retired), command.Retire)
		s.removeMembers(hasID(command.Retire))
	case command.Remove != "":
		s.recordDeparture(hasID(command.Remove))
		s.removeMembers(hasID(command.Remove))
	case command.Fence != nil:
		s.applyFence(*command.Fence)
	case command.Claim != nil:
		s.applyClaim(*command.Claim)
	case command.EndEpoch != nil:
		s.applyEnd(*command.EndEpoch, command.Repeated, command.IsUnconfirmed)
	case command.Expire != nil:
		s.applyExpiry(*command.Expire)
	case command.Archive != nil:
		s.applyArchiveUpdate(*command.Archive)
	case command.RemoveEpoch != nil:
		s.applyRemoval(*command.RemoveEpoch)
	case command.Upgrade != nil && command.Upgrade.RosterVersion == s.Roster.Version:
		s.applyUpgrade(*command.Upgrade)
	case command.Assign != nil:
		owners := make(map[string]placement.Assignment, len(s.Owners))
		maps.Copy(owners, s.Owners)
		maps.Copy(owners, command.Assign)
		s.Owners = owners
	case command.Publish != nil:
		s.addModel(*command.Publish)
	case command.Announce != nil:
		s.PendingModel = &PendingModel{*command.Announce, index}
	case command.Activate != nil:
		s.applyActivation(*command.Activate)
	case command.Resume != nil:
		s.applyResumption(*command.Resume)
	case command.Conflict != nil:
		s.applyConflict(*command.Conflict)
	case command.Dispute != nil:
		s.applyDisputeUpdate(*command.Dispute)
	case command.Prefer != nil:
		s.applyPreference(*command.Prefer)
	case command.UpdateHold != nil:
		s.applyHoldUpdate(*command.UpdateHold)
	case command.SetLosses != nil:
		s.Losses = command.SetLosses.ByHost
	case command.Promote != nil:
		s.Promotion = &Promotion{*command.Promote, index}
	case command.Revoke != nil:
		s.applyRevocation(*command.Revoke)
	case command.AddHold != nil:
		s.Holds = append(removeMatches(s.Holds, func(hold api.Hold) bool { return hold.ID == command.AddHold.ID }),
			*command.AddHold)
	case command.ReleaseHold != "":
		s.Holds = removeMatches(s.Holds, func(hold api.Hold) bool { return hold.ID == command.ReleaseHold })
	}
	return &s
}

func (s *State) applyUpgrade(upgrade Upgrade) {
	if upgrade.Protocol <= s.Protocol {
		return
	}
	s.Protocol, s.earlierRemovals, s.Hosts = upgrade.Protocol, nil, maps.Clone(s.Hosts)
	for name, removed := range upgrade.Removed {
		if host, found := s.Hosts[name]; found {
			host.Removed = removed
			s.Hosts[name] = host
		}
	}
	if s.HasProtocol6() { // protocol 5 left the time of a repeated import evicted
		for name, host := range s.Hosts {
			for _, renewal := range host.Renewals {
				host = host.cancelEviction(renewal)
			}
			s.Hosts[name] = host
		}
		if s.Archive != nil {
			s.Archive = new(*s.Archive)
			s.Archive.PrecedesProtocol6 = true
		}
	}
}

// applyRevocation keeps the first revocation of a certificate. No command removes one, so a late copy is harmless.
func (s *State) applyRevocation(revocation api.Revocation) {
	revocations := map[string]api.Revocation{revocation.Serial: revocation}
	maps.Copy(revocations, s.Revocations)
	s.Revocations = revocations
}

func (s *State) applyFence(fence Fence) {
	if host := s.Hosts[fence.Host]; host.Version == fence.Version {
		host.Fenced = true
		s.setHost(fence.Host, host)
	}
}

func (s *State) applyClaim(claim Claim) {
	host := s.Hosts[claim.Epoch.Host]
	if host.Version != claim.Version {
		return
	}
	if len(claim.Removed) > 0 {
		host.Removed = append(slices.Clip(host.Removed), RemovedEpoch{Epoch: claim.Epoch.ID, Index: s.Index, Ranges: claim.Removed, IsAssumed: true})
		host.Fenced = false // the new version invalidates the takeover in progress
		s.setHost(claim.Epoch.Host, host)
		return
	}
	if claim.Renewal != nil {
		if host = host.applyRenewal(*claim.Renewal); s.HasProtocol6() {
			host = host.cancelEviction(*claim.Renewal)
		}
	}
	host.Fenced = false
	host.RepeatedImports = host.listRepeatedImports(claim)
	host.ImportIndex = max(host.ImportIndex, claim.StartIndex)
	host.Spans = host.applyClaim(claim)
	if len(claim.Skipped) > 0 {
		if host.Skipped = timeline.MergeRanges(slices.Concat(host.Skipped, claim.Skipped)); !s.NeedsRestoration() {
			host = host.resolveSkipped()
		}
	}
	s.setHost(claim.Epoch.Host, host)
	s.CoverageIndex = s.Index
}

func (s *State) applyEnd(epoch api.Epoch, repeated timeline.Range, isUnconfirmed bool) {
	host := s.Hosts[epoch.Host]
	if s.HasProtocol3() && !host.GetOwnership(epoch.ID, timeline.Range{Start: epoch.End, End: api.OpenEnd}).Owned {
		return // a late copy would mark the time of later epochs as repeated
	}
	host.Fenced = false
	if isUnconfirmed {
		kept := host.UnconfirmedEnds[max(0, len(host.UnconfirmedEnds)-maxUnconfirmedEnds+1):]
		host.UnconfirmedEnds = append(slices.Clip(kept), EpochEnd{epoch.ID, epoch.End, s.Index})
	}
	host.Spans = host.applyEnd(epoch)
	host.Repeated = host.addRepeated(repeated)
	s.setHost(epoch.Host, host)
	s.CoverageIndex = s.Index
}

func (s *State) addMember(joining api.Member) {
	if slices.Contains(s.Retired, joining.ID) {
		return
	}
	s.recordDeparture(func(member api.Member) bool { return member.ID != joining.ID && member.Address == joining.Address })
	s.removeMembers(func(member api.Member) bool {
		return member.ID == joining.ID || member.Address == joining.Address
	})
	if joining.IsTiebreaker {
		s.Tiebreakers = append(s.Tiebreakers, joining)
		return
	}
	s.Roster.Members = append(s.Roster.Members, joining)
	slices.SortFunc(s.Roster.Members, func(a, b api.Member) int { return cmp.Compare(a.Address, b.Address) })
}

func (s *State) recordDeparture(matches func(api.Member) bool) {
	if s.HasProtocol3() && slices.ContainsFunc(s.Roster.Members, matches) {
		s.DepartureIndex = s.Index
	}
}

func (s *State) removeMembers(matches func(api.Member) bool) {
	s.Roster = api.Roster{Version: s.Index, Members: removeMatches(s.Roster.Members, matches)}
	s.Tiebreakers = removeMatches(s.Tiebreakers, matches)
}

func (s *State) setHost(name string, host Host) {
	host.Version = s.Index
	if len(host.Unarchived) > 0 {
		host.Unarchived = timeline.SubtractRanges(host.Unarchived, listRanges(host.Spans))
	}
	host.Adoptable = host.dropAdopted(s.Hosts[name])
	hosts := make(map[string]Host, len(s.Hosts)+1)
	maps.Copy(hosts, s.Hosts)
	hosts[name], s.Hosts = host.dropReassigned(s.Hosts[name]), hosts
}

func hasID(id string) func(api.Member) bool {
	return func(member api.Member) bool { return member.ID == id }
}

// removeMatches is slices.DeleteFunc on a copy.
func removeMatches[T any](items []T, matches func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), matches)
}
