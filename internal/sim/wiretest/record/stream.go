package record

import (
	"bufio"
	"context"
	"net"
	"net/netip"
	"sync"

	"kilntrace/internal/sim/wiretest/execution"
)

// framing is a protocol on one end of a TCP connection.
type framing interface {
	// orderMessages returns the messages that may be written once outgoing is ready.
	orderMessages(outgoing message) []message
	encodeMessage(outgoing message, entry *execution.Message) []byte
	decodeMessage(input *bufio.Reader, hop int) (message, error)
}

// streamConnection is a connection on TCP.
type streamConnection struct {
	*recorder
	framing
	hop    int
	socket *net.TCPConn
	input  *bufio.Reader

	writeMutex sync.Mutex
	offset     int
	isBroken   bool // a message was not written whole
}

func (r *recorder) newStreamConnection(socket net.Conn, hop int, isCaller bool) *streamConnection {
	s := &streamConnection{recorder: r, framing: binaryFraming{}, hop: hop, socket: socket.(*net.TCPConn), input: bufio.NewReader(socket)}
	if r.plan.Codec == execution.HTTP {
		s.framing = &httpFraming{isCaller: isCaller, responses: map[int]message{}}
	}
	s.socket.SetNoDelay(!r.plan.Hops[hop].UsesNagle)
	return s
}

func (r *recorder) dialStream(ctx context.Context, hop int, localPort uint16) (dialed connection, err error) {
	from, to := r.plan.Hops[hop].Caller, r.plan.Hops[hop].Callee
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from.Address(0), localPort)), KeepAlive: -1}
	err = r.hosts[from].Run(func() error {
		socket, err := dialer.DialContext(ctx, "tcp4", to.ListenAddress(0).String()) // a single address is dialed on this thread
		if err == nil {
			dialed = r.newStreamConnection(socket, hop, true)
		}
		return err
	})
	return dialed, err
}

// listenForStreams calls serve for each connection, in a new goroutine. It closes all sockets when ctx ends.
func (r *recorder) listenForStreams(ctx context.Context, hop int, serve func(connection)) error {
	host := r.plan.Hops[hop].Callee
	return r.hosts[host].Run(func() error {
		listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp4", host.ListenAddress(0).String())
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				context.AfterFunc(ctx, func() { socket.Close() })
				go serve(r.newStreamConnection(socket, hop, false))
			}
		}()
		return nil
	})
}

func (s *streamConnection) writeMessage(outgoing message) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for _, writable := range s.orderMessages(outgoing) {
		s.isBroken = s.isBroken || !s.writeParts(writable)
	}
	if outgoing.isLast {
		s.socket.CloseWrite()
	}
}

func (s *streamConnection) writeParts(outgoing message) (isWhole bool) {
	entry := s.newLogEntry(outgoing)
	encoded := s.encodeMessage(outgoing, entry)
	entry.Source, entry.Destination = s.socket.LocalAddr().(*net.TCPAddr).AddrPort(), s.socket.RemoteAddr().(*net.TCPAddr).AddrPort()
	entry.Offset, entry.Size = s.offset, len(encoded)
	s.offset += len(encoded)
	s.logWrite(entry)
	if share := outgoing.shape.SplitShare; share > 0 {
		firstSize := 1 + int(share*float64(len(encoded)-2))
		_, err := s.socket.Write(encoded[:firstSize])
		s.sleep(outgoing.shape.Pause)
		if err != nil || outgoing.isTruncated {
			return false
		}
		encoded = encoded[firstSize:]
	}
	_, err := s.socket.Write(encoded)
	return err == nil
}

func (s *streamConnection) readMessage() (message, error) { return s.decodeMessage(s.input, s.hop) }

func (s *streamConnection) applyClosure(closure execution.Closure) {
	if closure == execution.Reset {
		s.socket.SetLinger(0)
	}
	if closure != execution.KeepOpen {
		s.socket.Close()
	}
}
