package collector_test

import (
	"os"
	"path/filepath"
	"testing"

	"kilntrace/internal/cluster/collector/collectortest"
)

func TestRequestIsAnsweredWhileOneDiskTakesItsRecord(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		for range 3 {
			f.Add()
		}
		f.WaitUntilReady()
		for _, directory := range f.Directories[:len(f.Directories)-1] {
			requireSuccess(t, os.RemoveAll(filepath.Join(directory, "audit")))
		}
		reader := f.connectClient(0, "reader")
		for range 20 {
			f.expectStatus(reader, dataPath, 0)
		}
	})
}
