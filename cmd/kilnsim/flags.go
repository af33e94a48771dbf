package main

import (
	"cmp"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
)

// addScenarioFlags adds the flags that select one application, scenario and seed, and the size flags.
func addScenarioFlags(command *cobra.Command, options *scenario.Options) {
	flags := command.Flags()
	flags.StringVar(&options.Application, "application", "signalling", "signalling, or random for an application generated from the seed")
	flags.StringVar(&options.Scenario, "scenario", "full", strings.Join(scenario.ListNames(), ", "))
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of every random choice")
	flags.IntVar(&options.ProfileMessages, "profile-messages", 0, "approximate size of the profile (default 100000; 1000000 with --profile-production)")
	flags.BoolVar(&options.ProfileProduction, "profile-production", false, "profile another run of production instead of the test environment")
	flags.BoolVar(&options.SpansOnly, "spans-only", false, "write no structure, and a profile in which no call times out")
	addSizeFlags(command, options)
}

// addSizeFlags takes its defaults from options, where they are set.
func addSizeFlags(command *cobra.Command, options *scenario.Options) {
	flags := command.Flags()
	flags.IntVar(&options.HostCount, "hosts", cmp.Or(options.HostCount, scenario.DefaultHostCount), "number of captured hosts")
	flags.Float64Var(&options.HostRate, "host-rate", cmp.Or(options.HostRate, scenario.DefaultHostRate), "mean messages per second and host, hidden ones included")
}

func addCaptureFlags(command *cobra.Command, options *scenario.Options) {
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", 0, "length of the captures (default 6s, or the scenario's minimum)")
	flags.IntVar(&options.QueryCount, "queries", scenario.DefaultQueryCount, "largest number of failure queries")
}

func addTapFlag(command *cobra.Command, options *scenario.Options) {
	command.Flags().IntVar(&options.HostsPerTap, "hosts-per-tap", 1, "number of hosts that share one mirror port, with one clock and one capture file")
}

func addFailoverFlag(command *cobra.Command, options *scenario.Options) {
	command.Flags().DurationVar(&options.Duration, "failover-span", 0, "the failovers of that scenario happen at 40% and 55% of this time from now (default 10s)")
}

func addWorkspaceFlags(command *cobra.Command, kilntrace *testbed.Program, directory *string) {
	flags := command.Flags()
	flags.StringVar((*string)(kilntrace), "kilntrace", "", "`PATH` of kilntrace (default: the one beside kilnsim, or else a fresh build)")
	flags.StringVar(directory, "directory", "", "empty `DIR` in which to keep inputs, data and logs (default: a temporary one)")
}

func addScheduleFlags(command *cobra.Command, schedule *load.Schedule, defaults load.Schedule) {
	flags := command.Flags()
	flags.Float64Var(&schedule.Rate, "query-rate", defaults.Rate, "failure queries per second")
	flags.DurationVar(&schedule.WindowInterval, "window-interval", defaults.WindowInterval, "time between queries for 2,000 messages; 0 sends none")
	flags.DurationVar(&schedule.FreshnessInterval, "freshness-interval", defaults.FreshnessInterval, "time between queries for a failure as it happens; 0 sends none")
	flags.DurationVar(&schedule.ReportInterval, "report-interval", 0, "also report the failure queries and the cores of each such interval of the wall clock")
}

func addSiteFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "site", "", "the site.json `FILE` that kilnsim prepare wrote")
	cobra.CheckErr(command.MarkFlagRequired("site"))
}

// collectorFlags name a running cluster.
type collectorFlags struct {
	addresses       []string
	credentialsPath string
}

func (f *collectorFlags) register(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.addresses, "collectors", nil, "`ADDRESS`es (HOST:PORT) of the collectors to query in turn")
	command.Flags().StringVar(&f.credentialsPath, "credentials", "", "`FILE` with reader credentials; not needed on loopback")
}

func (f *collectorFlags) newClients() ([]*api.Client, error) {
	if len(f.addresses) == 0 {
		return nil, input.Errorf("--collectors needs at least one address")
	}
	identity, err := credentials.Load(f.credentialsPath)
	clients := make([]*api.Client, len(f.addresses))
	for i := 0; err == nil && i < len(clients); i++ {
		clients[i], err = api.NewClient(f.addresses[i], identity)
	}
	return clients, err
}

// prepareLoad gives config the clients, the progress output and, if it has no directory, a temporary one, which removeOutput deletes.
func (f *collectorFlags) prepareLoad(command *cobra.Command, config *load.Config) (removeOutput func(), err error) {
	config.Progress = command.ErrOrStderr()
	config.Collectors, err = f.newClients()
	if err != nil || config.Directory != "" {
		return func() {}, err
	}
	config.Directory, err = os.MkdirTemp("", "kilnsim-")
	return func() { os.RemoveAll(config.Directory) }, err
}
