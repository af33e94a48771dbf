package profile

import (
	"cmp"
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

func newEndpointResolver(l *loader) *endpointResolver {
	r := &endpointResolver{
		loader:          l,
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

var peerNameKeys = []string{"peer.service", "service.peer.name", "server.address", "net.peer.name"}

// findAddress returns the host and port that a sender span addresses; either may be empty.
func findAddress(sender *span) (host, port string) {
	if target, err := url.Parse(sender.findAttribute("url.full", "http.url")); err == nil {
		host = target.Hostname()
		port = target.Port()
	}
	return cmp.Or(sender.findAttribute("server.address", "net.peer.name"), host),
		cmp.Or(sender.findAttribute("server.port", "net.peer.port"), port)
}

// makeDestination identifies the target of a sender span by its address, or else by its name.
func makeDestination(from *Endpoint, sender *span) destination {
	if host, port := findAddress(sender); host != "" {
		return destination{from, net.JoinHostPort(host, port)}
	}
	return destination{from, sender.findAttribute(peerNameKeys...) + " " + sender.name}
}

// recordReceiver notes that the message of a sender span of from arrived at to.
func (r *endpointResolver) recordReceiver(from *Endpoint, sender *span, to *Endpoint) {
	r.traced[to.Class] = cmp.Or(r.traced[to.Class], to)
	key := makeDestination(from, sender)
	if earlier, found := r.receivers[key]; !found {
		r.receivers[key] = to
	} else if earlier != nil && earlier.Class != to.Class {
		r.receivers[key] = nil
	}
}

// findPeer returns the receiver of a sender span without a receiver span, or nil: that of the sender's other
// messages to the address, else the service that the span names, else the component at the address.
func (r *endpointResolver) findPeer(from *Endpoint, sender *span) *Endpoint {
	if receiver := r.receivers[makeDestination(from, sender)]; receiver != nil {
		return receiver
	}
	names := make([]string, 0, len(peerNameKeys)+2)
	for _, key := range peerNameKeys {
		names = append(names, sender.attributes[key])
	}
	host, port := findAddress(sender)
	firstLabel, _, _ := strings.Cut(host, ".")
	name := r.selectDeployedName(append(names, firstLabel, r.findListener(host, port))...)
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
