package main

import (
	"testing"

	"kilntrace/internal/base/input"
)

func FuzzParseSize(f *testing.F) {
	for _, seed := range []string{"16MiB", "500 GB", "1.5k", "8EiB", "1,000", "-1", ""} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if size, err := parseSize("--size", text); size < 0 || err != nil && !input.IsError(err) {
			t.Errorf("%q gives the size %d and the error %v", text, size, err)
		}
	})
}
