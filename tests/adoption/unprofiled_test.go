package adoption

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
)

const (
	statusUnavailable = 503
	statusTimeout     = 504

	// The fault lasts from faultStart to the end of the traffic.
	faultStart = startTime + 2*time.Second
	hangLength = 1500 * time.Millisecond
)

// unusedReplies has more failures than the learner guesses from.
const unusedReplies = `      - {name: Forbidden, kind: reply, status: ["403"], failure: true}
      - {name: NotFound, kind: reply, status: ["404"], failure: true}
      - {name: Unavailable, kind: reply, status: ["503"], failure: true}
      - {name: Timeout, kind: reply, status: ["504"], failure: true}
`

// faultKind is a failure that the profile lacks.
type faultKind string

const (
	hungService   faultKind = "hang"   // its caller times out
	killedService faultKind = "kill"   // the call of its caller, which is on the same host, is refused
	newStatus     faultKind = "status" // it replies with a status that it never sent before
)

// service is a node of a generated call tree. It passes on the failure of any of its calls.
type service struct {
	name, call, host string
	caller           *service
	callees          []*service
	workTime         time.Duration
	timeout          time.Duration // of its calls
	failurePeriod    int           // it fails by itself once in so many calls; 0 is never
}

// faultyApplication is a call tree with one faulty service.
type faultyApplication struct {
	services []*service
	faulty   *service
	kind     faultKind
	hasProxy bool
	// status is what the caller of faulty replies, or with newStatus faulty itself.
	status int
}

func generateApplication(random *rand.Rand, kind faultKind) *faultyApplication {
	app := &faultyApplication{kind: kind, hasProxy: random.IntN(2) == 0}
	for index, call := range []string{"SetRoute", "Reserve", "Check", "Audit"}[:3+random.IntN(2)] {
		next := &service{
			name: fmt.Sprint("service-", index), call: call, host: "a", timeout: time.Duration(400+random.IntN(200)) * time.Millisecond,
			workTime: time.Duration(200+random.IntN(2000)) * time.Microsecond, failurePeriod: []int{0, 0, 25}[random.IntN(3)],
		}
		if index > 0 {
			next.caller = app.services[random.IntN(index)]
			next.caller.callees, next.timeout = append(next.caller.callees, next), next.caller.timeout/2
			next.host = []string{next.caller.host, next.caller.host, "b", "c"}[random.IntN(4)]
		}
		app.services = append(app.services, next)
	}
	app.faulty = app.services[1+random.IntN(len(app.services)-1)]
	if kind == killedService {
		app.faulty.host = app.faulty.caller.host
	}
	app.status = []int{statusServerError, statusUnavailable, statusTimeout}[random.IntN(3)]
	if kind == newStatus && app.status == statusServerError {
		app.status = statusUnavailable
	}
	return app
}

func (app *faultyApplication) newHandler(own *service, isProduction bool) handler {
	return func(a *activation) int {
		if isProduction && own == app.faulty && a.now >= faultStart {
			if app.kind == hungService {
				a.now += hangLength
			} else if app.kind == newStatus {
				a.spendTime(own.workTime)
			}
			return app.status
		}
		if a.spendTime(own.workTime); own.failurePeriod > 0 && a.random.IntN(own.failurePeriod) == 0 {
			return statusServerError
		}
		for _, callee := range own.callees {
			status := a.sendCall(callee.name, callee.call)
			if a.now = min(a.now, a.calls[len(a.calls)-1].sendTime+own.timeout); status != statusOK {
				return status
			}
		}
		return statusOK
	}
}

func (app *faultyApplication) newScenario() scenario {
	s := scenario{
		entries: app.services[0].name, addedMessages: unusedReplies, untraced: []string{"Proxy"}, meanInterval: 20 * time.Millisecond,
		profiled: map[string]handler{"Proxy": forwardCall}, production: map[string]handler{},
	}
	if app.hasProxy {
		s.components, s.entries = "proxy Proxy a 8089 "+s.entries+"\n", "proxy"
	}
	for index, next := range app.services {
		class := strings.ToUpper(next.name)
		s.components += fmt.Sprintf("%s %s %s %d", next.name, class, next.host, 8080+index)
		for _, callee := range next.callees {
			s.components += " " + callee.name
		}
		s.components += "\n"
		s.profiled[class], s.production[class] = app.newHandler(next, false), app.newHandler(next, true)
	}
	return s
}

// findBlamedComponent returns the sender of the stated cause if that is a reply, its receiver if it is a call, or "".
func (r result) findBlamedComponent() string {
	index := slices.IndexFunc(r.trace.Steps, func(step trace.Step) bool { return r.trace.Cause != nil && step.ID == r.trace.Cause.Step })
	switch {
	case index < 0:
		return ""
	case r.trace.Steps[index].Kind == trace.KindReply:
		return r.trace.Steps[index].From
	}
	return r.trace.Steps[index].To
}

// isIdentifiable reports whether the packets single out the faulty service: it is called on the wire and calls nothing on its host.
func (app *faultyApplication) isIdentifiable() bool {
	return app.faulty.host != app.faulty.caller.host &&
		!slices.ContainsFunc(app.faulty.callees, func(callee *service) bool { return callee.host == app.faulty.host })
}

// Each application is profiled without its fault, and passes that on through hidden replies and a proxy.
func TestFailureThatTheProfileLacksHasNoConfidentWrongCause(t *testing.T) {
	t.Parallel()
	const seedCount = 20
	for _, kind := range []faultKind{hungService, killedService, newStatus} {
		for seed := range uint64(seedCount) {
			t.Run(fmt.Sprint(kind, "/", seed), func(t *testing.T) {
				t.Parallel()
				app := generateApplication(rand.New(rand.NewPCG(seed, 0)), kind)
				s := app.newScenario()
				t.Logf("%s gives the status %d in\n%s", app.faulty.name, app.status, s.components)
				results := s.explainRequests(t).listResults(t, func(a *activation) bool {
					origin := a.findOrigin()
					return origin != nil && origin.component.Name == app.faulty.name && origin.sendTime >= faultStart
				})
				isRight := func(r result) bool { return r.findBlamedComponent() == app.faulty.name }
				requirePercent(t, results, "confident wrong causes", func(r result) bool { return r.hasConfidentCause() && !isRight(r) }, 0, 0)
				minPercent := 0
				if app.isIdentifiable() {
					minPercent = 95
				}
				requirePercent(t, results, "right causes", isRight, minPercent, 100)
			})
		}
	}
}
