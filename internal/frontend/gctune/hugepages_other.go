//go:build !linux

package gctune

func adviseHugePages(int64) {}
