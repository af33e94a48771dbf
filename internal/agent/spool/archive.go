package spool

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"sync"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// Archive keeps the segments that the cluster rejects because it holds other packets of the host for their
// time. Each epoch gets a directory of rotated capture files. It is safe for concurrent use.
type Archive struct {
	Path string
	// SeparatesHosts gives each host a subdirectory of its epoch, for the agent of a mirror port.
	SeparatesHosts bool
	maxSize        int64

	mutex sync.Mutex
	size  int64
}

// OpenArchive returns the archive inside d, which may grow to maxSize bytes.
func (d *Directory) OpenArchive(maxSize int64) *Archive {
	a := &Archive{Path: filepath.Join(string(d.Directory), "rejected"), maxSize: maxSize}
	_ = filepath.Walk(a.Path, func(_ string, info fs.FileInfo, err error) error { // an absent directory is empty
		if err == nil {
			a.size += computeCharge(int(info.Size()))
		}
		return err
	})
	return a
}

// AddSegment durably writes the packets and the range of an encoded segment, unless it is uncovered.
func (a *Archive) AddSegment(encoded []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.size >= a.maxSize {
		return fmt.Errorf("%w: %s has reached its limit of %d bytes", ErrFull, a.Path, a.maxSize)
	}
	header, packets, err := segment.Decode(encoded)
	if err != nil || header.Uncovered {
		return err
	}
	content, err := encodeCaptureFile(header, packets)
	if err != nil {
		return err
	}
	path, name := filepath.Join(a.Path, fmt.Sprintf("%016x", header.Epoch)), fmt.Sprintf("%016x", header.Sequence)
	if a.SeparatesHosts { // the segments of one bundle share their sequence number
		path, name = filepath.Join(path, url.PathEscape(header.Host)), fmt.Sprintf("%016x", header.Range.Start)
	}
	directory, err := fileutil.CreateDirectory(path)
	if err != nil {
		return err
	}
	if err = fileutil.WriteFile(directory, name+".pcapng.zst", content); err == nil {
		a.size += computeCharge(len(content))
	}
	return err
}

func encodeCaptureFile(header segment.Header, packets []capture.Packet) ([]byte, error) {
	var content bytes.Buffer
	compressor, err := zstd.NewWriter(&content, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(128<<10))
	if err != nil {
		return nil, err
	}
	writer := capture.NewWriter(compressor)
	for _, frame := range packets {
		_ = writer.WritePacket(header.Host, frame, "") // Flush repeats the error
	}
	err = errors.Join(writer.WriteStatistics(header.Host, header.Range, header.DropCount), writer.Flush(), compressor.Close())
	return content.Bytes(), err
}
