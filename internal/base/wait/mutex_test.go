package wait

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestWriterWaitsForEarlierReadersAndPrecedesLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex RWMutex
		start := time.Now()
		for range 2 {
			mutex.RLock()
			time.AfterFunc(time.Second, mutex.RUnlock)
		}
		go func() {
			mutex.Lock()
			time.AfterFunc(time.Second, mutex.Unlock)
		}()
		synctest.Wait()
		if mutex.RLock(); time.Since(start) != 2*time.Second {
			t.Errorf("the later reader has waited for %v, expected 2s", time.Since(start))
		}
	})
}
