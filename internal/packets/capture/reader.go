package capture

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"kilntrace/internal/base/input"
)

const (
	// MaxPacketSize is the limit of the captured bytes of one packet.
	MaxPacketSize = 1 << 20

	readBufferSize = 256 << 10
	// recordPrefixSize is how much of a record determines its size, in both formats.
	recordPrefixSize = 12
)

var (
	// ErrTruncated is wrapped by the error for a file whose content ends early: inside a record, or in zeros.
	ErrTruncated = errors.New("file is truncated")

	// errZeroFilled is what a crash leaves of the pages that were not yet written.
	errZeroFilled = fmt.Errorf("%w: zeros replace this record", ErrTruncated)

	errNotCapture = errors.New("not a pcap or pcapng file")
)

// fileFormat parses the records of one file. It holds the state that earlier records established.
type fileFormat interface {
	// measureRecord returns the size, at least recordPrefixSize, of the record that starts with prefix.
	measureRecord(prefix []byte) (int, error)
	// parseRecord reports whether record is a packet, and then stores it, aliasing record, in result.
	parseRecord(record []byte, result *Packet) (isPacket bool, err error)
	// clone returns an independent copy of the state, from which parsing can resume.
	clone() fileFormat
}

// byteOrder avoids the indirect calls of binary.ByteOrder.
type byteOrder struct{ isBigEndian bool }

func (o byteOrder) readUint16(data []byte) uint16 {
	if o.isBigEndian {
		return binary.BigEndian.Uint16(data)
	}
	return binary.LittleEndian.Uint16(data)
}

func (o byteOrder) readUint32(data []byte) uint32 {
	if o.isBigEndian {
		return binary.BigEndian.Uint32(data)
	}
	return binary.LittleEndian.Uint32(data)
}

func (o byteOrder) readUint64(data []byte) uint64 {
	if o.isBigEndian {
		return binary.BigEndian.Uint64(data)
	}
	return binary.LittleEndian.Uint64(data)
}

// Reader streams the packets of one pcap or pcapng file, in file order.
type Reader struct {
	name        string
	source      io.Reader
	buffered    *bufio.Reader
	format      fileFormat
	offset      int64  // of the next record, in the decompressed file
	record      []byte // the last record read
	packet      Packet // the last packet read
	largeRecord []byte // holds a record that exceeds the buffer
	metadata    fileMetadata

	hasSupportedPacket bool
	unsupportedLink    LinkType // of the last packet, while hasSupportedPacket is false
}

// OpenFile opens a capture file, which may be compressed as input.Open describes.
func OpenFile(path string) (*Reader, error) {
	file, err := input.Open(path)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, input.Errorf("%s: %w inside the header of its compression", path, ErrTruncated)
	} else if err != nil {
		return nil, err
	}
	reader, err := NewReader(file, path)
	if err != nil {
		file.Close()
	}
	return reader, err
}

// NewReader reads an uncompressed capture from source. Errors refer to it as name.
func NewReader(source io.Reader, name string) (*Reader, error) {
	r := &Reader{name: name, source: source, buffered: bufio.NewReaderSize(source, readBufferSize)}
	header, err := r.buffered.Peek(pcapHeaderSize)
	if (err == nil || err == io.EOF) && len(bytes.TrimLeft(header, "\x00")) == 0 {
		return nil, r.describeError(errZeroFilled)
	} else if errors.Is(err, io.ErrUnexpectedEOF) || err == io.EOF && hasMagicNumber(header) {
		return nil, r.describeError(err)
	} else if err != nil {
		return nil, input.Errorf("%s: %w: cannot read a file header from its %d bytes: %v", name, errNotCapture, len(header), err)
	}
	if binary.LittleEndian.Uint32(header) == sectionHeaderBlock {
		r.format = &pcapngFormat{metadata: &r.metadata}
		return r, nil
	}
	if r.format, err = parsePcapHeader(header); err != nil {
		return nil, input.Errorf("%s: %w", name, err)
	}
	r.offset = pcapHeaderSize
	_, err = r.buffered.Discard(pcapHeaderSize)
	return r, err
}

// hasMagicNumber reports whether the incomplete header starts as a capture does.
func hasMagicNumber(header []byte) bool {
	padded := make([]byte, pcapHeaderSize)
	copy(padded, header)
	_, err := parsePcapHeader(padded)
	return !errors.Is(err, errNotCapture) || binary.LittleEndian.Uint32(padded) == sectionHeaderBlock
}

// Next returns the next packet, whose Data is valid until the following call, or io.EOF.
// A truncated file, and one with packets of unsupported link types only, first yields its whole
// packets, then an input error in place of io.EOF.
func (r *Reader) Next() (Packet, error) {
	for {
		isPacket, err := r.readRecord()
		if isPacket || err != nil {
			return r.packet, err
		}
	}
}

// Close closes the underlying file.
func (r *Reader) Close() error {
	if closer, isCloser := r.source.(io.Closer); isCloser {
		return closer.Close()
	}
	return nil
}

// readRecord reads the next record into r.record and, if it is a packet, r.packet.
func (r *Reader) readRecord() (isPacket bool, err error) {
	prefix, err := r.buffered.Peek(recordPrefixSize)
	if err == io.EOF && len(prefix) == 0 {
		return false, r.checkEndOfFile()
	}
	if err == nil {
		err = r.loadRecord(prefix)
	}
	if err == nil {
		isPacket, err = r.format.parseRecord(r.record, &r.packet)
	}
	if err != nil {
		return false, r.describeError(err)
	}
	r.offset += int64(len(r.record))
	if isPacket && !r.hasSupportedPacket {
		r.hasSupportedPacket = r.packet.LinkType.IsSupported()
		r.unsupportedLink = r.packet.LinkType
	}
	return isPacket, nil
}

func (r *Reader) loadRecord(prefix []byte) error {
	size, err := r.format.measureRecord(prefix)
	if err != nil {
		return err
	}
	if size > readBufferSize {
		r.largeRecord = slices.Grow(r.largeRecord[:0], size)[:size]
		r.record = r.largeRecord
		_, err = io.ReadFull(r.buffered, r.record)
		return err
	}
	if r.record, err = r.buffered.Peek(size); err == nil {
		_, err = r.buffered.Discard(size)
	}
	return err
}

func (r *Reader) checkEndOfFile() error {
	if r.hasSupportedPacket || r.unsupportedLink.IsSupported() {
		return io.EOF
	}
	return input.Errorf("%s: unsupported link type %d; expected Ethernet, Linux cooked, loopback or raw IP", r.name, r.unsupportedLink)
}

func (r *Reader) describeError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = fmt.Errorf("%w inside this record", ErrTruncated)
	}
	return input.Errorf("%s: offset %d: %w", r.name, r.offset, err)
}
