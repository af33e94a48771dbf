package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/model"
)

type exportFlags struct {
	source           sourceFlags
	queries          queryFlags
	formatName, path string
	replace          bool
}

func newExportCommand() *cobra.Command {
	var options exportFlags
	command := &cobra.Command{
		Use: "export (--server ADDRESS | --model FILE --captures DIR) (--trace ID | --start TIME --end TIME " +
			"[FILTERS] | --queries FILE) --output FILE",
		Short: "Write an answer as an evidence bundle, an HTML report, pcapng or OTLP",
		Example: `  kilntrace export --server 127.0.0.1:7400 --trace ID --output incident.zip
  kilntrace export --model site.model --captures captures --around 03:12:07 --failures --output report.html`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			format, formatErr := export.FindFormat(options.formatName, options.path)
			usesCluster, err := options.source.usesCluster()
			if err := cmp.Or(formatErr, err); err != nil {
				return err
			} else if usesCluster {
				return options.exportFromCluster(command, format)
			}
			return options.exportFromFiles(command, format)
		},
	}
	options.source.registerFlags(command)
	options.queries.registerFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.path, "output", "", "`FILE` to write")
	flags.StringVar(&options.formatName, "format", "",
		"`FORMAT`: "+strings.Join(export.ListFormatNames(), ", ")+
			" (default: by the extension .html, .pcapng, .otlp.json or .otlp.pb; else bundle)")
	flags.BoolVar(&options.replace, "force", false, "replace an existing file that has other content")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("output"),
		command.RegisterFlagCompletionFunc("format", completeWords(export.ListFormatNames()...))))
	return command
}

func (f *exportFlags) exportFromCluster(command *cobra.Command, format export.Format) error {
	client, err := f.source.server.newClient()
	if err != nil {
		return err
	}
	defer client.Close()
	client.SetExportFormat(format.Name)
	subject := &export.Subject{Source: client}
	if err := f.answerQueries(command, subject, nil, client.Explain); err != nil {
		return err
	}
	modelData, err := client.FetchModel(command.Context(), subject.Answers[0].ModelVersion)
	if err == nil {
		subject.Model, err = model.Parse(modelData)
	}
	if err != nil {
		return err
	}
	return f.writeFile(command, format, subject)
}

func (f *exportFlags) exportFromFiles(command *cobra.Command, format export.Format) error {
	source, err := f.source.files.openSource()
	if err != nil {
		return err
	}
	defer source.captures.Close()
	subject := &export.Subject{Model: source.Model(), Source: source.captures}
	explain := func(ctx context.Context, query trace.Query, _ string) (*trace.Answer, error) {
		return source.Explain(ctx, query)
	}
	if err := f.answerQueries(command, subject, source.findEnd, explain); err != nil {
		return err
	}
	return f.writeFile(command, format, subject)
}

// answerQueries fills in the queries and answers of subject. An export holds one model, so they must all have it.
func (f *exportFlags) answerQueries(
	command *cobra.Command, subject *export.Subject, findNow func() (time.Time, error), explain api.ExplainFunc,
) (err error) {
	var location *time.Location
	if subject.Queries, location, err = f.queries.resolveQueries(findNow); err != nil {
		return err
	} else if len(subject.Queries) == 0 {
		return input.Errorf("%s holds no query", f.queries.queriesPath)
	}
	if f.queries.window.Timezone != "" { // without it, a report is the same on every machine
		subject.Location = location
	}
	for index, query := range subject.Queries {
		answer, err := explain(command.Context(), query, f.source.modelVersion)
		if err != nil {
			return f.queries.locateError(index, err)
		} else if answer.Status == trace.Refused {
			return reportRefusal(command, answer.Reason)
		}
		subject.Answers = append(subject.Answers, answer)
		if first := subject.Answers[0].ModelVersion; answer.ModelVersion != first {
			return f.queries.locateError(index, input.Errorf("model %s applies to this query and model %s to the first, but one export holds "+
				"one model; export them separately, or give --model-version", answer.ModelVersion, first))
		}
	}
	return nil
}

func (f *exportFlags) writeFile(command *cobra.Command, format export.Format, subject *export.Subject) error {
	digest, err := format.WriteFile(command.Context(), f.path, subject, f.replace)
	if refusal, isRefusal := errors.AsType[*query.Refusal](err); isRefusal {
		return reportRefusal(command, refusal.Error())
	} else if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Wrote %s (%s): %s\nSHA-256 %s\n", render.Escape(f.path), format.Name,
		summarizeAnswers(subject.Answers), digest)
	if export.MergeAnswers(subject.Answers).Status == trace.Partial {
		return cli.ExitPartial
	}
	return nil
}

func summarizeAnswers(answers []*trace.Answer) string {
	merged := export.MergeAnswers(answers)
	return fmt.Sprintf("%s, status %s, model %s", render.FormatCount(len(merged.Traces), "trace"), merged.Status, merged.ModelVersion)
}

func reportRefusal(command *cobra.Command, reason string) error {
	command.PrintErrln("REFUSED:", render.Escape(reason))
	return cli.ExitRefused
}
