package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/wait"
)

func TestBacklogsOfAllAgentsShareAMultipleOfTheLiveRate(t *testing.T) {
	const (
		agentCount = 100
		batchSize  = 100 << 10
		uploadTime = 10 * time.Millisecond
		duration   = time.Minute
	)
	const unpacedRate = agentCount * batchSize * int(time.Second/uploadTime)
	for liveRate, expectedRate := range map[int]int{0: unpacedRate, 2 << 20: minBacklogRate, 10 << 20: backlogFactor * (10 << 20)} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			var pacer backlogPacer
			var backlogSize atomic.Int64
			var agents sync.WaitGroup
			agents.Go(func() {
				for frames := [][]byte{make([]byte, liveRate/100)}; wait.Sleep(ctx, time.Second/100); {
					pacer.chargeUpload(frames, false)
				}
			})
			time.Sleep(duration / 6)
			for range agentCount {
				agents.Go(func() {
					frames := [][]byte{make([]byte, batchSize)}
					for wait.Sleep(ctx, uploadTime+pacer.chargeUpload(frames, true)) {
						backlogSize.Add(batchSize)
					}
				})
			}
			agents.Wait()
			rate := int(float64(backlogSize.Load()) / (duration * 5 / 6).Seconds())
			if rate < expectedRate*9/10 || rate > expectedRate*11/10 {
				t.Errorf("live rate %d: backlog rate %d, expected about %d", liveRate, rate, expectedRate)
			}
		})
	}
}
