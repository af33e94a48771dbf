package design

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/sim/app"
)

// A generated application is accepted if its estimates are this close to the full conditions.
const (
	mainRequestSize      = 180 // a failure ends a request early, so failing traces are nearer 160
	mainRequestTolerance = 25
	hiddenShare          = 0.34
	hiddenShareTolerance = 0.03
	// minSlowShare is the least share of the main request's calls that wait for a device.
	minSlowShare = 0.3
	// minMainFaultShare is the least share of the faults that occur in the main request.
	minMainFaultShare = 0.75
)

// NewRandom returns an application generated from parameters.Seed. It uses every construct of
// structure.yaml. Its control flow does not depend on parameters.ServiceScale.
func NewRandom(parameters Parameters) *Application {
	for attempt := uint64(0); ; attempt++ {
		g := &generator{
			Application: &Application{name: "random"}, Parameters: parameters,
			random: rand.New(rand.NewPCG(parameters.Seed, attempt)),
		}
		g.addClasses()
		if g.addRequests() {
			g.addTimers()
			if g.hasEveryConstruct() {
				if parameters.HeldLocks {
					g.addHeldLock()
				}
				g.assignGaps(g.random)
				return g.Application
			}
		}
	}
}

type generator struct {
	*Application
	Parameters
	random  *rand.Rand
	classes []string // class i belongs to template i/ComponentsPerHost
	// endpoints lists finished handlers. A handler only addresses finished ones, so there is no recursion.
	endpoints []*endpoint
}

// endpoint is a generated handler of a call or an event.
type endpoint struct {
	class   int
	kind    app.Kind
	trigger string
	failure string // the failure reply; empty if there is none
	cost    cost   // of one activation, with its trigger
}

// cost estimates the work below a step.
type cost struct {
	messages, hidden float64
	calls, slowCalls float64 // a slow call waits for a device
	// The sums of the probabilities of faults whose message is hidden, and is on the wire.
	hiddenFaults, wireFaults float64
	ownFault                 float64 // of an endpoint itself, before its placement is known
	service                  float64 // milliseconds on the longest path, before scaling
}

// addConcurrent adds count executions of other, which run concurrently with each other.
func (c *cost) addConcurrent(other cost, count float64) {
	c.messages += float64(count * other.messages)
	c.hidden += float64(count * other.hidden)
	c.calls += float64(count * other.calls)
	c.slowCalls += float64(count * other.slowCalls)
	c.hiddenFaults += float64(count * other.hiddenFaults)
	c.wireFaults += float64(count * other.wireFaults)
	c.service += other.service
}

func (g *generator) sampleEvent(probability float64) bool { return g.random.Float64() < probability }

func (g *generator) sampleBetween(low, high float64) float64 {
	return low + float64((high-low)*g.random.Float64())
}

// sampleFaultProbability makes faults rarer outside the main request, which is generated first, so that
// most failing traces are large.
func (g *generator) sampleFaultProbability() float64 {
	if len(g.clients) > 0 {
		return g.sampleBetween(0.0001, 0.001)
	}
	return g.sampleBetween(0.0005, 0.005)
}

func (g *generator) addClasses() {
	for range 3 + g.random.IntN(MinHostCount-2) {
		var template [ComponentsPerHost]string
		for i := range template {
			template[i] = fmt.Sprintf("Unit%c", 'A'+len(g.classes))
			g.classes = append(g.classes, template[i])
		}
		g.templates = append(g.templates, template)
	}
}

// addRequests adds the clients, and reports whether the application meets the full conditions.
func (g *generator) addRequests() bool {
	addEntry := func(kind app.Kind, size float64) *endpoint {
		return g.addEndpoint(g.random.IntN(len(g.classes)), kind, size, 0)
	}
	mainEntry := addEntry(app.KindCall, mainRequestSize)
	if !isTypicalMainRequest(mainEntry.cost) {
		return false
	}
	entries := []*endpoint{
		mainEntry, g.addPipeline(24), addEntry(app.KindCall, 10), addEntry(app.KindEvent, 16), addEntry(app.KindEvent, 5),
	}
	shares := []float64{0.7, 0.15, 0.05, 0.06, 0.04}
	if g.EventHeavy {
		shares = []float64{0.35, 0.03, 0.02, 0.4, 0.2}
	}
	totalHiddenShare, totalFaultRate := 0.0, 0.0
	for i, entry := range entries {
		g.addClient(fmt.Sprintf("Client%c", 'A'+i), shares[i], g.newInteraction(entry), sampleKey, sampleSubject)
		totalHiddenShare += shares[i] * entry.cost.hidden / entry.cost.messages
		totalFaultRate += float64(shares[i] * entry.cost.computeFaultsPerMessage())
	}
	return math.Abs(totalHiddenShare-hiddenShare) <= hiddenShareTolerance &&
		shares[0]*mainEntry.cost.computeFaultsPerMessage() >= minMainFaultShare*totalFaultRate
}

func (c cost) computeFaultsPerMessage() float64 { return (c.hiddenFaults + c.wireFaults) / c.messages }

func isTypicalMainRequest(c cost) bool {
	faults := c.hiddenFaults + c.wireFaults
	return math.Abs(c.messages-mainRequestSize) <= mainRequestTolerance && c.slowCalls >= minSlowShare*c.calls &&
		faults > 0.04 && math.Abs(c.hiddenFaults/faults-0.55) < 0.1 // timeouts add causes on the wire
}

// addTimers gives a third of the classes a timer. Timers prefer message types that others send as well.
func (g *generator) addTimers() {
	for _, class := range g.random.Perm(len(g.classes))[:len(g.classes)/3] {
		body := &handlerBuilder{generator: g, class: class, reuseProbability: 0.8}
		steps, _ := body.generateSteps(g.sampleBetween(2, 7))
		handler := g.addHandler(g.classes[class], app.TimerPrefix+"tick", steps...)
		handler.Period = time.Duration(2+g.random.IntN(19)) * 10 * time.Millisecond
		handler.Assign = []app.Assignment{sampleKey, sampleSubject}
	}
}

// lockHoldTime is the median time from the reply to an acquiring request until the releasing one.
const lockHoldTime = 150 * time.Millisecond

// addHeldLock adds a kind of request that takes a lock in a hidden step, and one that releases it.
func (g *generator) addHeldLock() {
	front := g.random.IntN(len(g.classes))
	frontClass, tableClass := g.classes[front], g.classes[g.newHandlerBuilder(front, 0).sampleClass(true)]
	g.findLink(front, slices.Index(g.classes, tableClass), 1)
	fields := []app.Field{g.sampleKeyField(1), g.sampleField(subjectVariable, 1, "subject", "owner")}
	addCall := func(name string) (call, success string) {
		request := g.addType(name, app.KindCall, app.TCP, fields...)
		return name, g.addSuccessType(request, "Done")
	}
	acquire, acquired := addCall("Acquire")
	release, released := addCall("Release")
	lock, locked := addCall("Lock")
	unlock, unlocked := addCall("Unlock")
	refused := g.addFailureType("AcquireFailed", app.KindReply, app.TCP)
	held := g.addFailureType("LockFailed", app.KindReply, app.TCP)
	conflict := newExit(app.OnConflict, newReply(held, withOwnUnit, withReason(app.TimeoutReason-1)))
	unlockReply := newReply(unlocked)
	conflict.Lock, unlockReply.Unlock = &app.Lock{}, true
	byKey := withRoutingKey(app.KeyVariable)
	g.addHandler(tableClass, lock, conflict, newReply(locked))
	g.addHandler(tableClass, unlock, unlockReply)
	g.addHandler(frontClass, acquire, newCall(tableClass, lock, byKey, withExit(newReply(refused, withOwnUnit), held)), newReply(acquired))
	g.addHandler(frontClass, release, newCall(tableClass, unlock, byKey), newReply(released))
	request := newCall(frontClass, acquire, withCase(acquired, newCall(frontClass, release, withService(lockHoldTime))))
	g.addClient("LockClient", 0.02, request, sampleKey, sampleSubject)
}

func (g *generator) hasEveryConstruct() bool {
	operations := map[app.Operation]bool{}
	var callFanout, sendFanout, timeoutCase bool
	for _, handler := range g.handlers {
		app.WalkSteps(handler.Steps, func(step *app.Step) {
			operations[step.Operation] = true
			callFanout = callFanout || step.Routing == app.AllPeers && step.Operation == app.Call
			sendFanout = sendFanout || step.Routing == app.AllPeers && step.Operation == app.Send
			timeoutCase = timeoutCase || step.Timeout > 0 && len(step.Cases) > 0
		})
	}
	return len(operations) == int(app.Loop) && callFanout && sendFanout && timeoutCase
}

func shareHost(first, second int) bool { return first/ComponentsPerHost == second/ComponentsPerHost }

// findLink returns the link between two classes, and adds one with at most maxCount peers if necessary.
// A local link with several peers has one hidden peer and remote ones.
func (g *generator) findLink(from, to, maxCount int) link {
	added := link{from: g.classes[from], to: g.classes[to], count: 1 + g.random.IntN(maxCount), local: shareHost(from, to)}
	if index := slices.IndexFunc(g.links, func(l link) bool { return l.from == added.from && l.to == added.to }); index >= 0 {
		return g.links[index]
	}
	if added.local && g.sampleEvent(0.7) {
		added.count = 1
	}
	g.links = append(g.links, added)
	return added
}
