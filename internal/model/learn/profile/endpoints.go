package profile

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"kilntrace/internal/model/deployment"
)

// The attributes that identify the component of a span.
const (
	serviceNameKey = "service.name"
	classKey       = "kilntrace.class"
	componentKey   = "kilntrace.component"
	releaseKey     = "kilntrace.release"
	versionKey     = "service.version"
	hostKey        = "kilntrace.host"
)

// endpointResolver finds the components that spans belong to, and those that they address.
type endpointResolver struct {
	*loader
	types           *typeResolver
	classes         map[string]string // by normalized class or component name
	capturedClasses map[string]bool
	// receivers holds where each sender's messages to an address arrived. An entry is nil if they arrived
	// at several classes.
	receivers map[destination]*Endpoint
	traced    map[string]*Endpoint // the first endpoint of each class that has a receiver span
}

type destination struct {
	sender  *Endpoint
	address string
}

func newEndpointResolver(l *loader, types *typeResolver) *endpointResolver {
	r := &endpointResolver{
		loader:          l,
		types:           types,
		classes:         map[string]string{},
		capturedClasses: map[string]bool{},
		receivers:       map[destination]*Endpoint{},
		traced:          map[string]*Endpoint{},
	}
	for index, component := range l.deployment.Components {
		name := NormalizeName(component.Name)
		r.classes[name] = cmp.Or(r.classes[name], component.Class)
		r.classes[NormalizeName(component.Class)] = component.Class
		host := l.deployment.GetComponentHost(deployment.ComponentIndex(index))
		r.capturedClasses[component.Class] = r.capturedClasses[component.Class] || host == deployment.UnknownHost ||
			l.deployment.Hosts[host].IsCaptured()
	}
	return r
}

// isExternal reports whether the deployment runs the class of endpoint only on hosts without a tap.
func (r *endpointResolver) isExternal(endpoint *Endpoint) bool {
	isCaptured, isDeployed := r.capturedClasses[endpoint.Class]
	return isDeployed && !isCaptured
}

func findHost(process map[string]string) string {
	return cmp.Or(process[hostKey], process["host.name"], process["hostname"], process["ip"], process["service.instance.id"])
}

// findRelease returns the release of the component of s, or "".
func (s *span) findRelease() string {
	return cmp.Or(s.attributes[releaseKey], s.process[releaseKey], s.process[versionKey], s.attributes[versionKey])
}

func findInstance(process map[string]string) string {
	return cmp.Or(process["service.instance.id"], findHost(process))
}

// findEndpoint returns the component of s. enclosing is that of the activation in which its parent runs, or nil.
func (r *endpointResolver) findEndpoint(s *span, enclosing *Endpoint) *Endpoint {
	component, class := s.attributes[componentKey], s.attributes[classKey]
	if component+class == "" && enclosing != nil && !s.isReceiver() && s.isInSameProcess(s.parent) {
		return enclosing
	}
	service := cmp.Or(s.process[serviceNameKey], "unknown_service")
	if component+class == "" {
		component, class = s.process[componentKey], s.process[classKey]
	}
	if component+class == "" && r.classes[NormalizeName(service)] == "" {
		component = r.selectDeployedName(s.attributes["component"], s.attributes[serviceNameKey], s.scope)
	}
	name := cmp.Or(component, service)
	if component == "" && s.attributes[classKey] != "" {
		name = service + "/" + class
	}
	class = cmp.Or(class, name)
	if deployed := r.findClass(class); deployed != "" {
		class = deployed
	} else {
		r.warnings.addName("services that match no class or component of the deployment; name each span's component in the attribute "+
			componentKey,
			class)
	}
	host := cmp.Or(s.attributes[hostKey], findHost(s.process), service)
	return r.internEndpoint(&Endpoint{name + "@" + cmp.Or(findInstance(s.process), host), class, host})
}

// findClass returns the class that name identifies, also with another instance number, or "".
func (r *endpointResolver) findClass(name string) string {
	name = NormalizeName(name)
	return cmp.Or(r.classes[name], r.classes[strings.TrimRight(name, "0123456789")])
}

func (r *endpointResolver) selectDeployedName(names ...string) string {
	for _, name := range names {
		if r.classes[NormalizeName(name)] != "" {
			return name
		}
	}
	return ""
}

var peerNameKeys = []string{"peer.service", "service.peer.name", "server.address", "net.peer.name", "peer.hostname"}

// findAddress returns the host and port that a sender span addresses; either may be empty.
func findAddress(sender *span) (host, port string) {
	if target, err := url.Parse(sender.findAttribute("url.full", "http.url")); err == nil {
		host = target.Hostname()
		port = target.Port()
	}
	return cmp.Or(sender.findAttribute("server.address", "net.peer.name"), host),
		cmp.Or(sender.findAttribute("server.port", "net.peer.port"), port)
}

// The attributes of the other end of a span's connection.
const (
	socketAddressKey = "network.peer.address"
	socketPortKey    = "network.peer.port"
)

// findSocketAddress returns the IP address and the port of the other end of a sender span's connection; either may be empty.
func findSocketAddress(sender *span) (address, port string) {
	address = sender.findAttribute(socketAddressKey, "net.sock.peer.addr", "net.peer.ip", "peer.ipv4", "peer.ipv6")
	if number, err := strconv.ParseInt(address, 10, 64); err == nil { // Jaeger's clients write peer.ipv4 as an integer
		address = net.IP(binary.BigEndian.AppendUint32(nil, uint32(number))).String()
	}
	_, port = findAddress(sender)
	return address, cmp.Or(sender.findAttribute(socketPortKey, "net.sock.peer.port", "peer.port"), port)
}

// makeDestinations identifies the target of a sender span by its address, and by its name and type. The latter is the zero value if
// the span has the address that the application asked for. That of a socket is one replica's, and a failed call may lack it.
func (r *endpointResolver) makeDestinations(from *Endpoint, sender *span) (byAddress, byName destination) {
	if host, port := findAddress(sender); host != "" {
		return destination{from, net.JoinHostPort(host, port)}, byName
	}
	peerName := sender.findAttribute(peerNameKeys...)
	if address, port := findSocketAddress(sender); address != "" {
		byAddress = destination{from, net.JoinHostPort(address, port) + " " + peerName}
	}
	request, _ := r.types.matchHTTPRequest(exchange{sender: sender}) // the name of an HTTP span is often only its method
	return byAddress, destination{from, peerName + " " + sender.name + " " + request}
}

// recordReceiver notes that the message of a sender span of from arrived at to.
func (r *endpointResolver) recordReceiver(from *Endpoint, sender *span, to *Endpoint) {
	r.traced[to.Class] = cmp.Or(r.traced[to.Class], to)
	byAddress, byName := r.makeDestinations(from, sender)
	for _, key := range [...]destination{byAddress, byName} {
		if earlier, found := r.receivers[key]; !found && key != (destination{}) {
			r.receivers[key] = to
		} else if earlier != nil && earlier.Class != to.Class {
			r.receivers[key] = nil
		}
	}
}

// findPeer returns the receiver of a sender span without a receiver span, or nil: that of the sender's other
// messages to the address, else the service that the span names, else the component at the address. Without
// such a component, the receiver of other messages with the span's name precedes the named service.
func (r *endpointResolver) findPeer(from *Endpoint, sender *span) *Endpoint {
	byAddress, byName := r.makeDestinations(from, sender)
	if receiver := r.receivers[byAddress]; receiver != nil {
		return receiver
	}
	host, port := findAddress(sender)
	listener := cmp.Or(r.findListener(host, port), r.findListener(findSocketAddress(sender)))
	if receiver := r.receivers[byName]; receiver != nil && listener == "" {
		return receiver
	}
	names := make([]string, 0, len(peerNameKeys)+2)
	for _, key := range peerNameKeys {
		names = append(names, sender.attributes[key])
	}
	firstLabel, _, _ := strings.Cut(cmp.Or(host, sender.attributes["peer.hostname"]), ".")
	name := r.selectDeployedName(append(names, firstLabel, listener)...)
	if name == "" {
		return nil
	}
	class := r.findClass(name)
	return cmp.Or(r.traced[class], r.internEndpoint(&Endpoint{name + "@" + name, class, name}))
}

// findListener returns the component of the deployment at an address and port, or "".
func (r *endpointResolver) findListener(host, port string) string {
	address, _ := netip.ParseAddr(host)
	number, err := strconv.ParseUint(port, 10, 16)
	hostIndex, found := r.deployment.FindHostByAddress(address)
	if err != nil || !found {
		return ""
	}
	for _, component := range r.deployment.Components {
		if component.Host == r.deployment.Hosts[hostIndex].Name && slices.Contains(component.Ports, uint16(number)) {
			return component.Name
		}
	}
	return ""
}
