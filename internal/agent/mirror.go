package agent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/segment"
)

// The agent of a mirror port treats it as one host, whose segments are bundles. So its hosts share the clock, the coverage, the drop
// counts, the epoch and each sync of the spool. The collectors get only the segments of the hosts.

// maxParallelHosts bounds the concurrent uploads of one mirror port.
const maxParallelHosts = 64

// bundleEncoder encodes the consecutive segments of a mirror port.
type bundleEncoder struct {
	splitter *capture.Splitter
	hosts    []string
	maxSize  int // of the packets of one host's segment
	// isLive says that a bundle must be encoded before the next is sealed. After half of that time, the remaining hosts are
	// not compressed, since larger segments cost less than dropped packets.
	isLive bool
}

func newBundleEncoder(mirror *capture.Mirror, maxSize int, isLive bool) *bundleEncoder {
	return &bundleEncoder{capture.NewSplitter(mirror), mirror.ListHostNames(), maxSize, isLive}
}

// encodeRecord returns the bundle of whole or, if e is nil, its segment.
func (e *bundleEncoder) encodeRecord(whole pendingSegment) ([]byte, error) {
	if e == nil {
		return segment.Encode(whole.Header, whole.packets)
	}
	var hostSegments [][]byte
	encode, deadline := segment.Encode, time.Now().Add(time.Duration(whole.Range.End-whole.Range.Start)/2)
	err := e.splitter.SplitFrames(whole.packets, func(host int, frames []capture.Packet) error {
		if e.isLive && time.Now().After(deadline) {
			encode = segment.EncodeUncompressed
		}
		parts, err := splitToSize(pendingSegment{whole.Header, frames}, e.maxSize)
		for index := 0; index < len(parts) && err == nil; index++ {
			part := &parts[index]
			part.Host, part.Final = e.hosts[host], whole.Final && index == len(parts)-1
			hostSegments = append(hostSegments, nil)
			hostSegments[len(hostSegments)-1], err = encode(part.Header, part.packets)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return spool.EncodeBundle(whole.Header, hostSegments)
}

// bundleUploader is the Uploader of bundles. One is stored once the segments of all its hosts are.
type bundleUploader struct {
	Uploader
	// resumedHosts are those of the epoch that an upload without bundles asks to continue.
	resumedHosts []string
	// keepRejected, unless nil, takes a segment that the cluster rejects, and reports whether that counts as stored.
	keepRejected func(encoded []byte) bool
}

// hostUpload is the part of an upload that belongs to one host.
type hostUpload struct {
	segments      [][]byte
	bundleIndexes []int // parallel to segments
}

// outcomeRanks orders the outcomes of the segments of a bundle. The bundle has the last one.
var outcomeRanks = []api.Outcome{api.Stored, api.PartlyOwned, api.NotOwned, api.Pending, api.Conflict, api.Superseded}

// Upload implements Uploader. A host that fails does not hold back the others.
func (u *bundleUploader) Upload(ctx context.Context, epoch api.Epoch, bundles [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	uploads, err := groupByHost(bundles)
	if err != nil {
		return make([]api.Outcome, len(bundles)), err
	}
	for index := 0; len(bundles) == 0 && index < len(u.resumedHosts); index++ {
		uploads[u.resumedHosts[index]] = hostUpload{}
	}
	// Time that a host's own agent has covered must not stay in the spool, since the backlog of all hosts would wait behind it.
	report.NeedsSpace = report.Backlog && epoch.End == api.OpenEnd
	outcomes := slices.Repeat([]api.Outcome{api.Stored}, len(bundles))
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(maxParallelHosts)
	for host, upload := range uploads {
		group.Go(func() error {
			hostEpoch := epoch
			hostEpoch.Host = host
			results, hostErr := u.Uploader.Upload(ctx, hostEpoch, upload.segments, report)
			for index, result := range results {
				results[index] = u.settleRejection(result, upload.segments[index])
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, bundleIndex := range upload.bundleIndexes {
				outcomes[bundleIndex] = outcomeRanks[max(slices.Index(outcomeRanks, outcomes[bundleIndex]), slices.Index(outcomeRanks, results[index]))]
			}
			if err = cmp.Or(err, hostErr); api.IsPermanent(hostErr) {
				err = hostErr
			}
			return nil
		})
	}
	_ = group.Wait() // every function returns nil
	return outcomes, err
}

func (u *bundleUploader) settleRejection(outcome api.Outcome, encoded []byte) api.Outcome {
	switch {
	case u.keepRejected == nil || outcome != api.NotOwned && outcome != api.PartlyOwned:
		return outcome
	case u.keepRejected(encoded):
		return api.Stored
	}
	return api.Pending
}

func groupByHost(bundles [][]byte) (map[string]hostUpload, error) {
	uploads := map[string]hostUpload{}
	for index, bundle := range bundles {
		_, hostSegments, err := spool.ParseRecord(bundle)
		if err != nil {
			return nil, err
		}
		for _, next := range hostSegments {
			upload := uploads[next.Host]
			uploads[next.Host] = hostUpload{append(upload.segments, next.Encoded), append(upload.bundleIndexes, index)}
		}
	}
	return uploads, nil
}
