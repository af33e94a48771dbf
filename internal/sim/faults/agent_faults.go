package faults

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	// backlogDuration is how long uploads are delayed before a kill, so that the spool has pending segments.
	backlogDuration = 700 * time.Millisecond
	// takeoverDuration exceeds the silence after which another agent may take over a host.
	takeoverDuration = 3 * time.Second
	smallSpoolSize   = "16KiB"
)

// setFlags sets each of flags for duration.
func (i *injection) setFlags(duration time.Duration, flags ...*atomic.Bool) {
	for _, flag := range flags {
		flag.Store(true)
		defer flag.Store(false)
	}
	i.waitFor(duration)
}

// stopCapture impairs a host whose agent will miss packets.
func (i *injection) stopCapture() *host {
	h := i.impairAnyHost()
	i.event.StopsCapture = true
	return h
}

// crashWithBacklog kills an agent whose latest segments were not delivered, or not acknowledged.
func (i *injection) crashWithBacklog(h *host) {
	flag := []*atomic.Bool{&h.DelayRequests, &h.DropResponses}[i.random.IntN(2)]
	flag.Store(true)
	defer flag.Store(false)
	i.waitFor(backlogDuration)
	h.agent.Crash()
	i.waitFor(i.duration / 3)
}

func (i *injection) resumeCapture(h *host, args ...string) error {
	return errors.Join(h.startAgent(args...), h.WaitForCapture(i.ctx))
}

func (i *injection) killAgent() error {
	h := i.stopCapture()
	if i.schedule.Imports {
		return i.interruptImport(h)
	}
	i.crashWithBacklog(h)
	return i.resumeCapture(h)
}

// interruptImport runs an import that stores segments and gets no acknowledgement, and then repeats it.
func (i *injection) interruptImport(h *host) error {
	if h.agent != nil {
		h.agent.Kill()
	}
	h.DropResponses.Store(true)
	if err := h.startAgent(); err != nil {
		return err
	}
	i.waitFor(i.duration / 10)
	h.agent.Crash()
	h.DropResponses.Store(false)
	return h.startAgent()
}

func (i *injection) importLateHost() error {
	h := i.getLateHost()
	if err := h.importAfter(i.ctx, 0); err != nil {
		return err
	}
	h.agent.WaitForExit(i.ctx)
	return nil
}

func (i *injection) restartAgent() error {
	h := i.stopCapture()
	h.agent.Flush(i.ctx)
	return i.resumeCapture(h)
}

// floodHost gives one host twenty times the mean traffic for the rest of the run.
func (i *injection) floodHost() error {
	return i.hosts[i.random.IntN(len(i.hosts))].Flood(i.ctx, i.user.Span.Start, 20)
}

func (i *injection) pauseAgent() error { return i.pauseCapture(i.stopCapture(), i.duration) }

func (i *injection) pauseCapture(h *host, duration time.Duration) error {
	h.agent.Pause()
	i.waitFor(duration)
	h.agent.Resume()
	return h.WaitForCapture(i.ctx)
}

// fillSpool gives an agent a spool for about a second, for a longer outage.
func (i *injection) fillSpool() error {
	h := i.stopCapture()
	h.agent.Crash()
	if err := h.startAgent("--spool-size", smallSpoolSize); err != nil {
		return err
	}
	i.setFlags(time.Second+i.duration, &h.DelayRequests)
	err := h.WaitForCapture(i.ctx)
	h.agent.Crash()
	return errors.Join(err, i.resumeCapture(h))
}

func (i *injection) loseSpool() error {
	h := i.stopCapture()
	i.crashWithBacklog(h)
	return errors.Join(h.agent.DestroySpool(), i.resumeCapture(h))
}

// runSecondAgent runs task while a second agent, with a spool of its own, captures under the name of h.
func (i *injection) runSecondAgent(h *host, task func() error) error {
	second, err := h.StartCapture(h.getSpoolDirectory() + "-second")
	if err != nil {
		return err
	}
	err = task()
	second.Crash()
	return errors.Join(err, second.DestroySpool())
}

func (i *injection) duplicateAgent() error {
	return i.runSecondAgent(i.impairAnyHost(), func() error {
		i.waitFor(time.Second + i.duration)
		return nil
	})
}

// alternateAgents pauses an agent until a second one has taken over, and later removes the second one.
func (i *injection) alternateAgents() error {
	h := i.stopCapture()
	return errors.Join(i.runSecondAgent(h, func() error { return i.pauseCapture(h, takeoverDuration) }),
		h.WaitForCapture(i.ctx))
}

func (i *injection) disconnectAgents() error {
	var flags []*atomic.Bool
	for _, h := range i.impairHosts(i.hosts[i.random.IntN(len(i.hosts)):]...) {
		flags = append(flags, &h.DelayRequests)
	}
	i.setFlags(2*time.Second+i.duration, flags...)
	return nil
}

// pauseMirror keeps the frames of one host, or of all, from their interfaces. Their agents cannot distinguish that from
// idle hosts.
func (i *injection) pauseMirror() error {
	paused := i.hosts
	if i.random.IntN(2) == 0 {
		paused = paused[i.random.IntN(len(paused)):][:1]
	}
	var flags []*atomic.Bool
	for _, h := range paused {
		flags = append(flags, &h.IsMirrorPaused)
		i.event.Hosts = append(i.event.Hosts, h.Name)
	}
	i.event.PausesMirror = true
	i.setFlags(i.duration, flags...)
	return nil
}

func (i *injection) dropAcknowledgements() error {
	i.setFlags(i.duration, &i.impairAnyHost().DropResponses)
	return nil
}
