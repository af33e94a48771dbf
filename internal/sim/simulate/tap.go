package simulate

import (
	"bufio"
	"cmp"
	"fmt"
	"math/rand/v2"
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
	// BackgroundInterval is the mean time between packets that do not belong to the application.
	BackgroundInterval = 40 * time.Millisecond
)

var logServer = netip.MustParseAddrPort("10.20.255.254:514")

// Tap writes the capture of one host.
type Tap struct {
	host         app.Host
	paths        []string // of the files that it has yet to open: one for each boot of the host
	file         *os.File // nil before the first packet of a boot
	buffer       *bufio.Writer
	writer       *pcapgo.Writer
	loop         *loopCounters // nil unless it writes the format of package loop
	encoder      *frameEncoder
	ownBursts    *BurstProcess
	sharedBursts *BurstProcess
	mirror       *mirror // unless nil, it takes the frames and decides their loss
	err          error   // the first one
}

// NewTaps returns the tap of each captured host, and nil for any other, or for all if directory is empty. Their bursts of
// loss begin at start.
func NewTaps(system *app.System, conditions Conditions, directory string, start int64, random *rand.Rand) []*Tap {
	taps, encoder := make([]*Tap, len(system.Hosts)), newFrameEncoder()
	sharedBursts := NewBurstProcess(conditions.SharedTapLoss, start, random)
	for index, host := range system.Hosts {
		if host.Captured && directory != "" {
			taps[index] = &Tap{
				host: host, paths: ListCapturePaths(system, index, directory), encoder: encoder,
				ownBursts: NewBurstProcess(conditions.TapLoss, start, random), sharedBursts: sharedBursts,
			}
		}
	}
	return taps
}

func (s *simulator) openTaps() {
	s.taps = NewTaps(s.system, s.Conditions, s.CaptureDirectory, s.now, s.random)
	s.addMirrors()
	for index, opened := range s.taps {
		if opened == nil {
			continue
		}
		if opened.mirror != nil {
			s.clocks[index] = s.clocks[opened.mirror.firstHost]
		}
		if s.Loop {
			opened.loop, opened.paths = &s.loop, []string{loop.LocateFile(s.CaptureDirectory, opened.host.Name)}
		}
		s.scheduleBackground(index, s.Span.Start)
	}
}

// ListCapturePaths returns HOST.pcap or, for a host that reboots, HOST/boot-N.pcap for each boot.
func ListCapturePaths(system *app.System, host int, directory string) []string {
	prefix := filepath.Join(directory, system.Hosts[host].Name)
	paths := []string{filepath.Join(prefix, "boot-1.pcap")}
	for _, fault := range system.ListPowerLosses(host) {
		if fault.End != app.Forever {
			paths = append(paths, filepath.Join(prefix, fmt.Sprintf("boot-%d.pcap", len(paths)+1)))
		}
	}
	if len(paths) == 1 {
		return []string{prefix + ".pcap"}
	}
	return paths
}

func (t *Tap) openFile() (err error) {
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

// CloseFile ends the file of the present boot, if it is open.
func (t *Tap) CloseFile() {
	if t.file != nil {
		t.err, t.file = cmp.Or(t.err, t.buffer.Flush(), t.file.Close()), nil
	}
}

// CloseTaps ends the files of taps, and returns the first error of any.
func CloseTaps(taps []*Tap) (err error) {
	for _, opened := range taps {
		if opened != nil {
			opened.CloseFile()
			err = cmp.Or(err, opened.err)
		}
		if opened != nil && opened.mirror != nil {
			err = cmp.Or(err, CloseTaps([]*Tap{&opened.mirror.Tap}))
		}
	}
	return err
}

// scheduleBackground makes a host send syslog packets from deadline to the end of the capture, so that
// its file covers the whole span even if its components are idle.
func (s *simulator) scheduleBackground(host int, deadline int64) {
	s.Schedule(deadline, func() {
		if s.hasPower(host) {
			s.taps[host].WriteBackground(s.clocks[host].ReadAt(s.now), s.random)
		}
		if s.now < s.Span.End {
			s.scheduleBackground(host, min(s.Span.End, s.now+int64(s.random.ExpFloat64()*float64(BackgroundInterval))))
		}
	})
}

// WriteBackground writes a syslog packet.
func (t *Tap) WriteBackground(rawTime int64, random *rand.Rand) {
	flow := Flow{Transport: app.UDP, Source: netip.AddrPortFrom(t.host.Address, 30514), Destination: logServer}
	payload := fmt.Appendf(nil, "<30>%s monitor: temperature %d", t.host.Name, 30+random.IntN(20))
	t.writePacket(&packet{flow: &flow, payload: payload}, rawTime)
}

// prepareFile opens the file of the present boot if necessary, and reports whether t can write.
func (t *Tap) prepareFile() bool {
	if t.err == nil && t.file == nil {
		t.err = t.openFile()
	}
	return t.err == nil
}

func (t *Tap) writePacket(captured *packet, rawTime int64) {
	switch frame, err := t.encoder.encodeFrame(captured); {
	case err != nil:
		t.err = cmp.Or(t.err, err)
	case t.loop == nil:
		t.WriteFrame(frame, rawTime)
	case t.prepareFile():
		_, t.err = t.buffer.Write(loop.AppendRecord(t.buffer.AvailableBuffer(), rawTime, frame, t.loop.listFields(captured)))
	}
}

// WriteFrame writes an Ethernet frame. CloseTaps returns any error.
func (t *Tap) WriteFrame(frame []byte, rawTime int64) {
	if t.mirror != nil {
		t.mirror.WriteFrame(frame, rawTime)
	} else if t.prepareFile() {
		t.err = t.writer.WritePacket(gopacket.CaptureInfo{Timestamp: time.Unix(0, rawTime), CaptureLength: len(frame), Length: len(frame)}, frame)
	}
}

// SampleDrop reports whether t loses the packet at the true time now.
func (t *Tap) SampleDrop(now int64, random *rand.Rand) bool {
	return t.ownBursts.SampleDrop(now, random) || t.sharedBursts.SampleDrop(now, random)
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
	isDropped, sides := hostTap.SampleDrop(s.now, s.random), []Side{side}
	if hostTap.mirror != nil {
		isDropped, sides = s.mirrorPacket(hostTap.mirror, offered, side)
	}
	if isDropped {
		s.counters.droppedPackets++
		return
	} else if len(sides) == 0 {
		return
	}
	rawTime := s.clocks[host].ReadAt(s.now)
	hostTap.writePacket(offered, rawTime)
	for _, held := range offered.contents {
		for _, side := range sides {
			s.recordSighting(held, side, rawTime)
		}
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
