package main

import (
	"context"
	"net/http"
	"net/http/pprof"
	"slices"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/coordinator"
	"kilntrace/internal/cluster/coordinator/presolve"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/frontend/httpapi"
)

// coordinatorFlags configure how a collector answers queries.
type coordinatorFlags struct {
	cacheSize, runCacheSize, presolve string
	computeLocally                    bool
}

func (f *coordinatorFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.cacheSize, "cache-size", "1GiB", "`SIZE` of the cache of decoded and solved tiles")
	command.Flags().StringVar(&f.presolve, "presolve", string(presolve.All), "the `TILES` to solve as they arrive: none, failures or all")
	command.Flags().StringVar(&f.runCacheSize, "run-cache-size", "0", "`SIZE` of the presolved tiles on disk; 0 uses 5% of the disk, up to 32GiB")
	command.Flags().BoolVar(&f.computeLocally, "compute-locally", false, "fetch the packets of this collector's queries, instead of sending tasks to their owners")
}

func (f *coordinatorFlags) buildOptions() (options coordinator.Options, err error) {
	options.Presolve, options.ComputeLocally = presolve.Mode(f.presolve), f.computeLocally
	if !slices.Contains([]presolve.Mode{presolve.None, presolve.Failures, presolve.All}, options.Presolve) {
		return options, input.Errorf("--presolve %q: expected none, failures or all", f.presolve)
	}
	if options.RunCacheSize, err = parseSize("--run-cache-size", f.runCacheSize); err != nil {
		return options, err
	}
	options.CacheSize, err = parseSize("--cache-size", f.cacheSize)
	return options, err
}

// attachServices registers the services that run on top of the durable tier. They stop when ctx ends.
func attachServices(ctx context.Context, node *collector.Node, options coordinator.Options) error {
	queries, err := coordinator.Attach(node, options)
	if err != nil {
		return err
	}
	go queries.Run(ctx)
	httpapi.Attach(ctx, node, queries.Explain)
	node.Handle("GET /debug/pprof/", credentials.Admin, http.HandlerFunc(pprof.Index))
	node.Handle("GET /debug/pprof/profile", credentials.Admin, http.HandlerFunc(pprof.Profile))
	return nil
}
