package audit

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"golang.org/x/sys/unix"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/simulate"
)

// host is what a tap without loss shows of one host, with the true runs. It serves the solver's readers.
type host struct {
	index     deployment.HostIndex
	solver    *infer.Solver
	events    []wire.Event
	byID      map[wire.ID]*wire.Event
	replies   map[wire.ID]*wire.Event
	runs      []*trueRun
	solutions map[timeline.Tile]*infer.Solution
	solveTime time.Duration // of FindRun, with the tiles that it solves
	// solvedEventCount is the number of events in the solved tiles.
	solvedEventCount int
}

// trueRun is the true form of an infer.Run.
type trueRun struct{ steps []*simulate.Step }

func makeID(step *simulate.Step) wire.ID {
	return wire.ID{Sequence: uint64(step.Trace.ID), Ordinal: uint32(step.Index)}
}

// splitByHost divides the traces of a simulation among the hosts.
func splitByHost(system *app.System, result *simulate.Result, learned *model.Model, solver *infer.Solver) []*host {
	hosts := make([]*host, len(system.Hosts))
	for index := range hosts {
		hosts[index] = &host{index: deployment.HostIndex(index), solver: solver}
	}
	for _, trace := range result.Traces {
		runs := make([][2]*trueRun, len(trace.Steps)) // by step and side
		for _, step := range trace.Steps {
			ends := [2]*host{hosts[system.Components[step.From].Host], hosts[system.Components[step.To].Host]}
			own := &runs[step.Index]
			parent := step.FindParent()
			if parent != nil {
				own[simulate.Sender] = runs[parent.Index][simulate.Receiver]
				own[simulate.Sender].steps = append(own[simulate.Sender].steps, step)
			}
			switch {
			case step.Flow == nil && parent != nil:
				own[simulate.Receiver] = own[simulate.Sender]
				continue
			case step.Type.Kind == app.KindReply:
				own[simulate.Receiver] = cmp.Or(runs[parent.Index][simulate.Sender], new(trueRun))
			default:
				own[simulate.Receiver] = new(trueRun)
				ends[simulate.Receiver].runs = append(ends[simulate.Receiver].runs, own[simulate.Receiver])
			}
			own[simulate.Receiver].steps = append(own[simulate.Receiver].steps, step)
			for side, end := range ends {
				if step.Flow != nil && (step.ReceiveTime != 0 || !step.Aborted) && (side == int(simulate.Sender) || step.ReceiveTime != 0) {
					end.events = append(end.events, makeEvent(step, simulate.Side(side), result, learned))
				}
			}
		}
	}
	return slices.DeleteFunc(hosts, func(h *host) bool { return !system.Hosts[h.index].Captured })
}

// findTapTime returns the raw time at which one end's tap saw a message, or would have seen it.
func findTapTime(step *simulate.Step, side simulate.Side, result *simulate.Result) int64 {
	if sighting := step.Sightings[side]; sighting.IsWhole() {
		return [2]int64{sighting.First, min(sighting.Last, result.Clocks[step.Flow.Hosts[side]].ReadAt(step.ReceiveTime))}[side]
	}
	return result.Clocks[step.Flow.Hosts[side]].ReadAt([2]int64{step.SendTime, step.ReceiveTime}[side])
}

func makeEvent(step *simulate.Step, side simulate.Side, result *simulate.Result, learned *model.Model) wire.Event {
	messageType, _ := learned.FindType(step.Type.Name)
	event := wire.Event{Message: wire.Message{
		ID: makeID(step), Time: findTapTime(step, side, result), Type: messageType, Kind: learned.Types[messageType].Kind,
		From: deployment.ComponentIndex(step.From), To: deployment.ComponentIndex(step.To),
		Peer: deployment.HostIndex(step.Flow.Hosts[1-side]), Outbound: side == simulate.Sender, Failure: step.Type.Failure,
	}}
	event.EffectiveTime = event.Time
	// TCP delivers a message only after a retransmission of earlier bytes.
	const maxStackDelay = int64(time.Millisecond)
	if delivery := result.Clocks[step.Flow.Hosts[side]].ReadAt(step.ReceiveTime); !event.Outbound && delivery > event.Time+maxStackDelay {
		event.EffectiveTime = delivery
	}
	values := step.DescribeFields()
	for _, field := range learned.Types[messageType].Fields {
		event.Fields = append(event.Fields, wire.NewNumberValue(values[field.Name]))
	}
	if step.Type.Kind == app.KindReply {
		event.Call = &wire.Ref{ID: makeID(step.FindParent()), Time: findTapTime(step.FindParent(), 1-side, result)}
	}
	return event
}

func (h *host) indexEvents() {
	slices.SortStableFunc(h.events, func(a, b wire.Event) int { return cmp.Compare(a.Time, b.Time) })
	h.byID = map[wire.ID]*wire.Event{}
	h.replies = map[wire.ID]*wire.Event{}
	h.solutions = map[timeline.Tile]*infer.Solution{}
	for index := range h.events {
		event := &h.events[index]
		h.byID[event.ID] = event
		if event.Call != nil {
			h.replies[event.Call.ID] = event
		}
	}
}

// ReadObservation implements infer.Observations.
func (h *host) ReadObservation(tile timeline.Tile, _ bool) (*wire.Observation, error) {
	findIndex := func(time int64) int {
		return sort.Search(len(h.events), func(index int) bool { return h.events[index].Time >= time })
	}
	return &wire.Observation{Events: h.events[findIndex(tile.Range().Start):findIndex(tile.Range().End)]}, nil
}

// ReadSolution implements infer.Solutions.
func (h *host) ReadSolution(tile timeline.Tile) (*infer.Solution, error) {
	if h.solutions[tile] == nil {
		solution, err := h.solver.SolveTile(h.index, tile, h, 1) // solving is timed per thread
		if err != nil {
			return nil, err
		}
		observation, _ := h.ReadObservation(tile, false)
		h.solutions[tile], h.solvedEventCount = solution, h.solvedEventCount+len(observation.Events)
	}
	return h.solutions[tile], nil
}

// FindReply implements infer.Solutions.
func (h *host) FindReply(call *wire.Event) (*wire.Event, error) { return h.replies[call.ID], nil }

// readThreadTime returns the CPU time of the thread to which the goroutine is locked.
func readThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // cannot fail for this clock
	return time.Duration(now.Nano())
}
