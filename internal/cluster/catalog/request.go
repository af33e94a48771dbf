package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"kilntrace/internal/cluster/api"
)

// maxChangeCount bounds State.Changes. A request that is older than all of them has no effect.
const maxChangeCount = 1024

// Request makes an operator's command take effect at most once, and never after a later change of the same object.
type Request struct {
	ID        string          `json:"id"`
	BaseIndex uint64          `json:"base_index"` // committed before the request was made
	Result    json.RawMessage `json:"result"`     // the response, which a repeated request gets too
}

// Change is a command with a Request that has taken effect, or the restoration of a released hold.
type Change struct {
	Object    string
	Index     uint64
	RequestID string
	Result    json.RawMessage
}

// NameObject returns the Change.Object of c.
func (c Command) NameObject() string {
	switch {
	case c.AddHold != nil:
		return "hold " + c.AddHold.ID
	case c.ReleaseHold != "":
		return "hold " + c.ReleaseHold
	case c.RemoveEpoch != nil:
		return fmt.Sprintf("epoch %016x of host %q", c.RemoveEpoch.Epoch, c.RemoveEpoch.Host)
	case c.Prefer != nil:
		return fmt.Sprintf("the preferred epoch of host %q", c.Prefer.Host)
	case c.Publish != nil, c.Announce != nil:
		return "the list of models"
	}
	return "the roster"
}

// FindChange returns the latest change that matches.
func (s *State) FindChange(matches func(Change) bool) (Change, bool) {
	for _, change := range slices.Backward(s.Changes) {
		if matches(change) {
			return change, true
		}
	}
	return Change{}, false
}

// getHoldIndex returns the Change.Index of the last creation or release of a hold, or 0.
func (s *State) getHoldIndex(id string) uint64 {
	object := Command{ReleaseHold: id}.NameObject()
	latest, _ := s.FindChange(func(change Change) bool { return change.Object == object })
	return latest.Index
}

// IsOutdated reports whether the object of command may have changed after the BaseIndex of its Request.
func (s *State) IsOutdated(command Command) bool {
	object := command.NameObject()
	latest, _ := s.FindChange(func(change Change) bool { return change.Object == object })
	index := max(latest.Index, s.ForgottenIndex)
	switch {
	case command.RemoveEpoch != nil:
		index = max(index, s.Hosts[command.RemoveEpoch.Host].Version)
	case command.Drain != "", command.Remove != "":
		index = max(index, s.Roster.Version)
	}
	return index > command.Request.BaseIndex
}

// admitRequest reports whether command takes effect, and then records its Change.
func (s *State) admitRequest(command Command) bool {
	request := command.Request
	_, isRepeated := s.FindChange(func(change Change) bool { return change.RequestID == request.ID })
	if isRepeated || s.IsOutdated(command) || command.RemoveEpoch != nil && s.CheckRemoval(*command.RemoveEpoch) != nil {
		return false
	}
	s.recordChange(command, *request)
	return true
}

// recordChange appends the Change of command, before command takes effect.
func (s *State) recordChange(command Command, request Request) {
	if len(s.Changes) == maxChangeCount {
		s.ForgottenIndex, s.Changes = s.Changes[0].Index, s.Changes[1:]
	}
	s.recordRepeatedHold(command)
	s.Changes = append(slices.Clip(s.Changes), Change{command.NameObject(), s.Index, request.ID, request.Result})
}

// recordRepeatedHold updates RepeatedHolds before command takes effect.
func (s *State) recordRepeatedHold(command Command) {
	s.RepeatedHolds = removeMatches(s.RepeatedHolds, func(id string) bool { return id == command.ReleaseHold })
	if command.AddHold == nil || slices.Contains(s.RepeatedHolds, command.AddHold.ID) {
		return
	}
	object := command.NameObject()
	_, hasChanged := s.FindChange(func(change Change) bool { return change.Object == object })
	if hasChanged || slices.ContainsFunc(s.Holds, func(hold api.Hold) bool { return hold.ID == command.AddHold.ID }) {
		s.RepeatedHolds = append(s.RepeatedHolds, command.AddHold.ID)
	}
}

// listRepeatedImports returns the RepeatedImports after claim, without the epochs that own no time any more.
func (h Host) listRepeatedImports(claim Claim) []uint64 {
	hasNoSpan := func(epoch uint64) bool { return len(h.listSpansOf(epoch)) == 0 }
	epochs := removeMatches(h.RepeatedImports, hasNoSpan)
	if id := claim.Epoch.ID; claim.StartIndex > h.ImportIndex && !hasNoSpan(id) && !slices.Contains(epochs, id) {
		epochs = append(epochs, id)
	}
	return epochs
}

// RequiresBaseIndex reports whether the request for command may be a delayed one, which would undo a later change: its
// hold or epoch was created more than once, or its model was replaced. Only the client's Request.BaseIndex can rule that out.
func (s *State) RequiresBaseIndex(command Command) bool {
	if removal := command.RemoveEpoch; removal != nil {
		host := s.Hosts[removal.Host]
		return slices.Contains(host.RepeatedImports, removal.Epoch) || len(host.FindRemoved(removal.Epoch).Ranges) > 0
	}
	if published := cmp.Or(command.Publish, command.Announce); published != nil {
		hasVersion := func(model Model) bool { return model.Version == published.Version }
		return slices.ContainsFunc(s.Models, hasVersion) && !hasVersion(s.Models[len(s.Models)-1])
	}
	return slices.Contains(s.RepeatedHolds, command.ReleaseHold) || command.Prefer != nil && command.Prefer.Revises
}
