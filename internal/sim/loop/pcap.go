package loop

import (
	"bufio"
	"errors"
	"os"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
)

const snapshotLength = 65535

// WritePcap writes the frames from the reader's position until end to a capture file at path.
func (r *Reader) WritePcap(path string, end time.Time) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(file, readBufferSize)
	return errors.Join(r.writeFrames(pcapgo.NewWriterNanos(buffer), end.UnixNano()), buffer.Flush(), file.Close())
}

func (r *Reader) writeFrames(writer *pcapgo.Writer, end int64) error {
	if err := writer.WriteFileHeader(snapshotLength, layers.LinkTypeEthernet); err != nil {
		return err
	}
	var buffer []byte
	for {
		frame, rawTime, err := r.AppendFrame(buffer[:0], end)
		if len(frame) == 0 {
			return err
		}
		buffer = frame
		info := gopacket.CaptureInfo{Timestamp: time.Unix(0, rawTime), CaptureLength: len(frame), Length: len(frame)}
		if err := writer.WritePacket(info, frame); err != nil {
			return err
		}
	}
}
