package profile

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"kilntrace/internal/model/wire"
)

// The attributes that name the type, the reply and the fields of a span's message.
const (
	typeKey        = "kilntrace.type"
	replyKey       = "kilntrace.reply"
	fieldKeyPrefix = "kilntrace.field."
)

// NormalizeName returns the letters and digits of name in lower case. Names from other tools match types
// and classes in this form, so "/geo.Geo/Nearby" is GeoGeoNearby and "route-manager" is RouteManager.
func NormalizeName(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// ListFollowingReplies returns the names of the first reply after call in types, and of those from there
// to the next call. types must repeat a reply wherever it is listed; see protocol.Description.ListEntryTypes.
func ListFollowingReplies(types []wire.Type, call string) (replies []string) {
	isAfterCall := false
	for _, candidate := range types {
		if isAfterCall && candidate.Kind == wire.KindReply {
			replies = append(replies, candidate.Name)
		} else if len(replies) > 0 && candidate.Kind == wire.KindCall {
			break
		}
		isAfterCall = isAfterCall || candidate.Name == call
	}
	return replies
}

// exchange holds the spans of one message. One of them is nil if that side is not instrumented.
type exchange struct {
	sender, receiver *span
	receiverClass    string // empty if it is not known
}

// listSpans returns the spans that exist, that of the receiver first.
func (e exchange) listSpans() []*span {
	return slices.DeleteFunc([]*span{e.receiver, e.sender}, func(s *span) bool { return s == nil })
}

func (e exchange) findAttribute(keys ...string) string {
	for _, key := range keys {
		for _, s := range [...]*span{e.receiver, e.sender} {
			if s != nil && s.attributes[key] != "" {
				return s.attributes[key]
			}
		}
	}
	return ""
}

// typeResolver maps the names in spans to the types and fields of the protocol.
type typeResolver struct {
	*loader
	triggers   map[string]*wire.Type // calls and events, by normalized name
	fieldNames map[string]bool       // of all types
	headerKeys map[[2]string]string  // the attribute of each HTTP header field, by type and field
	classPorts map[string][]uint16   // of the components of each class
	grpcCalls  map[string]string     // see listGRPCCalls
	isGRPCCall map[string]bool
	entryTypes []wire.Type
}

func newTypeResolver(l *loader) *typeResolver {
	r := &typeResolver{
		loader:     l,
		triggers:   map[string]*wire.Type{},
		fieldNames: map[string]bool{},
		entryTypes: l.description.ListEntryTypes(),
		headerKeys: listHeaderKeys(l.description),
	}
	r.grpcCalls, r.isGRPCCall = listGRPCCalls(l.description)
	r.classPorts = map[string][]uint16{}
	for _, component := range l.deployment.Components {
		ports := slices.Concat(r.classPorts[component.Class], component.Ports)
		slices.Sort(ports)
		r.classPorts[component.Class] = slices.Compact(ports)
	}
	for index, messageType := range l.types {
		if messageType.Kind != wire.KindReply {
			r.triggers[NormalizeName(messageType.Name)] = &l.types[index]
		}
		for _, field := range messageType.Fields {
			r.fieldNames[field.Name] = true
		}
	}
	return r
}

// findFields returns the attributes that are named like a field of a described type and hold a value of it.
func (r *typeResolver) findFields(e exchange, messageType *wire.Type) map[string]string {
	fields := map[string]string{}
	for _, field := range messageType.Fields {
		header := parseHeaderValue(e.findAttribute(r.headerKeys[[2]string{messageType.Name, field.Name}]))
		if value := cmp.Or(e.findAttribute(fieldKeyPrefix+field.Name), header, e.findAttribute(field.Name)); value != "" {
			fields[field.Name] = value
		}
	}
	return fields
}

// redactedValue matches the placeholders that SDKs and collectors write instead of a sensitive value.
var redactedValue = regexp.MustCompile(`(?i)^(\W?(redacted|filtered|masked)\W?|\*+|\?)$`)

func (r *typeResolver) removeInvalidFields(messageType *wire.Type, fields map[string]string) map[string]string {
	for _, field := range messageType.Fields {
		if value, found := fields[field.Name]; found {
			if redactedValue.MatchString(value) {
				r.warnings.addName("fields whose values the spans redact, so that they cannot link steps", messageType.Name+"."+field.Name)
				delete(fields, field.Name)
			} else if _, err := field.ParseValue(value); err != nil {
				r.warnings.addName("fields with span attributes that are ignored because they are no value of the field",
					messageType.Name+"."+field.Name)
				delete(fields, field.Name)
			}
		}
	}
	return fields
}

// findHiddenFields returns the attributes of s that are fields of a type that the protocol lacks: those with
// fieldKeyPrefix, those named like any field of the protocol, and integers without a namespace.
func (r *typeResolver) findHiddenFields(s *span) map[string]string {
	fields := map[string]string{}
	for key, value := range s.attributes {
		if _, isInteger := wire.ParseInteger(value); r.fieldNames[key] && !redactedValue.MatchString(value) ||
			isInteger && !strings.Contains(key, ".") {
			fields[key] = value
		}
	}
	for key, value := range s.attributes {
		if name, found := strings.CutPrefix(key, fieldKeyPrefix); found {
			fields[name] = value
		}
	}
	return fields
}

// findDescribedType returns the call or event of the protocol that the spans name, with its fields, or nil.
func (r *typeResolver) findDescribedType(e exchange) (*wire.Type, map[string]string) {
	if opaque := r.findOpaqueType(e, wire.KindCall); opaque != nil {
		return opaque, nil
	}
	httpName, httpFields := r.matchHTTPRequest(e)
	spans := e.listSpans()
	first, last := spans[0].name, spans[len(spans)-1].name
	lastWord := first[strings.LastIndexAny(first, "/.: ")+1:]
	for _, name := range []string{e.findAttribute(typeKey), r.matchGRPCMethod(e), httpName, first, last, e.findAttribute("rpc.method"), lastWord} {
		if messageType := r.triggers[NormalizeName(name)]; messageType != nil {
			fields := r.findFields(e, messageType)
			maps.Copy(fields, httpFields)
			return messageType, r.removeInvalidFields(messageType, fields)
		}
	}
	return nil, nil
}

func (r *typeResolver) isDescribed(e exchange) bool {
	messageType, _ := r.findDescribedType(e)
	return messageType != nil
}

// findType returns the type of a call or event, and its fields.
func (r *typeResolver) findType(e exchange) (*wire.Type, map[string]string) {
	if messageType, fields := r.findDescribedType(e); messageType != nil {
		return messageType, fields
	}
	spans := e.listSpans()
	hidden := &wire.Type{Name: cmp.Or(e.findAttribute(typeKey), spans[0].name, "unnamed"), Kind: wire.KindCall}
	if slices.ContainsFunc(spans, func(s *span) bool { return s.kind == consumerSpan || s.kind == producerSpan }) {
		hidden.Kind = wire.KindEvent
	}
	if len(spans) == 1 || findHost(e.sender.process) != findHost(e.receiver.process) || findHost(e.sender.process) == "" {
		r.warnings.addName("span names that match no type of the protocol, and so no captured message", hidden.Name)
	}
	return hidden, r.findHiddenFields(cmp.Or(e.sender, e.receiver))
}

// findReplyType returns the type and the fields of a reply.
func (r *typeResolver) findReplyType(e exchange, call string) (*wire.Type, map[string]string) {
	if opaque := r.findOpaqueType(e, wire.KindReply); opaque != nil {
		return opaque, nil
	}
	name := e.findAttribute(replyKey)
	// By the OpenTelemetry conventions only the client span marks a refusal, such as HTTP 4xx, as an error.
	isFailed := e.listSpans()[0].failed || e.sender != nil && e.sender.failed && !e.isAbandoned() || e.hasServerErrorStatus()
	statusReply, hasStatus := r.matchHTTPStatus(e, call)
	described := cmp.Or(r.described[name], r.described[statusReply])
	if described == nil && r.isGRPCCall[call] {
		described = r.findGRPCReply(e, isFailed)
	} else if described == nil && name == "" && hasStatus {
		r.warnings.addName("HTTP statuses that match no reply of the protocol", call+" "+e.findAttribute(httpStatusKeys...))
	} else if described == nil && name == "" {
		described = r.guessReplyType(call, parseGRPCStatus(e.findAttribute(grpcStatusKeys...)), isFailed)
	}
	if described != nil {
		return described, r.removeInvalidFields(described, r.findFields(e, described))
	}
	if name == "" && isFailed {
		name = call + " failure"
	}
	// The attributes of the call are no fields of its reply.
	fields := map[string]string{}
	if e.sender != nil && e.receiver != nil {
		fields = r.findHiddenFields(e.receiver)
		maps.DeleteFunc(fields, func(key, _ string) bool { return e.sender.findAttribute(key, fieldKeyPrefix+key) != "" })
	}
	return &wire.Type{Name: cmp.Or(name, call+" reply"), Failure: isFailed}, fields
}

var replySuffixes = []string{"reply", "response", "result", "ok", "error", "failed", "failure"}

// guessReplyType returns a reply whose name extends the call's or that follows the call, or nil. It prefers
// one whose name ends with the gRPC status, if there is one, and then one whose Failure agrees with status or isFailed.
func (r *typeResolver) guessReplyType(call, status string, isFailed bool) *wire.Type {
	var candidates []string
	for _, candidate := range r.types {
		suffix, found := strings.CutPrefix(candidate.Name, call)
		if found && candidate.Kind == wire.KindReply && slices.Contains(replySuffixes, NormalizeName(suffix)) {
			candidates = append(candidates, candidate.Name)
		}
	}
	candidates = append(candidates, ListFollowingReplies(r.entryTypes, call)...)
	if len(candidates) == 0 {
		return nil
	}
	if index := slices.IndexFunc(candidates, func(name string) bool {
		return status != "" && strings.HasSuffix(NormalizeName(name), status) && (status != grpcOK || !r.described[name].Failure)
	}); index >= 0 {
		return r.described[candidates[index]]
	}
	hasErrorStatus := status != "" && status != grpcOK
	agreeing := slices.DeleteFunc(slices.Clone(candidates), func(name string) bool {
		return r.described[name].Failure != (isFailed || hasErrorStatus)
	})
	if hasErrorStatus && slices.ContainsFunc(agreeing, func(name string) bool { return name != agreeing[0] }) {
		r.warnings.addName("gRPC statuses that end the name of none of several failure replies, so that the first is taken; "+
			"set "+replyKey, call+" "+status)
	}
	return r.described[append(agreeing, candidates...)[0]]
}
