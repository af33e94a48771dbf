package collector_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/journeytest"
)

// An input of the hold returns under the same epoch, after an expiry or as the hole of an interrupted import.
func TestHoldIsRecordedAgainWhenAnInputMayHaveReturned(t *testing.T) {
	for name, isExpired := range map[string]bool{"expired": true, "undelivered": false} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				const retention = 20 * time.Second
				f := startFixture(t, 2, collectortest.Options{Configure: func(_ int, config *collector.Config) { config.Retention = retention }})
				site := journeytest.NewSite(t, journeytest.BinaryTCP, time.Millisecond, 4*time.Minute)
				data, err := site.Model.Marshal()
				requireSuccess(t, err)
				_, err = f.Client(0).PublishModel(t.Context(), data, time.Time{})
				requireSuccess(t, err)
				start := time.Now().Add(-time.Hour).Truncate(time.Minute).UnixNano()
				earlier, later := timeline.Range{Start: start - int64(time.Minute), End: start}, timeline.Range{Start: start, End: start + int64(time.Minute)}
				importRange := func(id uint64, claimed, delivered timeline.Range) {
					for _, host := range site.Model.Deployment.Hosts {
						f.uploadSegments(api.Epoch{Host: host.Name, ID: id, Start: claimed.Start, End: claimed.End},
							encodeSegment(t, segment.Header{Host: host.Name, Epoch: id, Range: delivered}, nil))
					}
				}
				window := timeline.Range{Start: start, End: start + int64(time.Second)}
				if isExpired {
					importRange(1, earlier, earlier)
					time.Sleep(2 * retention)
				} else {
					importRange(1, earlier, timeline.Range{Start: earlier.Start, End: earlier.Start + int64(time.Second)})
					window.Start -= int64(time.Second)
				}
				importRange(2, later, later)
				_, err = f.Client(0).AddHold(t.Context(), api.Hold{Start: time.Unix(0, window.Start), End: time.Unix(0, window.End), Inputs: &api.HoldInputs{}})
				requireSuccess(t, err)
				versions := []string{""}
				waitForRecording := func() {
					collectortest.WaitUntil(t, "the hold has new inputs", func() bool {
						version := f.Nodes[0].GetCluster().GetState().Holds[0].Inputs.Version
						defer func() { versions = append(versions, version) }()
						return !slices.Contains(versions, version)
					})
				}
				waitForRecording()
				if isExpired {
					importRange(1, earlier, earlier)
				}
				waitForRecording()
			})
		})
	}
}
