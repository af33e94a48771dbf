package live

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/hostlog"
	"kilntrace/internal/sim/simulate"
)

const socketFlags = unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC

// datagramBufferSize is the receive buffer that a UDP socket asks for, in bytes.
const datagramBufferSize = 4 << 20

// firstStandbySequence keeps the datagrams of a standby instance apart from those of its primary in the logs.
const firstStandbySequence = 1 << 30

func formatSocketAddress(endpoint netip.AddrPort) unix.Sockaddr {
	return &unix.SockaddrInet4{Addr: endpoint.Addr().As4(), Port: int(endpoint.Port())}
}

func parseSocketAddress(address unix.Sockaddr) (endpoint netip.AddrPort) {
	if inet, valid := address.(*unix.SockaddrInet4); valid {
		endpoint = netip.AddrPortFrom(netip.AddrFrom4(inet.Addr), uint16(inet.Port))
	}
	return endpoint
}

// openSockets listens on the endpoints of the host's components.
func (h *host) openSockets() {
	for index, component := range h.system.Components {
		if component.Host != h.index {
			continue
		}
		h.openListener(index)
		protocol := h.system.FindProtocol(app.UDP)
		endpoint := h.system.Endpoint(index, protocol)
		socket := h.bindSocket(protocol, endpoint)
		h.datagramSockets[endpoint] = socket
		h.addSocket(socket, func(uint32) { h.readDatagram(socket, protocol, endpoint) })
	}
}

func (h *host) openListener(component int) {
	protocol := h.system.FindProtocol(app.TCP)
	endpoint := h.system.Endpoint(component, protocol)
	socket := h.bindSocket(protocol, endpoint)
	h.checkError("listen", unix.Listen(socket, unix.SOMAXCONN))
	h.listeners[component] = socket
	h.addSocket(socket, func(uint32) { h.acceptConnection(socket, protocol, endpoint) })
}

func (h *host) bindSocket(protocol *app.Protocol, endpoint netip.AddrPort) int {
	socketType := unix.SOCK_DGRAM
	options := [][3]int{{unix.SOL_SOCKET, unix.SO_RCVBUF, datagramBufferSize}}
	if protocol.Transport == app.TCP {
		socketType = unix.SOCK_STREAM
		options = [][3]int{{unix.SOL_SOCKET, unix.SO_REUSEADDR, 1}, {unix.IPPROTO_TCP, unix.TCP_NODELAY, 1}}
	}
	if endpoint.Addr() != h.system.Hosts[h.index].Address { // a service address, which the host may not have yet
		options = append(options, [3]int{unix.IPPROTO_IP, unix.IP_FREEBIND, 1})
	}
	socket, err := unix.Socket(unix.AF_INET, socketType|socketFlags, 0)
	h.checkError("open a socket", err)
	for _, option := range options {
		h.checkError("set a socket option", unix.SetsockoptInt(socket, option[0], option[1], option[2]))
	}
	h.checkError("bind "+endpoint.String(), unix.Bind(socket, formatSocketAddress(endpoint)))
	return socket
}

func (h *host) writeDatagram(message *app.Message) {
	protocol := message.Type.Protocol
	flow := packet.Flow{
		Source:      h.system.Endpoint(message.From, protocol),
		Destination: h.system.Endpoint(message.To, protocol),
		Protocol:    packet.UDP,
	}
	sequence := h.datagramSequences[flow] + 1
	if sequence == 1 && h.system.GetPrimary(message.From) != message.From {
		sequence = firstStandbySequence
	}
	h.datagramSequences[flow] = sequence
	h.logMessage(message, hostlog.Key{Flow: flow, Position: sequence}, 1, nil)
	payload := h.system.AppendMessage(h.buffer[:0], message, uint64(sequence), h.random)
	// To the application a failed send is a lost datagram.
	_ = unix.Sendto(h.datagramSockets[flow.Source], payload, 0, formatSocketAddress(flow.Destination))
}

func (h *host) readDatagram(socket int, protocol *app.Protocol, endpoint netip.AddrPort) {
	size, source, err := unix.Recvfrom(socket, h.buffer, 0)
	if err != nil {
		return
	}
	if message, sequence, _, _ := h.system.DecodeMessage(protocol, h.buffer[:size]); message != nil {
		flow := packet.Flow{Source: parseSocketAddress(source), Destination: endpoint, Protocol: packet.UDP}
		h.receiveMessage(message, hostlog.Key{Flow: flow, Position: uint32(sequence)}, 1, nil)
	}
}

func (h *host) receiveMessage(message *app.Message, key hostlog.Key, size int, source *connection) {
	h.node.ResolveInstances(message)
	if h.system.Components[message.To].Host == h.index {
		h.logMessage(message, key, size, source)
		h.deliverMessage(message)
	}
}

// connection is one end of a TCP connection.
type connection struct {
	host                           *host
	socket                         int
	protocol                       *app.Protocol
	outgoing                       packet.Flow
	writeOffset, readOffset        uint32
	unwritten, undecoded           []byte
	awaitsWritable, corked, closed bool
}

func (h *host) addConnection(socket int, protocol *app.Protocol, local, remote netip.AddrPort) *connection {
	added := &connection{
		host:     h,
		socket:   socket,
		protocol: protocol,
		outgoing: packet.Flow{Source: local, Destination: remote, Protocol: packet.TCP},
	}
	h.addSocket(socket, added.handleEvents)
	return added
}

func (h *host) acceptConnection(listener int, protocol *app.Protocol, endpoint netip.AddrPort) {
	if socket, remote, err := unix.Accept4(listener, socketFlags); err == nil {
		h.addConnection(socket, protocol, endpoint, parseSocketAddress(remote))
	} else if err != unix.EAGAIN && err != unix.ECONNABORTED {
		h.checkError("accept", err)
	}
}

// findConnection returns the connection of a reply's call, or else the host's connection to the receiver.
func (h *host) findConnection(message *app.Message) *connection {
	if message.Type.Kind == app.KindReply {
		return getTag(message.Parent).connection
	}
	protocol := message.Type.Protocol
	remote := h.system.Endpoint(message.To, protocol)
	if found := h.connections[remote]; found != nil && !found.closed {
		return found
	}
	socket := h.bindSocket(protocol, netip.AddrPortFrom(h.system.Hosts[h.index].Address, 0))
	local, err := unix.Getsockname(socket)
	h.checkError("getsockname", err)
	_ = unix.Connect(socket, formatSocketAddress(remote)) // a failure shows in the next write or read
	h.connections[remote] = h.addConnection(socket, protocol, parseSocketAddress(local), remote)
	return h.connections[remote]
}

func (c *connection) writeMessage(message *app.Message) {
	if c.closed {
		return
	}
	oldLength := len(c.unwritten)
	c.unwritten = c.host.system.AppendMessage(c.unwritten, message, uint64(c.writeOffset), c.host.random)
	size := len(c.unwritten) - oldLength
	c.host.logMessage(message, hostlog.Key{Flow: c.outgoing, Position: c.writeOffset}, size, c)
	c.writeOffset += uint32(size)
	switch h := c.host; {
	case c.awaitsWritable || c.corked:
	case h.sendDelay > 0 && h.random.Float64() < simulate.CorkProbability:
		c.corked = true
		h.Schedule(h.Now()+h.random.Int64N(int64(h.sendDelay)), c.flushOutput)
	default:
		c.flushOutput()
	}
}

func (c *connection) flushOutput() {
	c.corked = false
	if c.closed || c.host.node.IsDown() {
		return
	}
	size, err := unix.SendmsgN(c.socket, c.unwritten, nil, nil, unix.MSG_NOSIGNAL)
	if err != nil && err != unix.EAGAIN {
		c.closeSocket()
		return
	}
	c.unwritten = append(c.unwritten[:0], c.unwritten[size:]...)
	if blocked := len(c.unwritten) > 0; blocked != c.awaitsWritable {
		events := uint32(unix.EPOLLIN)
		c.awaitsWritable = blocked
		if blocked {
			events |= unix.EPOLLOUT
		}
		c.host.setEvents(unix.EPOLL_CTL_MOD, c.socket, events)
	}
}

func (c *connection) handleEvents(events uint32) {
	if events&^unix.EPOLLOUT != 0 {
		c.readMessages()
	}
	if events&unix.EPOLLOUT != 0 {
		c.flushOutput()
	}
}

func (c *connection) readMessages() {
	readSize, err := unix.Read(c.socket, c.host.buffer)
	if readSize <= 0 {
		if err != unix.EAGAIN {
			c.closeSocket()
		}
		return
	}
	data := append(c.undecoded, c.host.buffer[:readSize]...)
	for rest := data; ; {
		message, _, size, err := c.host.system.DecodeMessage(c.protocol, rest)
		if err != nil {
			c.closeSocket()
		}
		if message == nil {
			c.undecoded = append(data[:0], rest...)
			return
		}
		c.host.receiveMessage(message, hostlog.Key{Flow: c.outgoing.Reverse(), Position: c.readOffset}, size, c)
		rest, c.readOffset = rest[size:], c.readOffset+uint32(size)
	}
}

func (c *connection) closeSocket() {
	if c.closed {
		return
	}
	c.closed = true
	c.host.closeSocket(c.socket)
	c.host.Schedule(c.host.Now(), func() {
		c.host.node.AbortCalls(func(call *app.Message) bool { return getTag(call).connection == c })
	})
}
