package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

func newScoreCommand() *cobra.Command {
	var truthPath, queryFile string
	var details, wrongCauses, causeOnly bool
	var format cli.Format
	command := &cobra.Command{
		Use:     "score --truth FILE [ANSWERS]",
		Short:   "Score the output of explain --queries --format json against ground truth",
		Example: "  kilnsim score --truth workload/truth.jsonl answers.jsonl",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			file, err := truth.Load(truthPath)
			if err != nil {
				return err
			}
			answers := command.InOrStdin()
			name := "standard input"
			if len(args) == 1 {
				opened, err := input.OpenText(args[0])
				if err != nil {
					return err
				}
				defer opened.Close()
				answers, name = opened, args[0]
			}
			scorer := score.Scorer{CauseOnly: causeOnly}
			listOutput := command.OutOrStdout()
			if format == "json" {
				listOutput = command.ErrOrStderr()
			}
			if details {
				scorer.Details = listOutput
			}
			if wrongCauses {
				scorer.WrongCauses = listOutput
			}
			if err := scorer.AddAnswers(file, filepath.Base(queryFile), answers, name); err != nil {
				return err
			}
			return writeReport(command, format, &scorer.Report, scorer.Report.ViolationCount)
		},
	}
	flags := command.Flags()
	flags.StringVar(&truthPath, "truth", "", "ground truth of the workload (truth.jsonl)")
	flags.StringVar(&queryFile, "queries", workload.QueriesFile, "name of the query file that was answered")
	flags.BoolVar(&causeOnly, "cause-only", false, "the answers are those of explain --cause-only")
	flags.BoolVar(&details, "details", false, "print the missing (-) and wrong (+) links of each wrong trace")
	flags.BoolVar(&wrongCauses, "wrong-causes", false, "print the true (-) and the stated (+) path of each wrong cause")
	format.Register(command)
	cobra.CheckErr(command.MarkFlagRequired("truth"))
	return command
}
