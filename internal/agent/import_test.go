package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

// openRecording returns rotated files with an absent middle file, drops, and a day without packets at the end.
func openRecording(t *testing.T, packetCount int) *capture.Recording {
	frames := capturetest.GenerateTraffic(t, packetCount, 100)
	directory := t.TempDir()
	capturetest.WriteFile(t, filepath.Join(directory, "first.pcap"), capturetest.EncodePcap(t, frames[:packetCount/3]))
	var last bytes.Buffer
	writer := capture.NewWriter(&last)
	frames = frames[packetCount/2:]
	for _, frame := range frames {
		requireNoError(t, writer.WritePacket("eth0", frame, ""))
	}
	requireNoError(t, writer.WriteStatistics("eth0", timeline.Range{Start: frames[0].Time, End: startTime + int64(24*time.Hour)}, 5))
	requireNoError(t, writer.Flush())
	capturetest.WriteFile(t, filepath.Join(directory, "last.pcapng"), last.Bytes())
	recording, err := capture.OpenRecording(directory)
	requireNoError(t, err)
	t.Cleanup(func() { recording.Close() })
	return recording
}

func TestImportedWindowsEqualThoseOfTheFiles(t *testing.T) {
	cluster := collectortest.Start(t, 3, collectortest.Options{})
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	requireNoError(t, err)
	defer uploader.Close()
	recording := openRecording(t, 3000)
	config := ImportConfig{Config: Config{Host: "a", Uploader: uploader}}
	for range 2 {
		requireNoError(t, Import(t.Context(), recording, config))
	}
	for _, offset := range []time.Duration{
		-time.Second, 7100 * time.Millisecond, 28 * time.Second, 12 * time.Hour, 24*time.Hour - time.Second,
	} {
		span := timeline.Range{Start: startTime + int64(offset), End: startTime + int64(offset+10*time.Second)}
		expected, err := recording.ReadWindow(t.Context(), "a", span)
		requireNoError(t, err)
		actual, err := cluster.Client(0).ReadWindow(t.Context(), "a", span)
		requireNoError(t, err)
		capturetest.RequireEqualFrames(t, capturetest.ReadFrames(t, actual.Frames), capturetest.ReadFrames(t, expected.Frames))
		for index := range expected.Missing {
			absent := &expected.Missing[index] // the rest of its detail names files, which a segment does not record
			absent.Detail = map[bool]string{true: timeline.HoleDetail}[absent.IsHole()]
		}
		if !slices.Equal(actual.Missing, expected.Missing) || !slices.Equal(actual.Drops, expected.Drops) {
			t.Errorf("offset %s: missing %v and drops %v, expected %v and %v",
				offset, actual.Missing, actual.Drops, expected.Missing, expected.Drops)
		}
	}
	if err := Import(t.Context(), openRecording(t, 2000), config); !input.IsError(err) ||
		!strings.Contains(err.Error(), "another capture") {
		t.Errorf("a different capture of the same time gave %v, expected an input error", err)
	}
}

func TestImportFailsIfNoCollectorEverResponds(t *testing.T) {
	uploader := &fakeUploader{}
	uploader.isDown.Store(true)
	err := Import(t.Context(), openRecording(t, 30), ImportConfig{
		Config:         Config{Host: "a", Uploader: uploader},
		ConnectTimeout: time.Millisecond,
	})
	if input.IsError(err) || !errors.Is(err, errUnreachable) {
		t.Errorf("error is %v, expected the cause and no input error", err)
	}
}

func TestImportRefusesTheCaptureOfAnotherHost(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	requireNoError(t, err)
	defer uploader.Close()
	for _, test := range []struct{ address, expected string }{
		{"", "is not in the published model"},
		{"203.0.113.1", "no packet has an address"},
		{"198.51.100.2", "this is a capture of 198.51.100.1"},
		{"198.51.100.1", ""},
	} {
		address, _ := netip.ParseAddr(test.address)
		config := ImportConfig{Config: Config{Host: "a", Uploader: uploader}}
		config.DescribeHost = func(context.Context, string, int64) (api.HostDescription, error) {
			return api.HostDescription{ModelVersion: "1", IsKnown: address.IsValid(), Addresses: []netip.Addr{address}}, nil
		}
		if err := Import(t.Context(), openRecording(t, 300), config); test.expected == "" {
			requireNoError(t, err)
		} else if !input.IsError(err) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("address %q: error is %v, expected %q", test.address, err, test.expected)
		}
	}
}

// importFixture imports directories of pcap files as host a.
type importFixture struct {
	*collectortest.Cluster
	t      *testing.T
	config ImportConfig
}

func startImportFixture(t *testing.T) *importFixture {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	requireNoError(t, err)
	t.Cleanup(uploader.Close)
	return &importFixture{cluster, t, ImportConfig{Config: Config{Host: "a", Uploader: uploader}, DescribeHost: uploader.DescribeHost}}
}

func (f *importFixture) importFiles(files ...[]byte) *capture.Recording {
	f.t.Helper()
	directory := f.t.TempDir()
	for index, data := range files {
		capturetest.WriteFile(f.t, filepath.Join(directory, fmt.Sprintf("%d.pcap", index)), data)
	}
	recording, err := capture.OpenRecording(directory)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { recording.Close() })
	requireNoError(f.t, Import(f.t.Context(), recording, f.config))
	return recording
}

func (f *importFixture) checkFrames(recording *capture.Recording) {
	f.t.Helper()
	expected, err := recording.ReadWindow(f.t.Context(), "a", recording.Coverage()[0])
	requireNoError(f.t, err)
	actual, err := f.Client(1).ReadWindow(f.t.Context(), "a", recording.Coverage()[0])
	requireNoError(f.t, err)
	capturetest.RequireEqualFrames(f.t, capturetest.ReadFrames(f.t, actual.Frames), capturetest.ReadFrames(f.t, expected.Frames))
}

func TestImportFillsTheHoleOfAnEarlierOne(t *testing.T) {
	f := startImportFixture(t)
	frames := capturetest.GenerateTraffic(t, 900, 100)
	f.importFiles(capturetest.EncodePcap(t, frames[:200]), capturetest.EncodePcap(t, frames[700:]))
	f.checkFrames(f.importFiles(capturetest.EncodePcap(t, frames[300:600])))
}

func TestCorrectedLinkTypeReplacesARemovedImport(t *testing.T) {
	f := startImportFixture(t)
	corrected := capturetest.EncodePcap(t, capturetest.GenerateTraffic(t, 300, 100))
	wrong := slices.Clone(corrected)
	wrong[20] = 113 // Linux cooked capture
	f.importFiles(wrong)
	epochs, err := f.Client(0).ListEpochs(t.Context(), "a")
	requireNoError(t, err)
	_, err = f.Client(0).RemoveEpoch(t.Context(), "a", epochs[0].Epoch)
	requireNoError(t, err)
	f.checkFrames(f.importFiles(corrected))
}
