package collector_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestRepeatedReleaseWithoutHeadersKeepsALaterHold(t *testing.T) {
	f := startFixture(t, 2, collectortest.Options{})
	address := fmt.Sprintf("http://%s/api/v1/holds/%v", f.Addresses[0], f.addHold(0, 100, 101).ID)
	sendRelease := func() {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, address, nil)
		requireSuccess(t, err)
		response, err := http.DefaultClient.Do(request)
		requireSuccess(t, err)
		requireSuccess(t, response.Body.Close())
	}
	sendRelease()
	f.addHold(0, 100, 101)
	sendRelease() // a delayed copy
	holds, err := f.Client(0).ListHolds(t.Context())
	requireSuccess(t, err)
	testutil.ExpectFailure(t, "2.2", func(t testing.TB) {
		if len(holds) != 1 {
			t.Errorf("the holds are %v, expected the second one", holds)
		}
	})
}

func TestUnsavedBacklogIsNotFlushedAfterAllCollectorsCrash(t *testing.T) {
	f := startFixture(t, 2, collectortest.Options{})
	epoch := makeLiveEpoch(1, 0)
	_, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 100, 101), api.AgentReport{PendingSegments: 100, PendingStart: epoch.Start})
	requireSuccess(t, err)
	f.Stop(0, 1)
	for _, directory := range f.Directories { // as after a crash before the first save
		requireSuccess(t, os.RemoveAll(filepath.Join(directory, "agent-reports.json")))
	}
	f.Restart(0, 1)
	f.WaitUntilReady()
	window, err := f.Client(0).ReadWindow(t.Context(), "host", makeRange(0, 4))
	if err != nil || len(window.Missing) != 1 {
		t.Fatalf("missing %v and error %v", window.Missing, err)
	}
	testutil.ExpectFailure(t, "unsaved-backlog", func(t testing.TB) {
		if reason := window.Missing[0].Reason; reason != timeline.NotFlushed {
			t.Errorf("spooled time has the reason %q", reason)
		}
	})
}
