package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/model"
)

func newVerifyCommand() *cobra.Command {
	var expectedDigest string
	command := &cobra.Command{
		Use:   "verify BUNDLE",
		Short: "Check that a bundle is unchanged, and recompute its answers from its captures",
		Long: `Check that a bundle is unchanged, and recompute its answers from its captures. No cluster is needed.

Exit status: 0 everything matches, 1 something differs, 2 the file is not a bundle that this release reads,
3 another solver revision computed the answers: the bundle is intact, and its observed steps follow from its packets.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			result, err := export.VerifyFile(command.Context(), args[0], expectedDigest)
			if err != nil {
				return err
			}
			return printVerification(command.OutOrStdout(), render.Escape(args[0]), result)
		},
	}
	command.Flags().StringVar(&expectedDigest, "sha256", "", "also require the `DIGEST` that export printed")
	cli.RejectEmpty(command.Flags(), "sha256")
	return command
}

func printVerification(output io.Writer, name string, result *export.Verification) error {
	summary := render.Escape(summarizeAnswers(result.Answers))
	captures := render.FormatCount(result.PacketCount, "packet") + " of " + render.FormatCount(result.HostCount, "host")
	if result.SolverRevision == model.SolverRevision {
		_, err := fmt.Fprintf(output, "Verified %s: %s\nRecomputed byte for byte from %s\nSHA-256 %s\n", name, summary,
			captures, result.Digest)
		return err
	}
	_, err := fmt.Fprintf(output, `Partly verified %s: %s
The bundle is intact, and every observed step follows from its %s.
Inferred steps, links, causes and the status were not checked: solver revision %d computed them, and this release has revision %d.
SHA-256 %s
`, name, summary, captures, result.SolverRevision, model.SolverRevision, result.Digest)
	return cmp.Or[error](err, cli.ExitPartial)
}
