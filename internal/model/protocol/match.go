package protocol

import (
	"net/url"
	"strings"

	"kilntrace/internal/model/wire"
)

// MatchRequest returns the first call of an http1 protocol that matches a request line, or nil, and the
// values of its path and query fields by name. target is percent-encoded, and may be an absolute URL.
func (p *Protocol) MatchRequest(method, target string) (*Message, map[string]string) {
	path, rawQuery, _ := strings.Cut(target, "?")
	if _, authority, isAbsolute := strings.Cut(path, "://"); isAbsolute && !strings.HasPrefix(path, "/") {
		_, path, _ = strings.Cut(authority, "/")
		path = "/" + path
	}
	segments := strings.Split(path, "/")
	for i, segment := range segments {
		if decoded, err := url.PathUnescape(segment); err == nil {
			segments[i] = decoded
		}
	}
	values := map[string]string{}
	for i := range p.Messages {
		message := &p.Messages[i]
		clear(values)
		if p.Codec == HTTP1 && message.Kind == wire.KindCall && (message.Method == "" || message.Method == method) && matchPath(message.Path, segments, values) {
			addQueryValues(message, rawQuery, values)
			return message, values
		}
	}
	return nil, nil
}

// matchPath reports whether segments match pattern, and adds the values of its parameters to values.
// The empty pattern matches every path.
func matchPath(pattern string, segments []string, values map[string]string) bool {
	if pattern == "" {
		return true
	}
	for expected := range strings.SplitSeq(pattern, "/") {
		name, isRemainder, isParameter := parsePathParameter(expected)
		switch {
		case len(segments) == 0:
			return false
		case isRemainder:
			values[name] = strings.Join(segments, "/")
			return true
		case isParameter && segments[0] != "":
			values[name] = segments[0]
		case expected != segments[0]:
			return false
		}
		segments = segments[1:]
	}
	return len(segments) == 0
}

func addQueryValues(message *Message, rawQuery string, values map[string]string) {
	if rawQuery == "" {
		return
	}
	query, _ := url.ParseQuery(rawQuery) // the well-formed parameters remain
	for _, field := range message.Fields {
		if field.Query != "" && query.Has(field.Query) {
			values[field.Name] = query.Get(field.Query)
		}
	}
}

// MatchStatus returns the first reply of an http1 protocol that lists status, or nil. A successful
// upgrade that none lists counts as status 200.
func (p *Protocol) MatchStatus(status uint16) *Message {
	for i := range p.Messages {
		if p.Messages[i].StatusRanges.Contains(status) {
			return &p.Messages[i]
		}
	}
	if status == statusSwitchingProtocols {
		return p.MatchStatus(statusOK)
	}
	return nil
}
