package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
)

// attemptCounter counts the calls of Upload.
type attemptCounter struct {
	Uploader
	callCount atomic.Int64
}

func (u *attemptCounter) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	u.callCount.Add(1)
	return u.Uploader.Upload(ctx, epoch, segments, report)
}

func TestAgentBacksOffDuringAnOutageAndResumesWithinASecond(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		counting := &attemptCounter{Uploader: f.uploader}
		f.replacement = counting
		f.uploader.isDown.Store(true)
		requireNoError(t, f.runAgent(func() {
			time.Sleep(30 * time.Second)
			if count := counting.callCount.Load(); count > 75 {
				t.Errorf("%d attempts in 30s, expected at most 75", count)
			}
			f.uploader.isDown.Store(false)
			time.Sleep(time.Second + time.Millisecond)
			f.uploader.mutex.Lock()
			defer f.uploader.mutex.Unlock()
			if len(f.uploader.segments) == 0 {
				t.Error("no segment is stored 1s after the outage")
			}
		}))
	})
}
