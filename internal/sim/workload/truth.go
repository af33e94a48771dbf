package workload

import (
	"maps"
	"slices"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

// BuildTruth returns the truth of the queries, the traces that they reference or that those link to, and every flow.
func BuildTruth(plan *scenario.Plan, result *simulate.Result, failureQueries, windowQueries []*Query) *truth.File {
	system := plan.Production
	file := &truth.File{Header: truth.Header{
		Workload: plan.Application + "-" + plan.Scenario, Seed: plan.Seed, ComponentHosts: map[string]string{},
		OpaqueFields: system.ListOpaqueFields(), Faults: listFaults(system, result),
	}}
	for index, component := range system.Components {
		host := system.GetComponentHost(index).Name
		if component.StandbyOf == nil {
			file.Header.ComponentHosts[component.Name] = host
		} else {
			moveTime := result.Origin + int64(system.GetFailover(index).Delay+app.FailoverGap/2)
			file.Header.Moves = append(file.Header.Moves, truth.Move{Component: component.Name, Host: host, Time: moveTime})
		}
	}
	referenced := map[int]*simulate.Trace{}
	referenceSteps := func(steps []*simulate.Step) (references []truth.StepRef) {
		for _, step := range steps {
			referenced[step.Trace.ID] = step.Trace
			references = append(references, truth.StepRef{Trace: step.Trace.ID, Step: step.Index})
		}
		return references
	}
	addQueries := func(name string, queries []*Query) {
		for index, q := range queries {
			file.Queries = append(file.Queries, truth.Query{
				File: name, Index: index, Selected: referenceSteps(q.selected), Optional: referenceSteps(q.optional), Target: q.target,
			})
		}
	}
	addQueries(QueriesFile, failureQueries)
	addQueries(WindowQueriesFile, windowQueries)
	for _, trace := range slices.Collect(maps.Values(referenced)) {
		for _, step := range trace.Steps {
			referenceSteps(step.ListLinkedSteps())
		}
	}
	for _, id := range slices.Sorted(maps.Keys(referenced)) {
		trace := truth.Trace{ID: id}
		for _, step := range referenced[id].Steps {
			trace.Steps = append(trace.Steps, convertStep(system, step))
		}
		file.Traces = append(file.Traces, trace)
	}
	for _, flow := range result.Flows {
		if len(flow.ObservedSequences)+len(flow.SYNSequences) > 0 {
			file.Flows = append(file.Flows, truth.Flow{
				Transport: string(flow.Transport), Source: flow.Source.String(), Destination: flow.Destination.String(),
				Sequences: flow.ObservedSequences, SYNSequences: flow.SYNSequences, Stride: flow.Stride,
			})
		}
	}
	return file
}

func listFaults(system *app.System, result *simulate.Result) (faults []truth.Fault) {
	for _, fault := range system.Faults {
		interval := fault.GetInterval(result.Origin)
		listed := truth.Fault{Kind: fault.Kind, Start: interval.Start}
		if fault.End != app.Forever {
			listed.End = &interval.End
		}
		for _, host := range fault.Hosts {
			listed.Hosts = append(listed.Hosts, system.Hosts[host].Name)
		}
		for index, component := range system.Components {
			if slices.Contains(fault.Components, index) || len(fault.Components) == 0 && slices.Contains(fault.Hosts, component.Host) {
				listed.Components = append(listed.Components, component.Name)
			}
		}
		faults = append(faults, listed)
	}
	for index := range faults {
		isCaused := func(step *simulate.Step) bool {
			return step.Type.Failure && slices.Contains(step.FindCause().Faults, index)
		}
		for _, trace := range result.Traces {
			if slices.ContainsFunc(trace.Steps, isCaused) {
				faults[index].FailedRequests++
			}
		}
	}
	return faults
}

func convertStep(system *app.System, step *simulate.Step) truth.Step {
	converted := truth.Step{
		Label: truth.Inferred, Kind: string(step.Type.Kind), Type: step.Type.Name,
		From: system.Components[step.From].Name, To: system.Components[step.To].Name,
		Fields: step.DescribeFields(), SendTime: step.SendTime, TimedOut: step.TimedOut, Unmodeled: step.Unmodeled,
		Aborted: step.Aborted, Recovered: step.Recovered, NotSent: step.NotSent, Faults: step.Faults,
	}
	if parent := step.FindParent(); parent != nil {
		converted.Parent = &parent.Index
	}
	if step.ReceiveTime != 0 {
		converted.ReceiveTime = &step.ReceiveTime
	}
	if step.Type.Failure {
		converted.Cause = &step.FindCause().Index
	}
	if linkedSteps := step.ListLinkedSteps(); len(linkedSteps) > 0 {
		converted.Link = &truth.Link{Kind: step.Link.Kind}
		for _, linked := range linkedSteps {
			converted.Link.Steps = append(converted.Link.Steps, truth.StepRef{Trace: linked.Trace.ID, Step: linked.Index})
		}
	}
	if step.Flow != nil {
		addEvidence(&converted, system, step)
	}
	return converted
}

func addEvidence(converted *truth.Step, system *app.System, step *simulate.Step) {
	flow := step.Flow
	converted.Label = truth.Lost
	converted.Wire = &truth.Wire{
		Transport: string(flow.Transport), Source: flow.Source.String(), Destination: flow.Destination.String(),
		Sequence: uint64(step.Sequence),
	}
	for side, direction := range []string{simulate.Sender: truth.DirectionSend, simulate.Receiver: truth.DirectionReceive} {
		host, sighting := system.Hosts[flow.Hosts[side]], step.Sightings[side]
		if sighting.IsWhole() {
			converted.Label = truth.Observed
			converted.Evidence = append(converted.Evidence, truth.Evidence{
				Host:        host.Name,
				Direction:   direction,
				CaptureTime: sighting.First,
			})
		} else if sighting.IsEmpty() && host.Captured {
			converted.MissedBy = append(converted.MissedBy, host.Name)
		}
	}
}
