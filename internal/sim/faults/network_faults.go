package faults

import (
	"errors"
	"net/netip"
	"slices"
	"time"
)

const anyPort = 0

// link is one direction between two collectors. Agents and users always reach every collector.
type link struct{ source, destination *collector }

// listOutgoing returns the links from side to those of others that are not in side.
func listOutgoing(side, others []*collector) (links []link) {
	for _, source := range side {
		for _, destination := range others {
			if !slices.Contains(side, destination) {
				links = append(links, link{source, destination})
			}
		}
	}
	return links
}

func reverseLinks(links []link) (reversed []link) {
	for _, next := range links {
		reversed = append(reversed, link{next.destination, next.source})
	}
	return reversed
}

func listBothDirections(side, others []*collector) []link {
	links := listOutgoing(side, others)
	return append(links, reverseLinks(links)...)
}

// cutLinks drops the packets to port on links while task runs.
func (i *injection) cutLinks(links []link, port uint16, task func()) (err error) {
	for _, next := range links {
		restore, dropErr := i.router.DropPackets(next.source.address.Addr(),
			netip.AddrPortFrom(next.destination.address.Addr(), port))
		if dropErr != nil {
			return dropErr
		}
		defer func() { err = errors.Join(err, restore()) }()
	}
	task()
	return nil
}

func (i *injection) partitionNetwork(links []link, port uint16, impaired ...*collector) error {
	return errors.Join(i.cutLinks(links, port, func() { i.waitFor(i.duration) }), i.waitForRecovery(impaired...))
}

func (i *injection) splitCluster() error {
	members := i.shuffleMembers()
	side := i.impairCollectors(members[:1+i.random.IntN(len(members)/2)]...)
	return i.partitionNetwork(listBothDirections(side, i.collectors), anyPort, side...)
}

// splitInHalves lasts until reads no longer wait for the other half.
func (i *injection) splitInHalves() error {
	i.duration += 2 * partialFailureExtension
	members := i.shuffleMembers()
	side := i.impairCollectors(members[:len(members)/2]...)
	return i.partitionNetwork(listBothDirections(side, i.collectors), anyPort, side...)
}

// isolateZone lasts until repair would have begun.
func (i *injection) isolateZone() error {
	i.duration += 2 * partialFailureExtension
	side := i.impairZone()
	return i.partitionNetwork(listBothDirections(side, i.collectors), anyPort, side...)
}

func (i *injection) loseAnyPackets() error { return i.losePackets(i.impairAny()) }

func (i *injection) loseLeaderPackets() error { return i.losePackets(i.impairLeader()) }

// losePackets cuts the links of c in a random fifth of the intervals of lossInterval.
func (i *injection) losePackets(c *collector) (err error) {
	const lossInterval = 10 * time.Millisecond
	waitForInterval := func() { i.waitFor(lossInterval) }
	for end := time.Now().Add(i.duration + partialFailureExtension); err == nil && i.ctx.Err() == nil && time.Now().Before(end); {
		if i.random.IntN(5) == 0 {
			err = i.cutLinks(listBothDirections([]*collector{c}, i.collectors), anyPort, waitForInterval)
		} else {
			waitForInterval()
		}
	}
	return errors.Join(err, i.waitForRecovery(c))
}

// dropLargePackets lets no full-sized packet reach one collector.
func (i *injection) dropLargePackets() error {
	c := i.impairAny()
	restore, err := i.router.DropLargePackets(c.address.Addr(), 1400)
	if err != nil {
		return err
	}
	i.waitFor(i.duration + partialFailureExtension)
	return errors.Join(restore(), i.waitForRecovery(c))
}

func (i *injection) isolateLeader() error {
	c := i.impairLeader()
	return i.partitionNetwork(listBothDirections([]*collector{c}, i.collectors), anyPort, c)
}

// dropPacketsOneWay lets a request on an open connection arrive, while its response is lost.
func (i *injection) dropPacketsOneWay() error { return i.partitionOneWay(anyPort) }

// dropRequestsOneWay lets one side call the other, which cannot call back.
func (i *injection) dropRequestsOneWay() error { return i.partitionOneWay(collectorPort) }

func (i *injection) partitionOneWay(port uint16) error {
	c := i.impairAny()
	links := listOutgoing([]*collector{c}, i.collectors)
	if i.random.IntN(2) == 0 {
		links = reverseLinks(links)
	}
	return i.partitionNetwork(links, port, c)
}

func (i *injection) cutLeaderInbound() error { return i.cutInbound(i.impairLeader()) }

func (i *injection) cutLeaderOutbound() error { return i.cutOutbound(i.impairLeader()) }

func (i *injection) cutFollowerInbound() error { return i.cutInbound(i.impairFollower()) }

func (i *injection) cutFollowerOutbound() error { return i.cutOutbound(i.impairFollower()) }

// cutInbound lets no collector call c, which still calls the others.
func (i *injection) cutInbound(c *collector) error {
	i.duration += partialFailureExtension
	return i.partitionNetwork(reverseLinks(listOutgoing([]*collector{c}, i.collectors)), collectorPort, c)
}

// cutOutbound lets c call no collector, while the others still call it.
func (i *injection) cutOutbound(c *collector) error {
	i.duration += partialFailureExtension
	return i.partitionNetwork(listOutgoing([]*collector{c}, i.collectors), collectorPort, c)
}

// breakLink separates two collectors, which both still reach the others.
func (i *injection) breakLink() error {
	ends := i.impairCollectors(i.shuffleMembers()[:2]...)
	return i.partitionNetwork(listBothDirections(ends[:1], ends), anyPort, ends...)
}
