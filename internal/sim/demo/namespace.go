package demo

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"kilntrace/internal/sim/live"
)

// phaseVariable tells a copy of the process, which runs in new namespaces, what to do there.
const phaseVariable = "KILNSIM_DEMO_PHASE"

// The values of phaseVariable.
const (
	probePhase = "probe"
	livePhase  = "live"
)

// runInNamespaces repeats the command line of this process, with extraArgs, as root of a new user
// namespace and in a new network namespace. That namespace has no route out, and ends with its processes.
func runInNamespaces(ctx context.Context, phase string, config Config, extraArgs ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, append(os.Args[1:], extraArgs...)...)
	command.Env = append(os.Environ(), phaseVariable+"="+phase)
	command.Stdout, command.Stderr = config.Output, config.Progress
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL, Setpgid: true,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	runtime.LockOSThread() // Pdeathsig fires when the forking thread ends
	defer runtime.UnlockOSThread()
	return command.Run()
}

// probeNamespaces returns the reason why the application cannot run live, or nil.
func probeNamespaces(ctx context.Context) error {
	var output bytes.Buffer
	if err := runInNamespaces(ctx, probePhase, Config{Output: &output, Progress: &output}); err != nil && output.Len() > 0 {
		return fmt.Errorf("%s", bytes.TrimSpace(output.Bytes()))
	} else if err != nil {
		return fmt.Errorf("create a user namespace: %w", err)
	}
	return nil
}

// runPhase reports whether this process is a copy made by runInNamespaces, and if so does its work.
func runPhase(ctx context.Context, config Config) (bool, error) {
	switch os.Getenv(phaseVariable) {
	case probePhase:
		return true, live.ProbeKernel()
	case livePhase:
		return true, runCluster(ctx, config, &liveFeed{})
	default:
		return false, nil
	}
}
