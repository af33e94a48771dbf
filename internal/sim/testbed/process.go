// Package testbed runs real collector and agent processes on one Linux machine, for tests, the demo and
// benchmarks. No process that it starts outlives its parent.
package testbed

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 10 * time.Second
	// logTailSize is the number of bytes of a log that an error quotes.
	logTailSize = 2000
)

// Process is a child process. Its methods are safe for concurrent use.
type Process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
	exitErr error // valid once exited is closed
}

// StartProcess starts command. Its standard error, and its standard output unless that is set, are
// appended to the file logPath. prepareThread, if not nil, first runs on the thread that forks, and may
// move that thread to another namespace.
func StartProcess(command *exec.Cmd, logPath string, prepareThread func() error) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command.Stderr = log
	if command.Stdout == nil {
		command.Stdout = log
	}
	// In its own process group the child misses the terminal's Ctrl-C, so the parent orders the shutdown.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	process := &Process{command: command, logPath: logPath, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the forking thread ends, so this goroutine keeps it until the child exits.
		runtime.LockOSThread()
		var err error
		if prepareThread != nil {
			err = prepareThread()
		}
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			process.exitErr = command.Wait()
			close(process.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return process, nil
}

// PID returns the process id.
func (p *Process) PID() int { return p.command.Process.Pid }

// Exited returns a channel that is closed once the process has exited.
func (p *Process) Exited() <-chan struct{} { return p.exited }

// sendSignal ignores the only possible error, which is that the process has exited.
func (p *Process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.sendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// Stop sends SIGTERM, and SIGKILL after stopTimeout. It returns nil if the process exited with status 0.
func (p *Process) Stop() error {
	p.sendSignal(syscall.SIGTERM)
	p.Resume()
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	return p.Wait(ctx)
}

// Wait waits for the exit, and kills the process if ctx ends first. An error quotes the end of the log.
func (p *Process) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		p.Kill()
		return p.wrapError(ctx.Err())
	case <-p.exited:
		return p.wrapError(p.exitErr)
	}
}

// CheckRunning returns an error that quotes the end of the log if the process has exited.
func (p *Process) CheckRunning() error {
	select {
	case <-p.exited:
		return p.wrapError(fmt.Errorf("unexpected %v", p.command.ProcessState))
	default:
		return nil
	}
}

func (p *Process) wrapError(err error) error {
	if err == nil {
		return nil
	}
	log, _ := os.ReadFile(p.logPath) // the log only adds detail
	return fmt.Errorf("%s: %w\n%s", strings.Join(p.command.Args, " "), err,
		bytes.TrimSpace(log[max(0, len(log)-logTailSize):]))
}

// Usage is the resource usage of a process.
type Usage struct {
	CPUTime    time.Duration
	PeakMemory int64 // resident bytes
}

// ReadUsage returns the usage so far. PeakMemory is 0 after the exit, because the kernel's figure then
// includes the size that the parent had at the fork.
func (p *Process) ReadUsage() Usage {
	if running, err := procfs.NewProc(p.PID()); err == nil && p.CheckRunning() == nil {
		stat, statErr := running.Stat()
		if status, err := running.NewStatus(); err == nil && statErr == nil {
			return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), int64(status.VmHWM)}
		}
	}
	<-p.exited
	state := p.command.ProcessState
	return Usage{state.UserTime() + state.SystemTime(), 0}
}

// pollPeakMemory returns the latest peak that it read before the exit or the end of ctx.
func (p *Process) pollPeakMemory(ctx context.Context) (peak int64) {
	for {
		select {
		case <-p.exited:
			return peak
		case <-ctx.Done():
			return peak
		case <-time.After(pollInterval):
			peak = max(peak, p.ReadUsage().PeakMemory)
		}
	}
}
