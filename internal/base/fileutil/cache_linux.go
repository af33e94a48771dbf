package fileutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// EvictFromCache asks the kernel to drop the bytes of file in [start, end) from the page cache.
func EvictFromCache(file File, start, end int64) {
	if opened, isOperatingSystemFile := file.(*os.File); isOperatingSystemFile {
		_ = unix.Fadvise(int(opened.Fd()), start, end-start, unix.FADV_DONTNEED) // only advice
	}
}
