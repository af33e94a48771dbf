package profile

import (
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kilntrace/internal/model/protocol"
)

// matchHTTPRequest returns the http1 call that matches the method and URL attributes of a span, with the
// values of its path and query fields. The name is empty if there is none.
func (n *spanNames) matchHTTPRequest(e exchange) (name string, fields map[string]string) {
	method := strings.ToUpper(e.findAttribute("http.request.method", "http.method"))
	target, err := url.Parse(e.findAttribute("url.full", "http.url", "http.target", "url.path"))
	if err != nil || method == "" || target.Path == "" {
		return "", nil
	}
	if query := e.findAttribute("url.query"); query != "" {
		target.RawQuery = query
	}
	for _, described := range n.description.Protocols {
		if message, fields := described.MatchRequest(method, target.RequestURI()); message != nil {
			return message.Name, fields
		}
	}
	return "", nil
}

// matchHTTPStatus returns the reply of call's protocol that matches the status attribute of a span, or "".
func (n *spanNames) matchHTTPStatus(e exchange, call string) string {
	status, err := strconv.ParseUint(e.findAttribute("http.response.status_code", "http.status_code"), 10, 16)
	for _, described := range n.description.Protocols {
		reply := described.MatchStatus(uint16(status))
		if err == nil && reply != nil && slices.ContainsFunc(described.Messages, func(m protocol.Message) bool { return m.Name == call }) {
			return reply.Name
		}
	}
	return ""
}
