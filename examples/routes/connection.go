package main

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
)

// Client ports are used in order, so that a pair of endpoints names one connection of a run.
const (
	firstClientPort = 20000
	clientPortCount = 20000 // for each of at most two boots
)

// connection counts its requests. Both ends derive the same id for a request from that count, so the ground
// truth needs no identifier on the wire.
type connection struct {
	net.Conn
	name         string // CLIENT>SERVER
	requestCount atomic.Int32
}

func newConnection(socket net.Conn, client, server net.Addr) *connection {
	return &connection{Conn: socket, name: fmt.Sprint(client, ">", server)}
}

func (c *connection) allocateRequestID() string {
	return fmt.Sprint(c.name, "#", c.requestCount.Add(1)-1)
}

func (p *process) dialServer(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: firstClientPort + p.boot*clientPortCount + int(p.dialCount.Add(1))%clientPortCount}}
	socket, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return newConnection(socket, socket.LocalAddr(), socket.RemoteAddr()), nil
}

type connectionKey struct{}

// attachConnection is an http.Server.ConnContext.
func attachConnection(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, newConnection(socket, socket.RemoteAddr(), socket.LocalAddr()))
}
