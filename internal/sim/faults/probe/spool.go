package probe

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"kilntrace/internal/sim/faults/history"
)

// spoolLengthSize is the size of the length that precedes each segment in a spool file.
const spoolLengthSize = 4

// DestroySpool deletes the spool of an agent that has exited.
func (a *Agent) DestroySpool() error {
	ids, err := a.recordSpool()
	a.host.config.Recorder.Record(history.History{Discarded: ids})
	return errors.Join(err, os.RemoveAll(a.spoolDirectory))
}

// recordSpool records the whole segments in the spool. It does not use the agent's own recovery, which
// is under test.
func (a *Agent) recordSpool() (ids []history.SegmentID, err error) {
	paths, err := filepath.Glob(filepath.Join(a.spoolDirectory, "*.spool"))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for len(data) > spoolLengthSize {
			end := min(len(data), spoolLengthSize+int(binary.LittleEndian.Uint32(data)))
			if id, err := a.host.recordSegment(data[spoolLengthSize:end]); err == nil { // else a torn write
				ids = append(ids, id)
			}
			data = data[end:]
		}
	}
	return ids, err
}
