package main

import (
	"context"
	"errors"
	"net/http"
	"os"
	"testing"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestRefusedTimelineOfFilesExitsAsRefused(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 100, Seed: 1, ProfileMessages: 10_000})
	t.Chdir(w.Directory)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	modelData, err := w.Model.Marshal()
	testutil.NoError(t, errors.Join(err, os.WriteFile("site.model", modelData, 0o600)))
	var options searchFlags
	command := &cobra.Command{}
	command.SetContext(t.Context())
	options.registerFlags(command, search.DefaultTimelineRadius)
	testutil.NoError(t, command.ParseFlags([]string{"--model", "site.model", "--captures", "captures"}))
	_, err = fetchResult(command, &options, api.TimelinePath, true, func(context.Context, *indexedFiles) (*search.Timeline, error) {
		return nil, api.Errorf(http.StatusServiceUnavailable, "the query selects too many messages")
	})
	if !errors.Is(err, cli.ExitRefused) {
		t.Errorf("the error is %v, expected %v", err, cli.ExitRefused)
	}
}
