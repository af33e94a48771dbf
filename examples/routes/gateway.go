package main

import (
	"context"
	"time"
)

const (
	gatewayWorkerCount = 256
	timetableTimeout   = 100 * time.Millisecond
	upstreamTimeout    = 400 * time.Millisecond
)

// runGateway runs a reverse proxy, which first has the train of a SetRoute checked.
func runGateway(ctx context.Context, p *process) error {
	timetable := p.newClient("gateway", "timetable", timetableAddress, timetableTimeout)
	routeManager := p.newClient("gateway", "route-manager", routeManagerAddress, upstreamTimeout)
	gateway := p.newServer("gateway", gatewayAddress, gatewayWorkerCount)
	gateway.addHandler(setRoute, func(r request) {
		reply := r.callRemote(timetable, checkTrain, fields{"train": r.fields["train"]})
		if !reply.isFailure() {
			reply = r.callRemote(routeManager, setRoute, r.fields)
		}
		r.sendReply(relayReply(reply))
	})
	for _, target := range []endpoint{releaseRoute, showRoute} {
		gateway.addHandler(target, func(r request) { r.sendReply(relayReply(r.callRemote(routeManager, target, r.fields))) })
	}
	return gateway.serveRequests(ctx)
}

func relayReply(upstream result) result {
	switch {
	case !upstream.isFailure():
		return success
	case upstream.replyType != "":
		return upstream.propagateAs(upstream.replyType)
	case upstream.reason == reasonTimeout:
		return upstream.propagateAs("GatewayTimeout")
	default:
		return upstream.propagateAs("BadGateway")
	}
}

// runTimetable runs a process on the gateway's host. Its traffic is on loopback, so no capture holds it.
func runTimetable(ctx context.Context, p *process) error {
	timetable := p.newServer("timetable", timetableAddress, 4)
	timetable.addHandler(checkTrain, func(r request) {
		time.Sleep(p.sampleDelay(300 * time.Microsecond))
		switch {
		case p.sampleEvent(0.005):
			abortConnection()
		case p.sampleEvent(0.007):
			r.sendReply(result{replyType: "NotFound", reason: reasonUnknownTrain})
		default:
			r.sendReply(success)
		}
	})
	return timetable.serveRequests(ctx)
}
