// Package cli runs a command tree and maps its errors to exit statuses.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
)

// ExitStatus is an error that sets the exit status and prints nothing.
type ExitStatus int

// The exit statuses other than success.
const (
	ExitFailure  ExitStatus = 1
	ExitBadInput ExitStatus = 2
	ExitPartial  ExitStatus = 3
	ExitRefused  ExitStatus = 4
)

func (s ExitStatus) Error() string { return fmt.Sprintf("exit status %d", int(s)) }

// Execute runs root with a context that SIGINT and SIGTERM cancel, and returns the exit status.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal terminates the process
	root.SilenceErrors, root.SilenceUsage = true, true
	root.InitDefaultCompletionCmd()
	started := false
	recordStart(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if status, found := errors.AsType[ExitStatus](err); found {
		return int(status)
	}
	root.PrintErrf("%s: %s\n", root.Name(), EscapeControls(err.Error()))
	if !started {
		root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	}
	if !started || input.IsError(err) {
		return int(ExitBadInput)
	}
	return int(ExitFailure)
}

// recordStart sets *started when a command's RunE begins. Every earlier error is a usage error.
func recordStart(command *cobra.Command, started *bool) {
	if command.HasParent() && !command.Runnable() { // cobra would answer a misspelt subcommand with the help and status 0
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			*started = true
			return run(command, args)
		}
	}
	for _, child := range command.Commands() {
		recordStart(child, started)
	}
}

// EscapeControls returns a message with Go escapes for invalid UTF-8 and for each character that is not
// printable, except newline and tab. A message may quote a file name or a file's content.
func EscapeControls(message string) string {
	var escaped strings.Builder
	for len(message) > 0 {
		r, size := utf8.DecodeRuneInString(message)
		text := message[:size]
		if !strconv.IsPrint(r) && r != '\n' && r != '\t' || !utf8.ValidString(text) {
			text = strings.Trim(strconv.Quote(text), `"`)
		}
		escaped.WriteString(text)
		message = message[size:]
	}
	return escaped.String()
}
