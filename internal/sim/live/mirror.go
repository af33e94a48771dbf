package live

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"kilntrace/internal/packets/packet"
)

const (
	mirrorMTU          = 65535
	ethernetHeaderSize = 14
	timestampSize      = 8
)

// GetTapInterface returns the name of the interface on which the agent of host captures.
func GetTapInterface(host string) string { return "tap-" + host }

// mirror is a veth pair without addresses, into which the tap writes.
//
// SO_TXTIME stores a packet's transmit time in the kernel's field for its receive time. A veth pair within
// one namespace neither waits for that time nor clears it, so the agent reads the time that the tap chose.
type mirror struct {
	link    netlink.Link
	socket  int
	address unix.SockaddrLinklayer
	control []byte // an SCM_TXTIME message
}

func openMirror(host string) (*mirror, error) {
	pair := netlink.NewVeth(netlink.LinkAttrs{Name: "inj-" + host, MTU: mirrorMTU})
	pair.PeerName = GetTapInterface(host)
	// A killed process leaves its pair behind, and its agent may still be capturing on it.
	if err := netlink.LinkAdd(pair); err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, fmt.Errorf("create interface %s, which requires CAP_NET_ADMIN: %w", pair.PeerName, err)
	}
	link, err := netlink.LinkByName(pair.Name)
	if err != nil {
		return nil, err
	}
	m := &mirror{link: link, socket: -1, control: make([]byte, unix.CmsgSpace(timestampSize))}
	if err := errors.Join(enableLink(pair.Name), enableLink(pair.PeerName), m.openSocket()); err != nil {
		return nil, errors.Join(fmt.Errorf("configure interface %s: %w", pair.PeerName, err), m.Close())
	}
	return m, nil
}

func (m *mirror) openSocket() (err error) {
	// No interface has this destination, so the machine's own IP stack ignores the copies.
	m.address = unix.SockaddrLinklayer{Ifindex: m.link.Attrs().Index, Halen: 6, Addr: [8]byte{2}}
	m.address.Protocol = binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_IP))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&m.control[0]))
	header.Level, header.Type = unix.SOL_SOCKET, unix.SCM_TXTIME
	header.SetLen(unix.CmsgLen(timestampSize))
	if m.socket, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return err
	}
	return unix.SetsockoptUint64(m.socket, unix.SOL_SOCKET, unix.SO_TXTIME, 0) // struct sock_txtime: CLOCK_REALTIME, no flags
}

func (m *mirror) writeFrame(frame *packet.Frame, rawTime int64) error {
	datagram := frame.Data
	if frame.LinkType == packet.LinkEthernet {
		datagram = datagram[ethernetHeaderSize:]
	}
	binary.NativeEndian.PutUint64(m.control[unix.CmsgLen(0):], uint64(rawTime))
	for {
		// The log already says that the agent has this packet, so a full input queue must not drop it.
		if err := unix.Sendmsg(m.socket, datagram, m.control, &m.address, 0); err != unix.ENOBUFS && err != unix.EINTR {
			return err
		}
	}
}

// Close deletes the pair.
func (m *mirror) Close() error {
	unix.Close(m.socket)
	return netlink.LinkDel(m.link)
}
