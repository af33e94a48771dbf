package design

import (
	"fmt"

	"kilntrace/internal/sim/app"
)

// The variables of a generated application, besides the key and the reason.
const (
	subjectVariable = app.FirstFreeVariable + iota // like the key, but uniform
	zoneVariable                                   // a lookup of the key
	unitVariable                                   // the id of a component
)

// The probabilities that a request describes its key and its subject.
const (
	keyFieldShare     = 0.5
	subjectFieldShare = 0.2
)

var (
	sampleSubject = app.Assignment{Variable: subjectVariable, Generator: app.Uniform, Base: 5000, Range: 300}
	lookUpZone    = app.Assignment{Variable: zoneVariable, Generator: app.Lookup, Key: app.KeyVariable, Base: 900, Range: 40}
	withOwnUnit   = withAssignment(app.Assignment{Variable: unitVariable, Generator: app.Instance})
)

// sampleField returns a field that has one of names with describedProbability, and is otherwise opaque.
func (g *generator) sampleField(variable app.Variable, describedProbability float64, names ...string) app.Field {
	field := app.Field{Size: 2, Variable: variable}
	if g.sampleEvent(describedProbability) {
		field.Name, field.Size = names[g.random.IntN(len(names))], 2<<g.random.IntN(3)
	}
	return field
}

func (g *generator) sampleKeyField(describedProbability float64) app.Field {
	return g.sampleField(app.KeyVariable, describedProbability, "item", "item", "target", "slot")
}

func (g *generator) addRequestType(kind app.Kind) *app.MessageType {
	prefix := "Request"
	udpShare := 0.15
	transport := app.TCP
	if kind == app.KindEvent {
		prefix, udpShare = "Notice", 0.5
	}
	if g.sampleEvent(udpShare) {
		transport = app.UDP
	}
	return g.addType(fmt.Sprint(prefix, len(g.types)+1), kind, transport, g.sampleKeyField(keyFieldShare),
		g.sampleField(subjectVariable, subjectFieldShare, "subject", "owner"), g.sampleField(zoneVariable, 0.15, "zone"))
}

func (g *generator) addSuccessType(request *app.MessageType, suffix string) string {
	return g.addType(request.Name+suffix, app.KindReply, request.Transport, g.sampleKeyField(0.15)).Name
}

func (g *generator) addFailureType(name string, kind app.Kind, transport app.Transport) string {
	g.addType(name, kind, transport, g.sampleKeyField(0.3), g.sampleField(unitVariable, 0.3, "unit"),
		app.Field{Name: "reason", Size: 1, Variable: app.ReasonVariable}).Failure = true
	return name
}

// newInteraction returns a call or a send to any one peer.
func (g *generator) newInteraction(target *endpoint) app.Step {
	operation := app.Send
	if target.kind == app.KindCall {
		operation = app.Call
	}
	return newStep(operation, g.classes[target.class], target.trigger, withAssignment(lookUpZone))
}
