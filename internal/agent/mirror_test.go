package agent

import (
	"context"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// mirrorFixture has a liveFixture for each epoch of each host. The host "idle" has no packets, and any other has all.
type mirrorFixture struct {
	*liveFixture
	mutex         sync.Mutex
	epochs        map[string][]*liveFixture
	failingHost   string
	rejectingHost string
}

func (f *mirrorFixture) GetClusterTime() timeline.Range { return timeline.Range{} }

func (f *mirrorFixture) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch epoch.Host {
	case f.failingHost:
		return make([]api.Outcome, len(segments)), errUnreachable
	case f.rejectingHost:
		return slices.Repeat([]api.Outcome{api.NotOwned}, len(segments)), nil
	}
	epochs := f.epochs[epoch.Host]
	index := slices.IndexFunc(epochs, func(other *liveFixture) bool { return other.uploader.epoch == epoch })
	if index < 0 {
		added := &liveFixture{t: f.t, uploader: &fakeUploader{}}
		if epoch.Host != "idle" {
			added.traffic = f.traffic
		}
		index, f.epochs[epoch.Host] = len(epochs), append(epochs, added)
	}
	return f.epochs[epoch.Host][index].uploader.Upload(ctx, epoch, segments, report)
}

// runMirror runs the agent of a tap with hosts for duration.
func (f *mirrorFixture) runMirror(duration time.Duration, hosts ...string) {
	mirror := &capture.Mirror{Name: "switch"}
	for _, name := range hosts {
		host := capture.MirrorHost{Name: name, Addresses: []netip.Addr{netip.MustParseAddr("203.0.113.250")}}
		var parser packet.Parser
		var parsed packet.Packet
		for index := 0; name != "idle" && index < len(f.traffic); index++ {
			if parser.Parse(&f.traffic[index], &parsed) && !slices.Contains(host.Addresses, parsed.Source.Addr()) {
				host.Addresses = append(host.Addresses, parsed.Source.Addr())
			}
		}
		mirror.Hosts = append(mirror.Hosts, host)
	}
	directory, err := spool.LockDirectory(f.directory)
	requireNoError(f.t, err)
	defer directory.Close()
	segments, err := spool.Open(directory, spool.Options{Host: mirror.Name, MaxSize: 64 << 20})
	requireNoError(f.t, err)
	defer segments.Close()
	archive := directory.OpenArchive(64 << 20)
	archive.SeparatesHosts = true
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	requireNoError(f.t, Capture(ctx, CaptureConfig{
		Config: Config{Host: mirror.Name, Mirror: mirror, Uploader: f}, Tap: &fakeTap{packets: f.traffic}, Spool: segments, Archive: archive,
		FlushTimeout: time.Second,
	}))
}

func runMirrorTest(t *testing.T, body func(*testing.T, *mirrorFixture)) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		body(t, &mirrorFixture{liveFixture: f, epochs: map[string][]*liveFixture{}})
	})
}

func TestMirrorResendsWhatOneHostLacksAfterATornWrite(t *testing.T) {
	runMirrorTest(t, func(t *testing.T, f *mirrorFixture) {
		f.failingHost = "busy"
		f.runMirror(3*time.Second, "busy", "idle")
		paths, _ := filepath.Glob(filepath.Join(f.directory, "*.spool"))
		content, err := os.ReadFile(paths[len(paths)-1])
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(paths[len(paths)-1], append(content, content[:400]...), 0o600)) // it holds whole segments of a bundle
		f.failingHost = ""
		restart := time.Now()
		f.runMirror(3*time.Second, "busy", "idle")
		for _, host := range []string{"busy", "idle"} {
			if len(f.epochs[host]) != 1 {
				t.Fatalf("host %s has %d epochs, expected 1", host, len(f.epochs[host]))
			}
			if uncovered := f.epochs[host][0].verifyUploads(restart.Add(3 * time.Second)); len(uncovered) != 1 {
				t.Errorf("host %s has the uncovered segments %+v, expected only the downtime", host, uncovered)
			}
		}
	})
}

func TestMirrorWithOtherHostsStartsANewEpoch(t *testing.T) {
	runMirrorTest(t, func(t *testing.T, f *mirrorFixture) {
		f.runMirror(time.Second, "removed", "idle")
		time.Sleep(time.Second)
		restart := time.Now()
		f.runMirror(3*time.Second, "added", "idle")
		if counts := []int{len(f.epochs["removed"]), len(f.epochs["idle"]), len(f.epochs["added"])}; !slices.Equal(counts, []int{1, 2, 1}) {
			t.Fatalf("the removed, the idle and the added host have %v epochs, expected 1, 2 and 1", counts)
		}
		if uncovered := f.epochs["removed"][0].verifyUploads(restart.Add(-time.Second)); len(uncovered) != 1 || !uncovered[0].Final {
			t.Errorf("the removed host has the uncovered segments %+v, expected only a final one", uncovered)
		}
		if start := f.epochs["added"][0].uploader.epoch.Start; start != timeline.TileAt(restart.UnixNano()).Range().Start {
			t.Errorf("the epoch of the added host starts at %s, expected the tile of %s", formatTime(start), restart)
		}
	})
}

func TestMirrorArchivesOnlyTheRejectedHost(t *testing.T) {
	runMirrorTest(t, func(t *testing.T, f *mirrorFixture) {
		start := time.Now()
		f.rejectingHost = "busy"
		f.runMirror(2*time.Second, "busy", "idle")
		f.epochs["idle"][0].verifyUploads(start.Add(2 * time.Second))
		if paths, _ := filepath.Glob(filepath.Join(f.directory, "rejected", "*", "*")); len(paths) != 1 || filepath.Base(paths[0]) != "busy" {
			t.Errorf("the archive holds %v, expected only the host busy", paths)
		}
	})
}
