package query

import (
	"context"
	"slices"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// SelectRequest asks for the messages that match Plan and that the tap of Host captured in Range.
type SelectRequest struct {
	Plan  *Plan
	Host  deployment.HostIndex
	Range timeline.Range // within one placement slot
}

// Selection is the result of a SelectRequest.
type Selection struct {
	Probes  []stitch.Probe
	Missing []timeline.Missing
}

// SelectMessages implements Executor.
func (s *Session) SelectMessages(ctx context.Context, request SelectRequest) (_ Selection, err error) {
	defer panics.Recover(&err)
	reader := &hostReader{store: s.bindContext(ctx), host: request.Host}
	var probes []stitch.Probe
	for tile := timeline.TileAt(request.Range.Start); tile.Range().Start < request.Range.End; tile++ {
		selected, err := reader.selectInTile(request, tile)
		if err != nil {
			return Selection{}, err
		}
		probes = append(probes, selected...)
	}
	return Selection{probes, timeline.NormalizeMissing(reader.missing)}, nil
}

func (r *hostReader) selectInTile(request SelectRequest, tile timeline.Tile) (probes []stitch.Probe, err error) {
	if probes, found := r.lookUpSelection(request, tile); found {
		return probes, nil
	}
	release, err := acquireToken(r.ctx, r.Snapshot.slots)
	if err != nil {
		return nil, err
	}
	defer release()
	if possible, err := r.screenTile(request, tile); err != nil || !possible {
		return nil, err
	}
	if _, isSolved := r.findResult(r.getSolutionKey(tile)); !isSolved {
		if err := r.prefetchObservations(tile, tile); err != nil {
			return nil, err
		}
	}
	if probes, err = selectEvents(r, request, tile); err != nil {
		return nil, err
	}
	// The inputs of the solution are cached now. A longer window may yet be refused for its size.
	if window := request.Plan.window; slices.ContainsFunc(probes, r.needsSolution) && window.End-window.Start <= timeline.TileLength {
		_, err = r.loadSolution(tile)
	}
	return probes, err
}

// screenTile reports whether tile can hold a selected message, by the host's own tap. Most hosts hold none,
// and their observations, which read the taps of all their peers, are then never computed.
func (r *hostReader) screenTile(request SelectRequest, tile timeline.Tile) (possible bool, err error) {
	filter := request.Plan.filter
	if filter.acceptsAll() {
		return true, nil
	}
	span := request.Range.Intersect(tile.Range())
	possible, missing, err := r.engine.observer.ScreenTap(r.store, r.host, span, func(event *wire.Event) observe.Relevance {
		switch {
		case !filter.canMatchContent(&event.Message):
		case event.Failure || !filter.failures:
			return observe.Relevant
		case event.Kind == wire.KindCall:
			return observe.RelevantIfUnanswered
		}
		return observe.Irrelevant
	})
	r.addMissing(missing, false)
	return possible, err
}

func selectEvents(reader eventReader, request SelectRequest, tile timeline.Tile) (probes []stitch.Probe, err error) {
	events, err := reader.readEvents(tile, request.Range, request.Plan.filter.getCondition(), false)
	if err != nil {
		return nil, err
	}
	for index := range events {
		if selected, err := isSelected(reader, request, &events[index]); err != nil {
			return nil, err
		} else if selected {
			probes = append(probes, stitch.NewProbe(request.Host, &events[index]))
		}
	}
	return probes, nil
}

func isSelected(reader eventReader, request SelectRequest, event *wire.Event) (bool, error) {
	plan, filter := request.Plan, request.Plan.filter
	switch {
	case plan.locator != nil:
		return event.Origin != wire.Lost && stitch.NewLocator(request.Host, &event.Message) == *plan.locator, nil
	case event.Origin != wire.Captured || !filter.canMatchContent(&event.Message):
		return false, nil
	case filter.failures && !event.Failure:
		if event.Kind != wire.KindCall || !filter.MatchContent(&event.Message, nil) {
			return false, nil
		}
		return reader.isUnanswered(event)
	case filter.MatchContent(&event.Message, nil):
		return true, nil
	case event.Call == nil:
		return false, nil
	}
	call, err := findEvent(reader, stitch.Probe{ID: event.Call.ID, Time: event.Call.Time, Outbound: !event.Outbound}, true)
	return call != nil && filter.MatchContent(&event.Message, &call.Message), err
}

// isUnanswered implements eventReader. If the search for the reply ends at a range that was never captured,
// there is no proof, and none can follow.
func (r *hostReader) isUnanswered(call *wire.Event) (bool, error) {
	reply, missing, err := r.getReplyFinder().FindReply(call)
	r.addMissing(missing, true)
	return reply == nil && len(missing) == 0, err
}
