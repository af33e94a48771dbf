package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/sim/journeytest"
)

func TestDefaultHoldIncludesTheAcquisitionOfAnyLock(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	encodedModel, err := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, time.Minute).Model.Marshal()
	testutil.NoError(t, err)
	_, err = cluster.Client(0).PublishModel(t.Context(), encodedModel, time.Time{})
	testutil.NoError(t, err)
	checkHeldTime := func(flags, expected string) (id string) {
		output := runCommand(t, "hold --start 2027-01-08T03:00:00Z --end 2027-01-08T03:01:00Z --server "+cluster.Addresses[0]+flags, 3, "not_captured")
		holds, err := cluster.Client(0).ListHolds(t.Context())
		if err != nil || len(holds) != 1 || !strings.HasPrefix(output, holds[0].ID) {
			t.Fatalf("holds %v and error %v, expected only that of the output %q", holds, err, output)
		}
		held := timeline.MergeRanges(holds[0].ListHeld("any"))[0]
		if actual := time.Unix(0, held.Start).UTC().Format("15:04-") + time.Unix(0, held.End).UTC().Format("15:04"); actual != expected {
			t.Errorf("with the flags %q the hold keeps %s, expected %s", flags, actual, expected)
		}
		return holds[0].ID
	}
	checkHeldTime(" --margin 3m", "02:57-03:04")
	checkHeldTime("", "00:27-05:34")
	id := checkHeldTime(" --margin 3m", "00:27-05:34") // a repetition keeps the id, and never holds less
	runCommand(t, "hold release "+id+" --server "+cluster.Addresses[0], 0, "")
	checkHeldTime(" --margin 1m", "02:59-03:02")
}

func TestDefaultHoldOfAnEarlierReleaseHasTheWholeReach(t *testing.T) {
	held := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var hold struct{ Start, End time.Time }
		if r.URL.Path == api.HoldsPath {
			if err := api.ReadJSON(w, r, 1<<10, &hold); err != nil {
				api.WriteError(w, err)
				return
			}
			held <- hold.Start.UTC().Format("15:04-") + hold.End.UTC().Format("15:04")
		}
		api.WriteJSON(w, struct{}{})
	}))
	defer server.Close()
	runCommand(t, "hold --start 2027-01-08T03:00:00Z --end 2027-01-08T03:01:00Z --server "+server.Listener.Addr().String(), 0, "")
	if actual := <-held; actual != "00:27-05:34" {
		t.Errorf("the hold keeps %s, expected 00:27-05:34", actual)
	}
}
