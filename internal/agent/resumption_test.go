package agent

import (
	"context"
	"net/http"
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
