package api

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
)

// recordingConnection keeps each write.
type recordingConnection struct {
	net.Conn
	writes [][]byte
}

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.writes = append(c.writes, slices.Clone(data))
	return len(data), nil
}

// recordWriter splits each write, as TLS does.
type recordWriter struct{ io.ReadWriteCloser }

func (w recordWriter) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, 16<<10) {
		if _, err := w.ReadWriteCloser.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestRecordsOfOneWriteShareSystemCalls(t *testing.T) {
	data := make([]byte, maxCoalescedSize+40_000)
	for index := range data {
		data[index] = byte(index / 251)
	}
	recorded := &recordingConnection{}
	transport := &coalescingConnection{Conn: recorded}
	_, err := coalescedStream{recordWriter{transport}, transport}.Write(data)
	testutil.NoError(t, err)
	if len(recorded.writes) != 2 || !bytes.Equal(slices.Concat(recorded.writes...), data) {
		t.Errorf("the data arrives altered, or in %d writes instead of 2", len(recorded.writes))
	}
}
