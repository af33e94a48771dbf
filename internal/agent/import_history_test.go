package agent

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
)

// acceptingUploader acknowledges every segment.
type acceptingUploader struct{ fakeUploader }

func (*acceptingUploader) Upload(_ context.Context, _ api.Epoch, segments [][]byte, _ api.AgentReport) ([]api.Outcome, error) {
	return slices.Repeat([]api.Outcome{api.Stored}, len(segments)), nil
}

func TestImportIsRepeatedIfTheCatalogIsReplacedMeanwhile(t *testing.T) {
	for name, test := range map[string]struct {
		later    api.HostDescription
		runCount int
	}{
		"unchanged": {api.HostDescription{ClusterID: "first"}, 1},
		"restored":  {api.HostDescription{ClusterID: "second"}, 2},
		"recovered": {api.HostDescription{ClusterID: "first", RecoveredAt: 1}, 2},
	} {
		recording, description := openRecording(t, 300), api.HostDescription{ClusterID: "first"}
		var packetCount atomic.Int64
		requireNoError(t, Import(t.Context(), recording, ImportConfig{
			Config:     Config{Host: "a", Uploader: &acceptingUploader{}},
			OnProgress: func(count int) { packetCount.Add(int64(count)) },
			DescribeHost: func(context.Context, string, int64) (api.HostDescription, error) {
				defer func() { description = test.later }()
				return description, nil
			},
		}))
		if expected := int64(test.runCount) * int64(recording.PacketCount()); packetCount.Load() != expected {
			t.Errorf("%s: %d packets were uploaded, expected %d", name, packetCount.Load(), expected)
		}
	}
}

func TestImportOfATapHasAnotherIDThanARemovedOneOfAnEarlierSplitter(t *testing.T) {
	mirror := &capture.Mirror{Hosts: []capture.MirrorHost{{Name: "a", Addresses: []netip.Addr{netip.MustParseAddr("203.0.113.1")}}}}
	i, digest := &importer{recording: openRecording(t, 300)}, xxh3.New()
	i.Mirror = mirror
	fmt.Fprint(digest, mirror.Hosts)
	requireNoError(t, i.recording.WriteContent(digest))
	requireNoError(t, i.recording.WriteMetadata(digest))
	for _, listed := range [][]string{nil, {api.FormatEpoch(digest.Sum64())}} {
		requireNoError(t, i.setEpochID(api.HostDescription{Epochs: listed}))
		if (i.epoch.ID == digest.Sum64()) != (listed != nil) {
			t.Errorf("the id is %x beside the epochs %v, expected %x only if that is listed", i.epoch.ID, listed, digest.Sum64())
		}
	}
}
