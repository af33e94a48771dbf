package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	routeCount    = 400
	firstTrain    = 7000
	trainCount    = 500
	deskTimeout   = 3 * time.Second
	showsPerSet   = 1.5
	occupancyTime = 120 * time.Millisecond
	// A train that has stopped holds its route for stoppedTime.
	stopProbability = 0.01
	stoppedTime     = 3 * time.Second
)

// desk sends requests at the times of a Poisson process. Routes follow a Zipf distribution.
type desk struct {
	*activation
	gateway *client
	routes  *rand.Zipf
}

func runDesk(ctx context.Context, p *process) error {
	d := desk{
		&activation{process: p, ctx: context.Background(), component: "desk"},
		p.newClient("desk", "gateway", gatewayAddress, deskTimeout),
		rand.NewZipf(p.random, 1.1, 12, routeCount-1),
	}
	var requests sync.WaitGroup
	for sleep(ctx, p.sampleInterval(p.requestRate*(1+showsPerSet))) {
		route := 1 + int(d.routes.Uint64())
		if p.sampleEvent(1 / (1 + showsPerSet)) {
			requests.Go(func() { d.runTrain(ctx, route) })
		} else {
			requests.Go(func() { d.callRemote(d.gateway, showRoute, fields{"route": route}) })
		}
	}
	requests.Wait()
	return nil
}

// runTrain sets a route, and releases it once the train has passed. It also releases after a timeout, since
// the route may then be set.
func (d desk) runTrain(ctx context.Context, route int) {
	values := fields{"route": route, "train": firstTrain + d.random.IntN(trainCount)}
	reply := d.callRemote(d.gateway, setRoute, values)
	if reply.isFailure() && reply.replyType != "GatewayTimeout" {
		return
	}
	median := occupancyTime
	if d.sampleEvent(stopProbability) {
		median = stoppedTime
	}
	sleep(ctx, d.sampleDelay(median))
	d.callRemote(d.gateway, releaseRoute, values)
}
