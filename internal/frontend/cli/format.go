package cli

import (
	"encoding/json"
	"errors"
	"io"
	"strings"

	"kilntrace/internal/engine/trace"

	"github.com/spf13/cobra"
)

// Format is the value of a --format flag.
type Format string

// The formats.
const (
	Text Format = "text"
	JSON Format = "json"
)

// Register adds --format to command, with Text as its default.
func (f *Format) Register(command *cobra.Command) {
	*f = Text
	command.Flags().Var(f, "format", "output `FORMAT`: text or json")
}

func (f *Format) String() string { return string(*f) }

// Type implements pflag.Value.
func (f *Format) Type() string { return "string" }

// Set implements pflag.Value. It accepts any letter case.
func (f *Format) Set(value string) error {
	format := Format(strings.ToLower(value))
	if format != Text && format != JSON {
		return errors.New("expected text or json")
	}
	*f = format
	return nil
}

// WriteReport writes report as one line of JSON, or else calls writeText.
func WriteReport[Report any](output io.Writer, format Format, report Report, writeText func(io.Writer, Report) error) error {
	if format != JSON {
		return writeText(output, report)
	}
	encoded, err := json.Marshal(report)
	if err == nil {
		_, err = output.Write(append(trace.AppendEscapedJSON(nil, encoded), '\n'))
	}
	return err
}
