package probe

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/faults/history"
)

// replayRecordInterval is below the delay of an agent before it seals a packet. Every packet of a
// segment is therefore in the history, even if the machine loses power.
const replayRecordInterval = int64(40 * time.Millisecond)

// Replay writes the host's capture to its interface in real time, so that the fixture's span starts at
// the time start. It omits the packets whose time passed before the call.
func (h *Host) Replay(ctx context.Context, start int64) error {
	frames, err := capture.ReadFrames(ctx, h.config.Fixture.Captures, h.Name, h.config.Fixture.Span)
	if err != nil {
		return err
	}
	return h.writeFrames(ctx, frames, start)
}

// Flood is like Replay with frames that no protocol decodes, factor times as many as a mean host has.
// A frame takes about as much of a segment as a packet of the workload.
func (h *Host) Flood(ctx context.Context, start int64, factor int) error {
	const (
		header    = "\x02\x00\x00\x00\x00\x01\x02\x00\x00\x00\x00\x02\x88\xb5" // the EtherType for local experiments
		frameSize = len(header) + 24
	)
	workload, packetCount := h.config.Fixture, 0
	for _, host := range workload.Hosts {
		recording, err := workload.Captures.Recording(host)
		if err != nil {
			return err
		}
		packetCount += recording.PacketCount()
	}
	frames := make([]capture.Packet, factor*packetCount/len(workload.Hosts))
	random := rand.NewChaCha8([32]byte{})
	for index := range frames {
		data := make([]byte, frameSize)
		_, _ = random.Read(data[copy(data, header):]) // never fails
		offset := (workload.Span.End - workload.Span.Start) / int64(len(frames)) * int64(index)
		frames[index] = capture.Packet{Time: workload.Span.Start + offset, Data: data}
	}
	return h.writeFrames(ctx, frames, start)
}

func (h *Host) writeFrames(ctx context.Context, frames []capture.Packet, start int64) error {
	shift := start - h.config.Fixture.Span.Start
	firstTime := history.Now() - shift
	var written []history.Packet
	var recordTime int64
	recordWritten := func() {
		h.config.Recorder.Record(history.History{Replays: []history.Replay{{Host: h.Name, Packets: written}}})
		written = written[:0]
	}
	defer recordWritten()
	for _, frame := range frames {
		if frame.Time < firstTime {
			continue
		}
		if frame.Time > recordTime {
			recordWritten()
			recordTime = frame.Time + replayRecordInterval
		}
		if !sleepUntil(ctx, frame.Time+shift) {
			return ctx.Err()
		}
		if h.IsMirrorPaused.Load() {
			continue
		}
		packet, err := h.writeFrame(frame.Data)
		if err != nil {
			return err
		}
		written = append(written, packet)
	}
	return nil
}

// writeFrame reads the clock both with and without its steps, since an agent may follow a step or ignore it.
func (h *Host) writeFrame(data []byte) (history.Packet, error) {
	times := []int64{history.Now(), time.Now().UnixNano()}
	_, err := h.tap.Write(data)
	times = append(times, time.Now().UnixNano(), history.Now())
	return history.Packet{
		Checksum: history.HashPacket(data), Time: slices.Min(times), Duration: slices.Max(times) - slices.Min(times),
	}, err
}

// sleepUntil reports whether deadline came before the end of ctx. It ends with nanosleep, because the
// resolution of the runtime's timers exceeds the causal gaps of the workload.
func sleepUntil(ctx context.Context, deadline int64) bool {
	const timerResolution = 20 * time.Millisecond
	delay := time.Duration(deadline - history.Now())
	if delay > timerResolution && !wait.Sleep(ctx, delay-timerResolution) {
		return false
	}
	for delay := deadline - history.Now(); delay > 0; delay = deadline - history.Now() {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(delay)), nil) // the loop repeats an interrupted sleep
	}
	return ctx.Err() == nil
}
