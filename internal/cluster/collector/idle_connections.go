package collector

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"kilntrace/internal/cluster/credentials"
)

const (
	// maxIdleConnections bounds the idle connections of one certificate. Agents of many hosts share the loopback
	// listener.
	maxIdleConnections         = 256
	maxIdleLoopbackConnections = 2048
)

// idleConnections closes a client's longest idle connection when it has too many. Its zero value is ready for
// concurrent use.
type idleConnections struct {
	mutex    sync.Mutex
	byHolder map[credentials.Holder]*list.List // of net.Conn, the longest idle first
	entries  map[net.Conn]idleEntry
}

type idleEntry struct {
	idle    *list.List
	element *list.Element
}

// recordState is an http.Server.ConnState.
func (c *idleConnections) recordState(connection net.Conn, state http.ConnState) {
	holder, limit := credentials.Holder{}, maxIdleLoopbackConnections
	if secured, isTLS := connection.(*tls.Conn); isTLS && state == http.StateIdle {
		holder, _ = credentials.GetClient(new(secured.ConnectionState()))
		limit = maxIdleConnections
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeConnection(connection)
	if state != http.StateIdle || holder.Role == credentials.Collector {
		return
	}
	idle := c.addConnection(holder, connection)
	if idle.Len() > limit {
		oldest := idle.Front().Value.(net.Conn)
		c.removeConnection(oldest)
		go oldest.Close() // TLS writes an alert, which can block
	}
}

func (c *idleConnections) addConnection(holder credentials.Holder, connection net.Conn) *list.List {
	if c.entries == nil {
		c.byHolder, c.entries = map[credentials.Holder]*list.List{}, map[net.Conn]idleEntry{}
	}
	if c.byHolder[holder] == nil {
		c.byHolder[holder] = list.New()
	}
	idle := c.byHolder[holder]
	c.entries[connection] = idleEntry{idle, idle.PushBack(connection)}
	return idle
}

func (c *idleConnections) removeConnection(connection net.Conn) {
	if entry, found := c.entries[connection]; found {
		entry.idle.Remove(entry.element)
		delete(c.entries, connection)
	}
}
