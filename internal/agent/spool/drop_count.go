package spool

import (
	"strconv"

	"kilntrace/internal/base/fileutil"
)

// dropCountName is the file with the decimal number of dropped packets that no collector has been told of.
const dropCountName = "unreported-drops"

// ReadDropCount returns the last count of WriteDropCount, or 0 if its file is absent or invalid.
func (s *Spool) ReadDropCount() uint64 {
	data, _ := fileutil.ReadFile(s.files, dropCountName)
	count, err := strconv.ParseUint(string(data), 10, 64)
	if err != nil {
		return 0
	}
	return count
}

// WriteDropCount keeps count for the next process.
func (s *Spool) WriteDropCount(count uint64) error {
	return fileutil.WriteFile(s.files, dropCountName, strconv.AppendUint(nil, count, 10))
}
