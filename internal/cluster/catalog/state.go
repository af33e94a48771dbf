package catalog

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// State is the catalog after a prefix of the log. It is immutable.
type State struct {
	Index     uint64 // of the last applied log entry
	ClusterID string
	Roster    api.Roster
	Draining  []string // ids of the members that are being decommissioned
	Retired   []string // ids that were decommissioned and may not join again
	Hosts     map[string]Host
	// ClaimIndex is the index of the last claim. Only a claim gives an owner to an unowned range.
	ClaimIndex uint64
	Models     []Model // in order of publication
	Holds      []api.Hold
}

// Model is a published model.
type Model struct {
	api.ModelInfo
	Compressed []byte `json:"compressed"` // the model file, compressed with zstd
}

// Command is one change of the catalog. Exactly one field besides ClusterID and Repeated is set.
// Every command is idempotent, since a proposal whose outcome is unknown is repeated.
type Command struct {
	ClusterID   string         `json:"cluster_id,omitempty"` // the proposer's; the first command sets the cluster's
	Join        *api.Member    `json:"join,omitempty"`       // also replaces any other identity at its address
	Drain       string         `json:"drain,omitempty"`      // a member's id
	Retire      string         `json:"retire,omitempty"`     // the id of a member that has drained
	Remove      string         `json:"remove,omitempty"`     // the id of a member that is down; it may join again
	Fence       *Fence         `json:"fence,omitempty"`
	Claim       *Claim         `json:"claim,omitempty"`
	EndEpoch    *api.Epoch     `json:"end_epoch,omitempty"` // releases what the epoch owns from its End on
	Repeated    timeline.Range `json:"repeated,omitzero"`   // with EndEpoch: the time that the next epoch passes again
	Publish     *Model         `json:"publish,omitempty"`
	AddHold     *api.Hold      `json:"add_hold,omitempty"`
	ReleaseHold string         `json:"release_hold,omitempty"`
}

// FindMember returns the member with the given id.
func (s *State) FindMember(id string) (api.Member, bool) {
	index := slices.IndexFunc(s.Roster.Members, hasID(id))
	if index < 0 {
		return api.Member{}, false
	}
	return s.Roster.Members[index], true
}

// IsDraining reports whether the member with the given id is being decommissioned.
func (s *State) IsDraining(id string) bool { return slices.Contains(s.Draining, id) }

// ListStorageMembers returns the members that take new segments.
func (s *State) ListStorageMembers() []api.Member {
	return removeMatches(s.Roster.Members, func(member api.Member) bool { return s.IsDraining(member.ID) })
}

// applyCommand returns the state after the command at the given log index.
func (s State) applyCommand(index uint64, command Command) *State {
	s.Index, s.ClusterID = index, cmp.Or(s.ClusterID, command.ClusterID)
	switch {
	case command.Join != nil:
		s.addMember(*command.Join)
	case command.Drain != "":
		s.Draining, s.Roster.Version = append(slices.Clip(s.Draining), command.Drain), index
	case command.Retire != "":
		s.Retired = append(slices.Clip(s.Retired), command.Retire)
		s.removeMembers(hasID(command.Retire))
	case command.Remove != "":
		s.removeMembers(hasID(command.Remove))
	case command.Fence != nil:
		if host := s.Hosts[command.Fence.Host]; host.Version == command.Fence.Version {
			host.Fenced = true
			s.setHost(command.Fence.Host, host)
		}
	case command.Claim != nil:
		if host := s.Hosts[command.Claim.Epoch.Host]; host.Version == command.Claim.Version {
			host.Fenced, host.Spans = false, host.applyClaim(*command.Claim)
			s.setHost(command.Claim.Epoch.Host, host)
			s.ClaimIndex = index
		}
	case command.EndEpoch != nil:
		host := s.Hosts[command.EndEpoch.Host]
		host.Fenced, host.Spans = false, host.applyEnd(*command.EndEpoch)
		host.Repeated = host.addRepeated(command.Repeated)
		s.setHost(command.EndEpoch.Host, host)
	case command.Publish != nil:
		s.Models = append(removeMatches(s.Models, func(model Model) bool {
			return model.Version == command.Publish.Version && model.From.Equal(command.Publish.From)
		}), *command.Publish)
	case command.AddHold != nil:
		s.Holds = append(removeMatches(s.Holds, func(hold api.Hold) bool { return hold.ID == command.AddHold.ID }), *command.AddHold)
	case command.ReleaseHold != "":
		s.Holds = removeMatches(s.Holds, func(hold api.Hold) bool { return hold.ID == command.ReleaseHold })
	}
	return &s
}

func (s *State) addMember(joining api.Member) {
	if slices.Contains(s.Retired, joining.ID) {
		return
	}
	s.removeMembers(func(member api.Member) bool { return member.ID == joining.ID || member.Address == joining.Address })
	s.Roster.Members = append(s.Roster.Members, joining)
	slices.SortFunc(s.Roster.Members, func(a, b api.Member) int { return cmp.Compare(a.Address, b.Address) })
}

func (s *State) removeMembers(matches func(api.Member) bool) {
	s.Roster = api.Roster{Version: s.Index, Members: removeMatches(s.Roster.Members, matches)}
}

func (s *State) setHost(name string, host Host) {
	host.Version = s.Index
	hosts := make(map[string]Host, len(s.Hosts)+1)
	maps.Copy(hosts, s.Hosts)
	hosts[name], s.Hosts = host, hosts
}

func hasID(id string) func(api.Member) bool {
	return func(member api.Member) bool { return member.ID == id }
}

// removeMatches is slices.DeleteFunc on a copy.
func removeMatches[T any](items []T, matches func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(items), matches)
}
