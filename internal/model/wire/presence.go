package wire

import "kilntrace/internal/model/deployment"

// IsSentBy reports whether e proves that component ran on the host of its tap.
func (e *Event) IsSentBy(component deployment.ComponentIndex) bool {
	return e.Outbound && e.From == component && e.Origin != Lost && e.ConnectionError == NoConnectionError
}

// HasSender reports whether IsSentBy holds for an event of o.
func (o *Observation) HasSender(component deployment.ComponentIndex) bool {
	for index := range o.Events {
		if o.Events[index].IsSentBy(component) {
			return true
		}
	}
	return false
}
