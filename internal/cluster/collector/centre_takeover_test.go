package collector_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestNewSpoolTakesOverAHostAfterTheLossOfACentre(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, configureCentres(2, nil))
		first, second := makeLiveEpoch(1, 0), makeLiveEpoch(2, 8)
		f.uploadTiles(first, 0, 4)
		time.Sleep(5 * time.Second)
		f.Stop(2, 3)
		time.Sleep(time.Minute)
		f.uploadTiles(first, 4, 8)
		time.Sleep(time.Minute)
		standby := makeLiveEpoch(3, 2)
		if _, err := f.tryUpload(standby, makeSegments(t, standby, 8, 12)); err == nil {
			t.Fatal("an agent that has run beside the first has taken over, although that may upload to the other centre")
		}
		_, err := f.tryUpload(second, makeSegments(t, second, 8, 12))
		requireSuccess(t, err)
		f.Restart(2, 3)
		f.WaitUntilReady()
		time.Sleep(5 * time.Second)
		f.Stop(tiebreakerIndex) // which serves no window
		f.checkWindow(makeRange(0, 12), slices.Concat(makePackets(first, 0, 8), makePackets(second, 8, 12)))
	})
}

func TestTakeoverDuringACutDisputesWhatTheOtherCentreHasAcknowledged(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, configureCentres(2, nil))
		first, second := makeLiveEpoch(1, 0), makeLiveEpoch(2, 8)
		f.uploadTiles(first, 0, 4)
		time.Sleep(5 * time.Second)
		f.Partition(f.Machines[2:4], slices.Concat(f.Machines[:2], f.Machines[4:5]))
		time.Sleep(20 * time.Second)
		for centre, epoch := range []api.Epoch{second, first} {
			index, segments := 2*centre, makeSegments(t, epoch, 8-4*centre, 12)
			collectortest.WaitUntil(t, "each centre has acknowledged its agent", func() bool {
				result, err := f.Client(index).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: epoch}, api.EncodeFrames(segments))
				return err == nil && result.Outcomes[0] == api.Stored
			})
		}
		f.Heal()
		collectortest.WaitUntil(t, "the time that both agents have delivered is disputed", func() bool {
			window, err := f.Client(0).ReadWindow(t.Context(), "host", makeRange(0, 12))
			return err == nil && len(window.Missing) == 1 && window.Missing[0].Range == makeRange(8, 12) && window.Missing[0].Reason == timeline.NotUnderstood
		})
		_, err := f.Client(0).PreferEpoch(t.Context(), api.PreferenceRequest{Host: "host", Epoch: api.FormatEpoch(first.ID), Force: true})
		requireSuccess(t, err)
		f.WaitUntilReady()
		f.Stop(tiebreakerIndex) // which serves no window
		f.checkWindow(makeRange(0, 12), makePackets(first, 0, 12))
	})
}
