package stitch

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// selectedKey identifies the event of a selected message.
type selectedKey struct {
	host deployment.HostIndex
	wire.Ref
}

// selectedEvents tracks the selected messages whose runs have yet to be found. A dense selection holds many events of
// each run, and every event of a run yields an equal run.
type selectedEvents struct {
	span    timeline.Range
	isFound map[selectedKey]bool
}

// addProbe registers probe if it finds exactly one captured or recovered event.
func (e *selectedEvents) addProbe(probe *Probe) {
	if probe.Radius > 0 || probe.Lost {
		return
	}
	if e.isFound == nil {
		e.isFound = map[selectedKey]bool{}
	}
	e.isFound[selectedKey{probe.Host, wire.Ref{ID: probe.ID, Time: probe.Time}}] = false
	e.span = e.span.Hull(timeline.Range{Start: probe.Time, End: probe.Time + 1})
}

// hasFound reports whether appendFound has returned the event of probe.
func (e *selectedEvents) hasFound(probe *Probe) bool {
	return e.isFound[selectedKey{probe.Host, wire.Ref{ID: probe.ID, Time: probe.Time}}]
}

// appendFound appends the ends of a new vertex that are selected messages.
func (e *selectedEvents) appendFound(selected []*end, v *vertex) []*end {
	for index := range v.ends {
		current := &v.ends[index]
		if current.Event == nil || !e.span.Contains(current.Event.Time) || current.isLost() {
			continue
		}
		key := selectedKey{v.host, current.Event.Ref()}
		if isFound, isSelected := e.isFound[key]; isSelected && !isFound {
			e.isFound[key] = true
			selected = append(selected, current)
		}
	}
	return selected
}
