package panics

import (
	"errors"
	"testing"
)

func TestWaitGroupMovesAPanicToTheWaiter(t *testing.T) {
	release, hasFinished := make(chan struct{}), false
	err := Guard(func() error {
		var group WaitGroup
		group.Go(func() { <-release; hasFinished = true })
		group.Go(func() { defer close(release); panic("index out of range") })
		group.Wait()
		return nil
	})()
	if recovered, found := errors.AsType[*Error](err); !found || recovered.Value != "index out of range" || !hasFinished {
		t.Errorf("error %v and finished %t, expected the worker's panic after the other worker's end", err, hasFinished)
	}
}
