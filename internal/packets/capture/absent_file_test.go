package capture

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/packets/capture/capturetest"
)

func TestShortAbsentFileWithoutACounterIsUncovered(t *testing.T) {
	directory := t.TempDir()
	writePcap(t, directory, "a.pcap", slices.Concat(makeDatagrams(t, 1, 0, 2), makeDatagrams(t, 1, 8, 14)))
	writePcap(t, directory, "c.pcap", makeDatagrams(t, 1, 16, 30))
	recording := openTestRecording(t, directory)
	testutil.ExpectFailure(t, "4.3", func(t testing.TB) {
		if recording.isCovered(capturetest.StartTime + int64(15*time.Second)) {
			t.Error("second 15 is covered, although b.pcap is absent")
		}
	})
}
