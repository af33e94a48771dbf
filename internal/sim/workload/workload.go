// Package workload writes the files of a simulated workload: model inputs, captures, queries and truth.
package workload

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

// The entries of a workload directory.
const (
	ProtocolFile       = "protocol.yaml"
	DeploymentFile     = "deployment.yaml"
	StructureFile      = "structure.yaml"
	ProfileFile        = "profile.jsonl"
	SpanDirectory      = "spans"      // of a recorded workload: the run of ProfileFile as OTLP
	SpansOnlyDirectory = "spans-only" // of a recorded workload: the profile for scenario.Options.SpansOnly
	CaptureDirectory   = "captures"
	LoopDirectory      = "loop" // replaces CaptureDirectory in a looped workload
	QueriesFile        = "queries.jsonl"
	WindowQueriesFile  = "window-queries.jsonl"
	TruthFile          = "truth.jsonl"
)

// warmup lets connections open and requests accumulate before the captures start.
const warmup = 600 * time.Millisecond

// captureStart is the true time at which every workload's captures start.
var captureStart = time.Date(2027, time.January, 8, 0, 0, 0, 0, time.UTC).UnixNano()

// Summary describes a written workload.
type Summary struct {
	simulate.Properties
	QueryCount, WindowQueryCount int
}

// Write simulates plan into directory, whose subdirectory for the packets must be absent or empty.
func Write(ctx context.Context, plan *scenario.Plan, directory string) (*Summary, error) {
	config := simulate.Config{
		Conditions: plan.Conditions, Seed: plan.Seed, Warmup: warmup,
		Span:             timeline.Range{Start: captureStart, End: captureStart + int64(plan.Duration)},
		CaptureDirectory: filepath.Join(directory, CaptureDirectory),
	}
	if plan.Loop {
		config.Loop = true
		config.Warmup = 0
		config.CaptureDirectory = filepath.Join(directory, LoopDirectory)
	}
	if err := CreateEmptyDirectory(config.CaptureDirectory); err != nil {
		return nil, err
	}
	config.KeepWindows = listCandidateWindows(plan, config.Span)
	if plan.Provoke {
		config.ProvokeTime = config.Span.Start + int64(queryMargin)
	}
	inputsWritten := make(chan error, 1)
	go func() { inputsWritten <- WriteModelInputs(plan, directory) }()
	result, err := simulate.Run(ctx, plan.Production, config)
	if err := errors.Join(err, <-inputsWritten); err != nil {
		return nil, err
	}
	return GenerateQueries(directory, plan, result, config.Span, config.KeepWindows)
}

// GenerateQueries samples the queries of a run whose captures cover span, and writes them with their truth.
// result must hold every trace with a packet in candidateWindows.
func GenerateQueries(
	directory string, plan *scenario.Plan, result *simulate.Result, span timeline.Range, candidateWindows []timeline.Range,
) (*Summary, error) {
	generator := newQueryGenerator(plan, result, span)
	failures := generator.generateFailureQueries()
	windows := generator.generateWindowQueries(candidateWindows)
	summary := &Summary{result.Properties, len(failures), len(windows)}
	file := BuildTruth(plan, result, failures, windows)
	file.Header.CaptureEnd = span.End
	return summary, WriteQueries(directory, file, failures, windows)
}

// WriteQueries writes both query files and their truth.
func WriteQueries(directory string, file *truth.File, failures, windows []*Query) error {
	return errors.Join(
		writeLinesFile(filepath.Join(directory, QueriesFile), failures),
		writeLinesFile(filepath.Join(directory, WindowQueriesFile), windows),
		writeFile(filepath.Join(directory, TruthFile), file.Write))
}

// WriteModelInputs writes the protocol, the deployment, the structure (if the plan has one) and the profile.
func WriteModelInputs(plan *scenario.Plan, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return &input.Error{Err: err}
	}
	texts := map[string][]byte{ProtocolFile: plan.Production.FormatProtocol(), DeploymentFile: plan.Production.FormatDeployment()}
	if plan.Structure != nil {
		texts[StructureFile] = append(app.FormatStructure(plan.Structure, plan.StatesReasons), plan.Production.FormatResources()...)
	}
	for name, text := range texts {
		if err := os.WriteFile(filepath.Join(directory, name), text, 0o644); err != nil {
			return err
		}
	}
	profiled, err := simulateProfile(plan)
	if err != nil {
		return err
	}
	return WriteProfile(directory, plan.Profiled, profiled)
}

// WriteSpansOnlyProfile writes the SpansOnlyDirectory of the workload that options select.
func WriteSpansOnlyProfile(options scenario.Options, directory string) error {
	options.SpansOnly, options.ProfileProduction = true, false
	plan, err := scenario.Build(options)
	if err != nil {
		return err
	}
	directory = filepath.Join(directory, SpansOnlyDirectory)
	profiled, err := simulateProfile(plan)
	if err := errors.Join(err, CreateEmptyDirectory(directory)); err != nil {
		return err
	}
	return WriteProfile(directory, plan.Profiled, profiled)
}

// ListModelFlags returns the input flags of kilntrace model build for directory, with its entry profileName as the profile.
func ListModelFlags(directory, profileName string) []string {
	flags := []string{
		"--protocol", filepath.Join(directory, ProtocolFile), "--deployment", filepath.Join(directory, DeploymentFile),
		"--profile", filepath.Join(directory, profileName),
	}
	if _, err := os.Stat(filepath.Join(directory, StructureFile)); err == nil && profileName != SpansOnlyDirectory {
		flags = append(flags, "--structure", filepath.Join(directory, StructureFile))
	}
	return flags
}

// CreateEmptyDirectory creates path, or returns an input error if it already has entries.
func CreateEmptyDirectory(path string) error {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return &input.Error{Err: err}
	}
	entries, err := os.ReadDir(path)
	if len(entries) > 0 {
		return input.Errorf("%s is not empty; remove it or choose another output directory", path)
	}
	return err
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func writeLinesFile[T any](path string, values []T) error {
	return writeFile(path, func(writer io.Writer) error { return truth.WriteLines(writer, values) })
}
