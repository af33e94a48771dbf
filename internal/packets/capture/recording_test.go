package capture

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture/capturetest"
)

var (
	allTime = timeline.Range{End: math.MaxInt64}
)

func writePcap(t testing.TB, directory, name string, frames []Packet) string {
	return capturetest.WriteFile(t, filepath.Join(directory, name), capturetest.EncodePcap(t, frames))
}

func encodePcapng(t testing.TB, frames []Packet, statistics ...Drop) []byte {
	var content bytes.Buffer
	writer := NewWriter(&content)
	for index, frame := range frames {
		testutil.NoError(t, writer.WritePacket("eth0", frame, fmt.Sprint("packet ", index)))
	}
	for _, total := range statistics {
		testutil.NoError(t, writer.WriteStatistics("eth0", total.Range, total.Count))
	}
	testutil.NoError(t, writer.Flush())
	return content.Bytes()
}

func openTestRecording(t testing.TB, path string) *Recording {
	t.Helper()
	recording, err := OpenRecording(path)
	testutil.NoError(t, err)
	t.Cleanup(func() { recording.Close() })
	return recording
}

func readTestWindow(t testing.TB, source Source, host string, span timeline.Range) Window {
	t.Helper()
	window, err := source.ReadWindow(t.Context(), host, span)
	testutil.NoError(t, err)
	return window
}

func getSpan(frames []Packet) timeline.Range {
	return timeline.Range{Start: frames[0].Time, End: frames[len(frames)-1].Time + 1}
}

func requireCoverage(t *testing.T, recording *Recording, expected ...timeline.Range) {
	t.Helper()
	if !slices.Equal(recording.Coverage(), expected) {
		t.Fatalf("coverage is %v, expected %v", recording.Coverage(), expected)
	}
}

func TestDirectoryWindowsHoldExactlyThePacketsOfTheirRange(t *testing.T) {
	path := t.TempDir()
	random := rand.New(rand.NewPCG(1, 2))
	frames := capturetest.GenerateTraffic(t, 6000, 2000)
	shuffled := slices.Clone(frames)
	for range 20 {
		a, b := random.IntN(len(frames)), random.IntN(len(frames))
		shuffled[a], shuffled[b] = shuffled[b], shuffled[a]
	}
	writePcap(t, path, "plain.example.pcap", frames)
	writePcap(t, path, "compressed.PCAP.GZ", shuffled)
	writePcap(t, path, "rotated/dump9", frames[:2500])
	writePcap(t, path, "rotated/dump10.gz", frames[2500:])
	capturetest.WriteFile(t, filepath.Join(path, "unordered.pcapng"), encodePcapng(t, shuffled))
	for name, content := range map[string]string{
		"README.md":         "notes",
		".hidden.pcap":      "x",
		"rotated/notes.txt": "notes",
		"rotated/dump11":    "",
	} {
		capturetest.WriteFile(t, filepath.Join(path, name), []byte(content))
	}
	directory, err := OpenDirectory(path)
	testutil.NoError(t, err)
	defer directory.Close()
	directory.spill.memoryLimit = 4 * chunkSize
	if expected := []string{"compressed", "plain.example", "rotated", "unordered"}; !slices.Equal(directory.Hosts(), expected) {
		t.Fatalf("hosts are %v, expected %v", directory.Hosts(), expected)
	}
	for _, host := range directory.Hosts() {
		for range 50 {
			expected := frames[random.IntN(len(frames)):]
			expected = expected[:1+random.IntN(len(expected))]
			window := readTestWindow(t, directory, host, getSpan(expected))
			capturetest.RequireEqualFrames(t, capturetest.ReadFrames(t, window.Frames), expected)
			if len(window.Missing) > 0 {
				t.Fatalf("host %s lacks %v", host, window.Missing)
			}
		}
	}
}

func TestDirectoryReportsMissingCoverageAndReadsHostsLazily(t *testing.T) {
	path := t.TempDir()
	frames := capturetest.GenerateTraffic(t, 10, 100)
	writePcap(t, path, "a.pcap", frames)
	capturetest.WriteFile(t, filepath.Join(path, "broken.pcap"), bytes.Repeat([]byte("text"), 10))
	directory, err := OpenDirectory(path)
	testutil.NoError(t, err)
	covered := getSpan(frames)
	for host, ranges := range map[string][]timeline.Range{
		"a":      {{End: covered.Start}, {Start: covered.End, End: allTime.End}},
		"absent": {allTime},
	} {
		actual := readTestWindow(t, directory, host, allTime).Missing
		if !slices.EqualFunc(actual, ranges, func(missing timeline.Missing, span timeline.Range) bool {
			return missing == timeline.Missing{Host: host, Range: span, Reason: timeline.NotCaptured}
		}) {
			t.Errorf("host %s lacks %v, expected %v", host, actual, ranges)
		}
	}
	_, err = directory.ReadWindow(t.Context(), "broken", allTime)
	requireInputError(t, err, "broken.pcap: not a pcap or pcapng file")

	testutil.NoError(t, os.Truncate(filepath.Join(path, "a.pcap"), 100))
	if _, err = ReadFrames(t.Context(), directory, "a", allTime); err == nil {
		t.Error("a file that shrank after indexing gave no error")
	}
}

func TestOpenDirectoryRefusesEmptyAndAmbiguousDirectories(t *testing.T) {
	path := t.TempDir()
	_, err := OpenDirectory(path)
	requireInputError(t, err, "no captures")
	writePcap(t, path, "a.pcap", nil)
	writePcap(t, path, "a.pcap.gz", nil)
	_, err = OpenDirectory(path)
	requireInputError(t, err, `both captures of host "a"`)
}

func TestRotatedFilesAreContiguousUnlessSequenceNumbersSkip(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 3000, 1000)
	openRotated := func(first, second []Packet) *Recording {
		path := t.TempDir()
		writePcap(t, path, "b.pcap", first)
		writePcap(t, path, "a.pcap", second)
		return openTestRecording(t, path)
	}
	requireCoverage(t, openRotated(frames[:1000], frames[1000:]), getSpan(frames))
	requireCoverage(t, openRotated(frames[:1000], frames[2000:]), getSpan(frames[:1000]), getSpan(frames[2000:]))
	withTapLoss := slices.Concat(frames[:980], frames[990:1000])
	requireCoverage(t, openRotated(withTapLoss, frames[1000:]), getSpan(frames))
}

func TestStatisticsBlocksWidenCoverageAndReportDrops(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 3000, 1000)
	start := capturetest.StartTime - 5e9
	dropTile := timeline.TileAt(frames[1500].Time).Range()
	recording := openTestRecording(t, capturetest.WriteFile(t, filepath.Join(t.TempDir(), "a.pcapng"), encodePcapng(t, frames,
		Drop{timeline.Range{Start: start, End: dropTile.Start}, 0},
		Drop{timeline.Range{Start: start, End: dropTile.End}, 7},
		Drop{timeline.Range{Start: start, End: start + 60e9}, 7})))
	requireCoverage(t, recording, timeline.Range{Start: start, End: start + 60e9})
	if actual, expected := readTestWindow(t, recording, "a", allTime).Drops, []Drop{{dropTile, 7}}; !slices.Equal(actual, expected) {
		t.Errorf("drops are %v, expected %v", actual, expected)
	}

	inMicroseconds := Drop{Range: timeline.Range{Start: start / 1000, End: start/1000 + 60e6}}
	recording = openTestRecording(t,
		capturetest.WriteFile(t, filepath.Join(t.TempDir(), "a.pcapng"), encodePcapng(t, frames, inMicroseconds)))
	requireCoverage(t, recording, getSpan(frames))
}

func TestStatisticsDoNotCoverAClockStep(t *testing.T) {
	const step = 7 * 365 * maxCoveredSilence
	for _, earlyCount := range []int{0, 1} {
		frames := capturetest.GenerateTraffic(t, 3, 1000)
		declared := timeline.Range{Start: frames[0].Time - step, End: getSpan(frames).End}
		for index := range earlyCount {
			frames[index].Time -= step
		}
		recording := openTestRecording(t, capturetest.WriteFile(t, filepath.Join(t.TempDir(), "a.pcapng"), encodePcapng(t, frames, Drop{Range: declared})))
		requireCoverage(t, recording, timeline.Range{Start: declared.Start, End: timeline.TileAt(declared.Start).Range().End},
			timeline.Range{Start: timeline.TileAt(frames[earlyCount].Time).Range().Start, End: declared.End})
	}
}

func TestTruncatedFileYieldsWholePacketsThenAnError(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 3, 1000)
	frames[1].Data, frames[1].Length = make([]byte, readBufferSize+1), readBufferSize+1
	for _, encode := range []func([]Packet) []byte{
		func(frames []Packet) []byte { return capturetest.EncodePcap(t, frames) },
		func(frames []Packet) []byte { return encodePcapng(t, frames) },
	} {
		content, offset := encode(frames), len(encode(frames[:2]))
		for size := offset + 1; size < len(content); size++ {
			reader, err := NewReader(bytes.NewReader(content[:size]), "cut")
			testutil.NoError(t, err)
			actual, err := readAllPackets(reader)
			capturetest.RequireEqualFrames(t, actual, frames[:2])
			requireInputError(t, err, fmt.Sprintf("cut: offset %d: %v", offset, ErrTruncated))
		}
	}
	path := writePcap(t, t.TempDir(), "a.pcap.gz", frames)
	info, err := os.Stat(path)
	testutil.NoError(t, errors.Join(err, os.Truncate(path, info.Size()-4)))
	if recording := openTestRecording(t, path); len(recording.ListTruncations()) != 1 || recording.PacketCount() != len(frames) {
		t.Errorf("a gzip file without its trailer gave %d packets and the truncations %q",
			recording.PacketCount(), recording.ListTruncations())
	}
}

func TestTsharkReadsWrittenFile(t *testing.T) {
	if _, err := exec.LookPath("tshark"); err != nil {
		t.Skip("tshark is not installed")
	}
	frames := capturetest.GenerateTraffic(t, 1, 1000)
	path := capturetest.WriteFile(t, filepath.Join(t.TempDir(), "a.pcapng"), encodePcapng(t, frames, Drop{getSpan(frames), 1}))
	output, err := exec.Command("tshark", "-n", "-r", path, "-T", "fields", "-e", "frame.time_epoch", "-e",
		"frame.interface_name", "-e", "frame.comment").Output()
	testutil.NoError(t, err)
	if expected := fmt.Sprintf("%d.%09d\teth0\tpacket 0\n", frames[0].Time/1e9, frames[0].Time%1e9); string(output) != expected {
		t.Errorf("tshark printed %q, expected %q", output, expected)
	}
}

func FuzzReader(f *testing.F) {
	frames := capturetest.GenerateTraffic(f, 2, 1000)
	f.Add(capturetest.EncodePcap(f, frames))
	f.Add(encodePcapng(f, frames, Drop{getSpan(frames), 1}))
	simplePacket := []byte{simplePacketBlock, 0, 0, 0, 20, 0, 0, 0, 4, 0, 0, 0, 1, 2, 3, 4, 20, 0, 0, 0}
	f.Add(append(encodePcapng(f, frames), simplePacket...))
	f.Fuzz(func(t *testing.T, content []byte) {
		if recording, err := OpenRecording(capturetest.WriteFile(t, filepath.Join(t.TempDir(), "a.pcap"), content)); err == nil {
			capturetest.ReadFrames(t, readTestWindow(t, recording, "a", allTime).Frames)
			recording.Close()
		} else if !input.IsError(err) {
			t.Fatalf("%v is not an input error", err)
		}
		reader, err := NewReader(bytes.NewReader(content), "fuzz")
		var packets []Packet
		if err == nil {
			packets, err = readAllPackets(reader)
		}
		if err != nil && !input.IsError(err) {
			t.Fatalf("%v is not an input error", err)
		}
		for _, frame := range packets {
			if frame.Time < 0 || int(frame.Length) < len(frame.Data) {
				t.Fatalf("inconsistent packet %+v", frame)
			}
		}
	})
}

func BenchmarkRecording(b *testing.B) {
	frames := capturetest.GenerateTraffic(b, 300_000, 5000)
	for _, name := range []string{"a.pcap", "a.pcap.gz"} {
		path := writePcap(b, b.TempDir(), name, frames)
		b.Run("open/"+name, func(b *testing.B) {
			for b.Loop() {
				recording, err := OpenRecording(path)
				testutil.NoError(b, err)
				recording.Close()
			}
			capturetest.ReportPacketRate(b, len(frames))
		})
		b.Run("read-tiles/"+name, func(b *testing.B) {
			recording := openTestRecording(b, path)
			for b.Loop() {
				for span := range recording.SplitBusyRanges(allTime) {
					capturetest.ReadFrames(b, readTestWindow(b, recording, "a", span).Frames)
				}
			}
			capturetest.ReportPacketRate(b, len(frames))
		})
	}
}
