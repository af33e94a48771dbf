package rpc

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// A connection carries frames in both directions: kind (1 byte), call id (4), argument (4), data length (4),
// data. Integers are little-endian. A receiver skips a frame of an unknown kind.
const (
	frameHeaderSize = 13
	maxRequestSize  = 16 << 20
	maxResponseSize = 256 << 20
	readBufferSize  = 32 << 10
)

type frameKind byte

const (
	openFrame   frameKind = iota // argument: session id; data: service name, a zero byte, session header
	closeFrame                   // argument: session id
	callFrame                    // argument: session id; data: request
	_                            // unused since protocol 2
	resultFrame                  // data: result
	errorFrame                   // argument: HTTP status; data: message
)

type frame struct {
	kind     frameKind
	callID   uint32
	argument uint32
	data     []byte
}

func appendFrame(buffer []byte, f frame) []byte {
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(f.kind)), f.callID)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.argument)
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(f.data))), f.data...)
}

// readFrame returns the next frame of stream, or an error if its data exceeds maxSize bytes.
func readFrame(stream *bufio.Reader, maxSize uint32) (frame, error) {
	header, err := stream.Peek(frameHeaderSize)
	if err != nil {
		return frame{}, err
	}
	size := binary.LittleEndian.Uint32(header[9:])
	if size > maxSize {
		return frame{}, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, maxSize)
	}
	next := frame{
		kind:     frameKind(header[0]),
		callID:   binary.LittleEndian.Uint32(header[1:]),
		argument: binary.LittleEndian.Uint32(header[5:]),
		data:     make([]byte, size),
	}
	_, _ = stream.Discard(frameHeaderSize) // cannot fail after Peek
	_, err = io.ReadFull(stream, next.data)
	return next, err
}
