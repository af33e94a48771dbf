package collector_test

import (
	"archive/zip"
	"io/fs"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/packets/capture"
)

// stopWithEarlierDirectories stops three collectors, and gives them the data directories of a cluster of release 170a731.
// Those had the addresses 127.0.0.1:7400 to 7402, and hold an import of 8 packets of "host" within the returned range.
func stopWithEarlierDirectories(t *testing.T) (*fixture, timeline.Range) {
	f := startFixture(t, 3, collectortest.Options{})
	f.Stop(0, 1, 2)
	archive, err := zip.OpenReader("testdata/third-release.zip")
	requireSuccess(t, err)
	defer archive.Close()
	for index, directory := range f.Directories {
		files, err := fs.Sub(archive, strconv.Itoa(index))
		requireSuccess(t, err)
		requireSuccess(t, os.RemoveAll(directory))
		requireSuccess(t, os.CopyFS(directory, files))
	}
	start := time.Date(2027, time.January, 7, 0, 0, 0, 0, time.UTC)
	return f, timeline.Range{Start: start.UnixNano(), End: start.Add(1750*time.Millisecond).UnixNano() + 1}
}

func TestEarlierClusterServesNothingUntilEveryCollectorIsUpgraded(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, span := stopWithEarlierDirectories(t)
		f.Restart(0, 1)
		time.Sleep(time.Minute)
		epoch := makeLiveEpoch(1, 0)
		_, uploadErr := f.tryUpload(epoch, makeSegments(t, epoch, 0, 1))
		_, readErr := f.Client(0).ReadWindow(t.Context(), "host", span)
		_, changeErr := f.Client(1).AddHold(t.Context(), api.Hold{Start: time.Unix(0, span.Start), End: time.Unix(0, span.End)})
		namesThirdCollector := regexp.MustCompile(`start this release on .*127\.0\.0\.1:7402`)
		for name, err := range map[string]error{"upload": uploadErr, "read": readErr, "change": changeErr, "readiness": f.Client(0).CheckReady(t.Context())} {
			if err == nil || api.IsPermanent(err) || !namesThirdCollector.MatchString(err.Error()) {
				t.Errorf("the %s has the error %v, expected a transient one that names the third collector", name, err)
			}
		}
		request, err := f.Client(0).NewRequest(t.Context(), http.MethodGet, membership.HeartbeatPath, nil)
		requireSuccess(t, err)
		request.Header.Set(api.ProtocolHeader, "2")
		if _, err := f.Client(0).Do(request); !api.IsPermanent(err) || !strings.Contains(err.Error(), "peer protocol 2") {
			t.Errorf("a peer of protocol 2 gets the error %v, expected a refusal that names the protocol", err)
		}

		f.Restart(2)
		f.WaitUntilReady()
		for index, node := range f.Nodes {
			frames, err := capture.ReadFrames(t.Context(), node, "host", span)
			if err != nil || len(frames) != 8 {
				t.Errorf("collector %d reads %d packets with the error %v, expected 8", index, len(frames), err)
			}
		}
		f.uploadTiles(epoch, 0, 1)
		f.checkWindow(makeRange(0, 1), makePackets(epoch, 0, 1))
	})
}
