// Package rpctest runs the peers of an rpc.Endpoint inside a test process, on loopback.
package rpctest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/rpc"
)

// ServiceName is the name under which NewEndpoint registers its service.
const ServiceName = "test"

// NewEndpoint returns an Endpoint that closes when the test ends. service may be nil.
func NewEndpoint(t testing.TB, service rpc.Service) *rpc.Endpoint {
	client, err := api.NewClient("127.0.0.1:0", nil)
	if err != nil {
		t.Fatal(err)
	}
	endpoint := rpc.NewEndpoint(client, "/calls")
	endpoint.RegisterService(ServiceName, service)
	t.Cleanup(endpoint.Close)
	return endpoint
}

// StartPeer serves handler until the test ends.
func StartPeer(t testing.TB, handler http.Handler) api.Member {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	address := server.Listener.Addr().String()
	return api.Member{ID: address, Address: address}
}

// SilentHandler accepts a connection and never responds, like a paused collector.
var SilentHandler = api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
	stream, err := api.AcceptStream(w, r)
	if err == nil {
		defer stream.Close()
		_, _ = io.Copy(io.Discard, stream) // until the client disconnects
	}
	return err
})
