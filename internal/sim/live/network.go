package live

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"kilntrace/internal/sim/app"
)

// bridgePrefixLength is the size of the subnet of the hosts on a bridge.
const bridgePrefixLength = 16

// hostInterface is the interface of a host in a namespace of its own.
const hostInterface = "eth0"

// CreateBridge enables loopback, and creates a bridge for the hosts of site, from which their logs can be
// read. The process must have a network namespace of its own.
func CreateBridge(site *Site, name string) error {
	if err := addBridge(name); err != nil {
		return err
	}
	address := site.System.Hosts[0].Address.As4()
	address[2], address[3] = 255, 254
	return errors.Join(enableLink("lo"), enableLink(name, netip.AddrFrom4(address)))
}

// addBridge fixes the bridge's MAC address, which would otherwise change as hosts attach.
func addBridge(name string) error {
	err := netlink.LinkAdd(&netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: name, HardwareAddr: net.HardwareAddr{2, 0, 0, 0, 0, 1}}})
	if err != nil {
		return fmt.Errorf("create bridge %s: %w", name, err)
	}
	return nil
}

// ProbeKernel returns an error unless the process can create bridges and taps. It leaves interfaces
// behind, so the process must have a network namespace of its own.
func ProbeKernel() error {
	if _, err := openMirror("probe"); err != nil {
		return err
	}
	return addBridge("probe")
}

// enterHostNamespace moves the calling thread to a new network namespace, whose only interface has the
// address of host and is attached to bridge. It does nothing if bridge is empty.
func enterHostNamespace(host app.Host, bridge string) error {
	if bridge == "" {
		return nil
	}
	outside, err := netlink.NewHandle(unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	defer outside.Close()
	bridgeLink, err := outside.LinkByName(bridge)
	if err != nil {
		return fmt.Errorf("bridge %s: %w", bridge, err)
	}
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}
	pair := netlink.NewVeth(netlink.LinkAttrs{Name: "net-" + host.Name, MasterIndex: bridgeLink.Attrs().Index, Flags: net.FlagUp})
	pair.PeerName = hostInterface
	pair.PeerNamespace = netlink.NsPid(unix.Gettid())
	if err := outside.LinkAdd(pair); err != nil {
		return fmt.Errorf("create interface %s: %w", pair.Name, err)
	}
	return enableLink(pair.PeerName, host.Address)
}

func enableLink(name string, addresses ...netip.Addr) error {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	for _, address := range addresses {
		err = errors.Join(err, netlink.AddrAdd(link, convertAddress(address)))
	}
	return errors.Join(err, netlink.LinkSetUp(link))
}

func convertAddress(address netip.Addr) *netlink.Addr {
	return &netlink.Addr{IPNet: &net.IPNet{IP: address.AsSlice(), Mask: net.CIDRMask(bridgePrefixLength, address.BitLen())}}
}

func removeServiceAddress(address netip.Addr) error {
	link, err := netlink.LinkByName(hostInterface)
	if err != nil {
		return err
	}
	return netlink.AddrDel(link, convertAddress(address))
}

// announceAddress sends a gratuitous ARP request on the bridge, so that the other hosts update their caches.
func announceAddress(address netip.Addr) error {
	link, err := netlink.LinkByName(hostInterface)
	if err != nil {
		return err
	}
	hardwareAddress := link.Attrs().HardwareAddr
	buffer := gopacket.NewSerializeBuffer()
	err = gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true},
		&layers.Ethernet{SrcMAC: hardwareAddress, DstMAC: layers.EthernetBroadcast, EthernetType: layers.EthernetTypeARP},
		&layers.ARP{
			AddrType:          layers.LinkTypeEthernet,
			Protocol:          layers.EthernetTypeIPv4,
			Operation:         layers.ARPRequest,
			SourceHwAddress:   hardwareAddress,
			SourceProtAddress: address.AsSlice(),
			DstHwAddress:      hardwareAddress,
			DstProtAddress:    address.AsSlice(),
		})
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	return unix.Sendto(socket, buffer.Bytes(), 0, &unix.SockaddrLinklayer{Ifindex: link.Attrs().Index})
}

// listInterfaces returns the name of the interface of each IPv4 address in the thread's namespace.
func listInterfaces() (map[netip.Addr]string, error) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_V4)
	if err != nil {
		return nil, err
	}
	names := map[netip.Addr]string{}
	for _, address := range addresses {
		link, err := netlink.LinkByIndex(address.LinkIndex)
		if err != nil {
			return nil, err
		}
		names[netip.AddrFrom4([4]byte(address.IP.To4()))] = link.Attrs().Name
	}
	return names, nil
}
