package query

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

// job is a part of a large query that another collector runs: scans of its selection, or lookups.
type job struct {
	Query     string // in JSON, for Scans
	SeeksMove bool   // of Query
	Scans     []jobScan
	Probes    []stitch.Probe
}

type jobScan struct {
	Host deployment.HostIndex
	Span timeline.Range
}

// jobOutput is the result of a job.
type jobOutput struct {
	Selected []stitch.Probe
	Missing  []timeline.Missing // of the selection
	Matches  []stitch.Match     // parallel to job.Probes
}

func (*jobOutput) Size() int { return 0 } // it is never cached

// encodedOutput is a jobOutput on its way to the collector that has the query.
type encodedOutput struct {
	inputs
	output jobOutput
}

var codeJob, codeJobOutput = codec.NewReflected[job](), codec.NewReflected[jobOutput]()

// newOutputCoder returns the coder of the output of request, which has a scan or a probe.
func newOutputCoder(request *job) func(*codec.Coder, *encodedOutput) {
	var base timeline.Tile
	if len(request.Scans) > 0 {
		base = timeline.TileAt(request.Scans[0].Span.Start)
	} else {
		base = timeline.TileAt(request.Probes[0].Time)
	}
	return func(c *codec.Coder, value *encodedOutput) {
		codeInputs(c, &value.inputs, base)
		codeJobOutput(c, &value.output)
	}
}

func (s *Session) serveJob(ctx context.Context, data []byte) ([]byte, error) {
	s.SetPriority(schedule.LargeQuery)
	if !s.isExecuting.Swap(true) {
		context.AfterFunc(ctx, func() { s.engine.resources.releaseRestored(&s.restored) })
	}
	request, err := codec.Decode(data, codeJob)
	if err != nil {
		return nil, err
	}
	if err := request.validateJob(s.engine.HasHost); err != nil {
		return nil, err
	}
	return s.encodeJobOutput(ctx, &request)
}

func (j *job) validateJob(isKnown func(deployment.HostIndex) bool) error {
	for _, next := range j.Scans {
		if !isKnown(next.Host) || timeline.SlotAt(next.Span.Start) != timeline.SlotAt(next.Span.End-1) {
			return fmt.Errorf("scan %+v of a job is out of bounds", next)
		}
	}
	for _, probe := range j.Probes {
		if !isKnown(probe.Host) || probe.Radius > stitch.MaxSkew {
			return fmt.Errorf("probe %+v of a job is out of bounds", probe)
		}
	}
	if len(j.Scans)+len(j.Probes) == 0 {
		return fmt.Errorf("a job for query %q has no scan and no probe", j.Query)
	}
	return nil
}

func (s *Session) encodeJobOutput(ctx context.Context, request *job) (data []byte, err error) {
	computed, err := s.newLoader(ctx).computeResult(func(inner tileLoader) (sized, error) {
		if len(request.Scans) > 0 {
			return inner.runScanJob(request)
		}
		return inner.runLookupJob(request.Probes)
	})
	if err != nil {
		return nil, err
	} else if computed.isUnversioned {
		return nil, errHistoryChanged
	}
	err = s.runTask(ctx, func(context.Context) error {
		encoded := &encodedOutput{s.engine.tagInputs(computed.inputs, Decisions), *computed.value.(*jobOutput)}
		data = codec.Encode(encoded, newOutputCoder(request))
		return nil
	})
	return data, err
}

func (l tileLoader) runScanJob(request *job) (*jobOutput, error) {
	var decoded trace.Query
	if err := json.Unmarshal([]byte(request.Query), &decoded); err != nil {
		return nil, err
	}
	decoded.SeeksMove = request.SeeksMove
	plan, err := l.engine.PlanQuery(decoded)
	if err != nil {
		return nil, err
	}
	scans := make([]scan, len(request.Scans))
	for index, next := range request.Scans {
		scans[index] = scan{next.Host, next.Span}
	}
	selected, err := l.runScans(plan, scans, &selectionLimit{maxCount: MaxSelected})
	return &jobOutput{Selected: selected.probes, Missing: selected.missing}, err
}

// runLookupJob runs the probes of each host in one task.
func (l tileLoader) runLookupJob(probes []stitch.Probe) (*jobOutput, error) {
	var hosts []deployment.HostIndex
	for _, probe := range probes {
		hosts = append(hosts, probe.Host)
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	output := &jobOutput{Matches: make([]stitch.Match, len(probes))}
	err := l.runTasks(l.ctx, len(hosts), maxConcurrentJobTasks, func(ctx context.Context, position int) (err error) {
		reader := l.withContext(ctx).newHostReader(hosts[position])
		for index := 0; index < len(probes) && err == nil; index++ {
			if probes[index].Host == reader.host {
				output.Matches[index], err = answerSource{reader}.FindRun(ctx, probes[index])
			}
		}
		return err
	})
	return output, err
}

// maxConcurrentJobTasks limits the tasks of one job. Several jobs of a query run at once.
const maxConcurrentJobTasks = 8
