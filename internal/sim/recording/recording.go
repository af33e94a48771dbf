// Package recording turns the recorded runs of a real HTTP application into a workload. The application's
// message logs give the ground truth and profile.jsonl; examples/routes writes such logs.
package recording

import (
	"path/filepath"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/workload"
)

// The directories with the message logs of the traced runs and of the captured run.
const (
	testLogDirectory       = "logs/test"
	spansOnlyLogDirectory  = "logs/spans-only"
	productionLogDirectory = "logs/production"
)

// WriteWorkload adds the profile, the queries and their truth to directory, which holds the deployment,
// the captures and the logs. It returns the number of failure queries.
func WriteWorkload(directory string, seed uint64) (queryCount int, err error) {
	system, err := loadSystem(filepath.Join(directory, workload.DeploymentFile))
	if err != nil {
		return 0, err
	}
	return writeWorkload(directory, &scenario.Plan{Production: system, Options: scenario.Options{
		Application: "recorded", Scenario: "http", Seed: seed, QueryCount: scenario.MaxQueryCount,
	}}, 0)
}

// writeWorkload is WriteWorkload for the system of plan, whose faults count from origin.
func writeWorkload(directory string, plan *scenario.Plan, origin int64) (queryCount int, err error) {
	system := plan.Production
	testRun, err := readRun(system, filepath.Join(directory, testLogDirectory))
	if err != nil {
		return 0, err
	}
	profiled := &simulate.Result{Traces: testRun.buildTraces(), Clocks: make([]simulate.Clock, len(system.Hosts))}
	if err := workload.WriteProfile(directory, system, profiled); err != nil {
		return 0, err
	}
	production, err := readRun(system, filepath.Join(directory, productionLogDirectory))
	if err != nil {
		return 0, err
	}
	flows, span, err := production.matchCaptures(filepath.Join(directory, workload.CaptureDirectory))
	if err != nil {
		return 0, err
	}
	result := &simulate.Result{Traces: production.buildTraces(), Flows: flows, Origin: origin}
	simulate.AttributeFaults(system, result)
	middle := (span.Start + span.End) / 2
	summary, err := workload.GenerateQueries(directory, plan, result, span, []timeline.Range{{Start: middle, End: (middle + span.End) / 2}})
	return summary.QueryCount, err
}

// loadSystem returns a system with the hosts and components of a deployment file.
func loadSystem(path string) (*app.System, error) {
	described, err := deployment.Load(path)
	if err != nil {
		return nil, err
	}
	system := &app.System{}
	for _, host := range described.Hosts {
		system.Hosts = append(system.Hosts, app.Host{Name: host.Name, Address: host.Addresses[0], Captured: host.IsCaptured()})
	}
	for _, component := range described.Components {
		host, _ := described.FindHost(component.Host) // Load has checked the name
		system.Components = append(system.Components, app.Component{Name: component.Name, Class: component.Class, Host: int(host)})
	}
	return system, nil
}
