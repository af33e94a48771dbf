package main

import (
	"net"
	"testing"

	"kilntrace/internal/base/testutil"
)

func TestAddressInUseIsNoBadInput(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.NoError(t, err)
	defer listener.Close()
	runCommand(t, "collector --bootstrap --data-dir "+t.TempDir()+" --listen "+listener.Addr().String(), 1, "address already in use")
}
