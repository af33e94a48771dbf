package live

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/hostlog"
	"kilntrace/internal/sim/simulate"
)

// Options says how hosts run.
type Options struct {
	// Bridge, if not empty, gives each host a network namespace of its own, attached to this bridge.
	Bridge string
	// Sources and timers start after StartDelay, and stop Duration later. The hosts then still answer
	// messages and serve their logs.
	StartDelay, Duration time.Duration
	// ProvokeInterval, if not 0, is the period of the system's provocation.
	ProvokeInterval time.Duration
}

// host is the app.Runtime of one host.
type host struct {
	*eventLoop
	system *app.System
	index  int
	node   *app.Node
	log    *hostlog.Log
	random *rand.Rand

	connections       map[netip.AddrPort]*connection // outgoing, by destination
	listeners         map[int]int                    // open sockets, by component
	sendDelay         time.Duration
	datagramSockets   map[netip.AddrPort]int
	datagramSequences map[packet.Flow]uint32
	buffer            []byte
	history           *history // nil unless the run is recorded
	// moveAddress adds or removes a service address.
	moveAddress func(address netip.Addr, isTaken bool) error
}

// tag is the app.Message.Tag of every message.
type tag struct {
	index      hostlog.Index
	connection *connection // on which the message was sent or arrived
}

func getTag(message *app.Message) tag {
	if message == nil {
		return tag{}
	}
	return message.Tag.(tag)
}

// Run runs the hosts with the given indexes until ctx ends.
func Run(ctx context.Context, site *Site, indexes []int, options Options) error {
	// Even on one core the kernel, not the Go scheduler, must choose between a host, its tap and its log server.
	runtime.GOMAXPROCS(3*len(indexes) + 1)
	group, ctx := errgroup.WithContext(ctx)
	for _, index := range indexes {
		group.Go(func() error {
			runtime.LockOSThread() // its namespace and priority change, so the thread ends with the goroutine
			if err := runHost(ctx, group, site, index, options); err != nil {
				return fmt.Errorf("host %s: %w", site.System.Hosts[index].Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// newHost returns a host without sockets. The caller must call closeAll.
func newHost(site *Site, index int) (*host, error) {
	loop, err := newEventLoop()
	if err != nil {
		return nil, err
	}
	h := &host{
		eventLoop: loop, system: site.System, index: index, log: hostlog.NewLog(site.System, index),
		random: site.newRandom(payloadStream, index), connections: map[netip.AddrPort]*connection{},
		listeners: map[int]int{}, sendDelay: site.Conditions.SendDelay,
		datagramSockets: map[netip.AddrPort]int{}, datagramSequences: map[packet.Flow]uint32{}, buffer: make([]byte, 1<<16),
	}
	h.node = app.NewNode(site.System, index, h, site.Options.Seed)
	h.node.Origin = site.Origin
	return h, nil
}

func runHost(ctx context.Context, group *errgroup.Group, site *Site, index int, options Options) error {
	h, err := newHost(site, index)
	if err != nil {
		return err
	}
	defer h.closeAll()
	if err := h.attachNetwork(ctx, group, site, options.Bridge); err != nil {
		return err
	}
	if err := h.addServiceAddresses(options.Bridge); err != nil {
		return err
	}
	h.openSockets()
	if h.err != nil {
		return h.err
	}
	listener, err := net.Listen("tcp4", netip.AddrPortFrom(site.System.Hosts[index].Address, site.LogPort).String())
	if err != nil {
		return err
	}
	clock := newTapClock(site, index)
	server := &http.Server{
		ReadHeaderTimeout: time.Minute,
		Handler:           hostlog.NewHandler(h.log, func() int64 { return clock.convertTime(h.Now()) }),
	}
	defer server.Close()
	go server.Serve(listener)
	h.scheduleLoad(options)
	return h.runUntilDone(ctx)
}

// attachNetwork moves the thread to the host's namespace, if there is a bridge, and starts the tap. The
// tap's interface stays in the original namespace, where the agent runs.
func (h *host) attachNetwork(ctx context.Context, group *errgroup.Group, site *Site, bridge string) error {
	machine := h.system.Hosts[h.index]
	if !machine.Captured {
		return enterHostNamespace(machine, bridge)
	}
	output, err := openMirror(machine.Name)
	if err != nil {
		return err
	}
	hostTap := newTap(site, h.index, h.log, output)
	if err = enterHostNamespace(machine, bridge); err == nil {
		err = hostTap.openInput()
	}
	if err != nil {
		return errors.Join(err, output.Close())
	}
	group.Go(func() error { return errors.Join(hostTap.copyPackets(ctx), hostTap.input.Close(), output.Close()) })
	return nil
}

func (h *host) scheduleLoad(options Options) {
	start := h.Now() + int64(options.StartDelay)
	h.Schedule(start, h.node.Start)
	h.Schedule(start+int64(options.Duration), h.node.Stop)
	var provoke func()
	provoke = func() {
		if h.Now() < start+int64(options.Duration) && h.node.ProvokeRefusal() {
			h.Schedule(h.Now()+int64(options.ProvokeInterval), provoke)
		}
	}
	if options.ProvokeInterval > 0 {
		h.Schedule(start+int64(options.ProvokeInterval), provoke)
	}
}

// Send implements app.Runtime.
func (h *host) Send(message *app.Message) {
	if message.Type.Kind == app.KindReply {
		h.logLink(message.Parent)
	}
	switch {
	case message.Refused:
		h.logMessage(message, hostlog.Key{}, 0, nil)
	case h.system.IsLocal(message):
		h.logMessage(message, hostlog.Key{}, 0, nil)
		deadline := h.Now()
		if message.Type.Kind != app.KindTimer {
			deadline += simulate.SampleLocalTransit(h.random)
		}
		h.Schedule(deadline, func() { h.deliverMessage(message) })
	case message.Type.Transport == app.TCP:
		h.findConnection(message).writeMessage(message)
	default:
		h.writeDatagram(message)
	}
}

// deliverMessage passes message to its receiver, once that is not stalled.
func (h *host) deliverMessage(message *app.Message) {
	h.node.RunOrQueue(message.To, func() {
		if h.history != nil && !h.node.IsDown() {
			h.history.deliveries = append(h.history.deliveries, hostlog.Event{Message: message, Time: h.Now()})
		}
		h.node.Deliver(message)
	})
}

func (h *host) logMessage(message *app.Message, key hostlog.Key, size int, source *connection) {
	event := hostlog.Event{
		Message: message, Time: h.Now(), Parent: getTag(message.Parent).index, Cause: getTag(message.Cause).index, Key: key, Size: size,
	}
	message.Tag = tag{connection: source, index: h.log.AddEvent(event)}
	if h.history != nil {
		h.history.events = append(h.history.events, event)
	}
	h.logLink(message)
}

func (h *host) logLink(message *app.Message) {
	if message.Link == nil {
		return
	}
	link := hostlog.Link{Kind: message.Link.Kind}
	for _, linked := range message.Link.Messages {
		link.Entries = append(link.Entries, getTag(linked).index)
	}
	h.log.SetLink(getTag(message).index, link)
}
