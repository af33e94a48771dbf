// Package netem connects network namespaces by a forwarder in this process, which loses, delays, duplicates and reorders
// IPv4 packets and reports each one as a lossless tap would. The hosts use the kernel's TCP and UDP, and have no route to
// any other network. It needs CAP_SYS_ADMIN and /dev/net/tun, but not the kernel's netem.
package netem

import (
	"errors"
	"net/netip"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
)

// Packet is an Ethernet frame with an IPv4 packet. Frame may be retained, and must not be modified.
type Packet struct {
	From, To            *Host // To is nil if no host has the destination address
	Source, Destination netip.Addr
	Frame               []byte
}

// Options configures a Network. Its functions may be nil, are never called concurrently, and must not call the Network.
type Options struct {
	// Route returns the delay of each copy of packet that arrives: none for a lost packet, and two for a duplicated one.
	// Packets with equal delays keep their order. The default is one copy without a delay.
	Route func(packet Packet) []time.Duration
	// Tap receives each packet when it leaves or reaches host.
	Tap func(host *Host, at time.Time, packet Packet)
}

// Network is a set of hosts. It is safe for concurrent use.
type Network struct {
	options Options
	readers sync.WaitGroup

	mutex    sync.Mutex
	hosts    []*Host
	owners   map[netip.Addr]*Host
	inFlight []delivery // sorted by time
	timer    *time.Timer
}

type delivery struct {
	time   time.Time
	packet Packet
}

// NewNetwork returns a network without hosts. The caller must call Close.
func NewNetwork(options Options) *Network {
	if options.Route == nil {
		options.Route = func(Packet) []time.Duration { return []time.Duration{0} }
	}
	if options.Tap == nil {
		options.Tap = func(*Host, time.Time, Packet) {}
	}
	n := &Network{options: options, owners: map[netip.Addr]*Host{}}
	n.timer = time.AfterFunc(time.Hour, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.deliverDuePackets()
	})
	return n
}

// AddHost creates a namespace whose interface has the given IPv4 addresses.
func (n *Network) AddHost(addresses ...netip.Addr) (*Host, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	host, err := createHost(len(n.hosts), addresses)
	if err != nil {
		return nil, err
	}
	n.hosts = append(n.hosts, host)
	for _, address := range addresses {
		n.owners[address] = host
	}
	n.readers.Go(func() { n.forwardFrames(host) })
	return host, nil
}

// MoveAddress removes address from the host that has it, and adds it to host, unless that is nil.
func (n *Network) MoveAddress(address netip.Addr, host *Host) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if previous := n.owners[address]; previous != nil {
		err = previous.changeAddress(netlink.AddrDel, address)
	}
	if n.owners[address] = host; host != nil {
		err = errors.Join(err, host.changeAddress(netlink.AddrAdd, address))
	}
	return err
}

// Close removes the interfaces and discards the packets in flight. No function of Options is called afterwards.
func (n *Network) Close() error {
	n.mutex.Lock()
	hosts := n.hosts
	n.hosts = nil
	n.mutex.Unlock()
	var err error
	for _, host := range hosts {
		err = errors.Join(err, host.device.Close(), host.namespace.Close())
	}
	n.readers.Wait()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.inFlight = nil
	n.timer.Stop()
	return err
}

// Offsets in an Ethernet frame with an IPv4 packet.
const (
	etherTypeOffset   = 12
	sourceOffset      = 26
	destinationOffset = 30
	minFrameSize      = 34
	maxFrameSize      = 1514
)

// forwardFrames forwards what from sends, until its device is closed.
func (n *Network) forwardFrames(from *Host) {
	buffer := make([]byte, maxFrameSize)
	for {
		size, err := from.device.Read(buffer)
		if err != nil {
			return
		}
		if size >= minFrameSize && [2]byte(buffer[etherTypeOffset:]) == [2]byte{8, 0} {
			n.forwardFrame(from, slices.Clone(buffer[:size]))
		}
	}
}

func (n *Network) forwardFrame(from *Host, frame []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	packet := Packet{From: from, Frame: frame,
		Source: netip.AddrFrom4([4]byte(frame[sourceOffset:])), Destination: netip.AddrFrom4([4]byte(frame[destinationOffset:]))}
	if packet.To = n.owners[packet.Destination]; packet.To != nil {
		copy(frame, packet.To.getHardwareAddress()) // the hosts do not use ARP
	}
	now := time.Now()
	n.options.Tap(from, now, packet)
	if packet.To == nil {
		return
	}
	for _, delay := range n.options.Route(packet) {
		due := now.Add(delay)
		index := sort.Search(len(n.inFlight), func(index int) bool { return n.inFlight[index].time.After(due) })
		n.inFlight = slices.Insert(n.inFlight, index, delivery{due, packet})
	}
	n.deliverDuePackets()
}

// deliverDuePackets needs n.mutex.
func (n *Network) deliverDuePackets() {
	for ; len(n.inFlight) > 0; n.inFlight = n.inFlight[1:] {
		next, now := n.inFlight[0], time.Now()
		if next.time.After(now) {
			n.timer.Reset(next.time.Sub(now))
			return
		}
		if _, err := next.packet.To.device.Write(next.packet.Frame); err == nil { // it fails if the interface is down or closed
			n.options.Tap(next.packet.To, now, next.packet)
		}
	}
}
