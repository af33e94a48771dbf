// Package inspect reports what a capture holds, and how much of it a protocol description decodes.
package inspect

import (
	"cmp"
	"io"
	"slices"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// Report describes one capture file, or one directory of rotated files.
type Report struct {
	Path           string            `json:"path"`
	PacketCount    int               `json:"packets"`
	CutPacketCount int               `json:"truncated_packets"` // cut by the snapshot length
	Start          trace.Time        `json:"start,omitzero"`    // of the first packet
	End            trace.Time        `json:"end,omitzero"`      // of the last packet
	LinkTypes      []packet.LinkType `json:"link_types"`
	SkippedCounts  map[string]int    `json:"skipped_packets"` // packets without TCP or UDP, by reason
	TransportReport
	Decoding *DecodingReport `json:"decoding,omitempty"`
}

// Options selects the optional parts of a Report.
type Options struct {
	Description  *protocol.Description // if it is nil, nothing is decoded
	ListMessages bool
}

type inspector struct {
	report    *Report
	parser    packet.Parser
	transport *transportCounter
	decoder   *streamDecoder // nil without a description
}

// InspectCapture reads the file or the directory of rotated files at path. After an error, the report
// covers the packets before it.
func InspectCapture(path string, options Options) (*Report, error) {
	i := &inspector{
		report:    &Report{Path: path, LinkTypes: []packet.LinkType{}, SkippedCounts: map[string]int{}},
		transport: newTransportCounter(),
	}
	if options.Description != nil {
		i.decoder = newStreamDecoder(options)
	}
	paths, err := capture.ListFiles(path)
	for ; len(paths) > 0 && err == nil; paths = paths[1:] {
		err = i.readFile(paths[0])
	}
	for reason, count := range i.parser.Skipped {
		if count > 0 {
			i.report.SkippedCounts[packet.SkipReason(reason).String()] = int(count)
		}
	}
	i.report.TransportReport = i.transport.buildReport()
	if i.decoder != nil {
		i.report.Decoding = i.decoder.buildReport()
		err = cmp.Or(err, i.decoder.err)
	}
	return i.report, err
}

func (i *inspector) readFile(path string) error {
	reader, err := capture.OpenFile(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		frame, err := reader.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		i.addFrame(frame)
	}
}

func (i *inspector) addFrame(frame capture.Packet) {
	report, time := i.report, trace.Time(frame.Time)
	report.PacketCount++
	if report.PacketCount == 1 {
		report.Start, report.End = time, time
	}
	report.Start, report.End = min(report.Start, time), max(report.End, time)
	if int(frame.Length) > len(frame.Data) {
		report.CutPacketCount++
	}
	if !slices.Contains(report.LinkTypes, frame.LinkType) {
		report.LinkTypes = append(report.LinkTypes, frame.LinkType)
	}
	var parsed packet.Packet
	if i.parser.Parse(&frame, &parsed) {
		i.transport.addPacket(&parsed)
	}
	if i.decoder != nil {
		i.decoder.addFrame(frame)
	}
}
