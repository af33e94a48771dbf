package capture

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
)

func TestShortAbsentFileWithoutACounterIsUncovered(t *testing.T) {
	first, last := slices.Concat(makeDatagrams(t, 1, 0, 2), makeDatagrams(t, 1, 8, 14)), makeDatagrams(t, 1, 16, 30)
	for name, files := range map[string]map[string][]Packet{
		"names without a time": {"a.pcap": first, "c.pcap": last},
		"rotation by size":     {"log.1799366400.pcap": first, "log.1799366416.pcap": last[:80], "log.1799366424.pcap": last[80:]},
	} {
		directory := t.TempDir()
		for fileName, frames := range files {
			writePcap(t, directory, fileName, frames)
		}
		requireOnlyHole(t, name, openTestRecording(t, directory), [2]int64{14, 16})
	}
}

// makeBursts returns one second of datagrams in every three. With hasIDs, their IPv4 identification counts them.
func makeBursts(t *testing.T, hasIDs bool) (frames []Packet) {
	const idOffset = 14 + 4
	for second := int64(0); second < 30; second += 3 {
		frames = append(frames, makeDatagrams(t, 1, second, second+1)...)
	}
	for index := 0; hasIDs && index < len(frames); index++ {
		binary.BigEndian.PutUint16(frames[index].Data[idOffset:], uint16(65500+index))
	}
	return frames
}

// isSplitCovered reports whether the files of frames[:end] and frames[start:] cover the time between them.
func isSplitCovered(t *testing.T, frames []Packet, end, start int) bool {
	directory := t.TempDir()
	writePcap(t, directory, "a.pcap", frames[:end])
	writePcap(t, directory, "c.pcap", frames[start:])
	return openTestRecording(t, directory).isCovered(frames[end-1].Time + 1)
}

func TestIdentificationOfDatagramsShowsAnAbsentFile(t *testing.T) {
	if isSplitCovered(t, makeBursts(t, true), 42, 48) {
		t.Error("the time of 6 absent datagrams is covered")
	}
	frames := makeBursts(t, true)
	for index := 50; index < len(frames); index++ {
		frames[index].Time += int64(time.Minute)
	}
	if !isSplitCovered(t, frames, 50, 50) {
		t.Error("a long silence is uncovered, although the identification continues across it")
	}
}

func TestCommonSilenceBetweenFilesWithoutACounterIsCovered(t *testing.T) {
	if !isSplitCovered(t, makeBursts(t, false), 50, 50) {
		t.Error("the silence between two bursts is uncovered")
	}
}

func TestAbsentFileAsShortAsACommonSilenceIsUncovered(t *testing.T) {
	isCovered := isSplitCovered(t, makeBursts(t, false), 42, 48)
	testutil.ExpectFailure(t, "4.3", func(t testing.TB) {
		if isCovered {
			t.Error("the time of 6 absent datagrams is covered")
		}
	})
}
