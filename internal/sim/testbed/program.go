package testbed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/workload"
)

// Program is the path of an executable of this module.
type Program string

// BuildProgram compiles cmd/name into directory. The working directory must be inside the module.
func BuildProgram(ctx context.Context, name, directory string, buildFlags ...string) (Program, error) {
	path := filepath.Join(directory, name)
	args := slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, buildFlags,
		[]string{"kilntrace/cmd/" + name})
	if output, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build kilntrace/cmd/%s: %w\n%s", name, err, bytes.TrimSpace(output))
	}
	return Program(path), nil
}

// FindKilntrace returns the kilntrace beside the running executable, or else builds one into directory.
func FindKilntrace(ctx context.Context, directory string) (Program, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	if path, err := exec.LookPath(filepath.Join(filepath.Dir(executable), "kilntrace")); err == nil {
		return Program(path), nil
	}
	program, err := BuildProgram(ctx, "kilntrace", directory)
	if err != nil {
		return "", fmt.Errorf("kilntrace is not beside %s, and cannot be built here: %w", executable, err)
	}
	return program, nil
}

// NewCommand returns a command that runs p.
func (p Program) NewCommand(args ...string) *exec.Cmd { return exec.Command(string(p), args...) }

// Run runs p to its end and returns its standard output, also with an error. The error wraps an
// *exec.ExitError and quotes the standard error.
func (p Program) Run(ctx context.Context, args ...string) ([]byte, error) {
	output, _, err := p.Measure(ctx, args...)
	return output, err
}

// Measure is Run, and also returns the resource usage.
func (p Program) Measure(ctx context.Context, args ...string) ([]byte, Usage, error) {
	log, err := os.CreateTemp("", "kilnsim-*.log")
	if err != nil {
		return nil, Usage{}, err
	}
	defer os.Remove(log.Name())
	defer log.Close()
	var output bytes.Buffer
	command := p.NewCommand(args...)
	command.Stdout = &output
	process, err := StartProcess(command, log.Name(), nil)
	if err != nil {
		return nil, Usage{}, err
	}
	peakMemory := process.pollPeakMemory(ctx)
	err = process.Wait(ctx)
	return output.Bytes(), Usage{process.ReadUsage().CPUTime, peakMemory}, err
}

// IgnoreIncomplete returns nil if err only reports that explain printed a partial or a refused answer.
func IgnoreIncomplete(err error) error {
	exit, found := errors.AsType[*exec.ExitError](err)
	if found && slices.Contains([]cli.ExitStatus{cli.ExitPartial, cli.ExitRefused}, cli.ExitStatus(exit.ExitCode())) {
		return nil
	}
	return err
}

// BuildModel runs model build on the inputs in workloadDirectory, and writes modelPath.
func (p Program) BuildModel(ctx context.Context, workloadDirectory, modelPath string, extraArgs ...string) error {
	locateFile := func(name string) string { return filepath.Join(workloadDirectory, name) }
	args := []string{
		"model", "build", "--output", modelPath, "--protocol", locateFile(workload.ProtocolFile),
		"--deployment", locateFile(workload.DeploymentFile), "--profile", locateFile(workload.ProfileFile),
	}
	if _, err := os.Stat(locateFile(workload.StructureFile)); err == nil {
		args = append(args, "--structure", locateFile(workload.StructureFile))
	}
	_, err := p.Run(ctx, append(args, extraArgs...)...)
	return err
}
