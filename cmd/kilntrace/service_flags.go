package main

import (
	"io"
	"log/slog"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
)

// logFlags are the flags of every command that runs as a service.
type logFlags struct {
	format string
	level  slog.Level
}

func (f *logFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.format, "log-format", "text", "`FORMAT` of the log on standard error: text or json")
	command.Flags().TextVar(&f.level, "log-level", slog.LevelInfo, "`LEVEL` of the log: debug, info, warn or error")
}

func (f *logFlags) newLogger(output io.Writer) (*slog.Logger, error) {
	switch options := (&slog.HandlerOptions{Level: f.level}); f.format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, input.Errorf("--log-format %q is not text or json", f.format)
}

func parseSize(flagName, text string) (int64, error) {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return 0, input.Errorf("%s %q is not a size such as 16MiB or 500GB", flagName, text)
	}
	return int64(size), nil
}
