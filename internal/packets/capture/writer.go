package capture

import (
	"bufio"
	"encoding/binary"
	"io"
	"math"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

// Writer writes a little-endian pcapng file with nanosecond timestamps. After a write has failed,
// every method returns its error.
type Writer struct {
	output       *bufio.Writer
	block        []byte
	interfaceIDs map[writerInterface]uint32
	latestIDs    map[string]uint32 // by interface name
}

type writerInterface struct {
	name     string
	linkType LinkType
}

// NewWriter starts a file on output, with comments on its section. The caller must call Flush.
func NewWriter(output io.Writer, comments ...string) *Writer {
	w := &Writer{output: bufio.NewWriterSize(output, 64<<10), interfaceIDs: map[writerInterface]uint32{}, latestIDs: map[string]uint32{}}
	const version, unknownSectionLength = 1, math.MaxUint32
	w.startBlock(sectionHeaderBlock, byteOrderMagic, version, unknownSectionLength, unknownSectionLength)
	w.appendComments(comments)
	_ = w.finishBlock() // bufio.Writer repeats the error
	return w
}

// WritePacket writes frame as captured on the named interface, with those of comments that are not empty.
func (w *Writer) WritePacket(interfaceName string, frame Packet, comments ...string) error {
	id := w.declareInterface(writerInterface{interfaceName, frame.LinkType})
	capturedLength := uint32(len(frame.Data))
	w.startBlock(enhancedPacketBlock, id, uint32(frame.Time>>32), uint32(frame.Time), capturedLength, max(frame.Length, capturedLength))
	w.appendPadded(frame.Data)
	w.appendComments(comments)
	return w.finishBlock()
}

// appendComments joins comments by newlines into as few options as hold them, and ends the options if there is any.
func (w *Writer) appendComments(comments []string) {
	var joined []byte
	for _, comment := range comments {
		if len(joined) > 0 && len(joined)+len("\n")+len(comment) > math.MaxUint16 {
			w.appendOption(commentOption, joined)
			joined = joined[:0]
		} else if len(joined) > 0 {
			joined = append(joined, '\n')
		}
		joined = append(joined, comment...)
	}
	if len(joined) > 0 {
		w.appendOption(commentOption, joined)
		w.appendOption(endOption, nil)
	}
}

// WriteStatistics declares that the named interface was captured throughout covered, and has dropped
// dropCount packets in total.
func (w *Writer) WriteStatistics(interfaceName string, covered timeline.Range, dropCount uint64) error {
	id, found := w.latestIDs[interfaceName]
	if !found {
		id = w.declareInterface(writerInterface{interfaceName, packet.LinkEthernet})
	}
	w.startBlock(statisticsBlock, id)
	w.appendPadded(encodeTime(covered.End))
	w.appendOption(startTimeOption, encodeTime(covered.Start))
	w.appendOption(endTimeOption, encodeTime(covered.End))
	w.appendOption(kernelDropOption, binary.LittleEndian.AppendUint64(nil, dropCount))
	w.appendOption(endOption, nil)
	return w.finishBlock()
}

// Flush writes buffered blocks to the output.
func (w *Writer) Flush() error { return w.output.Flush() }

func (w *Writer) declareInterface(device writerInterface) uint32 {
	id, found := w.interfaceIDs[device]
	if !found {
		id = uint32(len(w.interfaceIDs))
		w.interfaceIDs[device], w.latestIDs[device.name] = id, id
		const unlimitedSnapshotLength, nanosecondResolution = 0, 9
		w.startBlock(interfaceBlock, uint32(device.linkType), unlimitedSnapshotLength)
		w.appendOption(interfaceNameOption, []byte(device.name))
		w.appendOption(timeResolutionOption, []byte{nanosecondResolution})
		w.appendOption(endOption, nil)
		_ = w.finishBlock() // bufio.Writer repeats the error
	}
	return id
}

func encodeTime(time int64) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(time>>32)), uint32(time))
}

func (w *Writer) startBlock(blockType uint32, words ...uint32) {
	w.block = binary.LittleEndian.AppendUint64(w.block[:0], uint64(blockType)) // finishBlock fills in the length
	for _, word := range words {
		w.block = binary.LittleEndian.AppendUint32(w.block, word)
	}
}

func (w *Writer) appendOption(code uint16, value []byte) {
	value = value[:min(len(value), math.MaxUint16)]
	w.block = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(w.block, code), uint16(len(value)))
	w.appendPadded(value)
}

func (w *Writer) appendPadded(value []byte) {
	w.block = append(append(w.block, value...), make([]byte, padLength(len(value))-len(value))...)
}

func (w *Writer) finishBlock() error {
	length := uint32(len(w.block) + 4)
	binary.LittleEndian.PutUint32(w.block[4:], length)
	w.block = binary.LittleEndian.AppendUint32(w.block, length)
	_, err := w.output.Write(w.block)
	return err
}
