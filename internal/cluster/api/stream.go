package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"

	"kilntrace/internal/base/input"
)

// streamProtocol is the value of the Upgrade header that turns an HTTP/1.1 connection into a byte stream.
const streamProtocol = "kilntrace"

// NewStreamPool returns a client like c for OpenStream.
func (c *Client) NewStreamPool() *Client {
	pool, transport := c.cloneTransport(streamDialer)
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true)
	transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		connection, err := c.network.Dial(ctx, streamDialer, address)
		if err != nil {
			return nil, err
		}
		return &coalescingConnection{Conn: connection}, nil
	}
	return pool
}

// OpenStream returns a connection of its own to the handler of path, which calls AcceptStream. ctx limits
// only the time to connect.
func (c *Client) OpenStream(ctx context.Context, path string) (io.ReadWriteCloser, error) {
	var transport *coalescingConnection // nil without TLS
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if secured, isTLS := info.Conn.(*tls.Conn); isTLS {
			transport, _ = secured.NetConn().(*coalescingConnection)
		}
	}})
	request, err := c.NewRequest(ctx, http.MethodPost, path, nil)
	if err != nil {
		return nil, err
	}
	setUpgradeHeaders(request.Header)
	response, err := c.Do(request)
	if err != nil {
		return nil, err
	}
	stream, isUpgraded := response.Body.(io.ReadWriteCloser)
	if !isUpgraded {
		response.Body.Close()
		return nil, fmt.Errorf("collector %s: status %d, expected %d", c.address, response.StatusCode,
			http.StatusSwitchingProtocols)
	}
	if transport != nil {
		return coalescedStream{stream, transport}, nil
	}
	return stream, nil
}

// AcceptStream takes over the connection of a request from OpenStream. The caller closes it.
func AcceptStream(w http.ResponseWriter, r *http.Request) (io.ReadWriteCloser, error) {
	if protocol := r.Header.Get("Upgrade"); protocol != streamProtocol {
		return nil, input.Errorf("header Upgrade is %q, expected %q", protocol, streamProtocol)
	}
	setUpgradeHeaders(w.Header())
	w.WriteHeader(http.StatusSwitchingProtocols)
	connection, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	return struct {
		io.Reader
		io.WriteCloser
	}{buffers.Reader, connection}, nil
}

func setUpgradeHeaders(header http.Header) {
	header.Set("Connection", "Upgrade")
	header.Set("Upgrade", streamProtocol)
}
