package protocol

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"kilntrace/internal/base/interval"
	"kilntrace/internal/model/wire"
)

const (
	statusSwitchingProtocols = 101
	statusOK                 = 200
)

// parsePathParameter returns the field name of a path segment of the form "{name}" or "{name...}".
// The second form matches the remainder of the path.
func parsePathParameter(segment string) (name string, isRemainder, isParameter bool) {
	if len(segment) < 2 || segment[0] != '{' || segment[len(segment)-1] != '}' {
		return "", false, false
	}
	name, isRemainder = strings.CutSuffix(segment[1:len(segment)-1], "...")
	return name, isRemainder, true
}

func (r *resolver) resolveHTTP1(p *Protocol, path string) messageResolver {
	r.Require(p.Transport == wire.TCP, path+".transport", "codec http1 requires transport tcp")
	return r.resolveHTTPMessage
}

func (r *resolver) resolveHTTPMessage(message *Message, path string) {
	name := message.Name
	r.Require(message.ID == nil && message.SCIProtocol == nil, path, "message %q: id and sci_protocol do not apply to codec http1", name)
	r.Require(message.Kind != wire.KindEvent, path, "message %q: codec http1 has only calls and replies", name)
	var parameters []string
	if message.Kind == wire.KindCall {
		message.Method = strings.ToUpper(message.Method)
		r.Require(len(message.Status) == 0, path, "call %q cannot have status", name)
		parameters = r.resolvePath(message, path)
	} else {
		var err error
		message.StatusRanges, err = interval.ParseRanges(message.Status, interval.Range{First: statusSwitchingProtocols, Last: 999})
		r.Require(message.Method == "" && message.Path == "", path, "reply %q cannot have method or path", name)
		r.Require(len(message.Status) > 0, path, "reply %q has no status", name)
		r.Require(err == nil, path, "status %v", err)
	}
	for i, field := range message.Fields {
		fieldPath := formatFieldPath(path, i)
		sourceCount := 0
		for _, isSource := range []bool{field.Query != "", field.Header != "", field.JSON != "", slices.Contains(parameters, field.Name)} {
			if isSource {
				sourceCount++
			}
		}
		r.Require(field.Offset == nil && field.Size == 0 && !field.Signed && field.Bits == nil,
			fieldPath, "field %q: offset, size, signed and bits do not apply to codec http1", field.Name)
		r.Require(sourceCount == 1, fieldPath, "field %q needs exactly one source: query, header, json or a {%s} in the path",
			field.Name, field.Name)
		r.Require(field.Query == "" || message.Kind == wire.KindCall, fieldPath, "field %q: a reply has no query", field.Name)
		pointer := jsontext.Pointer(field.JSON)
		r.Require(pointer.IsValid(), fieldPath, "json %q of field %q is not a JSON Pointer, such as /train/id", field.JSON, field.Name)
		message.Fields[i].JSONPath = slices.Collect(pointer.Tokens())
	}
}

// resolvePath returns the parameters of a call's path, and adds those that message.Fields lacks to it.
func (r *resolver) resolvePath(message *Message, path string) (parameters []string) {
	r.Require(message.Path == "" || message.Path[0] == '/', path, "path %q does not start with /", message.Path)
	segments := strings.Split(message.Path, "/")
	for i, segment := range segments {
		name, isRemainder, isParameter := parsePathParameter(segment)
		if !isParameter {
			r.Require(!strings.ContainsAny(segment, "{}?"), path,
				"segment %q of path %q is neither a literal nor a whole {parameter}", segment, message.Path)
			continue
		}
		r.Require(!slices.Contains(parameters, name), path, "duplicate parameter %q in path %q", name, message.Path)
		r.Require(!isRemainder || i == len(segments)-1, path, "%s is not the last segment of path %q", segment, message.Path)
		parameters = append(parameters, name)
		if !slices.ContainsFunc(message.Fields, func(field Field) bool { return field.Name == name }) {
			message.Fields = append(message.Fields, Field{Name: name})
		}
	}
	return parameters
}
