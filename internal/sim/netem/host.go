package netem

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// InterfaceName is the interface of each host, besides loopback. Its MTU is 1500, and it has no offload.
const InterfaceName = "tap0"

// Host is a network namespace on a Network.
type Host struct {
	Index int // in the order of AddHost

	namespace netns.NsHandle
	device    *os.File
}

// Run calls work on a thread in the namespace of h. The sockets that work opens and the processes that it starts stay in
// that namespace, and its writes to /proc/sys/net apply there. Goroutines that it starts are outside the namespace.
func (h *Host) Run(work func() error) error {
	return runInNamespace(func() error { return netns.Set(h.namespace) }, work)
}

// runInNamespace calls enter and then work on one thread, and restores the namespace of that thread.
func runInNamespace(enter, work func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine unless its namespace is restored
		original, err := netns.Get()
		if err != nil {
			result <- fmt.Errorf("open the current network namespace: %w", err)
			return
		}
		defer original.Close()
		if err := enter(); err != nil {
			result <- fmt.Errorf("enter a network namespace: %w", err)
			return
		}
		err = work()
		if netns.Set(original) == nil {
			runtime.UnlockOSThread()
		}
		result <- err
	}()
	return <-result
}

func (h *Host) getHardwareAddress() net.HardwareAddr {
	return net.HardwareAddr{2, 0, 0, 0, byte((h.Index + 1) >> 8), byte(h.Index + 1)}
}

func (h *Host) changeAddress(change func(netlink.Link, *netlink.Addr) error, address netip.Addr) error {
	return h.Run(func() error {
		link, err := netlink.LinkByName(InterfaceName)
		if err != nil {
			return err
		}
		return change(link, &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice())})
	})
}

func createHost(index int, addresses []netip.Addr) (*Host, error) {
	h := &Host{Index: index, namespace: netns.None()}
	err := runInNamespace(func() (err error) {
		h.namespace, err = netns.New()
		return err
	}, func() (err error) {
		if h.device, err = createDevice(); err != nil {
			return err
		}
		return h.configureInterfaces(addresses)
	})
	if err != nil {
		h.device.Close()
		h.namespace.Close()
		return nil, fmt.Errorf("create the host %v: %w", addresses, err)
	}
	return h, nil
}

// createDevice creates InterfaceName in the thread's namespace.
func createDevice() (*os.File, error) {
	const path = "/dev/net/tun"
	request, err := unix.NewIfreq(InterfaceName)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(fmt.Errorf("create the interface %s: %w", InterfaceName, err), unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

func (h *Host) configureInterfaces(addresses []netip.Addr) error {
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	link, err := netlink.LinkByName(InterfaceName)
	if err != nil {
		return err
	}
	err = errors.Join(netlink.LinkSetUp(loopback), netlink.LinkSetHardwareAddr(link, h.getHardwareAddress()), netlink.LinkSetARPOff(link))
	for _, address := range addresses {
		err = errors.Join(err, netlink.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(address.AsSlice())}))
	}
	everywhere := &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)}
	return errors.Join(err, netlink.LinkSetUp(link),
		netlink.RouteAdd(&netlink.Route{LinkIndex: link.Attrs().Index, Dst: everywhere, Scope: netlink.SCOPE_LINK}))
}
