package recording

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
)

const (
	defaultRoutesDuration = 30 * time.Second
	// The desk's rates of SetRoute, per second.
	testRate       = 50
	productionRate = 120
	// On field links, timeouts and field elements take fieldTimeScale times as long, at fieldRateShare of the load.
	fieldTimeScale = 10
	fieldRateShare = 0.25
)

// RecordRoutes runs the application of examples/routes, whose source is in sourceDirectory, on kernel networks, and writes its
// workload to directory. Of options it uses Scenario, Seed, Duration and QueryCount. It returns the number of failure queries.
func RecordRoutes(ctx context.Context, sourceDirectory string, options scenario.Options, directory string) (queryCount int, err error) {
	hasFaults := slices.Contains(scenario.ListOutageNames(), options.Scenario)
	if !hasFaults && options.Scenario != "full" {
		return 0, input.Errorf("application routes has no scenario %q; expected full or one of %v", options.Scenario, scenario.ListOutageNames())
	}
	options.Duration = cmp.Or(options.Duration, defaultRoutesDuration)
	if options.Duration < scenario.MinDuration || options.Duration > scenario.MaxDuration {
		return 0, input.Errorf("duration %v is outside the range %v to %v", options.Duration, scenario.MinDuration, scenario.MaxDuration)
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return 0, err
	}
	if err := prepareRoutes(ctx, sourceDirectory, directory); err != nil {
		return 0, err
	}
	defer os.Remove(filepath.Join(directory, routesProgram))
	system, err := loadSystem(filepath.Join(directory, workload.DeploymentFile))
	if err != nil {
		return 0, err
	}
	plan := &scenario.Plan{Options: options, Production: system}
	test := routesRun{Plan: plan, directory: directory, logDirectory: testLogDirectory, spanDirectory: workload.SpanDirectory}
	spansOnly := routesRun{Plan: plan, directory: directory, logDirectory: spansOnlyLogDirectory, spanDirectory: workload.SpansOnlyDirectory}
	var testRuns errgroup.Group
	defer testRuns.Wait()
	testRuns.Go(func() error { return test.runProcesses(ctx) })
	testRuns.Go(func() error { return spansOnly.runProcesses(ctx) })
	if hasFaults { // they are drawn from the calls of the test run
		if err := testRuns.Wait(); err != nil {
			return 0, err
		}
		logged, err := readRun(system, filepath.Join(directory, testLogDirectory))
		if err != nil {
			return 0, err
		}
		plan = scenario.PlanOutage(options, system, logged.buildTraces())
	}
	production := routesRun{Plan: plan, directory: directory, logDirectory: productionLogDirectory}
	if err := errors.Join(production.runProcesses(ctx), testRuns.Wait()); err != nil {
		return 0, err
	}
	return writeWorkload(directory, plan, production.origin)
}

// prepareRoutes builds the application into directory, and copies its descriptions there.
func prepareRoutes(ctx context.Context, sourceDirectory, directory string) error {
	if err := workload.CreateEmptyDirectory(directory); err != nil {
		return err
	}
	for _, name := range []string{workload.ProtocolFile, workload.DeploymentFile, workload.StructureFile} {
		text, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		if err != nil {
			return &input.Error{Err: err}
		}
		if err := os.WriteFile(filepath.Join(directory, name), text, 0o644); err != nil {
			return err
		}
	}
	build := exec.CommandContext(ctx, "go", "build", "-C", sourceDirectory, "-buildvcs=false", "-o", filepath.Join(directory, routesProgram))
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build %s: %w\n%s", sourceDirectory, err, output)
	}
	return nil
}
