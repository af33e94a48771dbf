package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/hostlog"
	"kilntrace/internal/sim/live"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

const (
	bridgeName = "site"
	// provokeDelay lets the captures begin well before the provoked requests.
	provokeDelay = 2 * time.Second
	windowRadius = int64(100 * time.Millisecond)
)

// simulatedFeed uploads the capture files of a simulation.
type simulatedFeed struct{}

func (simulatedFeed) prepareSite(ctx context.Context, d *demonstration) error {
	_, err := workload.Write(ctx, d.plan, d.Directory)
	return err
}

func (simulatedFeed) provokeRefusal(ctx context.Context, d *demonstration) (*workload.Query, error) {
	fmt.Fprintf(d.Progress, "Uploading the captures of %d hosts, in which two trains request one route...\n", d.plan.HostCount)
	if err := d.cluster.ImportCaptures(ctx, filepath.Join(d.Directory, workload.CaptureDirectory)); err != nil {
		return nil, err
	}
	queries, err := os.Open(filepath.Join(d.Directory, workload.QueriesFile))
	if err != nil {
		return nil, err
	}
	defer queries.Close()
	first := &workload.Query{}
	return first, json.NewDecoder(queries).Decode(first)
}

// liveFeed runs a process and an agent for each host.
type liveFeed struct{ site *live.Site }

func (f *liveFeed) prepareSite(_ context.Context, d *demonstration) (err error) {
	if f.site, err = live.NewSite(d.plan); err != nil {
		return err
	}
	return errors.Join(live.CreateBridge(f.site, bridgeName), f.site.Write(d.plan, d.Directory))
}

func (f *liveFeed) provokeRefusal(ctx context.Context, d *demonstration) (*workload.Query, error) {
	fmt.Fprintf(d.Progress, "Starting the signalling application and an agent on each of %d hosts...\n", d.plan.HostCount)
	logs := hostlog.NewClient(f.site.System, f.site.LogPort)
	defer logs.Close()
	if err := f.startHosts(ctx, d, logs, true); err != nil {
		return nil, err
	}
	if err := f.startAgents(ctx, d); err != nil {
		return nil, err
	}
	provocation := f.site.System.Provocation
	fmt.Fprintf(d.Progress, "Requesting route %d for one train, and then route %d for another, among %.0f messages/s...\n",
		provocation.First.Key, provocation.Second.Key, d.plan.HostRate*float64(d.plan.HostCount))
	if err := f.startHosts(ctx, d, logs, false); err != nil {
		return nil, err
	}
	return f.findRefusal(ctx, logs)
}

// startHosts starts either the captured hosts or those of the clients, and waits until they listen.
func (f *liveFeed) startHosts(ctx context.Context, d *demonstration, logs *hostlog.Client, captured bool) error {
	kilnsim, err := os.Executable()
	if err != nil {
		return err
	}
	return logs.VisitHosts(func(index int) error {
		host := f.site.System.Hosts[index]
		if host.Captured != captured {
			return nil
		}
		process, err := d.cluster.StartProgram("host-"+host.Name, testbed.Program(kilnsim), "live", "--host", host.Name,
			"--site", filepath.Join(d.Directory, live.SiteFile), "--bridge", bridgeName, "--provoke-every", provokeDelay.String())
		if err != nil {
			return err
		}
		return process.WaitFor(ctx, func(ctx context.Context) error {
			_, err := logs.GetStatus(ctx, index)
			return err
		})
	})
}

func (f *liveFeed) startAgents(ctx context.Context, d *demonstration) error {
	agents := map[string]*testbed.Process{}
	for _, host := range f.site.System.Hosts[:d.plan.HostCount] {
		agent, err := d.cluster.StartAgent(host.Name, "--interface", live.GetTapInterface(host.Name))
		if err != nil {
			return err
		}
		agents[host.Name] = agent
	}
	for host, agent := range agents {
		if err := agent.WaitFor(ctx, func(ctx context.Context) error { return d.cluster.CheckAgentLive(ctx, host) }); err != nil {
			return err
		}
	}
	return nil
}

// findRefusal reads the time of the refusal from the application's log, as its operator would. The
// provocation repeats, because a fault may fail its first request and a tap may miss its refusal.
func (f *liveFeed) findRefusal(ctx context.Context, logs *hostlog.Client) (window *workload.Query, err error) {
	system, request := f.site.System, f.site.System.Provocation.Second
	entry := system.Components[request.Component].Peers[0]
	err = testbed.WaitUntil(ctx, func(ctx context.Context) error {
		refusals, err := logs.ListRefusals(ctx, system.Components[entry].Host, 0)
		if failover := system.GetFailover(entry); failover != nil && err == nil {
			var standbyRefusals []*simulate.Step
			standbyRefusals, err = logs.ListRefusals(ctx, failover.StandbyHost, 0)
			refusals = append(refusals, standbyRefusals...)
		}
		for _, refusal := range refusals {
			if refusal.IsObserved() && refusal.DescribeFields()[system.Provocation.KeyField] == request.Key {
				rawTime := time.Unix(0, refusal.SendTime).Add(live.ClockLead).Round(time.Millisecond).UnixNano()
				window = workload.NewQuery(timeline.Range{Start: rawTime - windowRadius, End: rawTime + windowRadius})
				return nil
			}
		}
		return errors.Join(errors.New("the application has not refused the route"), err)
	})
	return window, err
}

func (f *liveFeed) runLoad(ctx context.Context, d *demonstration) error {
	config := load.Config{Collectors: d.cluster.ListClients(), Directory: d.Directory, Progress: d.Progress}
	report, err := load.RunLive(ctx, load.LiveConfig{Config: config, Schedule: d.Load, Site: f.site})
	if err != nil {
		return err
	}
	if _, err = fmt.Fprint(d.Output, report); err == nil && report.ViolationCount > 0 {
		return cli.ExitFailure
	}
	return err
}
