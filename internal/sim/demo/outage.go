package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

// explainOutage uploads the captures of a simulated outage, and prints their incidents and the cause of one failed request.
func (d *demonstration) explainOutage(ctx context.Context) error {
	fmt.Fprintf(d.Progress, "Uploading the captures of %d hosts, with the faults of the scenario %s...\n", d.plan.HostCount, d.plan.Scenario)
	directory := filepath.Join(d.Directory, workload.CaptureDirectory)
	span, err := readSpan(ctx, directory)
	if err != nil {
		return err
	}
	if err := d.cluster.ImportCaptures(ctx, directory); err != nil {
		return err
	}
	span = span.Widen(-int64(time.Second)) // the captures start and end at different times
	formatTime := func(rawTime int64) string { return time.Unix(0, rawTime).Round(time.Second).UTC().Format(time.RFC3339) }
	server := d.cluster.Collectors[0].Address
	args := []string{"incidents", "--server", server, "--start", formatTime(span.Start), "--end", formatTime(span.End)}
	incidents, err := d.waitForIncidents(ctx, args)
	if err != nil {
		return err
	}
	if err := d.printCommand(ctx, args...); err != nil {
		return err
	}
	if len(incidents.Incidents) == 0 || len(incidents.Incidents[0].Examples) == 0 {
		return errors.New("too few requests failed for an incident; raise --host-rate")
	}
	return d.printCommand(ctx, "explain", "--server", server, "--cause-only", "--trace", incidents.Incidents[0].Examples[0])
}

// readSpan returns the hull of the captures in directory.
func readSpan(ctx context.Context, directory string) (span timeline.Range, err error) {
	captures, err := capture.OpenDirectory(directory)
	if err != nil {
		return span, err
	}
	defer captures.Close()
	extents, err := captures.ReadExtents(ctx, captures.Hosts())
	for _, extent := range extents {
		span = span.Hull(extent)
	}
	return span, err
}

// waitForIncidents repeats the incidents command of args until its result is final. That of a dead host stays partial.
func (d *demonstration) waitForIncidents(ctx context.Context, args []string) (result search.Incidents, err error) {
	err = testbed.WaitUntil(ctx, func(ctx context.Context) error {
		output, err := d.Kilntrace.Run(ctx, append(args, "--format", "json")...)
		result = search.Incidents{}
		if err := errors.Join(testbed.IgnoreIncomplete(err), json.Unmarshal(output, &result)); err != nil {
			return err
		}
		isPending := func(missing trace.Missing) bool { return missing.Reason != string(timeline.NotCaptured) }
		if result.Status == trace.Refused || slices.ContainsFunc(result.Missing, isPending) {
			return fmt.Errorf("the incidents are %s, and lack %v", result.Status, result.Missing)
		}
		return nil
	})
	return result, err
}

// printCommand prints a command line of kilntrace and its output, which may be partial.
func (d *demonstration) printCommand(ctx context.Context, args ...string) error {
	d.printCommandLine(args)
	output, runErr := d.Kilntrace.Run(ctx, args...)
	_, writeErr := d.Output.Write(output)
	return errors.Join(testbed.IgnoreIncomplete(runErr), writeErr)
}
