package score

import (
	"slices"
	"time"

	"kilntrace/internal/sim/truth"
)

// switchRadius is half of the second around a move that counts as its switch.
const switchRadius = int64(500 * time.Millisecond)

// listHosts returns the hosts on which a component may be said to run at a time: one, or two during its switch.
func (o *Oracle) listHosts(component string, sendTime int64) []string {
	hosts := []string{o.componentHosts[component]}
	for _, move := range o.moves {
		switch {
		case move.Component != component || sendTime < move.Time-switchRadius:
		case sendTime < move.Time+switchRadius:
			hosts = append(hosts, move.Host)
		default:
			hosts = []string{move.Host}
		}
	}
	return hosts
}

func (o *Oracle) mayShareHost(first, second string, sendTime int64) bool {
	hosts := o.listHosts(first, sendTime)
	return slices.ContainsFunc(o.listHosts(second, sendTime), func(host string) bool { return slices.Contains(hosts, host) })
}

// crossesSwitch reports whether t has a message of a component during the switch of that component.
func (o *Oracle) crossesSwitch(t *trueTrace) bool {
	return slices.ContainsFunc(t.Steps, func(step truth.Step) bool {
		return len(o.listHosts(step.From, step.SendTime))+len(o.listHosts(step.To, step.SendTime)) > 2
	})
}
