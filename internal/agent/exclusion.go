package agent

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// maxUploadSockets bounds the latest connections that uploadExcluder remembers.
const maxUploadSockets = 256

// uploadSocket is a connection whose addresses and remote port the host may translate.
type uploadSocket struct {
	local      netip.AddrPort
	remotePort uint16
	connection *api.UploadConnection
	translated netip.Addr  // the remote address in the capture, once a frame has shown it
	syn        capturedSYN // zero until a frame has shown it
}

// capturedSYN is the first packet of a connection, after the host's address translation.
type capturedSYN struct {
	local, remote netip.AddrPort
	time          int64
	sequence      uint32
	prefix        api.StreamPrefix // zero until a frame has shown it
}

// recordSYN keeps syn if it was sent while s was connecting, and has the local port of s or precedes its first bytes.
func (s *uploadSocket) recordSYN(syn capturedSYN) (isKept bool) {
	isKept = s.connection.DialRange.Contains(syn.time) && (syn.local.Port() == s.local.Port() && isHostAddress(syn.local.Addr()) ||
		!s.syn.local.IsValid() && s.connection.HasPrefix(syn.prefix))
	if isKept {
		s.syn = syn
	}
	return isKept
}

// isHostAddress reports whether an interface of this host has address.
func isHostAddress(address netip.Addr) bool {
	own, _ := net.InterfaceAddrs() // without them, the frames are kept
	return slices.ContainsFunc(own, func(other net.Addr) bool {
		network, isIP := other.(*net.IPNet)
		return isIP && network.IP.Equal(address.AsSlice())
	})
}

// matchFrame reports whether a frame between local and remote belongs to s, which may have closed since frameTime.
func (s *uploadSocket) matchFrame(local, remote netip.AddrPort, frameTime int64) bool {
	if local != s.local || remote.Port() != s.remotePort {
		return false
	}
	if frameTime < s.connection.GetCloseTime() {
		s.translated = remote.Addr()
	}
	return s.translated == remote.Addr()
}

// uploadExcluder keeps the agent's uploads out of its capture, in which each would cause a larger one. The kernel's filter
// removes them from plain frames, and removeUploads from tags, tunnels and translated connections.
type uploadExcluder struct {
	tap    capture.Tap
	logger *slog.Logger
	parser packet.Parser

	mutex   sync.Mutex
	filter  capture.Filter
	sockets []*uploadSocket
	// isUploadPort has the local ports of sockets, also as translated. It spares most frames a search of them.
	isUploadPort [1 << 16]bool
	// latestSYNs is a ring buffer. A SYN may be read before its socket is added.
	latestSYNs   [8192]capturedSYN
	nextSYNIndex int
	synIndexes   [1 << 16]uint16 // of the latest SYN of each source port
}

// traceConnections returns a context whose HTTP connections are excluded. Each endpoint is added before its first SYN,
// which covers DNS names and collectors learned from the roster.
func (e *uploadExcluder) traceConnections(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectStart: e.addEndpoint, GotConn: e.addSocket})
}

func (e *uploadExcluder) addEndpoint(_, address string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	endpoint, err := netip.ParseAddrPort(address)
	if endpoint = normalizeEndpoint(endpoint); err != nil || slices.Contains(e.filter.Excluded, endpoint) {
		return
	}
	e.filter.Excluded = append(e.filter.Excluded, endpoint)
	e.filter.Excluded = e.filter.Excluded[max(0, len(e.filter.Excluded)-capture.MaxFilterEndpoints):]
	if err := e.tap.SetFilter(e.filter); err != nil {
		e.logger.Warn("the kernel does not exclude uploads, so they take room in the ring", "collector", address, "error", err)
	}
}

func (e *uploadExcluder) addSocket(info httptrace.GotConnInfo) {
	connection := info.Conn
	if encrypted, isTLS := connection.(*tls.Conn); isTLS {
		connection = encrypted.NetConn()
	}
	socket, isUpload := connection.(*api.UploadConnection)
	if !isUpload {
		return
	}
	local, remotePort := normalizeEndpoint(socket.LocalAddr().(*net.TCPAddr).AddrPort()), uint16(socket.RemoteAddr().(*net.TCPAddr).Port)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if slices.ContainsFunc(e.sockets, func(known *uploadSocket) bool { return known.connection == socket }) {
		return
	}
	added := &uploadSocket{local: local, remotePort: remotePort, connection: socket}
	for index := range e.latestSYNs {
		added.recordSYN(e.latestSYNs[index])
	}
	e.sockets = append(e.sockets[max(0, len(e.sockets)+1-maxUploadSockets):], added)
	clear(e.isUploadPort[:])
	for _, known := range e.sockets {
		e.isUploadPort[known.local.Port()], e.isUploadPort[known.syn.local.Port()] = true, true
	}
}

func (e *uploadExcluder) recordSYN(syn capturedSYN) {
	e.latestSYNs[e.nextSYNIndex], e.synIndexes[syn.local.Port()] = syn, uint16(e.nextSYNIndex)
	e.nextSYNIndex = (e.nextSYNIndex + 1) % len(e.latestSYNs)
	if e.isUploadPort[syn.local.Port()] {
		for _, socket := range e.sockets {
			socket.recordSYN(syn)
		}
	}
}

// recordPrefix offers the SYN of parsed to the sockets again, if parsed has the first bytes of that connection.
func (e *uploadExcluder) recordPrefix(parsed *packet.Packet) {
	syn := &e.latestSYNs[e.synIndexes[parsed.Source.Port()]]
	if parsed.Sequence != syn.sequence+1 || parsed.Source != syn.local || parsed.Destination != syn.remote {
		return
	}
	syn.prefix = api.StreamPrefix(parsed.Payload)
	for _, socket := range e.sockets {
		if socket.recordSYN(*syn) { // concurrent connections without TLS have equal prefixes, and each takes one SYN
			e.isUploadPort[syn.local.Port()] = true
			return
		}
	}
}

// normalizeEndpoint returns endpoint as a packet states it.
func normalizeEndpoint(endpoint netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(endpoint.Addr().Unmap().WithZone(""), endpoint.Port())
}

// removeUploads filters frames in place.
func (e *uploadExcluder) removeUploads(frames []capture.Packet) []capture.Packet {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	var parsed packet.Packet
	kept := frames[:0]
	for index := range frames {
		frame := &frames[index]
		isTCP := e.parser.Parse(frame, &parsed) && parsed.Protocol == packet.TCP
		if isTCP && parsed.Flags&(packet.SYN|packet.ACK) == packet.SYN {
			e.recordSYN(capturedSYN{local: parsed.Source, remote: parsed.Destination, time: frame.Time, sequence: parsed.Sequence})
		} else if isTCP && len(parsed.Payload) >= len(api.StreamPrefix{}) {
			e.recordPrefix(&parsed)
		}
		isUpload := isTCP &&
			(e.isUpload(parsed.Source, parsed.Destination, frame.Time) || e.isUpload(parsed.Destination, parsed.Source, frame.Time))
		if !isUpload {
			kept = append(kept, frames[index])
		}
	}
	return kept
}

func (e *uploadExcluder) isUpload(local, remote netip.AddrPort, frameTime int64) bool {
	if e.isUploadPort[local.Port()] &&
		slices.ContainsFunc(e.sockets, func(socket *uploadSocket) bool { return socket.syn.local == local && socket.syn.remote == remote }) {
		return true
	}
	if !slices.ContainsFunc(e.filter.Excluded, func(endpoint netip.AddrPort) bool { return endpoint.Port() == remote.Port() }) {
		return false
	}
	return slices.Contains(e.filter.Excluded, remote) ||
		slices.ContainsFunc(e.sockets, func(socket *uploadSocket) bool { return socket.matchFrame(local, remote, frameTime) })
}
