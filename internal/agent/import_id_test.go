package agent

import (
	"context"
	"testing"

	"github.com/zeebo/xxh3"

	"kilntrace/internal/cluster/api"
)

func TestImportKeepsItsIDBesideThatOfAnEarlierRelease(t *testing.T) {
	recording := openRecording(t, 300)
	findID := func(listed ...uint64) uint64 {
		i := &importer{recording: recording}
		i.DescribeHost = func(context.Context, string, int64) (description api.HostDescription, err error) {
			description.CatalogIndex = 1
			for _, id := range listed {
				description.Epochs = append(description.Epochs, api.FormatEpoch(id))
			}
			return description, nil
		}
		requireNoError(t, i.identifyEpoch(t.Context()))
		return i.epoch.ID
	}
	digest := xxh3.New()
	requireNoError(t, recording.WriteContent(digest))
	earlier, current := digest.Sum64(), findID()
	if alone, both := findID(earlier), findID(earlier, current); alone != earlier || both != current {
		t.Errorf("the ids are %x and %x, expected %x beside the earlier id and %x beside both", alone, both, earlier, current)
	}
}
