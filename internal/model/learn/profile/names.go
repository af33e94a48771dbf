package profile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"kilntrace/internal/model/wire"
)

// The attributes that identify a span's process, type and reply.
const (
	serviceNameKey = "service.name"
	classKey       = "kilntrace.class"
	typeKey        = "kilntrace.type"
	replyKey       = "kilntrace.reply"
)

// maxListedNames limits the names in one warning.
const maxListedNames = 10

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
// to the next call.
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

// spanNames maps the names in spans to those of the protocol and the deployment.
type spanNames struct {
	*loader
	classes  map[string]string     // by normalized class or component name
	triggers map[string]*wire.Type // calls and events, by normalized name

	unknownServices, unknownOperations, unknownReceivers map[string]bool
}

func newSpanNames(l *loader) *spanNames {
	n := &spanNames{l, map[string]string{}, map[string]*wire.Type{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for _, component := range l.site.Components {
		n.classes[NormalizeName(component.Name)] = cmp.Or(n.classes[NormalizeName(component.Name)], component.Class)
		n.classes[NormalizeName(component.Class)] = component.Class
	}
	for index, messageType := range l.types {
		if messageType.Kind != wire.KindReply {
			n.triggers[NormalizeName(messageType.Name)] = &l.types[index]
		}
	}
	return n
}

func (n *spanNames) findEndpoint(process map[string]string) *Endpoint {
	service := cmp.Or(process[classKey], process[serviceNameKey], "unknown_service")
	class := n.classes[NormalizeName(service)]
	if class == "" {
		class, n.unknownServices[service] = service, true
	}
	host := cmp.Or(process["host.name"], process["hostname"], process["ip"], process["service.instance.id"], service)
	return &Endpoint{cmp.Or(process[serviceNameKey], service) + "@" + cmp.Or(process["service.instance.id"], host), class, host}
}

// findPeer returns the receiver that a sender's span names, or nil.
func (n *spanNames) findPeer(sender *span) *Endpoint {
	for _, key := range []string{"peer.service", "service.peer.name", "server.address", "net.peer.name"} {
		if service := sender.attributes[key]; n.classes[NormalizeName(service)] != "" {
			return n.findEndpoint(map[string]string{serviceNameKey: service})
		}
	}
	n.unknownReceivers[sender.name] = true
	return nil
}

// exchange holds the receiver's and the sender's span of one message.
type exchange [2]*span

func (e exchange) findAttribute(keys ...string) string {
	for _, key := range keys {
		if value := cmp.Or(e[0].attributes[key], e[1].attributes[key]); value != "" {
			return value
		}
	}
	return ""
}

// findFields returns the attributes that are named like a field of messageType.
func (e exchange) findFields(messageType *wire.Type) map[string]string {
	fields := map[string]string{}
	for _, field := range messageType.Fields {
		if value := e.findAttribute("kilntrace.field."+field.Name, field.Name); value != "" {
			fields[field.Name] = value
		}
	}
	return fields
}

// findType returns the type of a call or event, and its fields.
func (n *spanNames) findType(e exchange) (*wire.Type, map[string]string) {
	httpName, httpFields := n.matchHTTPRequest(e)
	lastWord := e[0].name[strings.LastIndexAny(e[0].name, "/.: ")+1:]
	names := []string{e.findAttribute(typeKey), httpName, e[0].name, e[1].name, e.findAttribute("rpc.method"), lastWord}
	for _, name := range names {
		if messageType := n.triggers[NormalizeName(name)]; messageType != nil {
			fields := e.findFields(messageType)
			maps.Copy(fields, httpFields)
			return messageType, fields
		}
	}
	unknown := &wire.Type{Name: cmp.Or(names[0], e[0].name, "unnamed"), Kind: wire.KindCall}
	if e[0].kind == consumerSpan || e[1].kind == producerSpan {
		unknown.Kind = wire.KindEvent
	}
	n.unknownOperations[unknown.Name] = true
	return unknown, nil
}

// findReplyType returns the type that an attribute or the HTTP status names. Failing that, it returns the
// first reply with the span's error status whose name extends the call's, or that follows the call.
func (n *spanNames) findReplyType(e exchange, call string) *wire.Type {
	if named := cmp.Or(n.described[e.findAttribute(replyKey)], n.described[n.matchHTTPStatus(e, call)]); named != nil {
		return named
	}
	var candidates []string
	for _, candidate := range n.types {
		if suffix, found := strings.CutPrefix(candidate.Name, call); found && candidate.Kind == wire.KindReply && slices.Contains(replySuffixes, NormalizeName(suffix)) {
			candidates = append(candidates, candidate.Name)
		}
	}
	candidates = append(candidates, ListFollowingReplies(n.types, call)...)
	if len(candidates) > 0 {
		index := slices.IndexFunc(candidates, func(name string) bool { return n.described[name].Failure == e[0].failed })
		return n.described[candidates[max(index, 0)]]
	}
	if e[0].failed {
		return &wire.Type{Name: call + " failure", Failure: true}
	}
	return &wire.Type{Name: call + " reply"}
}

var replySuffixes = []string{"reply", "response", "result", "ok", "error", "failed", "failure"}

func (n *spanNames) listWarnings() (warnings []string) {
	addWarning := func(names map[string]bool, description string) {
		if sorted := slices.Sorted(maps.Keys(names)); len(sorted) > 0 {
			warnings = append(warnings, fmt.Sprintf("%s (%d): %q", description, len(sorted), sorted[:min(len(sorted), maxListedNames)]))
		}
	}
	addWarning(n.unknownServices, "services that match no class or component of the deployment")
	addWarning(n.unknownOperations, "span names that match no type of the protocol, and so no captured message")
	addWarning(n.unknownReceivers, "client or producer spans that are ignored because their receiver is unknown")
	return warnings
}
