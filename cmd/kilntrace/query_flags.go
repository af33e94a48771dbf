package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/cli"
)

// queryFlags describe one query, or name a file of queries.
type queryFlags struct {
	window      timespec.Window
	query       trace.Query
	fields      []string
	queriesPath string
	lineNumbers []int // of the file's queries; set by resolveQueries
}

func (f *queryFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	f.window.AddFlags(flags, "1s")
	flags.StringVar(&f.query.Host, "host", "", "select the messages that the tap of host `NAME` captured")
	flags.StringVar(&f.query.Component, "component", "", "select the messages that component `NAME` sent or received")
	flags.StringVar(&f.query.Type, "type", "", "select the messages of type `NAME`")
	flags.StringArrayVar(&f.fields, "field", nil,
		"select by field, as `NAME=VALUE`; a reply without the field matches on its call's (repeatable)")
	flags.BoolVar(&f.query.Failures, "failures", false, "select failure messages and calls that were never answered")
	flags.StringVar(&f.query.Trace, "trace", "", "open the trace with this `ID`, from explain or search")
	flags.BoolVar(&f.query.CauseOnly, "cause-only", false,
		"follow only the messages that lead to a failure, and mark the others as unexpanded; applies to every query of --queries")
	flags.StringVar(&f.queriesPath, "queries", "", "`FILE` with one query in JSON on each line")
	cli.RejectEmpty(flags, "host", "component", "type", "trace", "queries")
	for _, name := range []string{"start", "end", "around", "since", "host", "component", "type", "field", "failures", "trace"} {
		command.MarkFlagsMutuallyExclusive("queries", name)
	}
}

// resolveQueries returns the queries and the zone of text output. It calls findNow, which may be slow, only if the
// window is relative to the present. If findNow is nil, the present is the system's time.
func (f *queryFlags) resolveQueries(findNow func() (time.Time, error)) (queries []trace.Query, location *time.Location, err error) {
	if location, err = timespec.ParseLocation(f.window.Timezone); err != nil {
		return nil, nil, fmt.Errorf("--timezone: %w", err)
	}
	if f.queriesPath != "" {
		times := timespec.Parser{Location: location, Reference: time.Now()}
		if findNow != nil {
			times.FindReference = sync.OnceValues(findNow)
		}
		queries, f.lineNumbers, err = query.ReadQueries(f.queriesPath, times)
		for index := range queries {
			queries[index].CauseOnly = queries[index].CauseOnly || f.query.CauseOnly
		}
		return queries, location, err
	}
	if f.query.Fields, err = trace.ParseFields(f.fields); err != nil {
		return nil, nil, err
	}
	if f.window.IsSet() {
		err = f.resolveWindow(findNow)
	} else if f.query.Trace == "" {
		err = input.Errorf("give a time window (--start with --end, --around or --since), --trace or --queries")
	}
	if err != nil {
		return nil, nil, err
	}
	return []trace.Query{f.query}, location, f.query.Validate()
}

func (f *queryFlags) resolveWindow(findNow func() (time.Time, error)) error {
	now := time.Now()
	span, _, err := f.window.Resolve(now)
	if findNow != nil && f.window.IsRelative() {
		if now, err = findNow(); err != nil {
			return err
		}
		span, _, err = f.window.Resolve(now)
	}
	f.query.Start, f.query.End = trace.Time(span.Start), trace.Time(span.End)
	return err
}

// locateError adds the file and the line of the query at index to err, if the query came from a file.
func (f *queryFlags) locateError(index int, err error) error {
	if err == nil || f.queriesPath == "" {
		return err
	}
	return fmt.Errorf("%s:%d: %w", f.queriesPath, f.lineNumbers[index], err)
}
