package profile

import (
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
	target, err := url.Parse(e.findAttribute("url.full", "http.url", "http.target", "url.path", "http.path"))
	if err != nil || method == "" || target.Path == "" {
		return "", nil
	}
	if query := e.findAttribute("url.query"); query != "" {
		target.RawQuery = query
	}
	for _, described := range r.description.Protocols {
		if message, fields := described.MatchRequest(method, target.RequestURI()); message != nil {
			return message.Name, fields
		}
	}
	return "", nil
}

// matchHTTPStatus returns the reply of call's protocol that matches the status attribute of a span, or "".
func (r *typeResolver) matchHTTPStatus(e exchange, call string) string {
	status, err := strconv.ParseUint(e.findAttribute(httpStatusKeys...), 10, 16)
	for _, described := range r.description.Protocols {
		reply := described.MatchStatus(uint16(status))
		if err == nil && reply != nil && slices.ContainsFunc(described.Messages, func(m protocol.Message) bool { return m.Name == call }) {
			return reply.Name
		}
	}
	return ""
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
