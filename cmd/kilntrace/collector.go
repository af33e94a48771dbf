package main

import (
	"io"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/archive"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/frontend/gctune"
)

type collectorFlags struct {
	config                              collector.Config
	credentialsPath, retention, maxDisk string
	archive, archiveRetention           string
	log                                 logFlags
	queries                             coordinatorFlags
}

func newCollectorCommand() *cobra.Command {
	var options collectorFlags
	command := &cobra.Command{
		Use:   "collector --listen ADDRESS --data-dir DIR (--bootstrap | --join ADDRESS,...)",
		Short: "Run one node of the cluster that stores captures and answers queries",
		Example: `  kilntrace collector --listen 127.0.0.1:7400 --data-dir data/1 --bootstrap
  kilntrace collector --listen 127.0.0.1:7410 --data-dir data/2 --join 127.0.0.1:7400`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config, err := options.buildConfig(command.ErrOrStderr())
			if err != nil {
				return err
			}
			queryOptions, err := options.queries.buildOptions()
			if err != nil {
				return err
			}
			gctune.Tune(gctune.Budget{Minimum: 64 << 20, Maximum: queryOptions.CacheSize + 7<<28})
			node, err := collector.Open(config)
			if err != nil {
				return err
			}
			if config.IsTiebreaker {
				return node.Run(command.Context())
			}
			if err := attachServices(command.Context(), node, queryOptions); err != nil {
				return err
			}
			schedule.AddSpareProcessors()
			return node.Run(command.Context())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.config.Listen, "listen", "",
		"`ADDRESS` (HOST:PORT) for agents, users and other collectors")
	flags.StringVar(&options.config.Advertise, "advertise", "",
		"`ADDRESS` at which agents and other collectors reach this one (default: --listen)")
	flags.StringVar(&options.config.DataDirectory, "data-dir", "",
		"`DIR` for segments and the catalog; an empty one makes a new collector")
	flags.BoolVar(&options.config.Bootstrap, "bootstrap", false,
		"create a cluster; give it once, to the first collector")
	flags.StringSliceVar(&options.config.Join, "join", nil,
		"`ADDRESS`es of collectors, which may include this one; every restart uses it")
	flags.BoolVar(&options.config.RecoverCatalog, "recover-catalog", false,
		"continue as the only voter, after a majority of the voters' disks is permanently lost")
	flags.StringVar(&options.config.Zone, "zone", "", "`NAME` of the failure domain; copies go to different zones")
	flags.BoolVar(&options.config.IsTiebreaker, "tiebreaker", false,
		"only vote in the catalog, as a third site beside two zones; store no segment and run no query")
	flags.StringVar(&options.retention, "retention", "72h",
		"`DURATION` for which segments are kept after their receipt")
	flags.StringVar(&options.archive, "archive", "",
		"`URL` that keeps segments beyond --retention: s3://BUCKET/PREFIX, with the AWS_* variables, or file:///DIRECTORY")
	flags.StringVar(&options.archiveRetention, "archive-retention", "35d", "`DURATION` for which the archive keeps segments")
	flags.StringVar(&options.maxDisk, "max-disk", "0",
		"`SIZE` of segments, such as 2TB, above which writes are refused; 0 uses the whole disk")
	options.queries.registerFlags(command)
	options.log.registerFlags(command)
	addCredentialsFlag(command, &options.credentialsPath)
	command.MarkFlagsOneRequired("bootstrap", "join", "recover-catalog")
	command.MarkFlagsMutuallyExclusive("bootstrap", "join", "recover-catalog")
	return command
}

func (f *collectorFlags) buildConfig(logOutput io.Writer) (config collector.Config, err error) {
	config = f.config
	if config.Listen == "" || config.DataDirectory == "" {
		return config, input.Errorf("--listen and --data-dir are required")
	}
	if len(config.Join) == 0 && !config.Bootstrap && !config.RecoverCatalog {
		return config, input.Errorf("--join needs at least one address")
	}
	if config.Logger, err = f.log.newLogger(logOutput); err != nil {
		return config, err
	}
	if config.Retention, err = timespec.ParseDuration(f.retention); err != nil {
		return config, input.Errorf("--retention: %w", err)
	}
	if config.MaxStoredBytes, err = parseSize("--max-disk", f.maxDisk); err != nil {
		return config, err
	}
	if config.ArchiveRetention, err = timespec.ParseDuration(f.archiveRetention); err != nil {
		return config, input.Errorf("--archive-retention: %w", err)
	}
	if f.archive != "" {
		if config.Archive, err = archive.OpenBucket(f.archive); err != nil {
			return config, input.Errorf("--archive: %w", err)
		}
	}
	config.Identity, err = credentials.Load(f.credentialsPath)
	return config, err
}
