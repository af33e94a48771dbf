package observe

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
)

// maxNeighbourCount is the largest number of neighbours that are all joined with a host. One with more
// is joined with those with which it has traffic.
const maxNeighbourCount = 128

// listConsultedNeighbours returns, sorted, the hosts that are consulted even if the tap shows no traffic with them.
func (r *reader) listConsultedNeighbours() []deployment.HostIndex {
	if neighbours := r.getNeighbours()[r.host]; len(neighbours) <= maxNeighbourCount {
		return neighbours
	}
	return nil
}

// findNeighbours returns, by host and sorted, the other captured hosts to which a rule of one of its
// components can send, or from which one can receive.
func findNeighbours(m *model.Model) [][]deployment.HostIndex {
	targetClasses := map[string][]string{}
	for i := range m.Rules {
		rule := &m.Rules[i]
		for step := range model.WalkSteps(rule.Steps) {
			if step.To != "" && !slices.Contains(targetClasses[rule.Class], step.To) {
				targetClasses[rule.Class] = append(targetClasses[rule.Class], step.To)
			}
		}
	}
	site := m.Deployment
	neighbours := make([][]deployment.HostIndex, len(site.Hosts))
	addNeighbour := func(host, neighbour deployment.HostIndex) {
		index, found := slices.BinarySearch(neighbours[host], neighbour)
		if !found && host != neighbour && site.Hosts[neighbour].IsCaptured() {
			neighbours[host] = slices.Insert(neighbours[host], index, neighbour)
		}
	}
	for i := range site.Components {
		senderHost := site.GetComponentHost(deployment.ComponentIndex(i))
		for _, receiver := range listReceivers(site, &site.Components[i], targetClasses[site.Components[i].Class]) {
			addNeighbour(senderHost, site.GetComponentHost(receiver))
			addNeighbour(site.GetComponentHost(receiver), senderHost)
		}
	}
	return neighbours
}

// listReceivers returns the peers of sender, or without that key the instances of targetClasses.
func listReceivers(
	site *deployment.Deployment, sender *deployment.Component, targetClasses []string,
) (receivers []deployment.ComponentIndex) {
	for _, name := range sender.Peers {
		peer, _ := site.FindComponent(name)
		receivers = append(receivers, peer)
	}
	if sender.Peers == nil {
		for _, class := range targetClasses {
			receivers = append(receivers, site.ListClassComponents(class)...)
		}
	}
	return receivers
}
