package capture

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture/capturetest"
)

func requireDetail(t *testing.T, source Source, host string, instant int64, expected string) {
	t.Helper()
	missing := readTestWindow(t, source, host, timeline.Range{Start: instant, End: instant + 1}).Missing
	if len(missing) != 1 || !strings.Contains(missing[0].Detail, expected) {
		t.Fatalf("host %s lacks %+v, expected one range with the detail %q", host, missing, expected)
	}
}

func TestDamagedFileCostsOnlyItsTail(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 12, 1000)
	for name, content := range map[string][]byte{"a.pcap": capturetest.EncodePcap(t, frames), "a.pcapng": encodePcapng(t, frames)} {
		path := filepath.Join(t.TempDir(), name)
		for size := len(content) * 3 / 4; size <= len(content); size++ {
			for _, zeroCount := range []int{0, 4096} {
				recording := openTestRecording(t, capturetest.WriteFile(t, path, slices.Concat(content[:size], make([]byte, zeroCount))))
				actual := capturetest.ReadFrames(t, readTestWindow(t, recording, "a", allTime).Frames)
				capturetest.RequireEqualFrames(t, actual, frames[:max(len(actual), len(frames)/2)])
				coverage := recording.Coverage()
				if len(coverage) != 1 || coverage[0].Start != frames[0].Time ||
					len(actual) < len(frames) && coverage[0].End > frames[len(actual)].Time {
					t.Fatalf("%d bytes of %s and %d zeros cover %v with %d packets", size, name, zeroCount, coverage, len(actual))
				}
				if zeroCount > 0 {
					requireDetail(t, recording, "a", coverage[0].End+1e9, name+" is cut or zero-filled at offset")
				}
			}
		}
	}
}

func TestTailOfDamagedRotatedFileIsMissing(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 200, 1000)
	path := t.TempDir()
	content := capturetest.EncodePcap(t, frames[:100])
	capturetest.WriteFile(t, filepath.Join(path, "0.pcap"), content[:len(content)-1])
	capturetest.WriteFile(t, filepath.Join(path, "2.pcap"), make([]byte, 4096))
	writePcap(t, path, "1.pcap", frames[100:])
	recording := openTestRecording(t, path)
	requireCoverage(t, recording, getSpan(frames[:99]), getSpan(frames[100:]))
	requireDetail(t, recording, "a", frames[99].Time, "0.pcap is cut")
}

func TestPacketFromUnsetClockDoesNotCoverDecades(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 10, 1000)
	frames[0].Time = int64(time.Minute)
	recording := openTestRecording(t, writePcap(t, t.TempDir(), "a.pcap", frames))
	requireDetail(t, recording, "a", frames[1].Time-int64(time.Hour), "")
}

func TestAbsentRotatedFileIsNoticedWithoutLongConnections(t *testing.T) {
	frames := make([]Packet, 300)
	for index := range frames {
		frames[index] = capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4),
			capturetest.NewIPv4(1, 2, layers.IPProtocolTCP), &layers.TCP{SrcPort: layers.TCPPort(40000 + index), DstPort: 80, SYN: true})
		frames[index].Time += int64(index) * int64(100*time.Millisecond)
	}
	path := t.TempDir()
	writePcap(t, path, "0.pcap", frames[:100])
	writePcap(t, path, "2.pcap", frames[200:])
	recording := openTestRecording(t, path)
	requireCoverage(t, recording, getSpan(frames[:100]), getSpan(frames[200:]))
	requireDetail(t, recording, "a", frames[150].Time, "a file is absent between 0.pcap and 2.pcap")
	writePcap(t, path, "1.pcap", frames[100:200])
	requireCoverage(t, openTestRecording(t, path), getSpan(frames))
}

func TestRotationIsCoveredDuringIdleTimeAndTapLoss(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 2000, 1000)
	afterPause := slices.Clone(frames[1000:])
	for index := range afterPause {
		afterPause[index].Time += int64(time.Minute)
	}
	for _, second := range [][]Packet{afterPause, frames[1010:]} {
		path := t.TempDir()
		writePcap(t, path, "0.pcap", frames[:1000])
		writePcap(t, path, "1.pcap", second)
		requireCoverage(t, openTestRecording(t, path), getSpan(frames[:1000]).Hull(getSpan(second)))
	}
}

func TestDirectoryAssignsOrdinaryFileNamesToHosts(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 200, 1000)
	path := t.TempDir()
	for _, names := range [][2]string{
		{"flat.pcap", "flat.pcap1"},
		{"UPPER.PCAP", "upper.pcap01.gz"},
		{"domain.site.example.pcap", "domain.site.example.pcap1"},
		{"dated_2027-01-08.pcap", "dated-20270109.pcap"},
		{"nested/2027-01-08/a.pcap", "nested/2027-01-09/a.pcap"},
		{"short.pcap", "short.pcap.1"},
	} {
		writePcap(t, path, names[0], frames[:100])
		writePcap(t, path, names[1], frames[100:])
	}
	writePcap(t, path, "flat-2.pcap", frames)
	capturetest.WriteFile(t, filepath.Join(path, "nested/a.pcap.sha256"), []byte(strings.Repeat("0f", 32)))
	testutil.NoError(t, os.Symlink("absent", filepath.Join(path, "latest")))
	testutil.NoError(t, os.Symlink("absent", filepath.Join(path, "nested/latest")))
	hosts := []string{"dated", "domain", "flat", "nested", "short.site.example", "upper"}
	directory, err := OpenDirectory(path, append(hosts, "other")...)
	testutil.NoError(t, err)
	if !slices.Equal(directory.Hosts(), hosts) {
		t.Fatalf("hosts are %v, expected %v", directory.Hosts(), hosts)
	}
	for _, host := range hosts {
		capturetest.RequireEqualFrames(t, capturetest.ReadFrames(t, readTestWindow(t, directory, host, allTime).Frames), frames)
	}
	requireDetail(t, directory, "other", frames[0].Time, "these match no host: flat-2.pcap")
	_, err = OpenDirectory(path, "other")
	requireInputError(t, err, "no capture is named after a host")
}
