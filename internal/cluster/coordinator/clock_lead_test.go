package coordinator

import (
	"context"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/segment"
)

func TestPublicationChangesNoAnswerOfAHostWhoseClockIsAhead(t *testing.T) {
	before, after, err := explainAroundPublication(t, 50*time.Second)
	testutil.NoError(t, err)
	checkEqualModel(t, before, after)
}

func TestPublicationChangesNoAnswerOfAHostWhoseClockIsFarAhead(t *testing.T) {
	before, after, err := explainAroundPublication(t, time.Hour)
	if !input.IsError(err) || !strings.Contains(err.Error(), "--from") {
		t.Errorf("the publication returned %v, expected an input error that names --from", err)
	}
	checkEqualModel(t, before, after)
}

func checkEqualModel(t testing.TB, before, after *trace.Answer) {
	if after.ModelVersion != before.ModelVersion {
		t.Errorf("a publication changed the model of a %s answer from %s to %s", before.Status, before.ModelVersion, after.ModelVersion)
	}
}

// explainAroundPublication asks about the last second of a host whose clock is ahead by clockLead.
func explainAroundPublication(t *testing.T, clockLead time.Duration) (before, after *trace.Answer, publishErr error) {
	t.Parallel()
	const captureLength = 20 * time.Second
	cluster := collectortest.Start(t, 2, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
		_, err := Attach(node, Options{CacheSize: 64 << 20})
		return err
	}})
	client := cluster.Client(0)
	site, err := model.Load("../../model/testdata/site.model")
	testutil.NoError(t, err)
	publishModel(t, client, site)
	first := timeline.TileAt(time.Now().Add(clockLead - captureLength).UnixNano())
	epoch := api.Epoch{Host: site.Deployment.Hosts[0].Name, ID: 1, Start: first.Range().Start, End: api.OpenEnd}
	var segments [][]byte
	for tile := first; tile.Range().Start < epoch.Start+int64(captureLength); tile++ {
		data, err := segment.Encode(segment.Header{Host: epoch.Host, Epoch: epoch.ID, Sequence: uint64(tile - first), Range: tile.Range()}, nil)
		testutil.NoError(t, err)
		segments = append(segments, data)
	}
	uploader, err := api.NewUploader(cluster.Addresses, nil)
	testutil.NoError(t, err)
	defer uploader.Close()
	collectortest.WaitUntil(t, "the upload is acknowledged", func() bool {
		_, err := uploader.Upload(t.Context(), epoch, segments, api.AgentReport{})
		return err == nil
	})
	start := trace.Time(epoch.Start + int64(captureLength-time.Second))
	explainWindow := func() (answer *trace.Answer) {
		collectortest.WaitUntil(t, "the query is not refused", func() bool {
			answer, err = client.Explain(t.Context(), trace.Query{Start: start, End: start + 1e6, Host: epoch.Host}, "")
			return err == nil && answer.Status != trace.Refused
		})
		return answer
	}
	before = explainWindow()
	publishModel(t, client, site) // a repetition changes nothing, whatever the lead
	site.Parameters.MaxActivation++
	data, err := site.Marshal()
	testutil.NoError(t, err)
	_, publishErr = client.PublishModel(t.Context(), data, time.Time{})
	return before, explainWindow(), publishErr
}
