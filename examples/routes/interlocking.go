package main

import (
	"context"
	"time"
)

const (
	routeManagerWorkerCount = 8
	sectionTimeout          = 60 * time.Millisecond
	firstSection            = 1000
	sectionCount            = 120
)

// routeManager is the only component of its process that other hosts call.
type routeManager struct {
	cache    *routeCache
	locks    *lockTable
	journal  *journal
	drivers  []*pointDriver
	detector *client
}

func runInterlocking(ctx context.Context, p *process) error {
	m := &routeManager{
		cache: newRouteCache(p), locks: newLockTable(), journal: newJournal(p),
		drivers:  []*pointDriver{newPointDriver(p, "east", eastAddress), newPointDriver(p, "west", westAddress)},
		detector: p.newClient("route-manager", "field-east", eastAddress, sectionTimeout),
	}
	go m.journal.writeBatches(ctx)
	manager := p.newServer("route-manager", routeManagerAddress, routeManagerWorkerCount)
	manager.addHandler(setRoute, m.handleSetRoute)
	manager.addHandler(releaseRoute, m.handleReleaseRoute)
	manager.addHandler(showRoute, m.handleShowRoute)
	return manager.serveRequests(ctx)
}

func (m *routeManager) handleSetRoute(r request) {
	if reply := m.lookUpRoute(r); reply.isFailure() {
		r.sendReply(reply.propagateAs("Unavailable"))
		return
	}
	if reply := r.callLocal("lock-table", "Reserve", r.fields, m.locks.handleReserve); reply.isFailure() {
		r.sendReply(reply.propagateAs("Conflict"))
		return
	}
	if failure := m.prepareElements(r); failure.isFailure() {
		r.callLocal("lock-table", "Release", r.fields, m.locks.handleRelease)
		r.sendReply(failure.propagateAs("Unavailable"))
		return
	}
	r.sendReply(success)
	r.sendLocal(m.journal.queue, "journal", "Audit", r.fields)
}

func (m *routeManager) handleReleaseRoute(r request) {
	r.callLocal("lock-table", "Release", r.fields, m.locks.handleRelease)
	r.sendReply(success)
	r.sendLocal(m.journal.queue, "journal", "Audit", r.fields)
}

func (m *routeManager) handleShowRoute(r request) {
	if reply := m.lookUpRoute(r); reply.isFailure() {
		r.sendReply(reply.propagateAs("Unavailable"))
		return
	}
	r.sendReply(success)
}

func (m *routeManager) lookUpRoute(r request) result {
	return r.callLocal("route-cache", "LookUpRoute", fields{"route": r.fields["route"]}, m.cache.handleLookUp)
}

// prepareElements throws the points and checks the section in parallel. It returns the first failure, if any.
func (m *routeManager) prepareElements(r request) (firstFailure result) {
	route, replies := r.fields["route"], make(chan result)
	for _, driver := range m.drivers {
		go func() { replies <- r.callLocal(driver.name, "ThrowPoint", fields{"route": route}, driver.handleThrow) }()
	}
	go func() {
		replies <- r.callRemote(m.detector, checkSection, fields{"section": firstSection + route*7%sectionCount})
	}()
	for range len(m.drivers) + 1 {
		if reply := <-replies; !firstFailure.isFailure() {
			firstFailure = reply
		}
	}
	return firstFailure
}
