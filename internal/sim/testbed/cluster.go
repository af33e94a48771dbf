package testbed

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
)

const (
	// WaitTimeout bounds WaitUntil.
	WaitTimeout  = time.Minute
	pollInterval = 25 * time.Millisecond
	// importConcurrency is the number of agents that ImportCaptures runs at once.
	importConcurrency = 8
)

// Config describes a cluster.
type Config struct {
	Kilntrace      Program
	Directory      string                // receives data directories, spools and logs
	CollectorCount int                   // default 3
	CollectorArgs  []string              // added to each collector's command line
	Identity       *credentials.Identity // of each Collector.Client; nil unless CollectorArgs has --credentials
	Environment    []string              // NAME=VALUE, added for collectors and agents
}

// Cluster is a set of collectors on loopback, and the agents that feed them.
type Cluster struct {
	Config
	Collectors []*Collector

	mutex     sync.Mutex
	processes []*Process
}

// Collector is one collector, across restarts.
type Collector struct {
	*Process      // the latest one
	Address       string
	DataDirectory string
	Client        *api.Client
	cluster       *Cluster
}

// StartCluster starts the collectors and waits until all are ready.
func StartCluster(ctx context.Context, config Config) (*Cluster, error) {
	if err := os.MkdirAll(config.Directory, 0o755); err != nil {
		return nil, err
	}
	cluster := &Cluster{Config: config}
	for range cmp.Or(config.CollectorCount, 3) {
		if _, err := cluster.AddCollector(ctx); err != nil {
			cluster.Close()
			return nil, err
		}
	}
	return cluster, nil
}

// Close kills every process of the cluster. The files stay.
func (c *Cluster) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var group sync.WaitGroup
	for _, process := range c.processes {
		group.Go(process.Kill)
	}
	group.Wait()
	for _, collector := range c.Collectors {
		collector.Client.Close()
	}
}

// AddCollector starts one more collector and waits until it is ready. No other call may run meanwhile.
func (c *Cluster) AddCollector(ctx context.Context) (*Collector, error) {
	address, err := PickAddress()
	if err != nil {
		return nil, err
	}
	collector := &Collector{
		Address: address, cluster: c,
		DataDirectory: filepath.Join(c.Directory, fmt.Sprintf("collector-%d", len(c.Collectors)+1)),
	}
	if collector.Client, err = api.NewClient(address, c.Identity); err != nil {
		return nil, err
	}
	membership := "--bootstrap"
	if len(c.Collectors) > 0 {
		membership = "--join=" + c.JoinAddresses()
	}
	if err := collector.startProcess(membership); err != nil {
		return nil, err
	}
	c.Collectors = append(c.Collectors, collector)
	return collector, collector.WaitReady(ctx)
}

// PickAddress returns a free port on a random loopback address. Unlike a port of 127.0.0.1, no outgoing
// connection and no other test takes it while its server restarts.
func PickAddress() (string, error) {
	listener, err := net.Listen("tcp",
		fmt.Sprintf("127.%d.%d.%d:0", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254)))
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// JoinAddresses returns the collectors' addresses, separated by commas.
func (c *Cluster) JoinAddresses() string {
	var addresses []string
	for _, collector := range c.Collectors {
		addresses = append(addresses, collector.Address)
	}
	return strings.Join(addresses, ",")
}

// ListClients returns a client of each collector.
func (c *Cluster) ListClients() (clients []*api.Client) {
	for _, collector := range c.Collectors {
		clients = append(clients, collector.Client)
	}
	return clients
}

// RestartCold kills every collector, evicts its files from the page cache, restarts it, and waits until all are ready.
func (c *Cluster) RestartCold(ctx context.Context) (err error) {
	for _, collector := range c.Collectors {
		collector.Kill()
		err = cmp.Or(err, evictPageCache(collector.DataDirectory), collector.Restart())
	}
	for i := 0; err == nil && i < len(c.Collectors); i++ {
		err = c.Collectors[i].WaitReady(ctx)
	}
	return err
}

// StartProgram starts a process that Close kills, with the log name.log.
func (c *Cluster) StartProgram(name string, program Program, args ...string) (*Process, error) {
	command := program.NewCommand(args...)
	command.Env = append(os.Environ(), c.Environment...)
	process, err := StartProcess(command, filepath.Join(c.Directory, name+".log"), nil)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.processes = append(c.processes, process)
	}
	return process, err
}

func (c *Collector) startProcess(args ...string) error {
	args = slices.Concat([]string{"collector", "--listen", c.Address, "--data-dir", c.DataDirectory},
		c.cluster.CollectorArgs, args)
	process, err := c.cluster.StartProgram(filepath.Base(c.DataDirectory), c.cluster.Kilntrace, args...)
	if err == nil {
		c.Process = process
	}
	return err
}

// Restart kills the collector if it runs, and starts it on the same address and directory. It does not
// wait until it is ready.
func (c *Collector) Restart(extraArgs ...string) error {
	c.Kill()
	return c.startProcess(append(extraArgs, "--join="+c.cluster.JoinAddresses())...)
}

// WaitReady waits until the collector may answer queries.
func (c *Collector) WaitReady(ctx context.Context) error {
	return c.WaitFor(ctx, c.Client.CheckReady)
}

// WaitFor is WaitUntil, but fails as soon as the process exits.
func (p *Process) WaitFor(ctx context.Context, checkCondition func(context.Context) error) error {
	err := WaitUntil(ctx, func(ctx context.Context) error {
		if p.CheckRunning() != nil {
			return nil
		}
		return checkCondition(ctx)
	})
	return cmp.Or(p.CheckRunning(), p.wrapError(err))
}

// WaitUntil polls checkCondition until it returns nil. After WaitTimeout it returns the latest error.
func WaitUntil(ctx context.Context, checkCondition func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, WaitTimeout)
	defer cancel()
	for {
		err := checkCondition(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}

// PublishModel publishes the model file at path, for all time.
func (c *Cluster) PublishModel(ctx context.Context, path string) error {
	_, err := c.Kilntrace.Run(ctx, "model", "publish", path, "--from", api.AllTime.Format(time.RFC3339), "--server",
		c.Collectors[0].Address)
	return err
}

// GetSpoolDirectory returns the spool of host's agent.
func (c *Cluster) GetSpoolDirectory(host string) string {
	return filepath.Join(c.Directory, "spool-"+host)
}

// StartAgent starts an agent for host; args must include --read or --interface. Another call for the same
// host restarts it on the same spool.
func (c *Cluster) StartAgent(host string, args ...string) (*Process, error) {
	common := []string{"agent", "--host", host, "--collectors", c.JoinAddresses(), "--spool-dir",
		c.GetSpoolDirectory(host)}
	return c.StartProgram("agent-"+host, c.Kilntrace, append(common, args...)...)
}

// CheckAgentLive returns nil if the agent of host has uploaded within the last seconds.
func (c *Cluster) CheckAgentLive(ctx context.Context, host string) error {
	status, err := c.Collectors[0].Client.GetStatus(ctx, time.Time{}, time.Time{})
	if err == nil && !slices.ContainsFunc(status.Hosts,
		func(h api.HostStatus) bool { return h.Host == host && h.State == api.AgentLive }) {
		return fmt.Errorf("the agent of host %s is not live", host)
	}
	return err
}

// ImportCaptures runs agent --read on every entry of a capture directory, until all is acknowledged.
func (c *Cluster) ImportCaptures(ctx context.Context, captureDirectory string) error {
	entries, err := os.ReadDir(captureDirectory)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(importConcurrency)
	for _, entry := range entries {
		group.Go(func() error {
			host, _, _ := strings.Cut(entry.Name(), ".pcap")
			agent, err := c.StartAgent(host, "--read", filepath.Join(captureDirectory, entry.Name()))
			if err != nil {
				return err
			}
			return agent.Wait(ctx)
		})
	}
	return group.Wait()
}
