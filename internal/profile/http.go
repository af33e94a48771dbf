package profile

import (
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kilntrace/internal/protocol"
	"kilntrace/internal/wire"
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
		for _, message := range described.Messages {
			if described.Codec != protocol.HTTP1 || message.Kind != wire.KindCall || message.Method != "" && message.Method != method {
				continue
			}
			if fields, isMatch := matchTarget(&message, target); isMatch {
				return message.Name, fields
			}
		}
	}
	return "", nil
}

func matchTarget(message *protocol.Message, target *url.URL) (fields map[string]string, isMatch bool) {
	fields = map[string]string{}
	for _, field := range message.Fields {
		if field.Query != "" && target.Query().Has(field.Query) {
			fields[field.Name] = target.Query().Get(field.Query)
		}
	}
	patterns, segments := strings.Split(message.Path, "/"), strings.Split(target.Path, "/")
	for index, pattern := range patterns[:min(len(patterns), len(segments))] {
		switch name, isRemainder, isParameter := protocol.ParsePathParameter(pattern); {
		case isRemainder:
			fields[name] = strings.Join(segments[index:], "/")
			return fields, true
		case isParameter:
			fields[name] = segments[index]
		case pattern != segments[index]:
			return nil, false
		}
	}
	return fields, message.Path == "" || len(patterns) == len(segments)
}

// matchHTTPStatus returns the reply of call's protocol that matches the status attribute of a span, or "".
func (n *spanNames) matchHTTPStatus(e exchange, call string) string {
	status, err := strconv.ParseUint(e.findAttribute("http.response.status_code", "http.status_code"), 10, 16)
	for _, described := range n.description.Protocols {
		index := slices.IndexFunc(described.Messages, func(m protocol.Message) bool { return m.StatusRanges.Contains(uint16(status)) })
		if err == nil && index >= 0 && slices.ContainsFunc(described.Messages, func(m protocol.Message) bool { return m.Name == call }) {
			return described.Messages[index].Name
		}
	}
	return ""
}
