package main

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/drift"
	"kilntrace/internal/frontend/gctune"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// maxCheckSample limits --sample.
const maxCheckSample = time.Hour

// remoteTasksPerCore keeps the cores busy while tasks wait for a collector.
const remoteTasksPerCore = 8

type modelCheckFlags struct {
	source sourceFlags
	window timespec.Window
	hosts  []string
	sample time.Duration
	strict bool
	format cli.Format
}

func newModelCheckCommand() *cobra.Command {
	var options modelCheckFlags
	command := &cobra.Command{
		Use:   "check (--model FILE --captures DIR | --server ADDRESS [--model FILE])",
		Short: "Compare a model with production, and propose fields that the protocol lacks",
		Long: `Compare a model with production captures. Report unreadable captures, mistakes in the deployment,
unexplained traffic and shifted delays, and propose payload fields that the protocol lacks.
The default window is all of the capture files, or the last minute of a cluster.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.sample <= 0 && command.Flags().Changed("sample") || options.sample > maxCheckSample {
				return input.Errorf("--sample %v is outside (0s, %v]", options.sample, maxCheckSample)
			} else if options.source.server.address != "" {
				return options.checkCluster(command)
			}
			return options.checkFiles(command)
		},
	}
	options.source.registerFlags(command)
	options.format.Register(command)
	options.window.AddFlags(command.Flags(), "30s")
	command.Flags().StringSliceVar(&options.hosts, "host", nil, "check only the hosts with these `NAMES`")
	command.Flags().DurationVar(&options.sample, "sample", 0,
		"capture time to check on each host, spread over the window (default 5s, or 150s divided by the hosts if that is less)")
	command.Flags().BoolVar(&options.strict, "strict", false, "exit with status 1 if there is a finding")
	command.MarkFlagsMutuallyExclusive("server", "captures")
	command.MarkFlagsMutuallyExclusive("model", "model-version")
	return command
}

func (f *modelCheckFlags) checkFiles(command *cobra.Command) error {
	source, err := f.source.files.openSource()
	if err != nil {
		return err
	}
	defer source.captures.Close()
	span, err := source.findExtent()
	if err == nil && f.window.IsSet() {
		span, _, err = f.window.Resolve(time.Unix(0, span.End))
	}
	if err != nil {
		return err
	}
	return f.checkModel(command, source.Engine, source.captures, span)
}

func (f *modelCheckFlags) checkCluster(command *cobra.Command) error {
	if !f.window.IsSet() {
		f.window.Since = "1m"
	}
	span, _, err := f.window.Resolve(time.Now())
	if err != nil {
		return err
	}
	server, name := &f.source.server, f.source.modelVersion
	if f.source.files.modelPath != "" {
		server, name = &serverFlags{}, f.source.files.modelPath
	}
	checked, err := readModel(command.Context(), server, name)
	if err != nil {
		return err
	}
	client, err := f.source.server.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	cacheSize := query.ChooseCacheSize(len(checked.Deployment.Hosts))
	gctune.Tune(gctune.Budget{Minimum: 256 << 20, Maximum: cacheSize * 3 / 2})
	resources := query.NewResources(cacheSize, query.DefaultMaxSteps)
	resources.Scheduler = schedule.New(remoteTasksPerCore * runtime.GOMAXPROCS(0))
	engine, err := query.NewEngine(checked, client, query.Options{Resources: resources})
	if err != nil {
		return err
	}
	return f.checkModel(command, engine, client, span)
}

func (f *modelCheckFlags) checkSamples(command *cobra.Command, engine *query.Engine, source capture.Source, span timeline.Range) (*drift.Report, error) {
	site := engine.Model().Deployment
	for _, name := range f.hosts {
		if _, found := site.FindHost(name); !found {
			return nil, input.Errorf("--host %q is not in the deployment", name)
		}
	}
	var hosts []deployment.HostIndex
	for index, host := range site.Hosts {
		if host.IsCaptured() && (len(f.hosts) == 0 || slices.Contains(f.hosts, host.Name)) {
			hosts = append(hosts, deployment.HostIndex(index))
		}
	}
	var samples []drift.Sample
	for _, host := range hosts {
		samples = append(samples, drift.SelectSamples(host, span, int64(cmp.Or(f.sample, drift.ChooseDuration(len(hosts)))))...)
	}
	progress := cli.NewProgressBar(command.ErrOrStderr(), "checking", int64(len(samples)))
	report, err := drift.Check(command.Context(), engine, source, samples, func() { _ = progress.Add(1) })
	if errors.Is(err, drift.ErrNoTraffic) {
		return nil, input.Errorf("window %s to %s: %w; choose another with --start and --end, or raise --sample",
			trace.Time(span.Start), trace.Time(span.End), err)
	}
	return report, err
}

func (f *modelCheckFlags) checkModel(command *cobra.Command, engine *query.Engine, source capture.Source, span timeline.Range) error {
	report, err := f.checkSamples(command, engine, source, span)
	if err != nil {
		return err
	}
	err = cli.WriteReport(command.OutOrStdout(), f.format, report, drift.WriteReport)
	if err == nil && f.strict && report.FindingCount > 0 {
		return cli.ExitFailure
	}
	return err
}
