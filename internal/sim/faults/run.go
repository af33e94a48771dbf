package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/faults/probe"
	"kilntrace/internal/sim/faults/verify"
	"kilntrace/internal/sim/testbed"
)

const (
	queryInterval   = 200 * time.Millisecond
	finalQueryCount = 6
	// processorLimit makes each process a small machine, so that many schedules can run at once.
	processorLimit = "GOMAXPROCS=2"
)

// Run executes the schedule on workload and checks its history. The history and the logs go to
// directory. The process must have private network and mount namespaces, and can run one schedule only.
// previous is as in probe.Config.
func (s *Schedule) Run(ctx context.Context, kilntrace, previous testbed.Program, workload *fixture.Fixture,
	directory string) (*verify.Report, error) {
	recorder, err := history.NewRecorder(directory)
	if err != nil {
		return nil, err
	}
	site := &testCluster{schedule: s, stateDirectory: filepath.Join(directory, "state"), Config: &probe.Config{
		Fixture: workload, Recorder: recorder, Kilntrace: kilntrace, Previous: previous, LogDirectory: directory,
		Environment: []string{processorLimit},
	}}
	err = errors.Join(os.Mkdir(site.stateDirectory, 0o700),
		unix.Mount("tmpfs", site.stateDirectory, "tmpfs", 0, ""))
	if err != nil {
		return nil, fmt.Errorf("mount a tmpfs at %s: %w", site.stateDirectory, err)
	}
	if err := site.createMachines(); err != nil {
		return nil, err
	}
	runErr := site.runPhases(ctx)
	site.killProcesses()
	events, err := history.Load(directory)
	if err := errors.Join(err, recorder.Close(), ctx.Err()); err != nil {
		return nil, err
	}
	if runErr != nil {
		report := verify.NewReport()
		report.AddViolation(verify.Incomplete, "%v", runErr)
		return report, nil
	}
	return verify.Check(ctx, workload, events)
}

func (s *testCluster) runPhases(ctx context.Context) error {
	for _, runPhase := range []func(context.Context) error{s.startCluster, s.startCapture, s.runLoad, s.finishUploads,
		s.runLateFaults, s.finishRun} {
		if err := runPhase(ctx); err != nil {
			return err
		}
	}
	return nil
}

// startCapture starts the live agents, and the replay's time once all of them upload.
func (s *testCluster) startCapture(ctx context.Context) error {
	if s.schedule.Imports {
		return nil
	}
	var group errgroup.Group
	for _, h := range s.hosts {
		if err := h.startAgent(); err != nil {
			return err
		}
		group.Go(func() error { return h.WaitForCapture(ctx) })
	}
	err := group.Wait()
	s.user.SetReplayStart(history.Now() + int64(100*time.Millisecond))
	return err
}

// runLoad ingests, queries and injects the faults at once.
func (s *testCluster) runLoad(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	random := newRandom(s.schedule.Seed, agentStream)
	for _, h := range s.hosts {
		if s.schedule.hasLateImport() && h == s.getLateHost() {
			continue
		}
		if s.schedule.Imports {
			delay := drawDuration(random, 0, 3500*time.Millisecond) // spreads the imports over the faults
			group.Go(func() error { return h.importAfter(ctx, delay) })
		} else {
			group.Go(func() error { return h.replayCapture(ctx) })
		}
	}
	for index, next := range s.schedule.steps {
		group.Go(func() error { return s.injectFault(ctx, next, newRandom(s.schedule.Seed, firstFaultStream+index)) })
	}
	if s.schedule.AddsHolds {
		group.Go(func() error {
			s.user.AddHolds(ctx, s.Collectors[:s.schedule.CollectorCount])
			return nil
		})
	}
	s.user.SendQueries(ctx, newRandom(s.schedule.Seed, queryStream), listAddresses(s.listMembers()), queryInterval)
	return group.Wait()
}

// getLateHost returns the host of lateImport and of Schedule.Skew.
func (s *testCluster) getLateHost() *host {
	return s.hosts[newRandom(s.schedule.Seed, lateFaultStream).IntN(len(s.hosts))]
}

func (h *host) replayCapture(ctx context.Context) error {
	span := h.site.user.Span
	if skew := int64(h.site.schedule.Skew); h == h.site.getLateHost() {
		span.Start += skew
		if skew > stitch.MaxSkew {
			h.site.Recorder.Record(history.History{
				Faults: []history.Fault{{
					Kind: "clock-skew", Interval: span, Hosts: []string{h.Name}, ExceedsSkew: true,
				}},
			})
		} else if skew > 0 {
			h.site.Recorder.Record(history.History{Faults: []history.Fault{{Kind: "clock-offset", Interval: span, Skew: skew}}})
		}
	}
	return h.Replay(ctx, span.Start)
}

func (h *host) importAfter(ctx context.Context, delay time.Duration) error {
	wait.Sleep(ctx, delay)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.agent != nil { // a fault has started it
		return nil
	}
	return h.startAgent()
}

// finishUploads lets the agents upload everything.
func (s *testCluster) finishUploads(ctx context.Context) error {
	var agents sync.WaitGroup
	for _, h := range s.hosts {
		if !s.schedule.Imports {
			agents.Go(func() { h.agent.Flush(ctx) })
		} else if h.agent != nil {
			agents.Go(func() { h.agent.WaitForExit(ctx) })
		}
	}
	agents.Wait()
	return waitAllReady(ctx, s.listMembers())
}

func (s *testCluster) runLateFaults(ctx context.Context) error {
	for _, next := range s.schedule.lateSteps {
		if err := s.runLateFault(ctx, next); err != nil {
			return err
		}
	}
	return nil
}

// runLateFault injects a fault into collectors that have stored their derived records, and queries them meanwhile.
func (s *testCluster) runLateFault(ctx context.Context, next step) error {
	addresses := listAddresses(s.listMembers())
	s.user.WaitForPresolving(ctx, addresses)
	var isDone atomic.Bool
	var group errgroup.Group
	group.Go(func() error {
		defer isDone.Store(true)
		return s.injectFault(ctx, next, newRandom(s.schedule.Seed, lateFaultStream))
	})
	s.user.SendQueriesUntil(ctx, newRandom(s.schedule.Seed, queryStream), addresses, queryInterval, &isDone)
	return group.Wait()
}

// finishRun reads everything back from every collector.
func (s *testCluster) finishRun(ctx context.Context) error {
	members := s.listMembers()
	if err := waitAllReady(ctx, members); err != nil {
		return err
	}
	err := s.user.Audit(ctx, listAddresses(members))
	s.user.SendFinalQueries(ctx, newRandom(s.schedule.Seed, queryStream), listAddresses(members), finalQueryCount)
	if err != nil || s.schedule.deletion == nil {
		return err
	}
	return s.injectFault(ctx, step{kind: s.schedule.deletion}, newRandom(s.schedule.Seed, lateFaultStream))
}
