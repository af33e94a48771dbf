// Package probe is the client side of a fault test. It runs real agents behind a recording proxy, sends
// queries and bad requests, and reads back what the cluster stores. Package verify checks the results.
package probe

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/faults/network"
	"kilntrace/internal/sim/testbed"
)

const tapName = "plant"

// Config is what all probes of a run share.
type Config struct {
	Fixture    *fixture.Fixture
	Recorder   *history.Recorder
	Collectors []string // IP:PORT of every collector that may ever be in the cluster
	Kilntrace  testbed.Program
	// Previous, unless empty, is an earlier release. Each process runs it until its first restart.
	Previous     testbed.Program
	LogDirectory string
	Environment  []string // NAME=VALUE, added for each process

	startedNames sync.Map
}

// StartProcess starts kilntrace in namespace, with the log name.log.
func (c *Config) StartProcess(name string, namespace *network.Namespace, args ...string) (*testbed.Process, error) {
	program := c.Kilntrace
	if _, isRestart := c.startedNames.LoadOrStore(name, true); !isRestart {
		program = cmp.Or(c.Previous, program)
	}
	command := program.NewCommand(args...)
	command.Env = append(os.Environ(), c.Environment...)
	return testbed.StartProcess(command, filepath.Join(c.LogDirectory, name+".log"), namespace.Enter)
}

// RecordExit records the end of the named process. err is nil if it ended as requested.
func (c *Config) RecordExit(name string, peakMemory int64, err error) {
	exit := history.Exit{Process: name, PeakMemory: peakMemory}
	if err != nil {
		exit.Error = err.Error()
	}
	c.Recorder.Record(history.History{Exits: []history.Exit{exit}})
}

// Host is one captured host: a namespace with an interface that receives the host's capture, and a
// proxy at the address of every collector. Its agents can reach nothing else.
type Host struct {
	Name string
	*Proxy
	// IsMirrorPaused makes Replay omit the frames whose time comes meanwhile.
	IsMirrorPaused atomic.Bool

	config    *Config
	namespace *network.Namespace
	tap       *os.File
}

// NewHost creates the named host of the fixture.
func NewHost(config *Config, name string) (*Host, error) {
	h := &Host{Name: name, config: config}
	var err error
	if h.Proxy, err = newProxy(config, name); err != nil {
		return nil, err
	}
	if h.namespace, err = network.NewNamespace(); err != nil {
		return nil, fmt.Errorf("create a network namespace: %w", err)
	}
	h.tap, err = h.namespace.CreateTap(tapName)
	for _, address := range config.Collectors {
		err = errors.Join(err, h.interceptAddress(address))
	}
	if err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

func (h *Host) interceptAddress(address string) error {
	endpoint, err := netip.ParseAddrPort(address)
	if err != nil {
		return fmt.Errorf("collector %q: %w", address, err)
	}
	listener, err := h.namespace.Listen(endpoint)
	if err == nil {
		go h.server.ServeTLS(listener, "", "") // returns when the server is closed
	}
	return err
}

// Close releases the namespace and the proxy.
func (h *Host) Close() {
	h.server.Close()
	h.transport.CloseIdleConnections()
	h.tap.Close()
	h.namespace.Close()
}

// WaitForCapture waits until a segment that covers a time after the call is acknowledged.
func (h *Host) WaitForCapture(ctx context.Context) error {
	start := time.Now().UnixNano()
	return testbed.WaitUntil(ctx, func(context.Context) error {
		if h.storedEnd.Load() <= start {
			return fmt.Errorf("the agent of host %s uploads no new packets", h.Name)
		}
		return nil
	})
}

// Agent is an agent process of a Host.
type Agent struct {
	*testbed.Process
	host           *Host
	spoolDirectory string
}

// StartCapture starts an agent on the host's interface.
func (h *Host) StartCapture(spoolDirectory string, extraArgs ...string) (*Agent, error) {
	return h.startAgent(spoolDirectory,
		append(extraArgs, "--interface", tapName, "--flush-timeout", (testbed.WaitTimeout/2).String()))
}

// StartImport starts an agent that uploads the host's capture file and exits.
func (h *Host) StartImport(spoolDirectory string) (*Agent, error) {
	path, err := h.config.Fixture.FindCapture(h.Name)
	if err != nil {
		return nil, err
	}
	return h.startAgent(spoolDirectory, []string{"--read", path})
}

func (h *Host) startAgent(spoolDirectory string, args []string) (*Agent, error) {
	agent := &Agent{host: h, spoolDirectory: spoolDirectory}
	_, err := agent.recordSpool()
	if err == nil {
		agent.Process, err = h.config.StartProcess("agent-"+h.Name, h.namespace, append([]string{
			"agent", "--host", h.Name, "--collectors", strings.Join(h.config.Collectors, ","), "--spool-dir",
			spoolDirectory,
			"--credentials", h.config.Fixture.GetPath(fixture.GetAgentCredentials(h.Name)),
		}, args...)...)
	}
	return agent, err
}

// Crash kills an agent that is expected to be running.
func (a *Agent) Crash() {
	a.recordExit(a.CheckRunning())
	a.Kill()
}

// Flush asks the agent to upload its spool and exit, and waits for that.
func (a *Agent) Flush(ctx context.Context) {
	if err := a.CheckRunning(); err != nil {
		a.recordExit(err)
		return
	}
	_ = syscall.Kill(a.PID(), syscall.SIGTERM) // WaitForExit reports an agent that has exited meanwhile
	a.WaitForExit(ctx)
}

// WaitForExit waits until the agent exits by itself.
func (a *Agent) WaitForExit(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, testbed.WaitTimeout)
	defer cancel()
	exitErr := a.Wait(ctx)
	_, spoolErr := a.recordSpool()
	a.recordExit(errors.Join(exitErr, spoolErr))
}

func (a *Agent) recordExit(err error) { a.host.config.RecordExit("agent "+a.host.Name, 0, err) }
