package capture

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// makeDatagrams returns ten datagrams a second from the host with the given number.
func makeDatagrams(t *testing.T, source byte, startSecond, endSecond int64) (frames []Packet) {
	for tick := 10 * startSecond; tick < 10*endSecond; tick++ {
		frame := capturetest.BuildFrame(t, capturetest.NewEthernet(source, 9, layers.EthernetTypeIPv4),
			capturetest.NewIPv4(source, 9, layers.IPProtocolUDP), &layers.UDP{SrcPort: 40000, DstPort: 7000})
		frame.Time += tick*int64(100*time.Millisecond) + int64(source)
		frames = append(frames, frame)
	}
	return frames
}

func TestCoverageOfRotatedFiles(t *testing.T) {
	type file struct {
		source     byte
		start, end int64
		silence    [2]int64
	}
	for name, test := range map[string]struct {
		files map[string]file
		hole  [2]int64 // in seconds
	}{
		"two interfaces": {files: map[string]file{
			"eth0.pcap0": {source: 1, end: 5}, "eth0.pcap1": {source: 1, start: 5, end: 30},
			"eth1.pcap0": {source: 2, end: 5}, "eth1.pcap1": {source: 2, start: 5, end: 30}}},
		"absent file of the second interface": {hole: [2]int64{10, 20}, files: map[string]file{
			"eth0.pcap": {source: 1, end: 30}, "eth1-a.pcap": {source: 2, end: 10}, "eth1-c.pcap": {source: 2, start: 20, end: 30}}},
		"second capture ends early": {hole: [2]int64{20, 30}, files: map[string]file{
			"eth0.pcap": {source: 1, end: 30}, "eth1.pcap": {source: 2, end: 20}}},
		"overlapping restart": {files: map[string]file{"old.pcap": {source: 1, end: 16}, "new.pcap": {source: 1, start: 14, end: 30}}},
		"excerpt":             {files: map[string]file{"all.pcap": {source: 1, end: 30}, "part.pcap": {source: 1, start: 10, end: 20}}},
		"absent file after a silence": {hole: [2]int64{10, 20}, files: map[string]file{
			"a.pcap": {source: 1, end: 10, silence: [2]int64{2, 8}}, "c.pcap": {source: 1, start: 20, end: 30}}},
		"short absent file of tcpdump": {hole: [2]int64{14, 16}, files: map[string]file{
			"dump.pcap": {source: 1, end: 14, silence: [2]int64{2, 8}}, "dump.pcap2": {source: 1, start: 16, end: 30}}},
		"short absent file of dumpcap": {hole: [2]int64{14, 16}, files: map[string]file{
			"d_00001_20270108000000.pcap": {source: 1, end: 14, silence: [2]int64{2, 8}},
			"d_00003_20270108000016.pcap": {source: 1, start: 16, end: 30}}},
		"empty file of dumpcap": {files: map[string]file{
			"d_00001_20270108000000.pcap": {source: 1, end: 14}, "d_00002_20270108000014.pcap": {},
			"d_00003_20270108000016.pcap": {source: 1, start: 16, end: 30}}},
		"empty file of an earlier run of dumpcap": {hole: [2]int64{14, 16}, files: map[string]file{
			"d_00001_20270108000000.pcap": {source: 1, end: 14, silence: [2]int64{2, 8}}, "d_00002_20270101000014.pcap": {},
			"d_00003_20270108000016.pcap": {source: 1, start: 16, end: 30}}},
		"empty files at the end of daylight saving time": {files: map[string]file{
			"d_00001_20261025025945.pcap": {source: 1, end: 14}, "d_00002_20261025025959.pcap": {}, "d_00003_20261025020000.pcap": {},
			"d_00004_20261025020001.pcap": {source: 1, start: 16, end: 30}}},
		"empty file of an earlier run at the end of daylight saving time": {hole: [2]int64{14, 16}, files: map[string]file{
			"d_00001_20261025025945.pcap": {source: 1, end: 14, silence: [2]int64{2, 8}}, "d_00002_20261025023000.pcap": {},
			"d_00003_20261025020001.pcap": {source: 1, start: 16, end: 30}}},
		"empty and absent file of dumpcap": {hole: [2]int64{14, 16}, files: map[string]file{
			"d_00001_20270108000000.pcap": {source: 1, end: 14, silence: [2]int64{2, 8}}, "d_00002_20270108000014.pcap": {},
			"d_00004_20270108000016.pcap": {source: 1, start: 16, end: 30}}},
		"short absent numbered file": {hole: [2]int64{14, 16}, files: map[string]file{
			"p1.pcap": {source: 1, end: 1}, "p2.pcap": {source: 1, start: 1, end: 14, silence: [2]int64{2, 8}},
			"p4.pcap": {source: 1, start: 16, end: 30}}},
		"minutes in the names": {files: map[string]file{
			"d-10-00.pcap": {source: 1, end: 10}, "d-10-01.pcap": {source: 1, start: 10, end: 20, silence: [2]int64{12, 18}},
			"d-10-03.pcap": {source: 1, start: 21, end: 30}}},
		"ordinary silence between times": {files: map[string]file{
			"12-00-00.pcap": {source: 1, end: 14, silence: [2]int64{2, 8}}, "12-00-15.pcap": {source: 1, start: 16, end: 30}}},
	} {
		directory := t.TempDir()
		for fileName, f := range test.files {
			writePcap(t, directory, fileName, slices.Concat(
				makeDatagrams(t, f.source, f.start, max(f.start, f.silence[0])), makeDatagrams(t, f.source, max(f.start, f.silence[1]), f.end)))
		}
		requireOnlyHole(t, name, openTestRecording(t, directory), test.hole)
	}
}

// requireOnlyHole checks the coverage in the middle of each of 30 seconds.
func requireOnlyHole(t *testing.T, name string, recording *Recording, hole [2]int64) {
	t.Helper()
	for second := range int64(30) {
		instant := capturetest.StartTime + second*int64(time.Second) + int64(500*time.Millisecond)
		if expected := second < hole[0] || second >= hole[1]; recording.isCovered(instant) != expected {
			t.Errorf("%s: second %d is covered: %t, expected %t", name, second, !expected, expected)
			return
		}
	}
}

func TestSectionsOfOneFileCoverLikeFiles(t *testing.T) {
	for _, hasStatistics := range []bool{false, true} {
		var content []byte
		for _, frames := range [][]Packet{makeDatagrams(t, 1, 0, 10), makeDatagrams(t, 1, 15, 30)} {
			var statistics []Drop
			if hasStatistics {
				statistics = []Drop{{Range: getSpan(frames)}}
			}
			content = append(content, encodePcapng(t, frames, statistics...)...)
		}
		recording := openTestRecording(t, capturetest.WriteFile(t, filepath.Join(t.TempDir(), "joined.pcapng"), content))
		requireOnlyHole(t, fmt.Sprint("statistics: ", hasStatistics), recording, [2]int64{10, 15})
		frames, err := ReadFrames(t.Context(), recording, "", timeline.Range{End: timeline.MaxTime})
		if err != nil || len(frames) != 250 {
			t.Errorf("read %d frames with error %v, expected 250", len(frames), err)
		}
	}
}

// makeOtherDatagrams is makeDatagrams between other ports.
func makeOtherDatagrams(t *testing.T, source byte, startSecond, endSecond int64) []Packet {
	const portsOffset = 14 + 20
	frames := makeDatagrams(t, source, startSecond, endSecond)
	for _, frame := range frames {
		copy(frame.Data[portsOffset:], []byte{2, 2, 2, 2})
	}
	return frames
}

func TestOverlappingFilesOfOneDumpcapAreOneSeries(t *testing.T) {
	directory, first, second := t.TempDir(), makeDatagrams(t, 1, 0, 30), makeDatagrams(t, 2, 0, 30)
	for index := range 3 { // the second interface is written 300 ms later
		frames := slices.Concat(first[100*index:100*index+100], second[max(0, 100*index-3):100*index+97])
		writePcap(t, directory, fmt.Sprintf("d_%05d_20270108000000.pcap", index+1), frames)
	}
	requireOnlyHole(t, "dumpcap", openTestRecording(t, directory), [2]int64{})
}

func TestShortCaptureOfOtherPortsUncoversNothing(t *testing.T) {
	directory := t.TempDir()
	writePcap(t, directory, "eth0.pcap", makeDatagrams(t, 1, 0, 30))
	writePcap(t, directory, "eth1.pcap", makeOtherDatagrams(t, 2, 0, 20))
	recording := openTestRecording(t, directory)
	requireOnlyHole(t, "a management network", recording, [2]int64{})
	const port = 0x0202
	if recording.UncoverDescribedPorts(packet.PortRanges{TCP: [][2]uint16{{port, port}}, UDP: [][2]uint16{{1, port - 1}, {port + 1, 65535}}}) {
		t.Error("ports that the second capture lacks have changed the coverage")
	}
	// The files are the same if those ports belong to the application. Only its protocol description can tell.
	recording.UncoverDescribedPorts(packet.PortRanges{UDP: [][2]uint16{{port, port}}})
	if recording.isCovered(capturetest.StartTime+int64(25*time.Second)) || !recording.isCovered(capturetest.StartTime+int64(15*time.Second)) {
		t.Errorf("the coverage is %v, expected it to end with the second capture", recording.Coverage())
	}
}

func TestRotationsOfAQuietHostAreCovered(t *testing.T) {
	directory, frames := t.TempDir(), makeDatagrams(t, 1, 0, 32)
	for index := 0; index < len(frames); index += 20 {
		writePcap(t, directory, fmt.Sprintf("d-%d.pcap", 1_800_000_000+index/10), []Packet{frames[index], frames[index+10]})
	}
	requireOnlyHole(t, "one packet a second", openTestRecording(t, directory), [2]int64{})
}
