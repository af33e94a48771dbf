package draft

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

func TestRequestsAreGeneralizedToRoutes(t *testing.T) {
	requests := map[request]bool{
		{"GET", "/"}: true, {"GET", "/v2/trains/7?day=1&a%20b=2"}: true, {"GET", "/v2/trains/a8f3"}: true, {"GET", "/v2/trains/late"}: true,
		{"PUT", "/v2/trains/7/8"}: true, {"GET", "/files/%7Bx"}: true, {"GET", "/v2/trains"}: true,
	}
	for letter := range 'z' - 'a' {
		requests[request{"POST", fmt.Sprintf("/stations/%c/stops", 'a'+letter)}] = true
	}
	var actual []string
	for _, found := range listRoutes(requests, nameSet{}) {
		actual = append(actual, fmt.Sprint(found.name, " ", found.path, found.queryKeys))
	}
	expected := []string{
		"Get /[]", "GetFiles /files/{file}[]", "PostStationsStops /stations/{station}/stops[]", "GetV2Trains /v2/trains[]",
		"GetV2TrainsLate /v2/trains/late[]", "GetV2Trains2 /v2/trains/{train}[day]", "PutV2Trains /v2/trains/{train}/{train4}[]",
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the routes are %q, expected %q", actual, expected)
	}
}

func FuzzDraftedProtocolIsValid(f *testing.F) {
	f.Add("GET /a/1/b?x=1 HTTP/1.1\r\n", "POST /a/%zz/\"'#?a=&id HTTP/1.0\n")
	f.Add("GET //1/.. HTTP/1.1\r\n", "OK /{a}/2 HTTP/1.1\r\n")
	f.Fuzz(func(t *testing.T, first, second string) {
		services := serviceSet{}
		for _, payload := range []string{"GET / HTTP/1.1\r\n", first, second} {
			if line := parseRequest([]byte(payload)); line != (request{}) {
				services.getService(80).requests[line] = true
			}
		}
		if _, text, err := draftProtocol(services, ProtoSources{}); err != nil {
			t.Errorf("%v, in:\n%s", err, text)
		}
	})
}

func TestHTTPAndGRPCPortsShareADescription(t *testing.T) {
	services := serviceSet{}
	services.getService(80).requests[request{"GET", "/trains/1"}] = true
	services.getService(80).statuses["404"] = true // NotFound is a status of gRPC too
	services.getService(9000).http2Servers[netip.IPv6Loopback()] = true
	const example = "../../../examples/grpc"
	description, text, err := draftProtocol(services, ProtoSources{Files: []string{example + "/routes.proto"}, ImportPaths: []string{example}, OutputDirectory: example + "/site"})
	if err != nil || len(description.Protocols) != 2 || !strings.Contains(text, "proto_files: [\"../routes.proto\"]\n    import_paths: [\"..\"]") {
		t.Errorf("error %v, expected two protocols and paths relative to the output directory, in:\n%s", err, text)
	}
	if _, text, err := draftProtocol(services, ProtoSources{}); err != nil || !strings.Contains(text, "the ports 9000 carry HTTP/2, and are left out") {
		t.Errorf("error %v, expected a comment on the gRPC port, in:\n%s", err, text)
	}
}
