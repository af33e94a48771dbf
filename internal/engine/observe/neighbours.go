package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
)

// maxNeighbourCount is the largest number of neighbours that are all consulted after a burst. A host with more
// consults those with which it has traffic.
const maxNeighbourCount = 128

// listConsultedNeighbours returns, sorted, the hosts that are consulted even if the tap shows no traffic with them.
func (r *reader) listConsultedNeighbours() []deployment.HostIndex {
	if neighbours := r.getNeighbours()[r.host]; len(neighbours) <= maxNeighbourCount {
		return neighbours
	}
	return nil
}

// exchangeList is parallel to the result of listConsultedNeighbours.
type exchangeList []*flow.Packets

func (l *exchangeList) Size() (size int) {
	for _, exchange := range *l {
		size += exchange.Size()
	}
	return size
}

// readNeighbourExchanges returns tile of every consulted neighbour. Three successive repairs of a quiet host need it.
func (r *reader) readNeighbourExchanges(tile timeline.Tile) exchangeList {
	return *readStage(r, neighbourStage, tile, func(r *reader, tile timeline.Tile) *exchangeList {
		var requests []ExchangeRequest
		for _, neighbour := range r.listConsultedNeighbours() {
			requests = append(requests, ExchangeRequest{Host: neighbour, Peer: r.host, Tile: tile})
		}
		return new(exchangeList(r.readExchanges(requests)))
	})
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
