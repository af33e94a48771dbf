// Package demo shows the product's main job on one machine: it starts a cluster and the simulated application, provokes
// the refusal of a route or an outage, and prints its explanation.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

// Config describes a demonstration.
type Config struct {
	Options   scenario.Options
	Kilntrace testbed.Program // if empty, see testbed.FindKilntrace
	Directory string          // if empty, a temporary one that is removed afterwards
	Simulated bool            // use simulated captures even if the application can run live
	Load      load.Schedule   // if its Duration is not 0, these queries follow the explanation

	Output, Progress io.Writer
}

func (c *Config) isOutage() bool {
	return slices.Contains(scenario.ListOutageNames(), c.Options.Scenario)
}

// feed is a source of traffic for the cluster.
type feed interface {
	// prepareSite writes the model inputs into the demonstration's directory, and sets up any network.
	prepareSite(ctx context.Context, d *demonstration) error
	// provokeRefusal makes agents upload a refusal, and returns a query window around it.
	provokeRefusal(ctx context.Context, d *demonstration) (*workload.Query, error)
}

type demonstration struct {
	Config
	plan    *scenario.Plan
	cluster *testbed.Cluster
}

// Run runs the demonstration. To enter new namespaces it repeats the command line of this process, which
// must lead here again and accept --kilntrace and --directory.
func Run(ctx context.Context, config Config) (err error) {
	if isCopy, err := runPhase(ctx, config); isCopy {
		return err
	}
	workspace, err := testbed.OpenWorkspace(ctx, config.Kilntrace, config.Directory)
	if err != nil {
		return err
	}
	defer workspace.Close()
	config.Kilntrace, config.Directory = workspace.Kilntrace, workspace.Directory
	reason := errors.New("--simulated was given")
	if config.isOutage() {
		reason = fmt.Errorf("the scenario %s is an outage", config.Options.Scenario)
	} else if !config.Simulated {
		reason = probeNamespaces(ctx)
	}
	if reason != nil && config.Load.Duration > 0 {
		return input.Errorf("--load needs the live application: %w", reason)
	} else if reason != nil {
		fmt.Fprintf(config.Progress, "The application cannot run live (%v), so simulated captures feed the cluster.\n", reason)
		return runCluster(ctx, config, simulatedFeed{})
	}
	err = runInNamespaces(ctx, livePhase, config, "--kilntrace", string(config.Kilntrace), "--directory", config.Directory)
	if exit, found := errors.AsType[*exec.ExitError](err); found && exit.Exited() {
		return cli.ExitStatus(exit.ExitCode()) // the copy has printed its error
	}
	return err
}

func runCluster(ctx context.Context, config Config, traffic feed) (err error) {
	d := &demonstration{Config: config}
	d.Options.Provoke = !config.isOutage()
	if d.plan, err = scenario.Build(d.Options); err != nil {
		return err
	}
	fmt.Fprintln(d.Progress, "Building a model from the static structure and a test-environment profile...")
	if err := traffic.prepareSite(ctx, d); err != nil {
		return err
	}
	modelPath := filepath.Join(d.Directory, "model")
	if err := d.Kilntrace.BuildModel(ctx, d.Directory, modelPath); err != nil {
		return err
	}
	fmt.Fprintln(d.Progress, "Starting 3 collectors...")
	if d.cluster, err = testbed.StartCluster(ctx, testbed.Config{
		Kilntrace:      d.Kilntrace,
		Directory:      d.Directory,
		CollectorCount: 3,
	}); err != nil {
		return err
	}
	defer d.cluster.Close()
	if err := d.cluster.PublishModel(ctx, modelPath); err != nil {
		return err
	}
	if config.isOutage() {
		return d.explainOutage(ctx)
	}
	window, err := traffic.provokeRefusal(ctx, d)
	if err != nil {
		return err
	}
	if err := d.explainRefusal(ctx, window); err != nil || d.Load.Duration == 0 {
		return err
	}
	return traffic.(*liveFeed).runLoad(ctx, d)
}

func (d *demonstration) printCommandLine(args []string) {
	fmt.Fprintf(d.Progress, "\n$ kilntrace %s\n\n", strings.Join(args, " "))
}

func (d *demonstration) explainRefusal(ctx context.Context, window *workload.Query) error {
	provocation := d.plan.Production.Provocation
	args := []string{
		"explain", "--server", d.cluster.Collectors[0].Address, "--start", window.Start, "--end", window.End,
		"--type", provocation.RefusalType, "--field", fmt.Sprintf("%s=%d", provocation.KeyField, provocation.Second.Key),
	}
	d.printCommandLine(args)
	var explanation []byte
	var runErr error
	err := testbed.WaitUntil(ctx, func(ctx context.Context) error {
		if explanation, runErr = d.Kilntrace.Run(ctx, args...); testbed.IgnoreIncomplete(runErr) == nil {
			return runErr // partial until every agent has flushed
		}
		return nil
	})
	_, writeErr := d.Output.Write(explanation)
	return errors.Join(err, testbed.IgnoreIncomplete(runErr), writeErr)
}
