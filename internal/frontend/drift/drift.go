// Package drift compares a model with production captures. It reports the traffic that no rule explains,
// the traffic that the protocol or the deployment does not describe, and the delays that have shifted.
package drift

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxSkippedTime bounds the search of a Sample for traffic, in nanoseconds.
const maxSkippedTime = int64(10 * time.Second)

// ErrNoTraffic is returned by Check if its samples hold nothing to check.
var ErrNoTraffic = errors.New("the sampled times hold no fully covered message on the protocol's ports")

// Sample is the first tile of Host from Tile to LastTile with traffic on the protocol's ports, or else LastTile.
type Sample struct {
	Host           deployment.HostIndex
	Tile, LastTile timeline.Tile
}

// SelectSamples returns tiles that last about duration nanoseconds in all, spread evenly over span.
func SelectSamples(host deployment.HostIndex, span timeline.Range, duration int64) (samples []Sample) {
	if span.IsEmpty() {
		return nil
	}
	first := timeline.TileAt(span.Start)
	available := int64(timeline.TileAt(span.End-1)-first) + 1
	count := min(available, max(duration/timeline.TileLength, 1))
	for index := range count {
		start, next := (2*index+1)*available/(2*count), (2*index+3)*available/(2*count)
		last := min(next-1, available-1, start+maxSkippedTime/timeline.TileLength)
		samples = append(samples, Sample{host, first + timeline.Tile(start), first + timeline.Tile(last)})
	}
	return samples
}

// flow identifies the messages of one type between two classes.
type flow struct{ from, messageType, to string }

// accumulator sums the results of samples, in any order.
type accumulator struct {
	model  *model.Model
	mutex  sync.Mutex
	hosts  map[deployment.HostIndex]*HostReport
	flows  map[flow]*FlowReport
	delays map[string]model.Histogram // by step name
}

// Check reconstructs every message of samples. It calls onProgress, concurrently, after each sample.
func Check(ctx context.Context, engine *query.Engine, samples []Sample, onProgress func()) (*Report, error) {
	a := accumulator{model: engine.Model(), hosts: map[deployment.HostIndex]*HostReport{}, flows: map[flow]*FlowReport{}, delays: map[string]model.Histogram{}}
	observer, session := observe.NewObserver(a.model), engine.NewSession(query.SessionOptions{})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, sample := range samples {
		group.Go(func() error {
			defer onProgress()
			for tile := sample.Tile; ctx.Err() == nil; tile++ {
				tap, err := observer.ReadTap(session.NewStore(ctx), sample.Host, tile)
				if err != nil {
					return err
				}
				if tile >= sample.LastTile || tap.PacketCount > tap.UnrelatedPacketCount {
					return a.addTap(ctx, session, sample.Host, tap)
				}
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report := a.buildReport()
	if report.CheckedCount+report.FindingCount == 0 {
		return nil, ErrNoTraffic
	}
	return report, nil
}

func (a *accumulator) addTap(ctx context.Context, session *query.Session, host deployment.HostIndex, tap *decode.Tap) error {
	a.addCounters(host, tap.Counters)
	for index := range tap.Events {
		// A reply is judged where it is sent.
		if event := &tap.Events[index]; event.Origin == wire.Captured && (event.Outbound || event.Kind != wire.KindReply) {
			match, err := session.FindRun(ctx, stitch.NewProbe(host, event))
			if err != nil {
				return err
			}
			// Near absent coverage, a message can lack its cause under a correct model.
			if match.Run != nil && len(match.Missing) == 0 {
				a.addStep(host, match.Run, &match.Run.Steps[match.Step])
			}
		}
	}
	return nil
}

func (a *accumulator) addCounters(host deployment.HostIndex, counters decode.Counters) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hosts[host] == nil {
		a.hosts[host] = &HostReport{Host: a.model.Deployment.Hosts[host].Name}
	}
	total := a.hosts[host]
	total.PacketCount += counters.PacketCount
	total.UnknownComponentCount += counters.UnknownComponentCount
	total.UnknownPeerCount += counters.UnknownPeerCount
	total.UnknownTypeCount += counters.UnknownTypeCount
	total.UndecodedByteCount += counters.UndecodedByteCount
}

// unknownName stands for a type or class that the model lacks.
const unknownName = "(unknown)"

func (a *accumulator) getClass(component deployment.ComponentIndex) string {
	if component == deployment.UnknownComponent {
		return unknownName
	}
	return a.model.Deployment.Components[component].Class
}

func (a *accumulator) addStep(host deployment.HostIndex, run *infer.Run, step *infer.Step) {
	key := flow{a.getClass(step.From), unknownName, a.getClass(step.To)}
	if step.Type != wire.UnknownType {
		key.messageType = a.model.Types[step.Type].Name
	}
	delay, isMeasured := measureDelay(run, step)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.flows[key] == nil {
		a.flows[key] = &FlowReport{From: key.from, Type: key.messageType, To: key.to, checkedTiles: map[timeline.Tile]bool{}, unexplainedTiles: map[timeline.Tile]bool{}}
	}
	total, tile := a.flows[key], timeline.TileAt(step.Event.Time)
	total.checkedTiles[tile] = true
	total.CheckedCount++
	if step.Rule == infer.UnmodeledRule {
		total.unexplainedTiles[tile] = true
		total.UnexplainedCount++
		total.Example = max(total.Example, stitch.NewLocator(host, &step.Event.Message).String())
	} else if isMeasured {
		histogram := a.delays[step.Rule]
		histogram.Add(delay)
		a.delays[step.Rule] = histogram
	}
}

// measureDelay returns the model.Step.Delay of a sent message, if the tap saw its start: the step follows
// only captured receipts, and neither a hidden message, a timeout nor another send.
func measureDelay(run *infer.Run, step *infer.Step) (delay int64, isMeasured bool) {
	if !step.Event.Outbound || len(step.After) == 0 {
		return 0, false
	}
	var start int64
	for _, index := range step.After {
		event := run.Steps[index].Event
		if event == nil || event.Origin != wire.Captured {
			return 0, false
		}
		start = max(start, event.EffectiveTime)
	}
	for index := range run.Steps {
		sibling := &run.Steps[index]
		if sibling == step || sibling.Parent != step.Parent || sibling.SendTime > step.SendTime {
			continue
		}
		// An open call of another step is in a parallel branch, and does not delay this one.
		if sibling.TimedOut || sibling.SendTime >= start && (sibling.Kind != wire.KindCall || sibling.Rule == step.Rule) {
			return 0, false
		}
	}
	return step.SendTime - start, true
}
