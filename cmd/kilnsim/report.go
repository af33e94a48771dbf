package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// reportFormat is the value of --format.
type reportFormat string

func addFormatFlag(command *cobra.Command, format *reportFormat) {
	*format = "text"
	command.Flags().Var(format, "format", "text or json")
}

func (f *reportFormat) String() string { return string(*f) }
func (f *reportFormat) Type() string   { return "string" }

func (f *reportFormat) Set(value string) error {
	if value != "text" && value != "json" {
		return errors.New("expected text or json")
	}
	*f = reportFormat(value)
	return nil
}

// writeReport prints report, and then fails if violationCount is not 0.
func (f *reportFormat) writeReport(command *cobra.Command, report fmt.Stringer, violationCount int) (err error) {
	if *f == "json" {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), report)
	}
	if err == nil && violationCount > 0 {
		return fmt.Errorf("the answers have %d violations", violationCount)
	}
	return err
}
