// Package design builds simulated applications, and deploys them on any number of hosts.
package design

import (
	"slices"
	"time"

	"kilntrace/internal/sim/app"
)

// ComponentsPerHost is the number of components on each production host.
const ComponentsPerHost = 4

// MinHostCount is the number of hosts that hold at least one instance of every class.
const MinHostCount = 6

// HotKey is the most frequent value of app.KeyVariable, which has keyCount Zipf-distributed values.
const (
	HotKey   = 200
	keyCount = 200
)

// MinSlowTimeout separates timeouts: those that cover a device's service time are at least this long.
const MinSlowTimeout = 100 * time.Millisecond

// Parameters varies an application.
type Parameters struct {
	Seed         uint64
	ServiceScale float64 // multiplies the service times of devices, and the timeouts that cover them
	EventHeavy   bool    // most traffic consists of events
	HeldLocks    bool    // a request holds a lock until another releases it
}

// Application is an application before deployment.
type Application struct {
	name     string
	types    []*app.MessageType
	handlers []*app.Handler
	// templates lists the classes that share a host. Host i follows template i modulo their number.
	templates [][ComponentsPerHost]string
	links     []link
	clients   []client
	// provocation addresses the first instance of the first client.
	provocation *app.Provocation
}

// link gives each instance of class from up to count peers of class to.
type link struct {
	from, to string
	count    int
	local    bool // the first peer shares the instance's host
}

// client is a class on uncaptured hosts, with one instance for each instance of its target class.
type client struct {
	class, trigger, target string
	share                  float64 // of the messages that clients cause
}

func (p Parameters) scaleService(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * p.ServiceScale * float64(time.Millisecond))
}

func (p Parameters) scaleTimeout(milliseconds float64) time.Duration {
	return MinSlowTimeout + p.scaleService(milliseconds).Round(time.Millisecond)
}

func (b *Application) addType(name string, kind app.Kind, transport app.Transport, fields ...app.Field) *app.MessageType {
	messageType := &app.MessageType{Name: name, Kind: kind, Transport: transport, Fields: slices.Clone(fields)}
	b.types = append(b.types, messageType)
	return messageType
}

func (b *Application) addHandler(class, trigger string, steps ...app.Step) *app.Handler {
	handler := &app.Handler{Class: class, Trigger: trigger, Steps: steps}
	b.handlers = append(b.handlers, handler)
	return handler
}

// addClient adds a client class whose only handler assigns variables and runs step.
func (b *Application) addClient(class string, share float64, step app.Step, assignments ...app.Assignment) client {
	added := client{class: class, trigger: app.RequestPrefix + step.Message, target: step.To, share: share}
	b.addHandler(class, added.trigger, step).Assign = assignments
	b.clients = append(b.clients, added)
	return added
}

var sampleKey = app.Assignment{Variable: app.KeyVariable, Generator: app.Zipf, Base: HotKey, Range: keyCount}

// hideField returns field without its name, so that it travels in opaque bytes.
func hideField(field app.Field) app.Field { return renameField(field, "") }

func renameField(field app.Field, name string) app.Field {
	field.Name = name
	return field
}
