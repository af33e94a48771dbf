package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/export"
	"kilntrace/internal/frontend/render"
)

func newVerifyCommand() *cobra.Command {
	var expectedDigest string
	command := &cobra.Command{
		Use:   "verify BUNDLE",
		Short: "Check that a bundle is unchanged, and recompute its answers from its captures",
		Long: `Check that a bundle is unchanged, and recompute its answers from its captures. No cluster is needed.

Exit status: 0 everything matches, 1 something differs, 2 the file is not a bundle that this release reads.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			result, err := export.VerifyFile(command.Context(), args[0], expectedDigest)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Verified %s: %s\nRecomputed byte for byte from %s of %s\nSHA-256 %s\n",
				render.Escape(args[0]), summarizeAnswers(result.Answers),
				render.FormatCount(result.PacketCount, "packet"), render.FormatCount(result.HostCount, "host"), result.Digest)
			return err
		},
	}
	command.Flags().StringVar(&expectedDigest, "sha256", "", "also require the `DIGEST` that export printed")
	return command
}
