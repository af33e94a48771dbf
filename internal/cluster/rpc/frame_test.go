package rpc

import (
	"bufio"
	"bytes"
	"context"
	"sync/atomic"
	"testing"
)

// FuzzServerConnection checks that no sequence of frames makes a server panic.
func FuzzServerConnection(f *testing.F) {
	var seed []byte
	for _, next := range []frame{{openFrame, 0, 1, []byte("echo\x00")}, {callFrame, 3, 1, []byte("data")},
		{kind: errorFrame + 1}, {closeFrame, 0, 1, nil}} {
		seed = appendFrame(seed, next)
	}
	f.Add(seed)
	services := map[string]Service{"echo": NewService(func(_ context.Context, request []byte) ([]byte, error) {
		return request, nil
	})}
	f.Fuzz(func(t *testing.T, data []byte) {
		connection := &serverConnection{
			services: services, writer: newFrameWriter(t.Context()), sessions: map[uint32]*serverSession{},
			callCounts: map[string]*atomic.Int32{},
		}
		var encoded []byte
		for reader := bufio.NewReader(bytes.NewReader(data)); ; {
			next, err := readFrame(reader, 1<<10)
			if err != nil || connection.handleFrame(t.Context(), next) != nil {
				return
			}
			encoded = appendFrame(encoded, next)
			if !bytes.HasPrefix(data, encoded) {
				t.Fatalf("frame %+v does not encode to its input", next)
			}
		}
	})
}
