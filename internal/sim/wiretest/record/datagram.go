package record

import (
	"bytes"
	"context"
	"net"
	"net/netip"
	"sync"

	"kilntrace/internal/sim/wiretest/execution"
)

// datagramSocket is a UDP socket on each redundant channel, with one peer. It ignores ICMP errors.
type datagramSocket struct {
	ctx      context.Context // closes the sockets
	channels []*net.UDPConn
	inbox    chan []byte

	mutex sync.Mutex
	peers [2]netip.AddrPort // by channel; a callee learns them from the first datagrams
}

func (r *recorder) openDatagramSocket(ctx context.Context, host execution.Host, locals, peers [2]netip.AddrPort) (*datagramSocket, error) {
	s, channelCount := &datagramSocket{ctx: ctx, inbox: make(chan []byte), peers: peers}, 1
	if r.plan.Codec == execution.RaSTA {
		channelCount = 2
	}
	return s, r.hosts[host].Run(func() error {
		for channel, local := range locals[:channelCount] {
			socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(local))
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { socket.Close() })
			s.channels = append(s.channels, socket)
			go s.readChannel(channel, socket)
		}
		return nil
	})
}

func (s *datagramSocket) readChannel(channel int, socket *net.UDPConn) {
	buffer := make([]byte, 1500)
	for {
		size, peer, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		s.mutex.Lock()
		s.peers[channel] = peer
		s.mutex.Unlock()
		select {
		case s.inbox <- bytes.Clone(buffer[:size]):
		case <-s.ctx.Done():
		}
	}
}

// sendPayload sends payload on every channel.
func (s *datagramSocket) sendPayload(payload []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for channel, socket := range s.channels {
		if s.peers[channel].IsValid() {
			socket.WriteToUDPAddrPort(payload, s.peers[channel])
		}
	}
}

func (r *recorder) dialDatagrams(hop int, localPort uint16) (connection, error) {
	from, to := r.plan.Hops[hop].Caller, r.plan.Hops[hop].Callee
	socket, err := r.openDatagramSocket(r.ctx, from,
		[2]netip.AddrPort{netip.AddrPortFrom(from.Address(0), localPort), netip.AddrPortFrom(from.Address(1), localPort)},
		[2]netip.AddrPort{to.ListenAddress(0), to.ListenAddress(1)})
	if err != nil {
		return nil, err
	}
	if r.plan.Codec == execution.RaSTA {
		return r.newRastaConnection(socket, hop, from, to), nil
	}
	return &datagramConnection{recorder: r, socket: socket, hop: hop, sequence: r.plan.FirstSequence}, nil
}

// listenForDatagrams calls serve once, in a new goroutine. It closes the sockets when ctx ends.
func (r *recorder) listenForDatagrams(ctx context.Context, hop int, isRestart bool, serve func(connection)) error {
	host := r.plan.Hops[hop].Callee
	socket, err := r.openDatagramSocket(ctx, host, [2]netip.AddrPort{host.ListenAddress(0), host.ListenAddress(1)}, [2]netip.AddrPort{})
	switch {
	case err != nil:
	case r.plan.Codec == execution.RaSTA:
		go serve(r.newRastaConnection(socket, hop, host, r.plan.Hops[hop].Caller))
	case isRestart:
		go serve(&datagramConnection{recorder: r, socket: socket, hop: hop})
	default:
		go serve(&datagramConnection{recorder: r, socket: socket, hop: hop, sequence: r.plan.FirstSequence})
	}
	return err
}

// datagramConnection is a connection of execution.BinaryUDP.
type datagramConnection struct {
	*recorder
	socket *datagramSocket
	hop    int

	writeMutex sync.Mutex
	sequence   uint32
}

func (d *datagramConnection) writeMessage(outgoing message) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	entry, sequence := d.newLogEntry(outgoing), d.sequence&(1<<(8*d.plan.SequenceSize)-1)
	d.sequence++
	entry.Sequences, entry.Payload = []uint32{sequence}, encodeBinary(outgoing, entry, sequence)
	d.logWrite(entry)
	d.socket.sendPayload(entry.Payload)
}

func (d *datagramConnection) readMessage() (message, error) {
	select {
	case payload := <-d.socket.inbox:
		return readBinary(bytes.NewReader(payload), d.hop)
	case <-d.socket.ctx.Done():
		return message{}, net.ErrClosed
	}
}

func (d *datagramConnection) applyClosure(execution.Closure) {}
