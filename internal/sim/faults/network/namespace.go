// Package network builds the private networks of a fault test. None of them has a route out.
package network

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
)

// Namespace is a network namespace. It exists until it is closed and nothing is left in it.
type Namespace struct{ handle netns.NsHandle }

// runOnThread runs task on a thread that ends afterwards, so task may change its namespace.
func runOnThread(task func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- task()
	}()
	return <-result
}

// NewNamespace returns a namespace with only a loopback interface. It requires CAP_SYS_ADMIN.
func NewNamespace() (*Namespace, error) {
	n := &Namespace{}
	return n, runOnThread(func() (err error) {
		if n.handle, err = netns.New(); err != nil {
			return err
		}
		return configureNamespace()
	})
}

// configureNamespace prepares the new namespace of the calling thread.
func configureNamespace() error {
	// IPv6 would send packets of its own on every new interface.
	if err := setParameter("ipv6/conf/default/disable_ipv6", "1"); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	// A namespace inherits arp_ignore, and with 1 a point-to-point address gets no ARP reply.
	return errors.Join(setParameter("ipv4/conf/all/arp_ignore", "0"), setParameter("ipv4/conf/default/arp_ignore", "0"),
		netlink.LinkSetUp(loopback))
}

// setParameter sets a sysctl below net, in the namespace of the calling thread.
func setParameter(name, value string) error {
	return os.WriteFile("/proc/sys/net/"+name, []byte(value), 0)
}

var loopback = &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1, Name: "lo"}}

// Close releases the namespace.
func (n *Namespace) Close() error { return n.handle.Close() }

// Enter moves the calling thread, which must be locked, into n.
func (n *Namespace) Enter() error { return netns.Set(n.handle) }

// Run calls task inside n. Sockets that it opens stay there.
func (n *Namespace) Run(task func() error) error {
	return runOnThread(func() error {
		if err := n.Enter(); err != nil {
			return err
		}
		return task()
	})
}

// Listen makes address local to n and listens on it.
func (n *Namespace) Listen(address netip.AddrPort) (listener net.Listener, err error) {
	err = n.Run(func() (err error) {
		if err = netlink.AddrReplace(loopback, &netlink.Addr{IPNet: makeHostPrefix(address.Addr())}); err == nil {
			listener, err = net.Listen("tcp", address.String())
		}
		return err
	})
	return listener, err
}

func makeHostPrefix(address netip.Addr) *net.IPNet { return netlink.NewIPNet(address.AsSlice()) }

// CreateTap adds an Ethernet interface to n. Each write to the returned file is a frame that it receives.
func (n *Namespace) CreateTap(name string) (*os.File, error) {
	tap := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: name}, Mode: netlink.TUNTAP_MODE_TAP,
		Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1,
	}
	if err := n.Run(func() error { return errors.Join(netlink.LinkAdd(tap), netlink.LinkSetUp(tap)) }); err != nil {
		return nil, err
	}
	return tap.Fds[0], nil
}
