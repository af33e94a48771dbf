package draft

import (
	"context"
	"maps"
	"net/netip"
	"regexp"

	"kilntrace/internal/engine/dissect/grpc"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// maxRequestCount limits the distinct request lines that one capture gives for one port.
const maxRequestCount = 2000

var (
	requestPattern = regexp.MustCompile(`^([A-Z]{3,10}) (/[!-~]*) HTTP/1\.[01]\r?\n`)
	statusPattern  = regexp.MustCompile(`^HTTP/1\.[01] ([1-5]\d\d)`)
)

type request struct{ method, target string }

// parseRequest returns the request line at the start of payload, or the zero value.
func parseRequest(payload []byte) request {
	if match := requestPattern.FindSubmatch(payload); match != nil {
		return request{string(match[1]), string(match[2])}
	}
	return request{}
}

// service is the traffic of one TCP port.
type service struct {
	requests map[request]bool
	statuses map[string]bool
	// hasCalls and hasReplies say that the port has received and sent payload.
	hasCalls, hasReplies bool
	// http1Servers and http2Servers hold the addresses that serve each version on the port.
	http1Servers, http2Servers map[netip.Addr]bool
}

type serviceSet map[uint16]*service

func (s serviceSet) getService(port uint16) *service {
	if s[port] == nil {
		s[port] = &service{
			requests: map[request]bool{}, statuses: map[string]bool{}, http1Servers: map[netip.Addr]bool{}, http2Servers: map[netip.Addr]bool{},
		}
	}
	return s[port]
}

// listServices returns the TCP ports on which the hosts of captures, or their peers, listen.
func listServices(ctx context.Context, captures *capture.Directory) (serviceSet, error) {
	sets := make([]serviceSet, len(captures.Hosts()))
	err := sampleCaptures(ctx, captures, func(index int) func(int64, *packet.Packet) {
		sets[index] = serviceSet{}
		isServer := map[netip.AddrPort]bool{}
		return func(_ int64, parsed *packet.Packet) {
			if parsed.Protocol == packet.TCP {
				sets[index].addSegment(parsed, isServer)
			}
		}
	})
	all := serviceSet{}
	for _, set := range sets {
		for port, found := range set {
			merged := all.getService(port)
			maps.Copy(merged.requests, found.requests)
			maps.Copy(merged.statuses, found.statuses)
			merged.hasCalls, merged.hasReplies = merged.hasCalls || found.hasCalls, merged.hasReplies || found.hasReplies
			maps.Copy(merged.http1Servers, found.http1Servers)
			maps.Copy(merged.http2Servers, found.http2Servers)
		}
	}
	return all, err
}

// addSegment takes the end with the lower port for the server of a connection that shows no SYN, start line or HTTP/2 header block.
func (s serviceSet) addSegment(segment *packet.Packet, isServer map[netip.AddrPort]bool) {
	line, status := parseRequest(segment.Payload), statusPattern.FindSubmatch(segment.Payload)
	isHTTP2Request, isHTTP2Response := grpc.JudgeSender(segment.Payload)
	if line != (request{}) || isHTTP2Request || segment.Flags&(packet.SYN|packet.ACK) == packet.SYN {
		isServer[segment.Destination] = true
	} else if status != nil || isHTTP2Response {
		isServer[segment.Source] = true
	}
	if len(segment.Payload) == 0 {
		return
	}
	if isServer[segment.Destination] || !isServer[segment.Source] && segment.Destination.Port() < segment.Source.Port() {
		found := s.getService(segment.Destination.Port())
		if found.hasCalls = true; isHTTP2Request {
			found.http2Servers[segment.Destination.Addr()] = true
		}
		if line != (request{}) && len(found.requests) < maxRequestCount {
			found.requests[line], found.http1Servers[segment.Destination.Addr()] = true, true
		}
		return
	}
	found := s.getService(segment.Source.Port())
	if found.hasReplies = true; status != nil {
		found.statuses[string(status[1])] = true
	} else if isHTTP2Response { // the pseudo-headers of a request can have any order, but a response has only one
		found.http2Servers[segment.Source.Addr()] = true
	}
}
