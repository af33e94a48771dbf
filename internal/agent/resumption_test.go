package agent

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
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

// clonedEpochUploader is a cluster in which a memory clone has stored the first epoch from its fifth segment on.
type clonedEpochUploader struct {
	continuedEpochUploader
	isDown atomic.Bool
}

func (u *clonedEpochUploader) Upload(_ context.Context, _ api.Epoch, segments [][]byte, _ api.AgentReport) ([]api.Outcome, error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	outcomes := make([]api.Outcome, len(segments))
	if u.isDown.Load() {
		return outcomes, errUnreachable
	}
	for index, encoded := range segments {
		header, _ := segment.ParseHeader(encoded)
		if outcomes[index] = api.Conflict; header.Sequence < 4 || api.AreForks(header.Epoch, u.headers[0].Epoch) {
			u.headers, outcomes[index] = append(u.headers, header), api.Stored
		}
	}
	return outcomes, nil
}

func TestDisplacedAgentDeliversEverySegmentUnderAFork(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		uploader := &clonedEpochUploader{}
		f.replacement = uploader
		requireNoError(t, f.runAgent(func() {
			for _, isDown := range []bool{false, true, true, true, true, false, false} {
				uploader.isDown.Store(isDown)
				time.Sleep(time.Second)
			}
		}))
		var ranges []timeline.Range
		for _, header := range uploader.headers {
			ranges = append(ranges, header.Range)
		}
		if ranges = timeline.MergeRanges(ranges); len(ranges) != 1 || api.MeasureRange(ranges[0]) < 7*time.Second {
			t.Errorf("the cluster has the ranges %v, expected one of 7 s or more", ranges)
		}
	})
}
