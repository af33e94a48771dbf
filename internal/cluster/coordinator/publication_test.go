package coordinator

import (
	"context"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/segment"
)

func TestQueryThatAwaitsAnAgentSeesAPublicationBeforeItsStart(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
		_, err := Attach(node, Options{CacheSize: 64 << 20})
		return err
	}})
	site, err := model.Load("../../model/testdata/site.model")
	testutil.NoError(t, err)
	publishVariant := func() api.ModelInfo {
		site.Parameters.MaxActivation++
		data, err := site.Marshal()
		testutil.NoError(t, err)
		info, err := cluster.Client(0).PublishModel(t.Context(), data, time.Time{})
		testutil.NoError(t, err)
		return info
	}
	publishVariant()
	epoch := api.Epoch{Host: site.Deployment.Hosts[0].Name, ID: 1, Start: time.Now().UnixNano(), End: api.OpenEnd}
	uploadUntilNow := func() {
		data, _ := segment.Encode(segment.Header{Host: epoch.Host, Epoch: epoch.ID, Uncovered: true,
			Range: timeline.Range{Start: epoch.Start, End: time.Now().UnixNano()}}, nil)
		_, _ = cluster.Client(0).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: epoch},
			api.EncodeFrames([][]byte{data}))
	}
	uploadUntilNow()
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	loops.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			uploadUntilNow()
		}
	})

	start := time.Now().Add(time.Second)
	var published api.ModelInfo
	var publishedAt time.Time
	var publication sync.WaitGroup
	publication.Go(func() {
		time.Sleep(300 * time.Millisecond)
		published, publishedAt = publishVariant(), time.Now()
	})
	answer, err := cluster.Client(1).Explain(t.Context(),
		trace.Query{Start: trace.Time(start.UnixNano()), End: trace.Time(start.UnixNano() + 1e8), Host: epoch.Host}, "")
	answeredAt := time.Now()
	publication.Wait()
	testutil.NoError(t, err)
	if answer.Status == trace.Refused || publishedAt.After(start) || answeredAt.Before(start) {
		t.Log("the race did not occur: the machine was too busy to publish while the query waited")
		return
	}
	if answer.ModelVersion != published.Version {
		t.Errorf("the answer is of model %s, but %s applies to its time", answer.ModelVersion, published.Version)
	}
}
