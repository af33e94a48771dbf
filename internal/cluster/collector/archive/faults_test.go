package archive_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

var scheduleCount = flag.Uint64("schedule-count", 4, "number of seeds of each generated test")

const (
	firstSeed = 70000
	// scheduleRetention is the retention of the archive. Only the first period expires during a schedule.
	scheduleRetention = 50 * time.Second
	scheduleTileCount = 300
	// firstPeriodEnd is the first tile of the second period.
	firstPeriodEnd = 8
)

// makeBucketFaults returns faults that affect a random share of the requests. Each object that a write damages is read back.
func makeBucketFaults(random *rand.Rand) bucketFaults {
	random = rand.New(rand.NewPCG(random.Uint64(), 0))
	share, names := []float64{0, 0.1, 0.3, 1}[random.IntN(4)], slices.Sorted(maps.Keys(damages))
	if random.IntN(2) == 0 {
		return bucketFaults{checkRequest: func(bool) error { return map[bool]error{true: errOutage}[random.Float64() < share] }}
	}
	return bucketFaults{alterData: func(data []byte, isWrite bool) []byte {
		if random.Float64() >= share {
			return data
		} else if isWrite {
			return damages[names[random.IntN(len(names))]](data)
		}
		data[random.IntN(len(data))]++
		return data
	}}
}

// checkRead checks that a collector reads exactly the packets outside the missing ranges, and that only time which may has expired.
func (f *fixture) checkRead(index int, epoch api.Epoch, endTile int, expirable []timeline.Range) {
	window, err := f.Client(index).ReadWindow(f.t.Context(), epoch.Host, makeRange(0, endTile))
	if err != nil {
		return // a collector without a current catalog refuses
	}
	expected := makePackets(epoch, 0, endTile)
	for _, missing := range window.Missing {
		mayExpire := len(timeline.SubtractRanges([]timeline.Range{missing.Range}, expirable)) == 0
		if !missing.IsTransient() && (missing.Reason != timeline.Expired || !mayExpire) {
			f.t.Fatalf("collector %d lacks %v", index, missing)
		}
		expected = slices.DeleteFunc(expected, func(packet capture.Packet) bool { return missing.Contains(packet.Time) })
	}
	if frames := capturetest.ReadFrames(f.t, window.Frames); len(frames)+len(expected) > 0 && !reflect.DeepEqual(frames, expected) {
		f.t.Fatalf("collector %d: %d packets of %s differ from the %d expected", index, len(frames), epoch.Host, len(expected))
	}
}

func runSchedule(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	f := startFixture(t, newMemoryBucket(), func(config *collector.Config) { config.ArchiveRetention = scheduleRetention })
	epochs := []api.Epoch{makeLiveEpoch("a", 1), makeLiveEpoch("b", 2), makeLiveEpoch("c", 3)}
	held, start, stoppedIndex := makeRange(2, 4), time.Now(), -1
	for tile := range scheduleTileCount {
		for _, epoch := range epochs {
			f.uploadTiles(epoch, tile, tile+1)
		}
		time.Sleep(time.Duration(random.Int64N(2 * timeline.TileLength)))
		switch choice := random.IntN(24); {
		case tile == 60:
			f.WaitUntilReady()
			f.addHold("a", held)
		case choice == 0:
			f.bucket.setFaults(makeBucketFaults(random))
		case choice == 1 && stoppedIndex < 0 && tile > 10:
			stoppedIndex = random.IntN(3)
			f.Stop(stoppedIndex)
		case choice < 6 && stoppedIndex >= 0:
			f.Restart(stoppedIndex)
			f.WaitUntilReady()
			stoppedIndex = -1
		}
		if index, epoch := random.IntN(3), epochs[random.IntN(3)]; index != stoppedIndex {
			var expirable []timeline.Range
			if time.Since(start) > scheduleRetention {
				expirable = []timeline.Range{makeRange(0, firstPeriodEnd)}
			}
			if epoch.Host == "a" {
				expirable = timeline.SubtractRanges(expirable, []timeline.Range{held})
			}
			f.checkRead(index, epoch, tile+1, expirable)
		}
	}
	f.bucket.setFaults(bucketFaults{})
	// The checks below take longer than scheduleRetention, so they need one under which nothing more may expire.
	f.configure = func(config *collector.Config) { config.ArchiveRetention = collector.DefaultArchiveRetention }
	f.restartAll()
	f.waitForEviction("b")
	f.waitForEviction("c")
	time.Sleep(time.Second)
	successor := startFixture(t, f.bucket, f.configure)
	for _, cluster := range []*fixture{f, successor} {
		cluster.checkComplete(epochs[0], 2, 4)
		for _, epoch := range epochs {
			cluster.checkComplete(epoch, firstPeriodEnd, scheduleTileCount)
		}
	}
	// Under scheduleRetention the successor deletes the rest, but not the time of the hold that it has restored.
	f.Stop(0, 1, 2)
	successor.configure = func(config *collector.Config) { config.ArchiveRetention = scheduleRetention }
	successor.restartAll()
	time.Sleep(2 * scheduleRetention)
	successor.restartAll() // empties the caches
	successor.checkComplete(epochs[0], 2, 4)
	successor.checkAbsent("b", makeRange(0, scheduleTileCount), timeline.Expired)
}

func TestFaultSchedulesLoseNothing(t *testing.T) {
	for seed := uint64(firstSeed); seed < firstSeed+*scheduleCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) { runSchedule(t, seed) })
		})
	}
}
