package catalog

import (
	"net/http"

	"kilntrace/internal/cluster/api"
)

// needsProtocol4 reports whether a replica of protocol 3 would skip c, or apply it differently.
func (c Command) needsProtocol4() bool {
	return c.Dispute != nil || c.Prefer != nil || c.UpdateHold != nil || c.SetLosses != nil || c.Join != nil && c.Join.IsTiebreaker ||
		c.AddHold != nil && (c.AddHold.Inputs != nil || c.AddHold.Margin != 0)
}

// needsProtocol5 reports whether a replica of protocol 4 would skip c, or apply it differently.
func (c Command) needsProtocol5() bool {
	return c.Revoke != nil || c.AddHold != nil && c.AddHold.Author != "" || c.Archive != nil || c.Expire != nil && c.Expire.EvictsOnly
}

// needsProtocol6 reports whether a replica of protocol 5 would skip c, or apply it differently.
func (c Command) needsProtocol6() bool {
	return c.Archive != nil && (c.Archive.Rewrite != nil || c.Archive.Restore != nil || c.Archive.Fill != nil || c.Archive.Adopt != nil ||
		c.Archive.Copy != nil || c.Archive.Move) || c.Expire != nil && c.Expire.RequiresUnmarked ||
		c.IsRecovery || c.RecoveredAt != 0 || c.Promote != nil || c.Claim != nil && c.Claim.Skipped != nil ||
		c.Publish != nil && (c.Publish.IsInherited || c.Publish.IsTrial) || c.Announce != nil && (c.Announce.IsInherited || c.Announce.IsTrial)
}

// checkProtocol refuses a command that a member may be too old for. A state that lags refuses more, never less.
func (s *State) checkProtocol(command Command) error {
	if command.needsProtocol4() && s.Protocol < 4 || command.needsProtocol5() && !s.HasAccessControl() ||
		command.needsProtocol6() && !s.HasProtocol6() {
		return api.Errorf(http.StatusServiceUnavailable, "the catalog takes this change only once every collector is upgraded")
	}
	return nil
}
