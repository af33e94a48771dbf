package draft

import (
	"net/netip"
	"strings"
	"testing"

	"kilntrace/internal/base/input/inputtest"
	"kilntrace/internal/packets/packet"
)

// The HEADERS frames of a request that starts with :authority, of one that starts with :method, and of a response.
const (
	authorityFirstRequest = "\x00\x00\x04\x01\x04\x00\x00\x00\x01\xbe\x83\x86\xbf"
	methodFirstRequest    = "\x00\x00\x04\x01\x04\x00\x00\x00\x01\x83\x86\xbe\xbf"
	http2Response         = "\x00\x00\x02\x01\x04\x00\x00\x00\x01\x88\xbe"
)

// draftGateway drafts the protocol of an HTTP/1 server on 10.0.0.1:8080, and of a gRPC server at grpcServer that receives grpcRequest.
func draftGateway(t *testing.T, grpcServer, grpcRequest string) (string, error) {
	services, isServer := serviceSet{}, map[netip.AddrPort]bool{}
	client := netip.MustParseAddrPort("10.0.0.9:40000")
	for address, payloads := range map[string][2]string{
		"10.0.0.1:8080": {"GET /train/12 HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n"}, grpcServer: {grpcRequest, http2Response},
	} {
		var call, reply packet.Packet
		call.Source, call.Destination, call.Payload = client, netip.MustParseAddrPort(address), []byte(payloads[0])
		reply.Source, reply.Destination, reply.Payload = call.Destination, client, []byte(payloads[1])
		services.addSegment(&call, isServer)
		services.addSegment(&reply, isServer)
	}
	path := inputtest.WriteFile(t, "rail.proto", `syntax = "proto3"; message Train { int32 train = 1; } service Rail { rpc GetTrain(Train) returns (Train); }`)
	_, text, err := draftProtocol(services, ProtoSources{Files: []string{path}})
	return text, err
}

func TestRouteGetsAnotherNameThanAGRPCMethod(t *testing.T) {
	for _, request := range []string{methodFirstRequest, authorityFirstRequest} {
		text, err := draftGateway(t, "10.0.0.2:9001", request)
		if err != nil || !strings.Contains(text, "name: GetTrain2,") || !strings.Contains(text, "codec: grpc") {
			t.Errorf("request %q: the draft is %s with error %v, expected a route GetTrain2 and a grpc protocol", request, text, err)
		}
	}
}

func TestPortWithTwoProtocolsIsNamed(t *testing.T) {
	const expected = "port 8080 carries HTTP/1 at [10.0.0.1] and HTTP/2 at [10.0.0.2]"
	if _, err := draftGateway(t, "10.0.0.2:8080", methodFirstRequest); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected %s", err, expected)
	}
}

func TestUnprofiledRequestAddsNoSecondClient(t *testing.T) {
	client, server := netip.MustParseAddr("10.0.0.9"), netip.MustParseAddr("10.0.0.1")
	for _, unprofiled := range []string{"GetHealth", "GetStatus"} {
		journeys := map[string]bool{"GetJourneys": true}
		profiled := &application{classes: map[string]*class{"Desk": {name: "Desk", sent: journeys}, "Gateway": {name: "Gateway", received: journeys}}}
		s := placeComponents(assignAddresses(nil), []exchange{
			{source: client, destination: server, port: 8080, messageType: "GetJourneys"},
			{source: client, destination: server, port: 8080, messageType: unprofiled},
		}, profiled)
		if len(s.components) != 2 {
			t.Errorf("with %s there are %d components, expected Gateway and Desk", unprofiled, len(s.components))
		}
	}
}
