package probe

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/wait"
)

// replayRecordInterval is below the delay of an agent before it seals a packet. Every packet of a
// segment is therefore in the history, even if the machine loses power.
const replayRecordInterval = int64(40 * time.Millisecond)

// Replay writes the host's capture to its interface in real time, so that the fixture's span starts at
// the time start. It omits the packets whose time passed before the call.
func (h *Host) Replay(ctx context.Context, start int64) error {
	remaining, shift := h.config.Fixture.Span, start-h.config.Fixture.Span.Start
	window, err := h.config.Fixture.Captures.ReadWindow(ctx, h.Name, remaining)
	if err != nil {
		return err
	}
	remaining.Start = history.Now() - shift
	var written []history.Packet
	var recordTime int64
	recordWritten := func() {
		h.config.Recorder.Record(history.History{Replays: []history.Replay{{Host: h.Name, Packets: written}}})
		written = written[:0]
	}
	defer recordWritten()
	for _, frame := range window.Packets {
		if frame.Time < remaining.Start {
			continue
		}
		if frame.Time > recordTime {
			recordWritten()
			recordTime = frame.Time + replayRecordInterval
		}
		if !sleepUntil(ctx, frame.Time+shift) {
			return ctx.Err()
		}
		before := time.Now().UnixNano()
		if _, err := h.tap.Write(frame.Data); err != nil {
			return err
		}
		after := time.Now().UnixNano() // less than before if the clock has just stepped back
		written = append(written, history.Packet{Checksum: history.HashPacket(frame.Data), Time: min(before, after), Duration: max(after-before, before-after)})
	}
	return nil
}

// sleepUntil reports whether deadline came before the end of ctx. It ends with nanosleep, because the
// resolution of the runtime's timers exceeds the causal gaps of the workload.
func sleepUntil(ctx context.Context, deadline int64) bool {
	const timerResolution = 20 * time.Millisecond
	if delay := time.Duration(deadline - history.Now()); delay > timerResolution && !wait.Sleep(ctx, delay-timerResolution) {
		return false
	}
	for delay := deadline - history.Now(); delay > 0; delay = deadline - history.Now() {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(delay)), nil) // the loop repeats an interrupted sleep
	}
	return ctx.Err() == nil
}
