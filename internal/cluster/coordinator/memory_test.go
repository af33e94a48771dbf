package coordinator

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"
	"weak"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
)

// stalledWriter is the response to a client that does not read. Write closes started, and blocks until released is closed.
type stalledWriter struct {
	*httptest.ResponseRecorder
	started, released chan struct{}
	once              sync.Once
}

func (w *stalledWriter) Write(data []byte) (int, error) {
	w.once.Do(func() { close(w.started) })
	<-w.released
	return len(data), nil
}

func TestUnsentAnswersCountAgainstTheStepLimit(t *testing.T) {
	t.Parallel()
	const journeyCount, clientCount = 1500, 4
	const answerSteps = 4 * journeyCount // above the size that is exempt from the limit
	const stepLimit = 2 * answerSteps
	site := newJourneySite(t, journeyCount, 4*time.Millisecond)
	c, client := startCoordinator(t, stubbedNode{readWindow: site.ReadWindow})
	c.resources = query.NewResources(c.options.CacheSize, stepLimit)
	publishModel(t, client, site.Model)
	body, err := json.Marshal(newJourneyQuery(0, 7*time.Second))
	testutil.NoError(t, err)
	var handlers sync.WaitGroup
	defer handlers.Wait()
	released := make(chan struct{})
	defer close(released)
	heldSteps := 0
	for range clientCount {
		writer := &stalledWriter{ResponseRecorder: httptest.NewRecorder(), started: make(chan struct{}), released: released}
		handlers.Go(func() {
			api.NewResponseHandler(c.routeQuery).ServeHTTP(writer, httptest.NewRequest(http.MethodPost, api.ExplainPath, bytes.NewReader(body)))
		})
		<-writer.started
		if writer.Header().Get(api.StatusHeader) == string(trace.Complete) {
			heldSteps += answerSteps
		}
	}
	if heldSteps > stepLimit {
		t.Errorf("the unsent answers of %d clients hold %d steps, above the limit of %d", clientCount, heldSteps, stepLimit)
	}
}

func TestEvictedModelsAreReleased(t *testing.T) {
	t.Parallel()
	const modelCount, roundCount = 5, 4
	site := newJourneySite(t, 10, 100*time.Millisecond)
	c, client := startCoordinator(t, stubbedNode{readWindow: site.ReadWindow})
	data, err := site.Model.Marshal()
	testutil.NoError(t, err)
	variant, err := model.Parse(data)
	testutil.NoError(t, err)
	var versions []string
	for range modelCount {
		variant.Parameters.MaxActivation++
		versions = append(versions, publishModel(t, client, variant))
	}
	engines := map[weak.Pointer[query.Engine]]bool{}
	for index := range modelCount * roundCount {
		engine, err := c.FindEngine(versions[index%modelCount], 0)
		testutil.NoError(t, err)
		_, err = engine.Explain(t.Context(), newJourneyQuery(0, time.Millisecond))
		testutil.NoError(t, err)
		engines[weak.Make(engine)] = true
	}
	runtime.GC()
	runtime.GC() // the second collection empties the pools
	reachableCount := 0
	for engine := range engines {
		if engine.Value() != nil {
			reachableCount++
		}
	}
	if reachableCount > modelCount {
		t.Errorf("%d compiled models are reachable after %d queries, expected at most one for each of the %d published",
			reachableCount, modelCount*roundCount, modelCount)
	}
}
