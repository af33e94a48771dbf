package draft

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"os"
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
func draftProtocol(services serviceSet) (*protocol.Description, string, error) {
	var text strings.Builder
	text.WriteString("protocols:\n")
	var httpPorts []string
	requests, statuses := map[request]bool{}, maps.Clone(proxyStatuses)
	for _, port := range slices.Sorted(maps.Keys(services)) {
		if found := services[port]; len(found.requests) > 0 {
			httpPorts = append(httpPorts, fmt.Sprint(port))
			maps.Copy(requests, found.requests)
			maps.Copy(statuses, found.statuses)
		}
	}
	if len(httpPorts) == 0 {
		return nil, "", input.Errorf("the captures hold no HTTP/1 request; describe other protocols in a file, and pass it with --protocol")
	}
	fmt.Fprintf(&text, "  - name: http\n    codec: http1\n    transport: tcp\n    ports: %s\n    messages:\n", formatFlow(httpPorts))
	for _, found := range listRoutes(requests) {
		writeRoute(&text, found)
	}
	writeReplies(&text, statuses)
	for _, port := range slices.Sorted(maps.Keys(services)) {
		found := services[port]
		name, isKnown := serviceNames[port]
		if len(found.requests) > 0 || !found.hasCalls || !found.hasReplies || isKnown && name == "" {
			continue
		} else if found.isHTTP2 {
			fmt.Fprintf(&text, "  %sport %d carries HTTP/2, and is left out\n", guessMarker, port)
			continue
		}
		name = cmp.Or(name, fmt.Sprint("Port", port))
		fmt.Fprintf(&text, "  - {name: %s, codec: opaque, transport: tcp, ports: [\"%d\"], messages: [{name: %[1]sRequest, kind: call}, {name: %[1]sResponse, kind: reply}]}%[3]s\n",
			name, port, formatGuess("requests and responses that no codec reads; delete it if the application does not use it"))
	}
	description, err := parseDescription(text.String())
	return description, text.String(), err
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
	return protocol.Load(file.Name())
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
