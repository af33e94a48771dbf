package collectortest

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

// reserveAddress returns a loopback address that stays free for this test while its collector is
// stopped. A socket that is bound with SO_REUSEADDR but never listens keeps the kernel from giving
// the port to anyone else, and still lets the collector listen on it.
func reserveAddress(t testing.TB) string {
	t.Helper()
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	unix.CloseOnExec(socket)
	t.Cleanup(func() { unix.Close(socket) })
	bindErr := errors.Join(unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := unix.Getsockname(socket)
	if err := errors.Join(bindErr, err); err != nil {
		t.Fatal(err)
	}
	return fmt.Sprintf("127.0.0.1:%d", address.(*unix.SockaddrInet4).Port)
}
