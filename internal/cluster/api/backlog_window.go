package api

import (
	"context"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
)

// MaxBacklogDelay is the limit of UploadResult.BacklogDelay.
const MaxBacklogDelay = 5 * time.Second

// backlogWindow is the flow control of an Uploader's backlog. After an outage all agents have one, and together they can
// send far more than a cluster can take. The window starts at one batch, and grows while no collector asks for a delay.
// Its zero value is ready for concurrent use.
type backlogWindow struct {
	mutex        sync.Mutex
	successCount int // of the batches since the latest failure or delay
	opensAt      time.Time
}

// getSize returns the number of batches that may be in flight.
func (w *backlogWindow) getSize() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return min(max(w.successCount, 1), maxParallelBatches)
}

// waitUntilOpen returns once the latest delay has passed, or ctx has ended.
func (w *backlogWindow) waitUntilOpen(ctx context.Context) {
	w.mutex.Lock()
	delay := time.Until(w.opensAt)
	w.mutex.Unlock()
	if delay > 0 {
		wait.Sleep(ctx, delay)
	}
}

// recordSuccess takes the UploadResult.BacklogDelay of an acknowledged batch.
func (w *backlogWindow) recordSuccess(delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.successCount++
	if delay > 0 {
		w.successCount = 0
		w.opensAt = time.Now().Add(min(delay, MaxBacklogDelay))
	}
}

func (w *backlogWindow) reset() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.successCount = 0
}
