// Package collectortest runs a cluster of collectors inside a test process, on loopback or in virtual time.
package collectortest

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/memnet"
)

// waitTimeout is long, since tests share their machine and assert nothing about speed.
const waitTimeout = time.Minute

// Options configures a Cluster. Both functions may be nil, and are called at every start of a collector.
type Options struct {
	Configure func(index int, config *collector.Config)
	Attach    func(ctx context.Context, node *collector.Node) error
}

// Cluster is a set of collectors that stop when the test ends.
type Cluster struct {
	// Nodes, Addresses and Directories are indexed by collector. A stopped collector's node is nil.
	Nodes       []*collector.Node
	Addresses   []string
	Directories []string
	// Network, and Machines by collector, are nil outside RunVirtual. User is the machine of Client, which no fault affects.
	Network  *memnet.Network
	Machines []*memnet.Machine
	User     api.Network

	t       testing.TB
	options Options
	stops   []func() error
	clients []*api.Client
}

// Start starts a cluster of count collectors and waits until all are ready.
func Start(t testing.TB, count int, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, options: options, Network: virtualNetwork, User: api.SystemNetwork{}}
	if IsVirtual() {
		c.User = c.Network.AddMachine()
	}
	for range count {
		c.Add()
	}
	c.WaitUntilReady()
	return c
}

// Add starts one more collector.
func (c *Cluster) Add() {
	c.t.Helper()
	index := len(c.Nodes)
	c.Nodes = append(c.Nodes, nil)
	c.stops = append(c.stops, nil)
	c.clients = append(c.clients, nil)
	if IsVirtual() {
		c.Machines = append(c.Machines, c.Network.AddMachine())
		c.Addresses = append(c.Addresses, c.Machines[index].Address)
	} else {
		c.Addresses = append(c.Addresses, reserveAddress(c.t))
	}
	c.Directories = append(c.Directories, filepath.Join(c.t.TempDir(), "data"))
	c.t.Cleanup(func() { c.Stop(index) })
	c.start(index, index == 0)
}

// Restart starts stopped collectors at their previous addresses, with --join.
func (c *Cluster) Restart(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		c.start(index, false)
	}
}

func (c *Cluster) start(index int, bootstrap bool) {
	c.t.Helper()
	config := collector.Config{
		Listen: c.Addresses[index], DataDirectory: c.Directories[index], Bootstrap: bootstrap, Join: c.Addresses,
	}
	if IsVirtual() {
		config.Network = c.Machines[index]
	}
	if testing.Verbose() {
		config.Logger = slog.Default().With("test", c.t.Name(), "collector", index)
	}
	if c.options.Configure != nil {
		c.options.Configure(index, &config)
	}
	ctx, cancel := context.WithCancel(context.Background())
	node, err := collector.Open(config)
	if err == nil {
		c.clients[index], err = api.NewClient(config.Listen, config.Identity)
	}
	if err == nil && c.options.Attach != nil && !config.IsTiebreaker {
		err = c.options.Attach(ctx, node)
	}
	if err != nil {
		cancel()
		c.t.Fatalf("start collector %d: %v", index, err)
	}
	c.clients[index].SetNetwork(c.User)
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx) }()
	c.Nodes[index] = node
	c.stops[index] = func() error {
		c.clients[index].Close()
		cancel()
		return <-result
	}
}

// Stop stops those of the given collectors that are running.
func (c *Cluster) Stop(indexes ...int) {
	c.t.Helper()
	for _, index := range indexes {
		if c.Nodes[index] == nil {
			continue
		}
		c.Nodes[index] = nil
		if err := c.stops[index](); err != nil {
			c.t.Errorf("collector %d: %v", index, err)
		}
	}
}

// Client returns a client of a collector, with that collector's credentials.
func (c *Cluster) Client(index int) *api.Client { return c.clients[index] }

// NewHTTPClient returns a client on User without credentials, which keeps no connection.
func (c *Cluster) NewHTTPClient() *http.Client {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return c.User.Dial(ctx, &net.Dialer{Timeout: waitTimeout}, address)
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
}

// WaitUntilReady waits until each running collector is ready and sees exactly the running ones as live.
func (c *Cluster) WaitUntilReady() {
	c.t.Helper()
	collectorCount := 0
	for _, node := range c.Nodes {
		if node != nil && !node.Self().IsTiebreaker {
			collectorCount++
		}
	}
	for index, node := range c.Nodes {
		WaitUntil(c.t, "the collectors are ready", func() bool {
			return node == nil || c.Client(index).CheckReady(c.t.Context()) == nil && (node.Self().IsTiebreaker || len(node.LiveMembers()) == collectorCount)
		})
	}
}

// WaitUntil polls condition until it holds, and fails the test after a generous timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}
