package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/search"
)

// searchFlags are the flags that incidents, search and timeline share.
type searchFlags struct {
	source   sourceFlags
	request  search.Request
	format   cli.Format
	location *time.Location // set by fetchResult
}

func (f *searchFlags) registerWindowFlags(command *cobra.Command, defaultRadius string) {
	f.source.registerFlags(command)
	f.format.Register(command)
	f.request.AddFlags(command.Flags(), defaultRadius)
}

// registerFlags registers the window and the filters.
func (f *searchFlags) registerFlags(command *cobra.Command, defaultRadius string) {
	f.registerWindowFlags(command, defaultRadius)
	flags := command.Flags()
	flags.StringVar(&f.request.Component, "component", "", "only what component `NAME` sent or received")
	flags.StringVar(&f.request.Type, "type", "", "only messages of type `NAME`")
	flags.StringArrayVar(&f.request.Fields, "field", nil,
		"only messages with this `NAME=VALUE`; a reply without the field matches on its call's (repeatable)")
	cli.RejectEmpty(flags, "component", "type")
}

// fetchResult sends the request to path on a cluster, or calls searchFiles. See openIndexedFiles for needsExtents.
func fetchResult[Result any](command *cobra.Command, f *searchFlags, path string, needsExtents bool,
	searchFiles func(context.Context, *indexedFiles) (*Result, error)) (result *Result, err error) {
	if f.location, err = timespec.ParseLocation(f.request.Timezone); err != nil {
		return nil, fmt.Errorf("--timezone: %w", err)
	}
	if f.request.Wait < 0 {
		return nil, input.Errorf("--wait %s is negative", f.request.Wait)
	}
	defer func() {
		if api.GetStatusCode(err) == http.StatusServiceUnavailable {
			err = reportRefusal(command, err.Error())
		}
	}()
	if usesCluster, err := f.source.usesCluster(); err != nil {
		return nil, err
	} else if usesCluster {
		err = f.callCluster(command, path, &result)
		return result, err
	}
	files, err := openIndexedFiles(command.Context(), &f.source.files, needsExtents)
	if err != nil {
		return nil, err
	}
	defer files.close()
	return searchFiles(command.Context(), files)
}

// callCluster resolves the window first, because the collector may be in another time zone.
func (f *searchFlags) callCluster(command *cobra.Command, path string, result any) error {
	client, err := f.source.server.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	f.request.ModelVersion = f.source.modelVersion
	if f.request.IsSet() {
		span, _, err := f.request.Resolve(search.GetLiveEnd(time.Now()))
		if err != nil {
			return err
		}
		f.request.Window = timespec.Window{Start: trace.Time(span.Start).String(), End: trace.Time(span.End).String()}
	}
	body, err := client.Call(command.Context(), http.MethodGet, path+"?"+f.request.Encode(), nil)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber() // field values have 64 bits
	return decoder.Decode(result)
}

func printResult[Result any](command *cobra.Command, f *searchFlags, result Result, status trace.Status,
	writeText func(io.Writer, Result, render.Options) error) error {
	err := cli.WriteReport(command.OutOrStdout(), f.format, result, func(output io.Writer, result Result) error {
		return writeText(output, result, render.Options{Location: f.location, Color: render.SupportsColor(output)})
	})
	if err == nil && status == trace.Partial {
		return cli.ExitPartial
	}
	return err
}
