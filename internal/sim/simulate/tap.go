package simulate

import (
	"bufio"
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/loop"
	"kilntrace/internal/sim/truth"
)

const (
	snapshotLength = 65535
	// backgroundInterval is the mean time between packets that do not belong to the application.
	backgroundInterval = 40 * time.Millisecond
)

var logServer = netip.MustParseAddrPort("10.20.255.254:514")

// tap writes the capture of one host.
type tap struct {
	paths        []string // of the files that it has yet to open: one for each boot of the host
	file         *os.File // nil before the first packet of a boot
	buffer       *bufio.Writer
	writer       *pcapgo.Writer
	loop         *loopCounters // nil unless it writes the format of package loop
	encoder      *frameEncoder
	ownBursts    *BurstProcess
	sharedBursts *BurstProcess
	err          error // the first one
}

func (s *simulator) openTaps() {
	s.taps = make([]*tap, len(s.system.Hosts))
	encoder := newFrameEncoder()
	sharedBursts := NewBurstProcess(s.SharedTapLoss, s.now, s.random)
	for index, host := range s.system.Hosts {
		if !host.Captured || s.CaptureDirectory == "" {
			continue
		}
		s.taps[index] = &tap{
			paths: s.listCapturePaths(index), encoder: encoder,
			ownBursts: NewBurstProcess(s.TapLoss, s.now, s.random), sharedBursts: sharedBursts,
		}
		if s.Loop {
			s.taps[index].loop = &s.loop
		}
		s.scheduleBackground(index, s.Span.Start)
	}
}

// listCapturePaths returns HOST.pcap or, for a host that reboots, HOST/boot-N.pcap for each boot.
func (s *simulator) listCapturePaths(host int) []string {
	name := s.system.Hosts[host].Name
	if s.Loop {
		return []string{loop.LocateFile(s.CaptureDirectory, name)}
	}
	paths := []string{filepath.Join(s.CaptureDirectory, name, "boot-1.pcap")}
	for _, fault := range s.system.Faults {
		if fault.Kind == truth.HostUnreachable && fault.End != app.Forever && slices.Contains(fault.Hosts, host) {
			paths = append(paths, filepath.Join(s.CaptureDirectory, name, fmt.Sprintf("boot-%d.pcap", len(paths)+1)))
		}
	}
	if len(paths) == 1 {
		return []string{filepath.Join(s.CaptureDirectory, name+".pcap")}
	}
	return paths
}

func (t *tap) openFile() (err error) {
	path := t.paths[0]
	t.paths = t.paths[1:]
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if t.file, err = os.Create(path); err != nil {
		return err
	}
	t.buffer = bufio.NewWriterSize(t.file, 1<<16)
	if t.loop != nil {
		return nil
	}
	t.writer = pcapgo.NewWriterNanos(t.buffer)
	return t.writer.WriteFileHeader(snapshotLength, layers.LinkTypeEthernet)
}

func (t *tap) closeFile() {
	if t.file != nil {
		t.err, t.file = cmp.Or(t.err, t.buffer.Flush(), t.file.Close()), nil
	}
}

func (s *simulator) closeTaps() (err error) {
	for _, opened := range s.taps {
		if opened != nil {
			opened.closeFile()
			err = cmp.Or(err, opened.err)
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
		if s.hasPower(host) {
			s.taps[host].writePacket(&packet{flow: &flow, payload: payload}, s.clocks[host].ReadAt(s.now))
		}
		if s.now < s.Span.End {
			s.scheduleBackground(host, min(s.Span.End, s.now+int64(s.random.ExpFloat64()*float64(backgroundInterval))))
		}
	})
}

func (t *tap) writePacket(captured *packet, rawTime int64) {
	if t.err == nil && t.file == nil {
		t.err = t.openFile()
	}
	if t.err != nil {
		return
	}
	frame, err := t.encoder.encodeFrame(captured)
	switch {
	case err != nil:
		t.err = err
	case t.loop != nil:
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
