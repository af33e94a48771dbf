package fileutil

import (
	"os"

	"golang.org/x/sys/unix"
)

// EvictFromCache asks the kernel to drop the first size bytes of file from the page cache.
func EvictFromCache(file File, size int64) {
	if opened, isOperatingSystemFile := file.(*os.File); isOperatingSystemFile {
		_ = unix.Fadvise(int(opened.Fd()), 0, size, unix.FADV_DONTNEED) // only advice
	}
}
