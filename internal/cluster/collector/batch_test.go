package collector_test

import (
	"net/http"
	"slices"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

func parseUpload(t *testing.T, segments ...[]byte) (upload replica.Upload) {
	for _, data := range segments {
		parsed, err := replica.ParseSegment(data, 1)
		requireSuccess(t, err)
		upload.Segments = append(upload.Segments, parsed)
	}
	return upload
}

func TestEachUploadOfABatchHasItsOwnResult(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		displaced := makeLiveEpoch(1, 0)
		owner := makeImportEpoch(2, 0, 8)
		other := api.Epoch{Host: "other", ID: 3, Start: getTileStart(0), End: api.OpenEnd}
		f.uploadTiles(owner, 0, 8)
		f.uploadTiles(other, 0, 1)
		f.WaitUntilReady()
		altered := encodeSegment(t, segment.Header{Host: other.Host, Epoch: other.ID, Range: makeRange(0, 1)}, nil)
		uploads := []replica.Upload{
			parseUpload(t, makeSegments(t, other, 1, 3)...),
			parseUpload(t, makeSegments(t, displaced, 4, 5)...),
			parseUpload(t, altered, makeSegments(t, other, 3, 4)[0]),
		}
		local := f.Nodes[0].GetReplica()
		results, err := local.StoreUploads(uploads)
		requireSuccess(t, err)
		if !slices.Equal(results[0].Outcomes, []api.Outcome{api.Stored, api.Stored}) ||
			api.GetStatusCode(results[1].Err) != http.StatusServiceUnavailable ||
			!slices.Equal(results[2].Outcomes, []api.Outcome{api.Conflict, api.Stored}) {
			t.Fatalf("results are %+v, expected two stored segments, a refusal, and a conflict with a stored segment", results)
		}
		for host, expectedCount := range map[string]int{other.Host: 4, owner.Host: 8} {
			entries, err := local.Lookup(store.HashHost(host), makeRange(0, 8))
			if err != nil || len(entries) != expectedCount {
				t.Errorf("host %q has %d segments, expected %d: %v", host, len(entries), expectedCount, err)
			}
		}
	})
}
