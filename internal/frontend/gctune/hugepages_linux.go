package gctune

import (
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages in the next size bytes of the heap, which the runtime
// does not. It advises an untouched allocation and frees it; the advice stays with the address range.
func adviseHugePages(size int64) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	size = min(size, int64(system.Totalram)*int64(system.Unit)/4) // the kernel may refuse a larger mapping
	defer debug.SetGCPercent(debug.SetGCPercent(-1))              // a cycle would use and free pages after spacer
	// The runtime clears, and so touches, a whole allocation that starts in used pages. spacer takes those.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	spacer := make([]byte, statistics.HeapSys)
	region := make([]byte, size-size%int64(os.Getpagesize()))
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // a kernel without huge pages refuses, which costs only time
	runtime.KeepAlive(spacer)
	debug.FreeOSMemory()
}
