package simulate

import (
	"bufio"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/loop"
)

const (
	snapshotLength = 65535
	// backgroundInterval is the mean time between packets that do not belong to the application.
	backgroundInterval = 40 * time.Millisecond
)

var logServer = netip.MustParseAddrPort("10.20.255.254:514")

// tap writes the capture file of one host.
type tap struct {
	file         *os.File
	buffer       *bufio.Writer
	writer       *pcapgo.Writer // nil in a loop
	loop         *loopCounters
	encoder      *frameEncoder
	ownBursts    *BurstProcess
	sharedBursts *BurstProcess
	err          error // the first one
}

func (s *simulator) openTaps() error {
	s.taps = make([]*tap, len(s.system.Hosts))
	encoder := newFrameEncoder()
	sharedBursts := NewBurstProcess(s.SharedTapLoss, s.now, s.random)
	for index, host := range s.system.Hosts {
		if !host.Captured || s.CaptureDirectory == "" {
			continue
		}
		path := filepath.Join(s.CaptureDirectory, host.Name+".pcap")
		if s.Loop {
			path = loop.LocateFile(s.CaptureDirectory, host.Name)
		}
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		buffer := bufio.NewWriterSize(file, 1<<16)
		opened := &tap{
			file: file, buffer: buffer, loop: &s.loop, encoder: encoder,
			ownBursts: NewBurstProcess(s.TapLoss, s.now, s.random), sharedBursts: sharedBursts,
		}
		if !s.Loop {
			opened.writer = pcapgo.NewWriterNanos(buffer)
			opened.err = opened.writer.WriteFileHeader(snapshotLength, layers.LinkTypeEthernet)
		}
		s.taps[index] = opened
		s.scheduleBackground(index, s.Span.Start)
	}
	return nil
}

func (s *simulator) closeTaps() (err error) {
	for _, opened := range s.taps {
		if opened != nil {
			if closeErr := errors.Join(opened.err, opened.buffer.Flush(), opened.file.Close()); err == nil {
				err = closeErr
			}
		}
	}
	return err
}

// scheduleBackground makes a host send syslog packets from deadline to the end of the capture, so that
// its file covers the whole span even if its components are idle.
func (s *simulator) scheduleBackground(host int, deadline int64) {
	s.Schedule(deadline, func() {
		flow := Flow{Transport: app.UDP, Source: netip.AddrPortFrom(s.system.Hosts[host].Address, 30514), Destination: logServer}
		payload := fmt.Appendf(nil, "<30>%s monitor: temperature %d", s.system.Hosts[host].Name, 30+s.random.IntN(20))
		s.taps[host].writePacket(&packet{flow: &flow, payload: payload}, s.clocks[host].ReadAt(s.now))
		if s.now < s.Span.End {
			s.scheduleBackground(host, min(s.Span.End, s.now+int64(s.random.ExpFloat64()*float64(backgroundInterval))))
		}
	})
}

func (t *tap) writePacket(captured *packet, rawTime int64) {
	if t.err != nil {
		return
	}
	frame, err := t.encoder.encodeFrame(captured)
	switch {
	case err != nil:
		t.err = err
	case t.writer == nil:
		_, t.err = t.buffer.Write(loop.AppendRecord(t.buffer.AvailableBuffer(), rawTime, frame, t.loop.listFields(captured)))
	default:
		info := gopacket.CaptureInfo{Timestamp: time.Unix(0, rawTime), CaptureLength: len(frame), Length: len(frame)}
		t.err = t.writer.WritePacket(info, frame)
	}
}

// tapPacket offers a packet to the tap at one side of its flow.
func (s *simulator) tapPacket(offered *packet, side Side) {
	host := offered.flow.Hosts[side]
	hostTap := s.taps[host]
	if hostTap == nil || !s.Loop && !s.Span.Contains(s.now) {
		return
	}
	s.loop.lastPacketTime = s.now
	s.counters.packets++
	if hostTap.ownBursts.SampleDrop(s.now, s.random) || hostTap.sharedBursts.SampleDrop(s.now, s.random) {
		s.counters.droppedPackets++
		return
	}
	rawTime := s.clocks[host].ReadAt(s.now)
	hostTap.writePacket(offered, rawTime)
	for _, held := range offered.contents {
		s.recordSighting(held, side, rawTime)
	}
}

func (s *simulator) recordSighting(held content, side Side, rawTime int64) {
	step := held.step
	sighting := &step.Sightings[side]
	wasObserved := step.IsObserved()
	if sighting.IsEmpty() {
		sighting.First = rawTime
	}
	sighting.Last = rawTime
	sighting.parts |= held.parts
	if !wasObserved && sighting.IsWhole() {
		step.Flow.ObservedSequences = append(step.Flow.ObservedSequences, uint64(step.Sequence))
	}
	for _, window := range s.KeepWindows {
		if window.Contains(rawTime) {
			s.keepTrace(step.Trace)
		}
	}
}
