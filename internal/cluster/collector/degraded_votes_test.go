package collector_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestSurvivorsRestartWithoutAPause(t *testing.T) {
	for name, removesCollector := range map[string]bool{"five voters": false, "three voters and a spare": true} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startCentres(t)
				time.Sleep(5 * time.Second)
				hold := f.addHold(0, 0, 8)
				f.Stop(0, 1)
				time.Sleep(10 * time.Second)
				if removesCollector {
					_, err := f.Client(2).Decommission(t.Context(), api.DecommissionRequest{Collector: f.Addresses[0], Force: true}, func(api.CollectorStatus) {})
					requireSuccess(t, err)
					time.Sleep(5 * time.Second)
				}
				for _, index := range slices.Repeat([]int{tiebreakerIndex, 2, 3}, 6) {
					f.Stop(index)
					f.Restart(index)
					f.WaitUntilReady()
					f.checkHolds(2, hold)
				}
			})
		})
	}
}

func TestDecommissionBesideADownCollectorOfItsCentreIsRefused(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 7, configureCentres(3, nil))
		f.Stop(1, 2)
		time.Sleep(10 * time.Second)
		_, err := f.Client(3).Decommission(t.Context(), api.DecommissionRequest{Collector: f.Addresses[0]}, func(api.CollectorStatus) {})
		if api.GetStatusCode(err) != http.StatusBadRequest {
			t.Errorf("the decommission has the error %v, expected the status 400", err)
		}
	})
}
