package design

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"kilntrace/internal/sim/app"
)

const (
	clientsPerHost = 30
	hostsPerRegion = 60
	// hostZipfExponent skews the request rates of the instances of a client.
	hostZipfExponent = 0.5
	// hostsPerSwap: for this many hosts, two components exchange hosts, so placement is irregular.
	hostsPerSwap = 20
)

// Deploy returns the application on hostCount captured hosts, which must be at least MinHostCount. The
// uncaptured hosts of the clients follow them. The Rate of each source is its share of the load. The
// system is not compiled, and it shares handlers and types with b.
func (b *Application) Deploy(hostCount int, random *rand.Rand) *app.System {
	system := &app.System{Name: b.name, Types: b.types, Handlers: b.handlers, Protocols: []*app.Protocol{
		{Name: "control-bus", Transport: app.TCP, BasePort: 7000, Magic: [2]byte{0x4b, 0x4d}, CallIDSize: 4},
		{
			Name:         "status-bus",
			Transport:    app.UDP,
			BasePort:     7100,
			Magic:        [2]byte{0xa7, 0x53},
			CallIDSize:   2,
			SequenceSize: 4,
			LittleEndian: true,
		},
	}}
	d := deployer{system, map[string][]int{}, random}
	for host := range hostCount {
		d.addHost(fmt.Sprintf("ctl-%03d", host+1), true)
		for _, class := range b.templates[host%len(b.templates)] {
			d.addComponent(class, host)
		}
	}
	for _, classLink := range b.links {
		d.connectPeers(classLink)
	}
	for range hostCount / hostsPerSwap {
		swapHosts(system, random.IntN(len(system.Components)), random.IntN(len(system.Components)))
	}
	clientCount := 0
	for _, clientClass := range b.clients {
		clientCount += len(d.instances[clientClass.target])
	}
	for desk := range (clientCount + clientsPerHost - 1) / clientsPerHost {
		d.addHost(fmt.Sprintf("desk-%02d", desk+1), false)
	}
	for _, clientClass := range b.clients {
		d.addSources(clientClass, hostCount)
	}
	if b.provocation != nil {
		provocation := *b.provocation
		provocation.First.Component = system.Sources[0].Component
		provocation.Second.Component = system.Sources[0].Component
		system.Provocation = &provocation
	}
	return system
}

type deployer struct {
	system    *app.System
	instances map[string][]int // by class
	random    *rand.Rand
}

func (d deployer) addHost(name string, captured bool) {
	index := len(d.system.Hosts)
	address := netip.AddrFrom4([4]byte{10, 20, byte(index / 250), byte(index%250 + 1)})
	d.system.Hosts = append(d.system.Hosts, app.Host{Name: name, Address: address, Captured: captured})
}

var wordBoundary = regexp.MustCompile(`([a-z])([A-Z])`)

func (d deployer) addComponent(class string, host int, peers ...int) int {
	index := len(d.system.Components)
	d.instances[class] = append(d.instances[class], index)
	name := fmt.Sprintf("%s-%02d", strings.ToLower(wordBoundary.ReplaceAllString(class, "$1-$2")), len(d.instances[class]))
	d.system.Components = append(d.system.Components, app.Component{Name: name, Class: class, Host: host, Peers: peers})
	return index
}

// connectPeers connects senders to receivers of their own region. Each region also uses one receiver of the next, so
// the site is connected while the span of a trace does not grow with its size.
func (d deployer) connectPeers(classLink link) {
	senders, receivers := d.instances[classLink.from], d.instances[classLink.to]
	regionCount := max(1, len(d.system.Hosts)/hostsPerRegion)
	if regionCount > 1 {
		receivers = slices.Concat(receivers[1:], receivers[:1])
	}
	for region := range regionCount {
		selectRegion := func(all []int) []int { return all[len(all)*region/regionCount : len(all)*(region+1)/regionCount] }
		d.connectRegion(classLink, selectRegion(senders), selectRegion(receivers))
	}
}

// connectRegion gives consecutive senders consecutive blocks of receivers, as along a railway line.
func (d deployer) connectRegion(classLink link, senders, receivers []int) {
	components := d.system.Components
	offset := d.random.IntN(len(receivers))
	stride := max(classLink.count, len(receivers)/len(senders))
	for position, sender := range senders {
		var peers []int
		for _, receiver := range d.instances[classLink.to] {
			if classLink.local && components[receiver].Host == components[sender].Host {
				peers = append(peers, receiver)
			}
		}
		start := offset + position*stride + position*stride/len(receivers) // each wraparound shifts the blocks
		for i := 0; i < len(receivers) && len(peers) < classLink.count; i++ {
			if receiver := receivers[(start+i)%len(receivers)]; receiver != sender && !slices.Contains(peers, receiver) {
				peers = append(peers, receiver)
			}
		}
		components[sender].Peers = append(components[sender].Peers, peers...)
	}
}

func (d deployer) addSources(clientClass client, firstClientHost int) {
	targets := d.instances[clientClass.target]
	weights, total := make([]float64, len(targets)), 0.0
	for i, rank := range d.random.Perm(len(targets)) {
		weights[i] = math.Pow(float64(rank+1), -hostZipfExponent)
		total += weights[i]
	}
	for i, target := range targets {
		host := firstClientHost + i%(len(d.system.Hosts)-firstClientHost)
		request := app.Request{Component: d.addComponent(clientClass.class, host, target), Trigger: clientClass.trigger}
		d.system.Sources = append(d.system.Sources, app.Source{Request: request, Rate: clientClass.share * weights[i] / total})
	}
}
