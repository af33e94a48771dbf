package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// readClock returns the CPU time of unix.CLOCK_PROCESS_CPUTIME_ID or unix.CLOCK_THREAD_CPUTIME_ID.
func readClock(clockID int32) time.Duration {
	var now unix.Timespec
	requireSuccess(unix.ClockGettime(clockID, &now))
	return time.Duration(now.Nano())
}

func measureProcessTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }
func measureThreadTime() time.Duration  { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

// measureAllocatedSize returns the bytes that the process has allocated since its start.
func measureAllocatedSize() int64 {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.TotalAlloc)
}

func createFile(path string) *os.File {
	file, err := os.Create(path)
	requireSuccess(err)
	return file
}

func startProfile() {
	if *profilePath != "" {
		requireSuccess(pprof.StartCPUProfile(createFile(*profilePath)))
	}
}

func stopProfile() {
	pprof.StopCPUProfile()
	if *heapProfilePath != "" {
		runtime.GC()
		file := createFile(*heapProfilePath)
		requireSuccess(pprof.WriteHeapProfile(file))
		requireSuccess(file.Close())
	}
}

func formatQuantiles(durations []time.Duration) string {
	slices.Sort(durations)
	var total time.Duration
	for _, duration := range durations {
		total += duration
	}
	getQuantile := func(percent int) float64 { return durations[(len(durations)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("mean %.1f p50 %.1f p95 %.0f p99 %.0f max %.0f ms", total.Seconds()*1000/float64(len(durations)),
		getQuantile(50), getQuantile(95), getQuantile(99), getQuantile(100))
}
