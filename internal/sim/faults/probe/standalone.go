package probe

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/sim/faults/fixture"
)

const (
	standaloneQueryInterval   = 100 * time.Millisecond
	standaloneFinalQueryCount = 60
	// standaloneFlushDelay is the time between the end of the replay and the audit, in which the agents exit.
	standaloneFlushDelay = 5 * time.Second
)

// RunHost is one host of a run on separate machines. It runs an agent until the replay ends. After a
// crash of the machine, another call with the same arguments continues.
func RunHost(ctx context.Context, config *Config, hostIndex int, spoolDirectory string, start time.Time) error {
	if hostIndex < 0 || hostIndex >= len(config.Fixture.Hosts) {
		return input.Errorf("host index %d is outside the fixture's %d hosts", hostIndex, len(config.Fixture.Hosts))
	}
	host, err := NewHost(config, config.Fixture.Hosts[hostIndex])
	if err != nil {
		return err
	}
	defer host.Close()
	agent, err := host.StartCapture(spoolDirectory)
	if err != nil {
		return err
	}
	defer agent.Flush(ctx)
	return host.Replay(ctx, start.UnixNano())
}

// RunUser is the user of a run on separate machines. It sends the bad requests before the replay, and
// publishes the second model in the middle of it. Every collector must be running again when it ends.
func RunUser(ctx context.Context, config *Config, seed uint64, start time.Time) error {
	user, err := NewUser(config)
	if err != nil {
		return err
	}
	defer user.Close()
	user.SetReplayStart(start.UnixNano())
	if err := user.PublishModel(ctx, fixture.FirstModelFile, config.Collectors); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return user.SendBadRequests(ctx, config.Collectors[0]) })
	group.Go(func() error {
		wait.Sleep(ctx, time.Until(start)+time.Duration(user.Span.End-user.Span.Start)/2)
		return user.PublishModel(ctx, fixture.SecondModelFile, config.Collectors)
	})
	random := rand.New(rand.NewPCG(seed, 0))
	wait.Sleep(ctx, time.Until(start))
	user.SendQueries(ctx, random, config.Collectors, standaloneQueryInterval)
	wait.Sleep(ctx, standaloneFlushDelay)
	err = errors.Join(group.Wait(), user.Audit(ctx, config.Collectors))
	user.SendFinalQueries(ctx, random, config.Collectors, standaloneFinalQueryCount)
	return err
}
