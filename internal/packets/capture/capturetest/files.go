// Package capturetest generates packets and capture files for tests. It builds them with gopacket, so
// that they are independent of the parsers under test.
package capturetest

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/packets/packet"
)

// ReadFrames returns the frames of sequence, and fails the test on an error.
func ReadFrames(t testing.TB, sequence packet.FrameSequence) []packet.Frame {
	t.Helper()
	frames, err := sequence.ReadFrames()
	testutil.NoError(t, err)
	return frames
}

// RequireEqualTables fails the test unless actual and expected parse to the same packets.
func RequireEqualTables(t testing.TB, actual, expected packet.FrameSequence) {
	t.Helper()
	var actualTable, expectedTable packet.Table
	testutil.NoError(t, actual.ParseInto(&actualTable))
	testutil.NoError(t, expected.ParseInto(&expectedTable))
	if actualTable.FrameCount != expectedTable.FrameCount || len(actualTable.Rows) != len(expectedTable.Rows) {
		t.Fatalf("%d frames give %d rows, expected %d and %d",
			actualTable.FrameCount, len(actualTable.Rows), expectedTable.FrameCount, len(expectedTable.Rows))
	}
	for index := range actualTable.Rows {
		if actualRow, expectedRow := resolveRow(&actualTable, index), resolveRow(&expectedTable, index); actualRow != expectedRow {
			t.Fatalf("row %d is %+v, expected %+v", index, actualRow, expectedRow)
		}
	}
}

// resolvedRow is a row without references into its table.
type resolvedRow struct {
	Row     packet.Row
	Flow    packet.Flow
	Payload string
}

func resolveRow(table *packet.Table, index int) resolvedRow {
	row := table.Rows[index]
	resolved := resolvedRow{row, table.Flows[row.Flow], string(table.GetPayload(&row))}
	resolved.Row.Flow, resolved.Row.PayloadOffset = 0, 0
	return resolved
}

// RequireEqualFrames ends the test at the first difference between actual and expected.
func RequireEqualFrames(t testing.TB, actual, expected []packet.Frame) {
	t.Helper()
	for index := range min(len(actual), len(expected)) {
		a, e := actual[index], expected[index]
		if a.Time != e.Time || a.Length != e.Length || a.LinkType != e.LinkType || !bytes.Equal(a.Data, e.Data) {
			t.Fatalf("packet %d is\n%v, expected\n%v", index, a, e)
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("got %d packets, expected %d", len(actual), len(expected))
	}
}

// FindShared returns the path of name in the directory "shared" beside the repository, or skips the test.
func FindShared(t testing.TB, name string) string {
	t.Helper()
	root, err := os.Getwd()
	testutil.NoError(t, err)
	for ; root != filepath.Dir(root); root = filepath.Dir(root) {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err == nil {
			break
		}
	}
	path := filepath.Join(root, "..", "shared", name)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("third-party test data is absent: %v", err)
	}
	return path
}

// EncodePcap returns a nanosecond pcap file of Ethernet frames.
func EncodePcap(t testing.TB, frames []packet.Frame) []byte {
	t.Helper()
	var content bytes.Buffer
	writer := pcapgo.NewWriterNanos(&content)
	testutil.NoError(t, writer.WriteFileHeader(1<<18, layers.LinkTypeEthernet))
	for _, frame := range frames {
		info := gopacket.CaptureInfo{Timestamp: time.Unix(0, frame.Time), CaptureLength: len(frame.Data), Length: int(frame.Length)}
		if err := writer.WritePacket(info, frame.Data); err != nil {
			t.Fatal(err)
		}
	}
	return content.Bytes()
}

// WriteFile creates the file at path and its directory, with gzip if path ends in .gz. It returns path.
func WriteFile(t testing.TB, path string, content []byte) string {
	t.Helper()
	if strings.EqualFold(filepath.Ext(path), ".gz") {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write(content)
		testutil.NoError(t, err)
		testutil.NoError(t, writer.Close())
		content = compressed.Bytes()
	}
	testutil.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// ReportPacketRate reports the throughput of a finished benchmark that handles packetCount packets per iteration.
func ReportPacketRate(b *testing.B, packetCount int) {
	b.ReportMetric(float64(b.N*packetCount)/b.Elapsed().Seconds()/1e6, "Mpackets/s")
}
