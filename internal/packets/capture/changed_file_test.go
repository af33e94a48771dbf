package capture

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/packets/capture/capturetest"
)

func TestReplacedFileIsAnErrorAndAGrownOneIsNot(t *testing.T) {
	directory, frames := t.TempDir(), makeDatagrams(t, 1, 0, 10)
	recording := openTestRecording(t, writePcap(t, directory, "a.pcap", frames))
	writePcap(t, directory, "a.pcap", makeDatagrams(t, 1, 0, 20))
	actual, err := ReadFrames(t.Context(), recording, "a", getSpan(frames))
	testutil.NoError(t, err)
	capturetest.RequireEqualFrames(t, actual, frames)
	writePcap(t, directory, "a.pcap", makeDatagrams(t, 1, 30, 50))
	if actual, err := ReadFrames(t.Context(), recording, "a", getSpan(frames)); err == nil {
		t.Errorf("read %d frames of a replaced file, expected an error", len(actual))
	}
}

func TestDamagedCompressedFileCostsOnlyItself(t *testing.T) {
	traffic := capturetest.GenerateTraffic(t, 8000, 1000)
	plain := capturetest.EncodePcap(t, traffic[4000:])
	var gzipped bytes.Buffer
	writer := gzip.NewWriter(&gzipped)
	_, err := io.Copy(writer, bytes.NewReader(plain))
	testutil.NoError(t, err)
	testutil.NoError(t, writer.Close())
	for extension, data := range map[string][]byte{"": plain, ".gz": gzipped.Bytes(), ".zst": zstd.EncodeTo(nil, plain)} {
		for _, size := range []int{0, 5, 20, 4096, len(data) / 4096 * 2 / 3 * 4096} {
			for _, damaged := range [][]byte{data[:size], slices.Concat(data[:size&^4095], make([]byte, 8192))} {
				directory := t.TempDir()
				writePcap(t, directory, "dump.pcap0", traffic[:4000])
				testutil.NoError(t, os.WriteFile(filepath.Join(directory, "dump.pcap1"+extension), damaged, 0o600))
				recording, err := OpenRecording(directory)
				if err != nil {
					t.Errorf("%q with %d intact of %d bytes: %v", extension, size, len(damaged), err)
					continue
				}
				frames, err := ReadFrames(t.Context(), recording, "a", getSpan(traffic))
				testutil.NoError(t, err)
				capturetest.RequireEqualFrames(t, frames, traffic[:max(4000, len(frames))])
				testutil.NoError(t, recording.Close())
			}
		}
	}
}

func TestFirstLabelWithADateNamesItsHost(t *testing.T) {
	hostNames := []string{"server.site.example", "server-2027.site.example", "db.a.example", "db.b.example"}
	for stem, expected := range map[string]string{
		"server_2027-01-08": hostNames[0], "server_00001_20270108000000": hostNames[0], "server-2027": hostNames[1],
		"db_2027-01-08": "", "server.other.example": "",
	} {
		if host, found := matchHost(stem, hostNames); found != (expected != "") || found && host != expected {
			t.Errorf("%q names host %q (%t), expected %q", stem, host, found, expected)
		}
	}
}

func TestPortTestsAreCompiledOnce(t *testing.T) {
	var filter Filter
	for index := range uint16(MaxFilterPortRanges) {
		filter.Ports = append(filter.Ports, PortRange{First: 7000 + 10*index, Last: 7005 + 10*index})
	}
	// With net.core.optmem_max = 20480, the kernel holds two programs of about 800 instructions.
	if count := len(filter.compileProgram(1)); count > 600 {
		t.Errorf("the program has %d instructions, expected at most 600", count)
	}
}
