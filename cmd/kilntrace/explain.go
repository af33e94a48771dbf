package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/render"
)

// clusterConcurrency is the number of a file's queries that wait on a cluster at once.
const clusterConcurrency = 8

type explainFlags struct {
	source  sourceFlags
	queries queryFlags
	format  cli.Format
	text    render.Options
}

func newExplainCommand() *cobra.Command {
	var options explainFlags
	command := &cobra.Command{
		Use:   "explain (--server ADDRESS | --model FILE --captures DIR) (--start TIME --end TIME [FILTERS] | --trace ID | --queries FILE)",
		Short: "Print the whole trace and the root cause of each selected message",
		Long: `Print the whole trace and the root cause of each selected message.

Exit status: 0 complete, 3 partial, 4 refused, 2 bad usage or input, 1 other errors.`,
		Example: `  kilntrace explain --server 127.0.0.1:7400 --around 03:12:07 --failures --field route=12
  kilntrace explain --model site.model --captures captures --queries queries.jsonl --format json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			usesCluster, err := options.source.usesCluster()
			if err != nil {
				return err
			} else if usesCluster {
				return options.explainFromCluster(command)
			}
			return options.explainFromFiles(command)
		},
	}
	options.source.registerFlags(command)
	options.queries.registerFlags(command)
	options.format.Register(command)
	command.Flags().BoolVar(&options.text.ObservedOnly, "observed-only", false,
		"print what the taps captured and nothing that was inferred")
	return command
}

func (f *explainFlags) explainFromCluster(command *cobra.Command) error {
	client, err := f.source.server.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	// If no collector responds, each further query would only wait for the same timeout.
	hasResponse := func(err error) bool { return api.GetStatusCode(err) != 0 }
	return f.writeAnswers(command, clusterConcurrency, nil, hasResponse,
		func(ctx context.Context, request trace.Query) ([]byte, trace.Status, error) {
			if f.format == cli.JSON && !f.text.ObservedOnly {
				return client.ExplainJSON(ctx, request, f.source.modelVersion)
			}
			return f.formatAnswer(client.Explain(ctx, request, f.source.modelVersion))
		})
}

func (f *explainFlags) explainFromFiles(command *cobra.Command) error {
	source, err := f.source.files.openSource()
	if err != nil {
		return err
	}
	defer source.captures.Close()
	return f.writeAnswers(command, runtime.GOMAXPROCS(0), source.findEnd, func(error) bool { return true },
		func(ctx context.Context, request trace.Query) ([]byte, trace.Status, error) {
			return f.formatAnswer(source.Explain(ctx, request))
		})
}

// writeAnswers continues after an error for which isQueryError holds, and prints it in the place of that answer.
func (f *explainFlags) writeAnswers(command *cobra.Command, concurrency int, findNow func() (time.Time, error),
	isQueryError func(error) bool, explain func(context.Context, trace.Query) ([]byte, trace.Status, error)) error {
	queries, location, err := f.queries.resolveQueries(findNow)
	if err != nil {
		return err
	}
	output := command.OutOrStdout()
	f.text.Location = location
	f.text.Color = render.SupportsColor(output)
	lineErrors := make([]error, len(queries))
	statuses, err := query.WriteAnswers(command.Context(), output, queries, concurrency,
		func(ctx context.Context, index int) ([]byte, trace.Status, error) {
			text, status, err := explain(ctx, queries[index])
			err = f.queries.locateError(index, err)
			if err == nil || len(queries) == 1 || ctx.Err() != nil || !isQueryError(err) {
				return text, status, err
			}
			lineErrors[index] = err
			text, err = f.formatError(err)
			return text, "", err
		})
	switch err = errors.Join(append(lineErrors, err)...); {
	case err != nil:
		return err
	case statuses[trace.Refused]:
		return cli.ExitRefused
	case statuses[trace.Partial]:
		return cli.ExitPartial
	}
	return nil
}

func (f *explainFlags) formatAnswer(answer *trace.Answer, err error) ([]byte, trace.Status, error) {
	var buffer bytes.Buffer
	switch {
	case err != nil:
		return nil, "", err
	case f.format != cli.JSON:
		err = render.WriteAnswer(&buffer, answer, f.text)
	case f.text.ObservedOnly:
		err = render.SelectObserved(answer).WriteJSON(&buffer)
	default:
		err = answer.WriteJSON(&buffer)
	}
	return buffer.Bytes(), answer.Status, err
}

// formatError returns the line that stands for the answer of a query that ended with queryError.
func (f *explainFlags) formatError(queryError error) ([]byte, error) {
	if f.format != cli.JSON {
		return fmt.Appendf(nil, "No answer: %s\n\n", cli.EscapeControls(queryError.Error())), nil
	}
	line, err := json.Marshal(api.Error{Message: queryError.Error()})
	return append(line, '\n'), err
}
