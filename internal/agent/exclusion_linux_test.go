package agent

import (
	"net"
	"testing"
)

// Without the binding, about 14 of these connections share a port with an upload in the default ip_local_port_range.
func TestNoOtherConnectionGetsTheLocalPortOfAnUpload(t *testing.T) {
	const uploadCount, connectionCount = 100, 2000
	isUploadAddress := map[string]bool{}
	for range uploadCount {
		_, connection := connectUploader(t)
		isUploadAddress[connection.LocalAddr().String()] = true
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	for range connectionCount {
		client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		requireNoError(t, err)
		server, err := listener.Accept()
		requireNoError(t, err)
		requireNoError(t, client.SetLinger(0)) // leaves no socket in TIME_WAIT
		client.Close()
		server.Close()
		if isUploadAddress[client.LocalAddr().String()] {
			t.Fatalf("a connection has the local address %s of an open upload", client.LocalAddr())
		}
	}
}
