package faults

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"kilntrace/internal/sim/faults/disk"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/network"
	"kilntrace/internal/sim/faults/probe"
	"kilntrace/internal/sim/testbed"
)

const (
	collectorPort = 7400
	// agentRingSize bridges a pause of about 1.6 s, so that some pauses overflow the ring and some do not.
	agentRingSize = "2MiB"
)

// testCluster is the collectors and hosts of one schedule.
type testCluster struct {
	*probe.Config
	schedule       *Schedule
	stateDirectory string
	router         *network.Router
	user           *probe.User
	collectors     []*collector // the last one is a spare, which only a fault starts
	tiebreaker     *collector   // nil unless a fault needs one
	hosts          []*host
	collectorArgs  []string // added at each start of a collector
}

// collector is a machine with its own network namespace and disk.
type collector struct {
	site      *testCluster
	index     int
	address   netip.AddrPort
	namespace *network.Namespace
	disk      *disk.Disk
	isMember  atomic.Bool
	// firstSnapshot is the disk when the collector first became ready.
	firstSnapshot disk.Snapshot

	mutex   sync.Mutex // held by the fault that controls the machine; guards process
	process *testbed.Process
}

// host is a captured host and its agent.
type host struct {
	*probe.Host
	site *testCluster

	mutex sync.Mutex // held by the fault that controls the host; guards agent
	agent *probe.Agent
}

// createMachines creates the network, the disks and the hosts, and starts no process.
func (s *testCluster) createMachines() (err error) {
	if s.router, err = network.NewRouter(); err != nil {
		return err
	}
	for index := range s.schedule.CollectorCount + 1 {
		c, err := s.createCollector(index)
		if err != nil {
			return err
		}
		s.collectors = append(s.collectors, c)
		s.Collectors = append(s.Collectors, c.address.String())
	}
	if s.schedule.hasTrait(needsTiebreaker) {
		if s.tiebreaker, err = s.createCollector(len(s.collectors)); err != nil {
			return err
		}
	}
	for _, name := range s.Fixture.Hosts {
		created, err := probe.NewHost(s.Config, name)
		if err != nil {
			return err
		}
		s.hosts = append(s.hosts, &host{Host: created, site: s})
	}
	s.user, err = probe.NewUser(s.Config)
	return err
}

func (s *testCluster) createCollector(index int) (*collector, error) {
	namespace, address, err := s.router.AddNode()
	if err != nil {
		return nil, fmt.Errorf("create the network of a collector: %w", err)
	}
	c := &collector{site: s, index: index, address: netip.AddrPortFrom(address, collectorPort), namespace: namespace}
	directory := filepath.Join(s.stateDirectory, c.getName())
	if c.disk, err = disk.Mount(directory+"-backing", directory); err != nil {
		return nil, fmt.Errorf("mount the disk of a collector: %w", err)
	}
	return c, nil
}

// startCluster starts every collector but the spare, and publishes the first model.
func (s *testCluster) startCluster(ctx context.Context) error {
	first, others := s.collectors[:1], s.collectors[1:s.schedule.CollectorCount]
	if err := first[0].startProcess("--bootstrap"); err != nil {
		return err
	}
	err := errors.Join(waitAllReady(ctx, first), takeFirstSnapshots(first), startCollectors(ctx, others...),
		takeFirstSnapshots(others))
	if err == nil && s.tiebreaker != nil {
		err = startCollectors(ctx, s.tiebreaker)
	}
	if err != nil {
		return err
	}
	return s.user.PublishModel(ctx, fixture.FirstModelFile, listAddresses(s.listMembers()))
}

func takeFirstSnapshots(collectors []*collector) (err error) {
	for _, c := range collectors {
		if c.firstSnapshot, err = c.disk.TakeSnapshot(); err != nil {
			return err
		}
	}
	return nil
}

// killProcesses ends every process. The namespaces and mounts end with the harness's own process.
func (s *testCluster) killProcesses() {
	for _, h := range s.hosts {
		if h.agent != nil {
			h.agent.Kill()
		}
		h.Close()
	}
	for _, c := range s.collectors {
		c.killProcess()
	}
	if s.tiebreaker != nil {
		s.tiebreaker.killProcess()
	}
}

func (s *testCluster) listMembers() (members []*collector) {
	for _, c := range s.collectors {
		if c.isMember.Load() {
			members = append(members, c)
		}
	}
	return members
}

func listAddresses(collectors []*collector) (addresses []string) {
	for _, c := range collectors {
		addresses = append(addresses, c.address.String())
	}
	return addresses
}

// startCollectors starts all of collectors, and then waits until each is ready.
func startCollectors(ctx context.Context, collectors ...*collector) error {
	for _, c := range collectors {
		err := c.startProcess("--join=" + strings.Join(c.site.Collectors[:c.site.schedule.CollectorCount],
			","))
		if err != nil {
			return err
		}
	}
	return waitAllReady(ctx, collectors)
}

func waitAllReady(ctx context.Context, collectors []*collector) error {
	for _, c := range collectors {
		if err := c.waitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) getName() string { return fmt.Sprintf("collector-%d", c.index+1) }

func (c *collector) startProcess(membership string) (err error) {
	args := []string{
		"collector", membership, "--listen", c.address.String(), "--data-dir", c.disk.MountPoint,
		"--credentials", c.site.Fixture.GetPath(fixture.CollectorCredentials),
	}
	if zoneCount := c.site.schedule.ZoneCount; c == c.site.tiebreaker {
		args = append(args, "--tiebreaker")
	} else if zoneCount > 0 {
		args = append(args, "--zone", fmt.Sprintf("zone-%d", c.index%zoneCount))
	}
	c.process, err = c.site.StartProcess(c.getName(), c.namespace, append(args, c.site.collectorArgs...)...)
	c.isMember.Store(err == nil)
	return err
}

func (c *collector) waitReady(ctx context.Context) error {
	return c.process.WaitFor(ctx, c.site.user.GetClient(c.address.String()).CheckReady)
}

// endProcess calls end on the process, if there is one, and records its exit.
func (c *collector) endProcess(end func(*testbed.Process) error) {
	if c.process != nil {
		c.site.RecordExit(c.getName(), c.process.ReadUsage().PeakMemory, end(c.process))
		c.process = nil
	}
}

func (c *collector) killProcess() {
	c.endProcess(func(process *testbed.Process) error {
		defer process.Kill()
		return process.CheckRunning()
	})
}

func (c *collector) stopProcess() {
	c.endProcess(func(process *testbed.Process) error { return errors.Join(process.CheckRunning(), process.Stop()) })
}

func (h *host) getSpoolDirectory() string {
	return filepath.Join(h.site.stateDirectory, "spool-"+h.Name)
}

func (h *host) startAgent(captureArgs ...string) error {
	startProcess := h.StartImport
	if !h.site.schedule.Imports {
		startProcess = func(spoolDirectory string) (*probe.Agent, error) {
			return h.StartCapture(spoolDirectory, append(captureArgs, "--buffer-size", agentRingSize)...)
		}
	}
	agent, err := startProcess(h.getSpoolDirectory())
	if err == nil {
		h.agent = agent
	}
	return err
}
