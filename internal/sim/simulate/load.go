package simulate

import (
	"cmp"
	"slices"

	"kilntrace/internal/sim/app"
)

// busyQuantile defines a busy component: 95% of the components have fewer concurrent requests.
const busyQuantile = 0.95

// Load accumulates weighted steps. With weights in 1/s, its values are rates and mean concurrencies.
type Load struct {
	// Messages is by host. A message between two captured hosts counts half at each.
	Messages []float64
	// Requests is by component: the seconds from the receipt of each call to its reply.
	Requests []float64
	system   *app.System
}

// NewLoad returns an empty load. The captured hosts of system must precede the others.
func NewLoad(system *app.System) Load {
	return Load{make([]float64, system.CountCapturedHosts()), make([]float64, len(system.Components)), system}
}

// AddStep adds one step.
func (l Load) AddStep(step *Step, weight float64) {
	if step.Type.Kind == app.KindTimer {
		return
	}
	sender, receiver := l.system.Components[step.From].Host, l.system.Components[step.To].Host
	if max(sender, receiver) >= len(l.Messages) {
		l.Messages[min(sender, receiver)] += weight
	} else {
		l.Messages[sender] += weight / 2
		l.Messages[receiver] += weight / 2
	}
	if step.Type.Kind == app.KindReply {
		l.Requests[step.From] += weight * float64(step.SendTime-step.FindParent().ReceiveTime) / 1e9
	}
}

// FindBusyConcurrency returns the concurrent requests of a busy component of the captured hosts.
func (l Load) FindBusyConcurrency() float64 {
	var requests []float64
	for component, value := range l.Requests {
		if l.system.GetComponentHost(component).Captured {
			requests = append(requests, value)
		}
	}
	return FindQuantile(requests, busyQuantile)
}

// FindMostConcurrentHost returns the host whose least busy component has the most concurrent requests,
// and that number.
func (l Load) FindMostConcurrentHost() (host int, concurrency float64) {
	byHost := make([][]float64, len(l.system.Hosts))
	for index, component := range l.system.Components {
		byHost[component.Host] = append(byHost[component.Host], l.Requests[index])
	}
	for index, requests := range byHost {
		if lowest := FindQuantile(requests, 0); lowest > concurrency {
			host, concurrency = index, lowest
		}
	}
	return host, concurrency
}

// FindQuantile sorts values and returns a quantile from 0 to 1, or zero if there are none.
func FindQuantile[T cmp.Ordered](values []T, quantile float64) (value T) {
	if len(values) == 0 {
		return value
	}
	slices.Sort(values)
	return values[int(quantile*float64(len(values)-1)+0.5)]
}
