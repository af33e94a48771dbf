//go:build !linux

package fileutil

// EvictFromCache does nothing, since posix_fadvise is not portable.
func EvictFromCache(File, int64, int64) {}
