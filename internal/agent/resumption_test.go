package agent

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/segment"
)

// continuedEpochUploader is a cluster in which another process has continued the first epoch beyond every spool.
type continuedEpochUploader struct {
	mutex   sync.Mutex
	headers []segment.Header
}

func (u *continuedEpochUploader) Upload(_ context.Context, _ api.Epoch, segments [][]byte, _ api.AgentReport) ([]api.Outcome, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(segments) == 0 {
		return nil, api.Errorf(http.StatusGone, "continued")
	}
	var outcomes []api.Outcome
	for _, encoded := range segments {
		header, _ := segment.ParseHeader(encoded)
		u.headers, outcomes = append(u.headers, header), append(outcomes, api.Stored)
	}
	return outcomes, nil
}

func (u *continuedEpochUploader) GetClusterTime() timeline.Range { return timeline.Range{} }

func TestAgentOnACopiedSpoolStartsANewEpoch(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		requireNoError(t, f.runAgent(func() { time.Sleep(2 * time.Second) }))
		time.Sleep(5 * time.Second)
		restartTime, uploader := time.Now().UnixNano(), &continuedEpochUploader{}
		f.replacement = uploader
		requireNoError(t, f.runAgent(func() { time.Sleep(3 * time.Second) }))
		var newCount int
		for _, header := range uploader.headers {
			if header.Epoch != f.uploader.epoch.ID {
				newCount++
			} else if header.Range.End > restartTime {
				t.Errorf("the second process has sent %+v under the first epoch", header)
			}
		}
		if newCount == 0 {
			t.Error("the second process has sent no segment of a new epoch")
		}
	})
}

// clonedEpochUploader is a cluster that answers each segment of the first epoch with outcome.
type clonedEpochUploader struct {
	continuedEpochUploader
	outcome                     api.Outcome
	firstEpochID                uint64
	rejectionTime, takeoverTime time.Time
}

func (u *clonedEpochUploader) Upload(_ context.Context, epoch api.Epoch, segments [][]byte, _ api.AgentReport) ([]api.Outcome, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.rejectionTime.IsZero() {
		u.firstEpochID, u.rejectionTime = epoch.ID, time.Now()
	}
	if epoch.ID == u.firstEpochID {
		return slices.Repeat([]api.Outcome{u.outcome}, len(segments)), nil
	}
	if u.takeoverTime.IsZero() {
		u.takeoverTime = time.Now()
	}
	return slices.Repeat([]api.Outcome{api.Stored}, len(segments)), nil
}

func TestSupersededAgentYieldsToTheOneWithAConflict(t *testing.T) {
	for _, outcome := range []api.Outcome{api.Conflict, api.Superseded} {
		runLiveTest(t, func(t *testing.T, f *liveFixture) {
			uploader := &clonedEpochUploader{outcome: outcome}
			f.replacement = uploader
			requireNoError(t, f.runAgent(func() { time.Sleep(10 * time.Second) }))
			delay := uploader.takeoverTime.Sub(uploader.rejectionTime)
			if delay < 0 || (delay > 3*time.Second) != (outcome == api.Superseded) {
				t.Errorf("the next epoch was first uploaded %s after the outcome %q", delay, outcome)
			}
		})
	}
}
