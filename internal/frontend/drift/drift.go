// Package drift compares a model with production captures. It reports the captures that cannot be read, the
// traffic that no rule explains or that the protocol or the deployment does not describe, and the fields and
// delays that differ from the profile. It also proposes payload fields that the protocol lacks.
package drift

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/frontend/drift/payload"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
)

// ErrNoTraffic is returned by Check if its samples hold nothing to check.
var ErrNoTraffic = errors.New("the sampled times hold no fully covered message on the protocol's ports")

type hostTile struct {
	host deployment.HostIndex
	tile timeline.Tile
}

// accumulator sums the results of samples, in any order.
type accumulator struct {
	model          *model.Model
	hosts          map[deployment.HostIndex]*hostTotals
	faults         map[string]map[string]bool // the hosts of each description
	timings        map[handlerKey]*timingTotals
	flows          map[flowKey]*FlowReport
	modelledFlows  map[flowKey]bool
	delays         map[string]model.Histogram // by step name
	sendCounts     map[string]int             // by step name
	copies         map[string][]fieldCopy     // by step name
	uncertainCount int
}

// checker reads samples concurrently.
type checker struct {
	session  *query.Session
	observer *observe.Observer
	payloads *payloadReader // may be nil
	mutex    sync.Mutex     // guards totals and links
	links    []payload.Link
	totals   accumulator
}

// Check reconstructs every message of samples. source is that of engine. It calls onProgress, concurrently, after
// each sample.
func Check(ctx context.Context, engine *query.Engine, source capture.Source, samples []Sample, onProgress func()) (*Report, error) {
	checked := engine.Model()
	c := checker{session: engine.NewSession(query.SessionOptions{}), observer: observe.NewObserver(checked), totals: accumulator{
		model: checked, hosts: map[deployment.HostIndex]*hostTotals{}, faults: map[string]map[string]bool{},
		timings: map[handlerKey]*timingTotals{}, flows: map[flowKey]*FlowReport{}, modelledFlows: listModelledFlows(checked),
		delays: map[string]model.Histogram{}, sendCounts: map[string]int{}, copies: listFieldCopies(checked),
	}}
	var err error
	if c.payloads, err = newPayloadReader(checked, source); err != nil {
		return nil, err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(engine.Scheduler().CoreCount())
	for index, sample := range samples {
		group.Go(func() error {
			defer onProgress()
			return c.checkSample(groupContext, sample, isSelected(index, len(samples)))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if lister, canList := source.(query.CoverageLister); canList {
		if err := c.totals.addHoles(ctx, lister, samples); err != nil {
			return nil, err
		}
	}
	report := c.totals.buildReport()
	if report.CheckedCount+report.FindingCount == 0 {
		return nil, ErrNoTraffic
	}
	if c.payloads != nil {
		report.Proposals = append(report.Proposals, c.payloads.probe.ProposeFields(c.links)...)
	}
	return report, nil
}

// isSelected reports whether index is among maxProbedSamples of count, evenly spread.
func isSelected(index, count int) bool { return index*maxProbedSamples%count < maxProbedSamples }

// findTraffic returns the tile that sample stands for, and its tap.
func (c *checker) findTraffic(ctx context.Context, sample Sample) (timeline.Tile, *decode.Tap, error) {
	for tile := sample.Tile; ctx.Err() == nil; tile++ {
		tap, err := c.observer.ReadTap(c.session.NewStore(ctx), sample.Host, tile)
		if err != nil || tile >= sample.LastTile || tap.PacketCount > tap.UnrelatedPacketCount || len(tap.Causes) > 0 {
			return tile, tap, err
		}
	}
	return 0, nil, ctx.Err()
}

func (c *checker) checkSample(ctx context.Context, sample Sample, isProbed bool) error {
	tile, tap, err := c.findTraffic(ctx, sample)
	if err != nil {
		return err
	}
	observation, err := c.session.ReadObservation(ctx, sample.Host, tile)
	if err != nil {
		return err
	}
	matches, err := c.findRuns(ctx, sample.Host, observation)
	if err != nil {
		return err
	}
	var runs []*infer.Run
	var missing []timeline.Missing
	for _, match := range matches {
		missing = append(missing, match.Missing...)
		if len(match.Missing) == 0 { // near absent coverage, a message can lack its cause under a correct model
			runs = append(runs, match.Run)
		}
	}
	sampled := hostTile{sample.Host, tile}
	var links []payload.Link
	if isProbed && c.payloads != nil {
		if links, err = c.payloads.listLinks(ctx, sampled, runs); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.links = append(c.links, links...)
	c.totals.addTile(sample.Host, tap.Counters, observation)
	c.totals.addMissing(missing)
	for _, match := range matches {
		c.totals.addMismatches(sample.Host, &match)
	}
	for _, run := range runs {
		c.totals.addRun(sampled, run)
	}
	return nil
}

// isChecked reports whether a check counts event. A reply is checked where it is sent, and a failed connection
// is no message of the model.
func isChecked(event *wire.Event) bool {
	return event != nil && event.Origin == wire.Captured && event.ConnectionError == 0 && (event.Outbound || event.Kind != wire.KindReply)
}

// findRuns returns each run that holds a checked event of observation, once.
func (c *checker) findRuns(
	ctx context.Context, host deployment.HostIndex, observation *wire.Observation,
) (matches []stitch.Match, err error) {
	err = c.session.RunLookups(ctx, host, func(source stitch.Source) error {
		isFound := map[wire.Ref]bool{}
		for index := range observation.Events {
			event := &observation.Events[index]
			if !isChecked(event) || isFound[event.Ref()] {
				continue
			}
			match, err := source.FindRun(ctx, stitch.NewProbe(host, event))
			if err != nil {
				return err
			}
			if match.Run == nil {
				continue
			}
			matches = append(matches, match)
			for _, step := range match.Run.Steps {
				if step.Event != nil {
					isFound[step.Event.Ref()] = true
				}
			}
		}
		return nil
	})
	return matches, err
}

// addRun counts the checked steps of run that lie in one tile.
func (a *accumulator) addRun(sampled hostTile, run *infer.Run) {
	for index := range run.Steps {
		if step := &run.Steps[index]; isChecked(step.Event) && timeline.TileAt(step.Event.Time) == sampled.tile {
			a.addStep(sampled.host, run, step)
		}
	}
}
