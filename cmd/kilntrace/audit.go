package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/render/statustext"
)

type auditFlags struct {
	window       timespec.Window
	name, action string
	format       cli.Format
}

func newAuditCommand() *cobra.Command {
	var options auditFlags
	command := &cobra.Command{
		Use:   "audit --server ADDRESS",
		Short: "List who queried, exported, held or removed what",
		Long: `Print the audit log of the whole cluster, oldest record first. Without time flags it prints all records.
If some may be missing, the reasons follow on standard error, and the exit status is 3.`,
		Example: "  kilntrace audit --since 7d --action export --server 127.0.0.1:7400 --credentials credentials/admin.pem",
		Args:    cobra.NoArgs,
	}
	var actionNames []string
	for _, action := range api.AuditActions {
		actionNames = append(actionNames, string(action))
	}
	options.window.AddFlags(command.Flags(), timespec.DefaultRadius)
	options.format.Register(command)
	command.Flags().StringVar(&options.name, "name", "", "list only the requests of the certificates with this `NAME`")
	command.Flags().StringVar(&options.action, "action", "", "list only this `ACTION`: "+strings.Join(actionNames, ", "))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("action", completeWords(actionNames...)))
	setClientAction(command, func(client *api.Client, _ []string) error { return options.printRecords(command, client) })
	return command
}

func (f *auditFlags) buildFilter() (filter api.AuditFilter, location *time.Location, err error) {
	filter = api.AuditFilter{Name: f.name, Action: api.AuditAction(strings.ToLower(f.action))}
	if location, err = timespec.ParseLocation(f.window.Timezone); err != nil {
		return filter, nil, fmt.Errorf("--timezone: %w", err)
	}
	if f.window.IsSet() {
		span, _, err := f.window.Resolve(time.Now())
		if err != nil {
			return filter, nil, err
		}
		filter.Start, filter.End = time.Unix(0, span.Start), time.Unix(0, span.End)
	}
	return filter, location, nil
}

func (f *auditFlags) printRecords(command *cobra.Command, client *api.Client) error {
	filter, location, err := f.buildFilter()
	if err != nil {
		return err
	}
	output := bufio.NewWriter(command.OutOrStdout())
	hasHeader := false
	writeText := func(output io.Writer, record api.AuditRecord) (err error) {
		if !hasHeader {
			hasHeader, err = true, statustext.WriteAuditHeader(output)
		}
		return cmp.Or(err, statustext.WriteAuditRecord(output, record, location))
	}
	summary, err := client.ReadAuditLog(command.Context(), filter, func(record api.AuditRecord) error {
		return cli.WriteReport(output, f.format, record, writeText)
	})
	if err := cmp.Or(err, output.Flush()); err != nil {
		return err
	}
	for _, reason := range statustext.DescribeAuditGaps(summary, location) {
		command.PrintErrln("PARTIAL:", reason)
		err = cli.ExitPartial
	}
	return err
}
