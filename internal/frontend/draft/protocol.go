package draft

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model/protocol"
)

// serviceNames holds the usual ports of services that a codec cannot read. An empty name is no part of an application.
var serviceNames = map[uint16]string{22: "", 443: "TLS", 3306: "MySQL", 5432: "PostgreSQL", 6379: "Redis", 11211: "Memcached", 27017: "MongoDB"}

// proxyStatuses get a reply type even if no capture has them, since they arise only in an outage.
var proxyStatuses = map[string]bool{"502": true, "503": true, "504": true}

// draftProtocol returns a description of services, and its text.
func draftProtocol(services serviceSet, proto ProtoSources) (*protocol.Description, string, error) {
	var httpText, otherText strings.Builder
	grpcPorts, sharedPorts := listGRPCPorts(services), describeSharedPorts(services)
	names, err := proto.listTypeNames(grpcPorts)
	if err != nil {
		return nil, "", err
	}
	writeHTTPProtocol(&httpText, services, names)
	for _, sentence := range sharedPorts {
		fmt.Fprintf(&httpText, "%s; its HTTP/2 is left out\n", formatGuess(sentence))
	}
	switch hasProtoFiles := len(proto.Files) > 0; {
	case hasProtoFiles && len(grpcPorts) == 0 && len(sharedPorts) > 0:
		return nil, "", input.Errorf("--proto: %s", strings.Join(sharedPorts, "; "))
	case hasProtoFiles && len(grpcPorts) == 0:
		return nil, "", input.Errorf("--proto: the captures hold no request of HTTP/2 without TLS")
	case !hasProtoFiles && httpText.Len() == 0 && len(grpcPorts) > 0:
		return nil, "", input.Errorf("the ports %s carry HTTP/2; for gRPC, pass its .proto files with --proto", strings.Join(grpcPorts, ", "))
	case !hasProtoFiles && httpText.Len() == 0:
		return nil, "", input.Errorf("the captures hold no HTTP/1 or gRPC request; describe other protocols in a file, and pass it with --protocol")
	}
	writeOpaqueProtocols(&otherText, services)
	// The description is loaded from a temporary file, for which the paths of the .proto files must be absolute.
	var texts [2]string
	for index, directory := range []string{"", proto.OutputDirectory} {
		grpcText, err := proto.formatProtocol(grpcPorts, directory)
		if err != nil {
			return nil, "", err
		}
		texts[index] = "protocols:\n" + httpText.String() + grpcText + otherText.String()
	}
	description, err := parseDescription(texts[0])
	return description, texts[1], err
}

// writeHTTPProtocol writes nothing if no port has an HTTP/1 request. Its routes get names that are not in names.
func writeHTTPProtocol(text *strings.Builder, services serviceSet, names nameSet) {
	var ports []string
	requests, statuses := map[request]bool{}, maps.Clone(proxyStatuses)
	for _, port := range slices.Sorted(maps.Keys(services)) {
		if found := services[port]; len(found.requests) > 0 {
			ports = append(ports, fmt.Sprint(port))
			maps.Copy(requests, found.requests)
			maps.Copy(statuses, found.statuses)
		}
	}
	if len(ports) == 0 {
		return
	}
	fmt.Fprintf(text, "  - name: http\n    codec: http1\n    transport: tcp\n    ports: %s\n    messages:\n", formatFlow(ports))
	for _, found := range listRoutes(requests, names) {
		writeRoute(text, found)
	}
	writeReplies(text, statuses)
}

func writeOpaqueProtocols(text *strings.Builder, services serviceSet) {
	for _, port := range slices.Sorted(maps.Keys(services)) {
		found := services[port]
		name, isKnown := serviceNames[port]
		if len(found.requests) > 0 || len(found.http2Servers) > 0 || !found.hasCalls || !found.hasReplies || isKnown && name == "" {
			continue
		}
		name = cmp.Or(name, fmt.Sprint("Port", port))
		fmt.Fprintf(text, "  - {name: %s, codec: opaque, transport: tcp, ports: [\"%d\"], messages: [{name: %[1]sRequest, kind: call}, {name: %[1]sResponse, kind: reply}]}%[3]s\n",
			name, port, formatGuess("requests and responses that no codec reads; delete it if the application does not use it"))
	}
}

// parseDescription reads text as a model build will.
func parseDescription(text string) (*protocol.Description, error) {
	file, err := os.CreateTemp("", "drafted-protocol-*.yaml")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	_, err = file.WriteString(text)
	if err = cmp.Or(err, file.Close()); err != nil {
		return nil, err
	}
	description, err := protocol.Load(file.Name())
	if input.IsError(err) { // the user never sees the temporary file
		location := regexp.MustCompile(regexp.QuoteMeta(file.Name()) + `[:\d]* `)
		return nil, input.Errorf("%s", location.ReplaceAllString(err.Error(), ""))
	}
	return description, err
}

func writeRoute(text *strings.Builder, found route) {
	var fields []string
	for _, key := range found.queryKeys {
		fields = append(fields, fmt.Sprintf("{name: %s, query: %[1]s}", formatFlow(key)))
	}
	var suffix, guess string
	if len(fields) > 0 {
		suffix = ", fields: [" + strings.Join(fields, ", ") + "]"
	}
	if strings.Contains(found.path, "{") {
		guess = "which segments are parameters"
	}
	fmt.Fprintf(text, "      - {name: %s, kind: call, method: %s, path: %s%s}%s\n", found.name, found.method, formatFlow(found.path), suffix, formatGuess(guess))
}

func writeReplies(text *strings.Builder, statuses map[string]bool) {
	writeReply := func(name, status string, failure string, guess string) {
		fmt.Fprintf(text, "      - {name: %s, kind: reply, status: [%q]%s}%s\n", name, status, failure, formatGuess(guess))
	}
	const failure = ", failure: true"
	writeReply("Ok", "200-399", "", "")
	for _, status := range slices.Sorted(maps.Keys(statuses)) {
		code, _ := strconv.Atoi(status) // three digits
		if name := formatTypeName(http.StatusText(code)); name != "" && code >= http.StatusInternalServerError {
			writeReply(name, status, failure, "")
		} else if name != "" && code >= http.StatusBadRequest {
			writeReply(name, status, failure, "that it is a failure")
		}
	}
	writeReply("ClientError", "400-499", failure, "")
	writeReply("ServerError", "500-599", failure, "")
}
