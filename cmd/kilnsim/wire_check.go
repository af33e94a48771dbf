package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/wiretest"
	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/oracle"
)

// wireSelection is the flags that select the cases of a corpus.
type wireSelection struct {
	mode               string
	seed               uint64
	codecs             []string
	comparesInterfaces bool
}

func (s *wireSelection) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&s.mode, "mode", string(wiretest.Random), fmt.Sprint("how variants are chosen, one of ", wiretest.Modes))
	flags.Uint64Var(&s.seed, "seed", 0, "seed of the first variant")
	flags.BoolVar(&s.comparesInterfaces, "interfaces", false, "also compare each answer with a search, capture files, stored records and a bundle")
}

func (s *wireSelection) readCases(ctx context.Context, corpusPath string) (iter.Seq[wiretest.Case], error) {
	if !slices.Contains(wiretest.Modes, wiretest.Mode(s.mode)) {
		return nil, input.Errorf("--mode %q is not one of %v", s.mode, wiretest.Modes)
	}
	subjects, err := wiretest.ReadSubjects(ctx, corpusPath)
	if err != nil {
		return nil, err
	}
	for _, codec := range s.codecs {
		if !slices.ContainsFunc(subjects, func(subject *wiretest.Subject) bool { return string(subject.Plan.Codec) == codec }) {
			return nil, input.Errorf("--codecs: %s has no execution with the codec %q", corpusPath, codec)
		}
	}
	return func(yield func(wiretest.Case) bool) {
		for c := range wiretest.GenerateCases(subjects, wiretest.Mode(s.mode), s.seed) {
			c.ComparesInterfaces = s.comparesInterfaces
			if (len(s.codecs) == 0 || slices.Contains(s.codecs, string(c.Plan.Codec))) && !yield(c) {
				return
			}
		}
	}, nil
}

func newWireCheckCommand() *cobra.Command {
	var selection wireSelection
	var count int
	var printsSeeds bool
	command := &cobra.Command{
		Use:   "check CORPUS",
		Short: "Check variants of the recorded executions, and count the failures by class",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			debug.SetGCPercent(400) // each variant discards an engine
			cases, err := selection.readCases(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			report := wiretest.RunCampaign(command.Context(), cases, count)
			if printsSeeds {
				return errors.Join(json.NewEncoder(command.OutOrStdout()).Encode(report.ListFailedSeeds()), command.Context().Err())
			}
			fmt.Fprint(command.OutOrStdout(), report)
			if report.FailedCount > 0 {
				return errors.New("a property does not hold; `kilnsim wire show` explains one seed")
			}
			if wiretest.Mode(selection.mode) == wiretest.Uniform && report.AmbiguousShare() >= wiretest.MaxAmbiguousShare {
				return fmt.Errorf("the share of ambiguous verdicts is not below %v", wiretest.MaxAmbiguousShare)
			}
			return command.Context().Err()
		},
	}
	selection.addFlags(command)
	command.Flags().StringSliceVar(&selection.codecs, "codecs", nil, fmt.Sprint("check only some of ", execution.Codecs))
	command.Flags().IntVar(&count, "variants", 1000, "number of variants")
	command.Flags().BoolVar(&printsSeeds, "failed-seeds", false, "print all failed seeds by class as JSON, and exit with 0")
	return command
}

func newWireShowCommand() *cobra.Command {
	var selection wireSelection
	var class string
	command := &cobra.Command{
		Use:   "show CORPUS",
		Short: "Shrink the variant of one seed, and print its violations, logs, packets and answer",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cases, err := selection.readCases(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			for c := range cases {
				violations := c.CheckProperties(command.Context()).Violations
				index := slices.IndexFunc(violations, func(violation oracle.Violation) bool { return strings.Contains(violation.Class, class) })
				if index >= 0 && wiretest.Mode(selection.mode) == wiretest.Random {
					if c, err = c.ShrinkVariant(command.Context(), violations[index].Class); err != nil {
						return err
					}
				}
				c.WriteDetails(command.Context(), command.OutOrStdout())
				return nil
			}
			return input.Errorf("--mode %s has no --seed %d", selection.mode, selection.seed)
		},
	}
	selection.addFlags(command)
	command.Flags().StringVar(&class, "class", "", "shrink for the first violation whose class contains this text")
	return command
}
