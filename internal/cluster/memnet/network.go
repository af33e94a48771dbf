// Package memnet is an in-memory TCP network with seeded faults, for tests in the virtual time of testing/synctest.
//
// Each write travels as one flight of packets, which is retransmitted with TCP's exponential backoff until the link delivers it.
// There is no congestion control, and the send buffers are unlimited.
package memnet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"kilntrace/internal/base/wait"
)

const (
	// baseDelay is the one-way delay of a link without a Condition.
	baseDelay = 100 * time.Microsecond
	// The first retransmission timeouts of Linux, and the limit of their backoff.
	dataTimeout       = 200 * time.Millisecond
	synTimeout        = time.Second
	maxRetransmission = 2 * time.Minute
)

// Condition impairs the packets from one machine to another. The zero value is a healthy link.
type Condition struct {
	Delay     time.Duration
	LossShare float64 // 1 cuts the link
	// MaxPacketSize, unless 0, loses each write of more bytes, like a link whose MTU is too small.
	MaxPacketSize int
	// BlocksConnections loses both directions of the connections that the source opens, like a firewall.
	BlocksConnections bool
}

// Network is safe for concurrent use.
type Network struct {
	mutex      sync.Mutex
	random     *rand.Rand
	listeners  map[string]*listener
	conditions map[[2]*Machine]Condition
	portCount  uint16
}

// New returns a Network whose losses follow from seed, and from the order of its writes.
func New(seed uint64) *Network {
	return &Network{random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*listener{}, conditions: map[[2]*Machine]Condition{}}
}

// Machine implements api.Network.
type Machine struct {
	network *Network
	// Address is the only one on which the machine listens.
	Address string

	// Network.mutex guards these fields.
	inputRate int
	busyUntil time.Time
}

// AddMachine returns a machine with a new loopback address.
func (n *Network) AddMachine() *Machine {
	return &Machine{network: n, Address: n.allocateAddress().String()}
}

func (n *Network) allocateAddress() *net.TCPAddr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.portCount++
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), 1024+n.portCount%60000))
}

// SetCondition replaces the Condition of each link from one of sources to another machine of targets.
func (n *Network) SetCondition(sources, targets []*Machine, condition Condition) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, source := range sources {
		for _, target := range targets {
			if source != target {
				n.conditions[[2]*Machine{source, target}] = condition
			}
		}
	}
}

// Heal removes every Condition.
func (n *Network) Heal() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.conditions)
}

// drawDelivery decides the fate of one flight of size bytes. A link without a path for acknowledgements delivers nothing.
func (n *Network) drawDelivery(source, target, client *Machine, size int) (delay time.Duration, isDelivered bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	link := n.conditions[[2]*Machine{source, target}]
	isLost := link.LossShare > 0 && n.random.Float64() < link.LossShare || link.MaxPacketSize > 0 && size > link.MaxPacketSize
	isLost = isLost || client == source && link.BlocksConnections || client == target && n.conditions[[2]*Machine{target, source}].BlocksConnections
	return baseDelay + link.Delay, !isLost && n.conditions[[2]*Machine{target, source}].LossShare < 1
}

// transmitFlight waits until a flight that was first sent at sentAt has arrived, and reports whether it has before ctx ended.
// client is the one of source and target that has opened the connection.
func (n *Network) transmitFlight(ctx context.Context, source, target, client *Machine, size int, sentAt time.Time, timeout time.Duration) bool {
	for ; ; timeout = min(2*timeout, maxRetransmission) {
		if delay, isDelivered := n.drawDelivery(source, target, client, size); isDelivered {
			return wait.Sleep(ctx, time.Until(sentAt.Add(delay)))
		}
		if !wait.Sleep(ctx, timeout) {
			return false
		}
		sentAt = time.Now()
	}
}

// receiveBytes takes the time of size bytes under LimitInput. Connections take turns, as under fair queueing.
func (m *Machine) receiveBytes(size int) {
	const turnSize = 4096
	for ; size > 0; size -= turnSize {
		m.network.mutex.Lock()
		rate, end := m.inputRate, time.Now()
		if rate > 0 {
			end = end.Add(max(0, time.Until(m.busyUntil)) + time.Duration(min(size, turnSize))*time.Second/time.Duration(rate))
			m.busyUntil = end
		}
		m.network.mutex.Unlock()
		if time.Sleep(time.Until(end)); rate == 0 {
			return
		}
	}
}

// LimitInput limits the bytes a second that m receives.
func (m *Machine) LimitInput(rate int) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.inputRate = rate
}

// Listen implements api.Network.
func (m *Machine) Listen(address string) (net.Listener, error) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	if address != m.Address {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRNOTAVAIL}
	} else if previous := m.network.listeners[address]; previous != nil && previous.lifetime.Err() == nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	created := &listener{machine: m, accepted: make(chan net.Conn)}
	created.lifetime, created.cancel = context.WithCancel(context.Background())
	m.network.listeners[address] = created
	return created, nil
}

func (n *Network) findListener(address string) *listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.listeners[address]
}

// Dial implements api.Network. If dialer has a Control, which sets TCP_USER_TIMEOUT, its Timeout also limits each retransmission.
func (m *Machine) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialer.Timeout)
	defer cancel()
	refusal := &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	timeout := &net.OpError{Op: "dial", Net: "tcp", Err: os.ErrDeadlineExceeded}
	target := m.network.findListener(address)
	if target == nil {
		return nil, refusal
	}
	if !m.network.transmitFlight(ctx, m, target.machine, m, 0, time.Now(), synTimeout) ||
		!m.network.transmitFlight(ctx, target.machine, m, m, 0, time.Now(), synTimeout) {
		return nil, timeout
	}
	target = m.network.findListener(address)
	client, server := newConnection(m, m.network.allocateAddress()), newConnection(target.machine, target.Addr())
	client.peer, server.peer, client.client, server.client = server, client, m, m
	if dialer.Control != nil {
		client.userTimeout = dialer.Timeout
	}
	select {
	case target.accepted <- server:
		return client, nil
	case <-target.lifetime.Done():
		return nil, refusal
	case <-ctx.Done():
		return nil, timeout
	}
}

type listener struct {
	machine  *Machine
	accepted chan net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(l.machine.Address))
}
