package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/google/renameio/v2/maybe"
	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/drift"
	"kilntrace/internal/frontend/render/describe"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
)

type modelBuildOptions struct {
	files         learn.Files
	parameters    model.Parameters
	maxActivation time.Duration
	outputPath    string
	capturesPath  string // of --adopt-fields
}

func newModelBuildCommand() *cobra.Command {
	var options modelBuildOptions
	command := &cobra.Command{
		Use:   "build --protocol FILE --deployment FILE [--structure FILE] --profile FILE... --output MODEL",
		Short: "Learn a model from a test-environment profile",
		Example: "  kilntrace model build --protocol protocol.yaml --deployment deployment.yaml \\\n" +
			"    --structure structure.yaml --profile profile.jsonl --output site.model",
		RunE: func(command *cobra.Command, args []string) error {
			// A shell pattern after --profile expands to further arguments.
			options.files.Profiles = append(options.files.Profiles, args...)
			return options.buildModel(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.files.Protocol, "protocol", "", "protocol description `FILE`")
	flags.StringVar(&options.files.Deployment, "deployment", "", "production deployment `FILE`")
	flags.StringVar(&options.files.Structure, "structure", "",
		"`FILE` of static handlers (YAML) or a call graph (.dot, .gv); absent handlers are mined")
	flags.StringArrayVar(&options.files.Profiles, "profile", nil,
		"profile `FILE` or directory: JSON lines, or OTLP, Jaeger, Tempo or Zipkin spans; also .gz or .zst; repeatable")
	flags.StringVar(&options.outputPath, "output", "", "`MODEL` file to write")
	flags.StringVar(&options.capturesPath, "adopt-fields", "",
		"add the payload fields that 'model check' proposes for the captures in `DIR`, where they make its answers more certain")
	flags.DurationVar(&options.maxActivation, "max-activation", learn.DefaultMaxActivation, "longest time from a call to its reply")
	for _, name := range []string{"protocol", "deployment", "profile", "output"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (o *modelBuildOptions) validateOptions() error {
	if o.maxActivation <= 0 || o.maxActivation > model.MaxActivationLimit {
		return input.Errorf("--max-activation %v is outside (0s, %v]", o.maxActivation, model.MaxActivationLimit)
	}
	output, err := os.Stat(o.outputPath)
	if err != nil {
		return nil // nothing is replaced
	}
	if !output.Mode().IsRegular() {
		return input.Errorf("--output %s is not a regular file", o.outputPath)
	}
	for _, path := range append([]string{o.files.Protocol, o.files.Deployment, o.files.Structure}, o.files.Profiles...) {
		if source, err := os.Stat(path); err == nil && os.SameFile(source, output) {
			return input.Errorf("--output %s would replace the input %s", o.outputPath, path)
		}
	}
	return nil
}

func (o *modelBuildOptions) buildModel(command *cobra.Command) error {
	if err := o.validateOptions(); err != nil {
		return err
	}
	o.parameters.MaxActivation = int64(o.maxActivation)
	built := &drift.Adoption{}
	done := make(chan error, 1)
	go func() { // learning writes nothing, so a signal abandons it
		var err error
		if o.capturesPath != "" {
			built, err = drift.AdoptFields(o.files, o.parameters, func(candidate *model.Model) (*drift.Report, error) {
				return checkCandidate(command, candidate, o.capturesPath)
			})
		} else if built.Model, built.Warnings, err = learn.BuildFromFiles(o.files, o.parameters); err == nil {
			_, err = infer.NewSolver(built.Model)
		}
		done <- err
	}()
	select {
	case <-command.Context().Done():
		return fmt.Errorf("%s is not written: %w", o.outputPath, context.Cause(command.Context()))
	case err := <-done:
		if err != nil {
			return err
		}
	}
	for _, warning := range built.Warnings {
		command.PrintErrln("warning:", cli.EscapeControls(warning))
	}
	data, err := built.Model.Marshal()
	if err != nil {
		return err
	}
	if err := maybe.WriteFile(o.outputPath, data, 0o644); err != nil {
		return input.Errorf("--output %s: %w", o.outputPath, err)
	}
	if _, err = fmt.Fprintln(command.OutOrStdout(), describe.Summarize(built.Model)); err != nil || o.capturesPath == "" {
		return err
	}
	return built.WriteSummary(command.OutOrStdout())
}

// checkCandidate checks candidate against a third of the default sample of the captures in capturesPath, since it runs up to a dozen times.
func checkCandidate(command *cobra.Command, candidate *model.Model, capturesPath string) (*drift.Report, error) {
	source, err := openFileSource(candidate, capturesPath)
	if err != nil {
		return nil, err
	}
	defer source.captures.Close()
	span, err := source.findExtent()
	if err != nil {
		return nil, err
	}
	check := modelCheckFlags{sample: drift.ChooseDuration(len(candidate.Deployment.Hosts)) / 3}
	return check.checkSamples(command, source.Engine, source.captures, span)
}
