package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Relevance says whether a search selects a message.
type Relevance uint8

// The relevances.
const (
	Irrelevant           Relevance = iota
	RelevantIfUnanswered           // for a call
	Relevant
)

// ScreenTap reports whether host can have captured a relevant message in span, which lies in one tile. missing lists
// the absent coverage on which a false result depends.
func (o *Observer) ScreenTap(store Store, host deployment.HostIndex, span timeline.Range,
	getRelevance func(*wire.Event) Relevance) (possible bool, missing []timeline.Missing, err error) {
	observation, err := o.ReadObservation(store, host, timeline.TileAt(span.Start))
	if err != nil {
		return false, nil, err
	}
	for i := range observation.Events {
		if event := &observation.Events[i]; span.Contains(event.Time) && getRelevance(event) != Irrelevant {
			return true, nil, nil
		}
	}
	return false, observation.TapMissing, nil
}
