package capture

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/packets/segment"
)

type corpusCounts struct {
	File             string `json:"file"`
	Packets          int    `json:"packets"`
	TruncatedPackets int    `json:"truncated_packets"`
	TCPBytes         int    `json:"tcp_bytes"`
	UDPBytes         int    `json:"udp_bytes"`
}

// readAllPackets returns copies of the packets before the first error, and that error unless it is io.EOF.
func readAllPackets(reader *Reader) ([]Packet, error) {
	var packets []Packet
	for {
		frame, err := reader.Next()
		if err == io.EOF {
			return packets, nil
		} else if err != nil {
			return packets, err
		}
		frame.Data = bytes.Clone(frame.Data)
		packets = append(packets, frame)
	}
}

func countCorpusFile(name string, frames []Packet) corpusCounts {
	counts := corpusCounts{File: name, Packets: len(frames)}
	var parser packet.Parser
	var parsed packet.Packet
	for _, frame := range frames {
		if int(frame.Length) > len(frame.Data) {
			counts.TruncatedPackets++
		}
		switch {
		case !parser.Parse(&frame, &parsed) || parsed.Unreachable:
		case parsed.Protocol == packet.TCP:
			counts.TCPBytes += len(parsed.Payload) + parsed.CutLength
		default:
			counts.UDPBytes += len(parsed.Payload) + parsed.CutLength
		}
	}
	return counts
}

func TestCorpusFilesGiveExpectedCountsAndSurviveSegmentEncoding(t *testing.T) {
	directory := capturetest.FindShared(t, "captures")
	text, err := os.ReadFile(filepath.Join(directory, "expected.json"))
	testutil.NoError(t, err)
	var corpus []corpusCounts
	testutil.NoError(t, json.Unmarshal(text, &corpus))
	expectedErrors := map[string]string{
		"format/pcap-big-endian-netlink.pcap": "netlink.pcap: unsupported link type 253",
		"nginx/last-record-truncated.pcap":    "truncated.pcap: offset ",
	}
	for _, expected := range corpus {
		t.Run(expected.File, func(t *testing.T) {
			reader, err := OpenFile(filepath.Join(directory, expected.File))
			testutil.NoError(t, err)
			defer reader.Close()
			frames, err := readAllPackets(reader)
			if message, found := expectedErrors[expected.File]; found {
				requireInputError(t, err, message)
			} else {
				testutil.NoError(t, err)
			}
			if actual := countCorpusFile(expected.File, frames); actual != expected {
				t.Errorf("counted %+v, expected %+v", actual, expected)
			}
			SortPackets(frames)
			encoded, err := segment.Encode(segment.Header{Host: "host", Range: allTime}, frames)
			testutil.NoError(t, err)
			_, decoded, err := segment.Decode(encoded)
			testutil.NoError(t, err)
			capturetest.RequireEqualFrames(t, decoded, frames)
			part, err := segment.NewPart(encoded, allTime)
			testutil.NoError(t, err)
			capturetest.RequireEqualTables(t, segment.Parts{part}, packet.Frames(frames))
		})
	}
}

func TestCorpusEncodingsOfOneCaptureGiveEqualWindows(t *testing.T) {
	directory := capturetest.FindShared(t, "captures/nginx")
	original := openTestRecording(t, filepath.Join(directory, "ethernet.pcap"))
	for _, name := range []string{"big-endian.pcap", "two-sections.pcapng", "ethernet.pcap.gz", "ethernet.pcap.zst", "rotated"} {
		t.Run(name, func(t *testing.T) {
			recording := openTestRecording(t, filepath.Join(directory, name))
			requireCoverage(t, recording, original.Coverage()...)
			capturetest.RequireEqualFrames(t, capturetest.ReadFrames(t, readTestWindow(t, recording, "", allTime).Frames),
				capturetest.ReadFrames(t, readTestWindow(t, original, "", allTime).Frames))
		})
	}
}

func TestRecordingRefusesPacketsWithoutTimestamps(t *testing.T) {
	_, err := OpenRecording(capturetest.FindShared(t, "captures/format/pcapng-simple-packet-blocks.pcapng"))
	requireInputError(t, err, "no timestamps")
}

func requireInputError(t *testing.T, err error, message string) {
	t.Helper()
	if !input.IsError(err) || !strings.Contains(err.Error(), message) {
		t.Fatalf("error is %v, expected an input error with %q", err, message)
	}
}
