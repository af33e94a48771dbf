package http1

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/ianaindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// MaxJSONSize is the number of bytes of a body, before and after its decompression, within which its fields are read.
const MaxJSONSize = 1 << 20

// bodyState says how far the search for the fields of a JSON body has come.
type bodyState uint8

const (
	bodyRead       bodyState = iota // every field is found or absent
	bodyUnfinished                  // the input ends first
	bodyMissed                      // the tap lacks a part
	bodyMalformed
	bodyTooLong
)

// jsonReader finds the values of JSON Pointers in one pass over a document. It reuses its buffers.
type jsonReader struct {
	decoder  jsontext.Decoder
	fields   []*protocol.Field // that are not found yet
	values   []wire.Value
	inflater gzip.Reader
	buffer   bytes.Buffer
}

// errAllFound ends the pass over a document.
var errAllFound = errors.New("all fields are found")

// readBody sets those of values that described takes from the body of framed, a message of f. Its receiver has the bytes before acknowledged.
// hasEnd says that framed ends at its End.
func (r *jsonReader) readBody(f *framer, framed *message, acknowledged int, hasEnd bool, described *protocol.Message, values []wire.Value) bodyState {
	r.fields, r.values = r.fields[:0], values
	for i := range described.Fields {
		if described.Fields[i].JSON != "" {
			r.fields = append(r.fields, &described.Fields[i])
		}
	}
	start := framed.getHeadEnd()
	if len(r.fields) == 0 || framed.End == start && framed.phase == complete || framed.phase == inTunnel {
		return bodyRead
	}
	size := min(framed.End-start, MaxJSONSize)
	data := f.stream.Peek(start, size)
	data = data[:min(len(data), size)]
	document, isTooLong, isEmpty := r.decodeContent(framed, data)
	if bytes.IndexAny(document[:min(1, len(document))], "-0123456789") == 0 && !isTooLong && hasEnd && start+len(data) == framed.End {
		document = append(slices.Clip(document), ' ') // so that setValues takes a body that is one number for whole
	}
	r.decoder.Reset(bytes.NewBuffer(document), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	err := r.readValue(r.fields, 0)
	isCut := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	switch end := start + len(data); {
	case (err == nil || err == errAllFound) && r.hasInvalidText(document):
		return bodyMalformed
	case err == nil || err == errAllFound:
		return bodyRead
	case isCut && (isTooLong || len(data) == MaxJSONSize):
		return bodyTooLong
	case isCut && (end < framed.End || !hasEnd) && (end < f.stream.GetEnd() || end < acknowledged):
		return bodyMissed
	case isCut && (end < framed.End || !hasEnd):
		return bodyUnfinished
	case framed.hasMediaType("json") && !isEmpty: // any other body, such as the error page of a proxy, has no fields
		return bodyMalformed
	}
	return bodyRead
}

// decodeContent returns as much of the content of framed as data, the start of its body, holds, in UTF-8 if it declares its charset.
// isEmpty says that nothing was sent, as opposed to nothing that can be decoded.
func (r *jsonReader) decodeContent(framed *message, data []byte) (content []byte, isTooLong, isEmpty bool) {
	var err error
	if framed.isChunked {
		data, err = io.ReadAll(httputil.NewChunkedReader(bytes.NewReader(data)))
	}
	var inflater io.Reader
	if bytes.HasPrefix(data, []byte{0x1f, 0x8b}) {
		inflater, err = &r.inflater, r.inflater.Reset(bytes.NewReader(data))
	} else if coding, _ := framed.findHeader("Content-Encoding"); len(data) > 0 && bytes.EqualFold(coding, []byte("deflate")) {
		if inflater, err = zlib.NewReader(bytes.NewReader(data)); err != nil { // some servers omit the zlib header
			inflater, err = flate.NewReader(bytes.NewReader(data)), nil
		}
	}
	if inflater != nil {
		if r.buffer.Reset(); err == nil {
			_, err = r.buffer.ReadFrom(io.LimitReader(inflater, MaxJSONSize))
		}
		data, isTooLong = r.buffer.Bytes(), r.buffer.Len() == MaxJSONSize
	}
	return convertCharset(framed, bytes.TrimPrefix(data, []byte("\ufeff"))), isTooLong, len(data) == 0 && err == nil
}

// convertCharset returns content, of framed, in UTF-8. It trusts valid UTF-8 more than the declaration, which is often a default.
// JSON in UTF-8 has no NUL or ESC byte, which wide and stateful charsets add to ASCII.
func convertCharset(framed *message, content []byte) []byte {
	if utf8.Valid(content) && bytes.IndexByte(content, 0) < 0 && bytes.IndexByte(content, '\x1b') < 0 {
		return content
	}
	mediaType, _ := framed.findHeader("Content-Type")
	_, parameters, _ := mime.ParseMediaType(string(mediaType))
	if charset := findCharset(parameters["charset"], content); charset != nil && charset != unicode.UTF8 {
		if converted, err := charset.NewDecoder().Bytes(content); err == nil {
			// content may end within a character.
			return bytes.TrimRight(bytes.TrimPrefix(converted, []byte("\ufeff")), string(utf8.RuneError))
		}
	}
	return content
}

// findCharset returns the charset with name, or nil. The first character of JSON is ASCII, so content shows a byte order that name omits.
func findCharset(name string, content []byte) encoding.Encoding {
	isBigEndian := content[0] == 0
	switch name = strings.ToLower(name); {
	case name == "utf-16" && !isBigEndian:
		return unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)
	case strings.HasPrefix(name, "utf-32") && isBigEndian:
		return utf32.UTF32(utf32.BigEndian, utf32.UseBOM)
	case strings.HasPrefix(name, "utf-32"):
		return utf32.UTF32(utf32.LittleEndian, utf32.UseBOM)
	}
	charset, _ := ianaindex.IANA.Encoding(name)
	return charset
}

// hasInvalidText reports whether a field with failure values has bytes of document that are not UTF-8, and so may be one of those.
func (r *jsonReader) hasInvalidText(document []byte) bool {
	return slices.ContainsFunc(r.fields, func(field *protocol.Field) bool {
		return len(field.FailureValues) > 0 && strings.ContainsRune(r.values[field.Index].Text, utf8.RuneError)
	}) && !utf8.Valid(document)
}

// readValue consumes the next value. The first depth tokens of the pointer of each of fields lead to it.
func (r *jsonReader) readValue(fields []*protocol.Field, depth int) error {
	kind := r.decoder.PeekKind()
	if len(fields) == 0 {
		return r.decoder.SkipValue()
	}
	token, err := r.decoder.ReadToken()
	if err != nil {
		return err
	}
	if kind != '{' && kind != '[' {
		return r.setValues(fields, depth, token)
	}
	var inner []*protocol.Field
	for index := 0; r.decoder.PeekKind() != '}' && r.decoder.PeekKind() != ']'; index++ {
		name := strconv.Itoa(index)
		if kind == '{' {
			if token, err = r.decoder.ReadToken(); err != nil {
				return err
			}
			name = token.String()
		}
		inner = inner[:0]
		for _, field := range fields {
			if depth < len(field.JSONPath) && field.JSONPath[depth] == name {
				inner = append(inner, field)
			}
		}
		if err := r.readValue(inner, depth+1); err != nil {
			return err
		}
	}
	_, err = r.decoder.ReadToken()
	return err
}

// setValues gives token, a scalar, to those of fields whose pointer has depth tokens.
func (r *jsonReader) setValues(fields []*protocol.Field, depth int, token jsontext.Token) error {
	// A number at the end of the input may lack its last digits.
	if token.Kind() == '0' && len(r.decoder.UnreadBuffer()) == 0 {
		return io.ErrUnexpectedEOF
	}
	for _, field := range fields {
		if len(field.JSONPath) == depth && token.Kind() != 'n' {
			r.values[field.Index] = wire.NewTextValue(token.String())
		}
	}
	if slices.ContainsFunc(r.fields, func(field *protocol.Field) bool { return !r.values[field.Index].Present }) {
		return nil
	}
	return errAllFound
}

func (m *machine) readBody(direction flow.Direction, framed *message, described *protocol.Message, values []wire.Value) bodyState {
	const finLength = 1
	hasEnd := framed.hasEnd()
	if framed.phase == untilClose {
		closing := m.session.FindFirstClose(direction)
		hasEnd = closing != nil && !closing.IsReset && closing.Position == framed.End
	}
	return m.json.readBody(m.getFramer(direction), framed, m.session.GetSender(direction).Acknowledged-finLength, hasEnd, described, values)
}

// getBodyFieldDeadline returns until when later packets can complete the JSON fields of a message of direction in the session's Span, or 0.
func (m *machine) getBodyFieldDeadline(direction flow.Direction) int64 {
	last := m.getFramer(direction).getLast()
	if !m.hasJSONFields || last == nil || !m.isCurrent(last) || last.phase == complete || len(m.session.ListClosings()) > 0 {
		return 0
	}
	if described, values := m.readHeadValues(last); described == nil || m.readBody(direction, last, described, values) != bodyUnfinished {
		return 0
	}
	return m.session.Span.End + m.session.MaxReplyDelay
}

// readBodyFields adds the JSON fields of framed to event, and reports a body that does not yield them.
func (m *machine) readBodyFields(event *wire.Event, direction flow.Direction, framed *message, described *protocol.Message) {
	var problem string
	switch m.readBody(direction, framed, described, event.Fields) {
	case bodyMissed:
		if slices.ContainsFunc(m.json.fields, func(field *protocol.Field) bool {
			return len(field.FailureValues) > 0 && !event.Fields[field.Index].Present
		}) {
			event.Origin = wire.Lost // no tap shows whether it is a failure
		}
		return
	case bodyMalformed:
		problem = "is not valid JSON, or has an encoding other than gzip or deflate"
	case bodyTooLong:
		problem = fmt.Sprintf("lacks a field within its first %d bytes", MaxJSONSize)
	default:
		return
	}
	m.session.Causes = append(m.session.Causes, fmt.Sprintf("the body of a message %q %s, so its fields are unknown", described.Name, problem))
}
