package api

import (
	"context"
	"net"
)

// Network is the TCP stack of one machine.
type Network interface {
	Listen(address string) (net.Listener, error)
	// Dial connects with the timeouts and options of dialer.
	Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error)
}

// SystemNetwork is the Network of the operating system.
type SystemNetwork struct{}

// Listen implements Network.
func (SystemNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// Dial implements Network.
func (SystemNetwork) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	return dialer.DialContext(ctx, "tcp", address)
}

// SetNetwork replaces the SystemNetwork. Call it before the first request, and before any pool is created.
func (c *Client) SetNetwork(network Network) { c.network = network }

// SetNetwork is Client.SetNetwork.
func (u *Uploader) SetNetwork(network Network) { u.client.SetNetwork(network) }

// bindDialer returns an http.Transport.DialContext.
func (c *Client) bindDialer(dialer *net.Dialer) func(ctx context.Context, _, address string) (net.Conn, error) {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		return c.network.Dial(ctx, dialer, address)
	}
}
