package protocol

import (
	"net/url"
	"strings"

	"kilntrace/internal/model/wire"
)

// FieldText is the value of a path or query field of a request.
type FieldText struct {
	Name  string
	Index int // into wire.Type.Fields
	Text  string
}

// RequestMatcher matches request lines, and reuses its buffers. The zero value is ready for use.
type RequestMatcher struct {
	// Fields holds the values of the latest match.
	Fields []FieldText

	segments []string
}

// MatchRequest returns the first call of an http1 protocol that matches a request line, or nil, and the
// values of its path and query fields by name. target is percent-encoded, and may be an absolute URL.
func (p *Protocol) MatchRequest(method, target string) (*Message, map[string]string) {
	var matcher RequestMatcher
	message := matcher.MatchRequest(p, []byte(method), target)
	if message == nil {
		return nil, nil
	}
	values := map[string]string{}
	for _, field := range matcher.Fields {
		values[field.Name] = field.Text
	}
	return message, values
}

// MatchRequest is Protocol.MatchRequest, with the values in m.Fields.
func (m *RequestMatcher) MatchRequest(p *Protocol, method []byte, target string) *Message {
	path, rawQuery, _ := strings.Cut(target, "?")
	if _, authority, isAbsolute := strings.Cut(path, "://"); isAbsolute && !strings.HasPrefix(path, "/") {
		_, path, _ = strings.Cut(authority, "/")
		path = "/" + path
	}
	m.segments = m.segments[:0]
	for segment := range strings.SplitSeq(path, "/") {
		m.segments = append(m.segments, unescapeSegment(segment))
	}
	for i := range p.Messages {
		message := &p.Messages[i]
		m.Fields = m.Fields[:0]
		if p.Codec == HTTP1 && message.Kind == wire.KindCall &&
			(message.Method == "" || message.Method == string(method)) && m.matchPath(message) {
			m.addQueryValues(message, rawQuery)
			return message
		}
	}
	m.Fields = m.Fields[:0]
	return nil
}

// unescapeSegment percent-decodes a path segment, unless it has a malformed escape.
func unescapeSegment(segment string) string {
	if decoded, err := url.PathUnescape(segment); err == nil {
		return decoded
	}
	return segment
}

// matchPath reports whether m.segments match the path of message, and adds the values of its parameters.
// The empty path matches every request.
func (m *RequestMatcher) matchPath(message *Message) bool {
	if message.Path == "" {
		return true
	}
	segments := m.segments
	for expected := range strings.SplitSeq(message.Path, "/") {
		name, isRemainder, isParameter := parsePathParameter(expected)
		switch {
		case len(segments) == 0:
			return false
		case isRemainder:
			m.addField(message, name, strings.Join(segments, "/"))
			return true
		case isParameter && segments[0] != "":
			m.addField(message, name, segments[0])
		case expected != segments[0] && unescapeSegment(expected) != segments[0]:
			return false
		}
		segments = segments[1:]
	}
	return len(segments) == 0
}

func (m *RequestMatcher) addField(message *Message, name, text string) {
	for i := range message.Fields {
		if message.Fields[i].Name == name {
			m.Fields = append(m.Fields, FieldText{name, message.Fields[i].Index, text})
		}
	}
}

func (m *RequestMatcher) addQueryValues(message *Message, rawQuery string) {
	for i := range message.Fields {
		if field := &message.Fields[i]; field.Query != "" {
			if value, found := findQueryValue(rawQuery, field.Query); found {
				m.addField(message, field.Name, value)
			}
		}
	}
}

// findQueryValue returns the first value of the parameter name. Unlike url.ParseQuery, it accepts a semicolon, and keeps
// a value with a malformed escape as it is.
func findQueryValue(rawQuery, name string) (value string, found bool) {
	unescape := func(text string) string {
		if unescaped, err := url.QueryUnescape(text); err == nil {
			return unescaped
		}
		return text
	}
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if key, value, _ := strings.Cut(parameter, "="); unescape(key) == name {
			return unescape(value), true
		}
	}
	return "", false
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
