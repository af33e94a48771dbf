package main

import (
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/coordinator"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/frontend/httpapi"
)

// coordinatorFlags configure how a collector answers queries.
type coordinatorFlags struct {
	cacheSize, presolve string
}

func (f *coordinatorFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.cacheSize, "cache-size", "1.5GiB", "`SIZE` of the cache of decoded and solved tiles; at least 64MiB applies")
	command.Flags().StringVar(&f.presolve, "presolve", "all",
		"the `TILES` to solve and store before a query asks: none or all")
}

func (f *coordinatorFlags) buildOptions() (options coordinator.Options, err error) {
	if f.presolve != "none" && f.presolve != "all" {
		return options, input.Errorf("--presolve %q: expected none or all", f.presolve)
	}
	options.Presolves = f.presolve == "all"
	options.CacheSize, err = parseSize("--cache-size", f.cacheSize)
	return options, err
}

// attachServices registers the services that run on top of the durable tier. They stop when ctx ends.
func attachServices(ctx context.Context, node *collector.Node, options coordinator.Options) error {
	queries, err := coordinator.Attach(node, options)
	if err != nil {
		return err
	}
	httpapi.Attach(ctx, node, queries)
	go queries.Run(ctx)
	node.Handle("GET /debug/pprof/", credentials.Admin, http.HandlerFunc(pprof.Index))
	node.Handle("GET /debug/pprof/profile", credentials.Admin, http.HandlerFunc(pprof.Profile))
	return nil
}
