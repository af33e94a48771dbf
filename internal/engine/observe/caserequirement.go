package observe

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A message that follows only a failure reply, such as an alarm, belongs to no successful activation. Its sender may also drop it while
// the receiver is down. So a filter is named only if the receiver's host runs, and has had no packet with this one for sparseLookback.

// caseRequirement is a message that Sender always sends after one failure reply to one type of call.
type caseRequirement struct {
	Call, Reply, Message wire.TypeIndex
	Sender               deployment.ComponentIndex
	Hosts                []deployment.HostIndex // of its possible receivers
}

// findCaseRequirements returns the case requirements of the components of each host.
func findCaseRequirements(m *model.Model) [][]caseRequirement {
	finder, site := newRequirementFinder(m), m.Deployment
	requirements := make([][]caseRequirement, len(site.Hosts))
	for i := range m.Rules {
		rule := &m.Rules[i]
		for call := range model.WalkSteps(rule.Steps) {
			for _, handled := range call.Cases {
				replyType, isReply := m.FindType(handled.When)
				if !isReply || !m.Types[replyType].Failure || finder.countSendingSteps(rule.GetProgram(), call.Message) > 1 {
					continue
				}
				callType, _ := m.FindType(call.Message)
				for _, step := range finder.listRequiredSteps(handled.Steps) {
					messageType, _ := m.FindType(step.Message)
					for _, sender := range site.ListClassComponents(rule.Class) {
						required := caseRequirement{Call: callType, Reply: replyType, Message: messageType, Sender: sender}
						local, remote := splitReceivers(site, sender, step.To)
						for _, receiver := range remote {
							required.Hosts = append(required.Hosts, site.ListComponentHosts(receiver)...)
						}
						if host := site.GetComponentHost(sender); len(local) == 0 && len(remote) > 0 && site.Components[sender].Release == rule.Release {
							requirements[host] = append(requirements[host], required)
						}
					}
				}
			}
		}
	}
	return requirements
}

// countReplies returns the number of the captured replies in events that require c.Message.
func (c *caseRequirement) countReplies(events []wire.Event) (count int) {
	for i := range events {
		if reply := &events[i]; reply.Type == c.Reply && !reply.Outbound && reply.To == c.Sender && reply.Call != nil && reply.Origin == wire.Captured {
			if call := findCall(events, reply); call != nil && call.Type == c.Call {
				count++
			}
		}
	}
	return count
}

// diagnoseCaseRequirements returns the cause if events, those of tile, have a reply whose required message a filter hides, or "".
func (r *reader) diagnoseCaseRequirements(tile timeline.Tile, events []wire.Event) string {
	requirements := r.getCaseRequirements()[r.host]
	if len(requirements) == 0 || !slices.ContainsFunc(events, func(event wire.Event) bool { return event.Failure }) {
		return ""
	}
	for i := range requirements {
		required := &requirements[i]
		if required.countReplies(events) == 0 || r.hasMoves(events) {
			continue
		}
		search := r.newReader(r.store, r.host) // the final ranges in distant tiles do not concern the caller
		isFiltered := !search.hasRecentTraffic(required.Hosts, tile) && search.hasRepeatedReplies(required, tile) && search.areRunning(required.Hosts, tile)
		r.awaitCoverage(omitUndecided(selectUnreadable(search.missing)), tile.Range())
		if r.err = cmp.Or(r.err, search.err); isFiltered {
			return fmt.Sprintf("%s gets the reply %s without sending the %s that the model requires; "+commonFilterRemedy+" every port of protocol.yaml, or else rebuild the model",
				r.model.Deployment.Components[required.Sender].Name, r.model.Types[required.Reply].Name, r.model.Types[required.Message].Name)
		}
	}
	return ""
}

// hasRecentTraffic reports whether the host's tap has a connection with one of peers in the sparseLookback that ends with the tile last.
func (r *reader) hasRecentTraffic(peers []deployment.HostIndex, last timeline.Tile) bool {
	for tile := last; tile >= last-timeline.Tile(timeline.CountTiles(sparseLookback)); tile-- {
		summary := r.readFlowSummary(tile)
		for connection := range summary.IterateConnections() {
			if slices.Contains(peers, connection.Peer) {
				return true
			}
		}
		if !summary.IsCovered() && r.endsSignSearch(tile) {
			return true
		}
	}
	return false
}

// hasRepeatedReplies reports whether more replies have required the message than one loss burst explains.
func (r *reader) hasRepeatedReplies(required *caseRequirement, last timeline.Tile) bool {
	tileCount := 0
	for tile := last; tile >= last-timeline.Tile(timeline.CountTiles(sparseLookback)) && tileCount < minActivationCount; tile-- {
		if !r.isUncovered(tile) && required.countReplies(r.readMessages(tile).Events) > 0 {
			tileCount++
		}
	}
	return tileCount >= minActivationCount
}

// areRunning reports whether the tap of each of hosts has a frame in the second that ends with tile.
func (r *reader) areRunning(hosts []deployment.HostIndex, tile timeline.Tile) bool {
	for _, host := range hosts {
		if !r.isCaptured(host) {
			return false
		}
		atPeer, frameCount := r.newReader(r.store, host), 0
		for earlier := tile; earlier > tile-timerSilenceTiles && frameCount == 0; earlier-- {
			frameCount = atPeer.readPackets(earlier).PacketCount
		}
		if r.missing, r.err = append(r.missing, atPeer.missing...), cmp.Or(r.err, atPeer.err); frameCount == 0 {
			return false
		}
	}
	return true
}

// findCall returns the call of reply among events, which are sorted by time, or nil.
func findCall(events []wire.Event, reply *wire.Event) *wire.Event {
	for i := sort.Search(len(events), func(i int) bool { return events[i].Time >= reply.Call.Time }); i < len(events) && events[i].Time == reply.Call.Time; i++ {
		if events[i].ID == reply.Call.ID {
			return &events[i]
		}
	}
	return nil
}
