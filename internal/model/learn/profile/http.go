package profile

import (
	"cmp"
	"encoding/json"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// matchHTTPRequest returns the http1 call that matches the method and URL attributes of a span, with the
// values of its path and query fields. The name is empty if there is none.
func (r *typeResolver) matchHTTPRequest(e exchange) (name string, fields map[string]string) {
	method := strings.ToUpper(e.findAttribute(httpMethodKeys...))
	targets := []url.URL{e.findTarget()}
	// After a redirect or a rewrite, the client span has the URL of another request.
	if received := (exchange{receiver: e.receiver}).findTarget(); received.Path != targets[0].Path {
		targets = slices.Insert(targets, 0, received)
	}
	for _, target := range targets {
		if method == "" || target.Path == "" {
			continue
		}
		for _, described := range r.selectProtocols(e) {
			if message, fields := described.MatchRequest(method, target.RequestURI()); message != nil {
				return message.Name, fields
			}
		}
	}
	return "", nil
}

// findTarget returns the URL of an HTTP request, or the zero value.
func (e exchange) findTarget() url.URL {
	target, err := url.Parse(e.findAttribute("url.full", "http.url", "http.target", "url.path", "http.path"))
	if err != nil {
		return url.URL{}
	}
	target.RawQuery = cmp.Or(e.findAttribute("url.query"), target.RawQuery)
	return *target
}

// isIngress reports whether s is a root client span that stands for a request which a proxy has received.
// An Envoy gateway writes only that span.
func (s *span) isIngress() bool {
	if s.kind != clientSpan || s.parentID.span != "" {
		return false
	}
	target := exchange{sender: s}.findTarget()
	return target.Path != "" && s.attributes["component"] == "proxy"
}

// selectProtocols returns the http1 protocols that the decoder would use: those on the port that the spans name, or
// else on the ports of the receiver's class. If neither selects one, it returns all.
func (r *typeResolver) selectProtocols(e exchange) []protocol.Protocol {
	ofSpans, ofClass := r.listHTTPProtocols(e.listPorts()), r.listHTTPProtocols(r.classPorts[e.receiverClass])
	// The test environment can use other ports than the deployment.
	indexes := slices.DeleteFunc(ofSpans, func(index int) bool { return len(ofClass) > 0 && !slices.Contains(ofClass, index) })
	if len(indexes) == 0 {
		indexes = ofClass
	}
	if len(indexes) == 0 {
		return r.description.Protocols
	}
	var selected []protocol.Protocol
	for _, index := range indexes {
		selected = append(selected, r.description.Protocols[index])
	}
	return selected
}

// listPorts returns the server ports that the spans name.
func (e exchange) listPorts() (ports []uint16) {
	for _, s := range e.listSpans() {
		_, text := findAddress(s)
		if text == "" && s.isSender() {
			_, text = findSocketAddress(s)
		}
		if port, err := strconv.ParseUint(cmp.Or(s.attributes["net.host.port"], text), 10, 16); err == nil {
			ports = append(ports, uint16(port))
		}
	}
	return ports
}

// listHTTPProtocols returns, sorted, the indexes of the http1 protocols on ports.
func (r *typeResolver) listHTTPProtocols(ports []uint16) (indexes []int) {
	for _, port := range ports {
		index := r.description.FindProtocolByPorts(wire.TCP, port, port)
		if index >= 0 && r.description.Protocols[index].Codec == protocol.HTTP1 && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// matchHTTPStatus returns the reply of call's protocol that matches the status attribute of a span, or "". hasStatus
// reports whether call is of an http1 protocol, and the spans have a status.
func (r *typeResolver) matchHTTPStatus(e exchange, call string) (name string, hasStatus bool) {
	status, err := strconv.ParseUint(e.findAttribute(httpStatusKeys...), 10, 16)
	if err != nil || status == 0 {
		return "", false
	}
	for _, described := range slices.Concat(r.selectProtocols(e), r.description.Protocols) {
		hasCall := slices.ContainsFunc(described.Messages, func(m protocol.Message) bool { return m.Name == call })
		if hasCall && described.Codec == protocol.HTTP1 {
			if reply := described.MatchStatus(uint16(status)); reply != nil {
				return reply.Name, true
			}
			return "", true
		}
	}
	return "", false
}

// listHeaderKeys returns, by type and field, the attribute in which an SDK records the field's HTTP header.
func listHeaderKeys(description *protocol.Description) map[[2]string]string {
	keys := map[[2]string]string{}
	for _, described := range description.Protocols {
		for _, message := range described.Messages {
			prefix := "http.request.header."
			if message.Kind == wire.KindReply {
				prefix = "http.response.header."
			}
			for _, field := range message.Fields {
				if field.Header != "" {
					keys[[2]string{message.Name, field.Name}] = prefix + strings.ToLower(field.Header)
				}
			}
		}
	}
	return keys
}

// parseHeaderValue returns the first element of a header attribute, which is a JSON array of strings, or else text.
func parseHeaderValue(text string) string {
	var values []string
	if text == "" || json.Unmarshal([]byte(text), &values) != nil || len(values) == 0 {
		return text
	}
	return values[0]
}
