package main

import (
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	cacheLifetime = 100 * time.Millisecond
	readTimeout   = 25 * time.Millisecond
)

// routeCache reads rows from the store. Concurrent misses of one route share one read.
type routeCache struct {
	store       *client
	reads       singleflight.Group
	expiryTimes sync.Map // time.Time by route
}

func newRouteCache(p *process) *routeCache {
	return &routeCache{store: p.newClient("route-cache", "store", storeAddress, readTimeout)}
}

func (c *routeCache) handleLookUp(a *activation) result {
	route := a.fields["route"]
	if expiryTime, found := c.expiryTimes.Load(route); found && time.Now().Before(expiryTime.(time.Time)) {
		return result{replyType: "RouteData"}
	}
	isLeader := false
	shared, _, _ := c.reads.Do(strconv.Itoa(route), func() (any, error) {
		isLeader = true
		return c.readRoute(a, route), nil
	})
	switch read := shared.(result); {
	case !read.isFailure():
		return result{replyType: "RouteData"}
	case isLeader:
		return read.propagateAs("RouteMissing")
	default:
		return result{replyType: "RouteMissing", reason: read.reason, link: &link{"shared", []string{read.messageID}}}
	}
}

// readRoute retries once after a timeout. If both attempts fail it returns the first failure.
func (c *routeCache) readRoute(a *activation, route int) result {
	reply := a.callRemote(c.store, readRow, a.fields)
	if reply.reason == reasonTimeout {
		if retried := a.callRemote(c.store, readRow, a.fields); !retried.isFailure() {
			reply = retried
		}
	}
	if !reply.isFailure() {
		c.expiryTimes.Store(route, time.Now().Add(cacheLifetime))
	}
	return reply
}
