package main

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
)

// writeReport prints report, and then fails if violationCount is not 0.
func writeReport(command *cobra.Command, format cli.Format, report fmt.Stringer, violationCount int) (err error) {
	if format == cli.JSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), report)
	}
	if err == nil && violationCount > 0 {
		return fmt.Errorf("the answers have %d violations", violationCount)
	}
	return err
}
