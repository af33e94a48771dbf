package observe

import (
	"kilntrace/internal/deployment"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// HasPromptReplies reports whether the host's own tap holds, within pairingHorizon, the reply to each of
// calls, which are events of one ReadTap result in time order. It reads no peer, so it is far cheaper than
// FindReply; a false result proves nothing.
func (o *Observer) HasPromptReplies(store Store, host deployment.HostIndex, calls []*wire.Event) (bool, error) {
	if len(calls) == 0 {
		return true, nil
	}
	open, first := map[callKey]bool{}, timeline.TileAt(calls[0].Time)
	for distance := range timeline.CountTiles(pairingHorizon) + 1 {
		tap, err := o.ReadTap(store, host, first+timeline.Tile(distance))
		if err != nil || len(tap.Missing) > 0 {
			return false, err
		}
		for i := range tap.Events {
			event := &tap.Events[i]
			switch key := getCallKey(event); {
			case event.Kind == wire.KindCall && open[key]: // the id is in use again, so the next reply is ambiguous
				return false, nil
			case len(calls) > 0 && event.Time == calls[0].Time && event.ID == calls[0].ID:
				open[key], calls = true, calls[1:]
			case event.Kind == wire.KindReply:
				if delete(open, key); len(open)+len(calls) == 0 {
					return true, nil
				}
			}
		}
	}
	return false, nil
}
