package collector_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/model"
)

// findLeader returns the index of the collector that leads the catalog.
func (f *fixture) findLeader() (leader int) {
	collectortest.WaitUntil(f.t, "there is a leader", func() bool {
		for index, node := range f.Nodes {
			if node != nil && node.GetCluster().IsLeader() {
				leader = index
				return true
			}
		}
		return false
	})
	return leader
}

// captureChange passes change a client of the first collector, and returns a function that sends its last request other
// than a GET again and returns the status. Unless isDelivered, that is the first copy that the collector gets.
func (f *fixture) captureChange(isDelivered bool, change func(*api.Client) error) (resend func() int) {
	f.t.Helper()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.Addresses[0]})
	var mutex sync.Mutex
	var captured *http.Request
	var body []byte
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			mutex.Lock()
			defer mutex.Unlock()
			body, _ = io.ReadAll(r.Body)
			captured, r.Body = r.Clone(f.t.Context()), io.NopCloser(bytes.NewReader(body))
			if !isDelivered {
				w.WriteHeader(http.StatusGatewayTimeout)
				return
			}
		}
		proxy.ServeHTTP(w, r)
	}))
	defer server.Close()
	client, err := api.NewClient(server.URL, nil)
	requireSuccess(f.t, err)
	defer client.Close()
	if err := change(client); (err == nil) != isDelivered {
		f.t.Fatalf("the change returned %v", err)
	}
	return func() int {
		response := httptest.NewRecorder()
		captured.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(response, captured)
		return response.Code
	}
}

func encodeModelVariant(t *testing.T, variant int64) []byte {
	loaded, err := model.Load("../../model/testdata/site.model")
	requireSuccess(t, err)
	loaded.Parameters.MaxActivation += variant
	data, err := loaded.Marshal()
	requireSuccess(t, err)
	return data
}

func TestDelayedRequestUndoesNoLaterChange(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	epoch := makeImportEpoch(1, 0, 8)
	importCapture := func() {
		description, err := f.uploader.DescribeHost(t.Context(), "host", baseTime)
		requireSuccess(t, err)
		_, err = f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 0, 8),
			api.AgentReport{StartIndex: description.CatalogIndex})
		requireSuccess(t, err)
	}
	for _, isDelivered := range []bool{true, false} {
		hold := f.addHold(0, 100, 101)
		resend := f.captureChange(isDelivered, func(client *api.Client) error { return client.ReleaseHold(t.Context(), hold.ID) })
		f.addHold(1, 100, 101)
		resend()
		f.checkHoldCount(1)

		importCapture()
		resend = f.captureChange(isDelivered, func(client *api.Client) error {
			_, err := client.RemoveEpoch(t.Context(), "host", "1")
			return err
		})
		importCapture()
		resend()
		f.checkWindow(makeRange(0, 8), makePackets(epoch, 0, 8))

		resend = f.captureChange(isDelivered, func(client *api.Client) error {
			_, err := client.PublishModel(t.Context(), encodeModelVariant(t, 1), api.AllTime)
			return err
		})
		expected := f.publishModel(0, api.AllTime).Version
		resend()
		if models, err := f.Client(2).ListModels(t.Context()); err != nil || models[len(models)-1].Version != expected {
			t.Errorf("models %v and error %v, expected %s last", models, err, expected)
		}
	}
}

func TestRepeatedDeletionSucceeds(t *testing.T) {
	f := startFixture(t, 3, collectortest.Options{})
	f.uploadTiles(makeImportEpoch(1, 0, 8), 0, 8)
	hold := f.addHold(0, 100, 101)
	for name, change := range map[string]func(*api.Client) error{
		"release": func(client *api.Client) error { return client.ReleaseHold(t.Context(), hold.ID) },
		"removal": func(client *api.Client) error {
			_, err := client.RemoveEpoch(t.Context(), "host", "1")
			return err
		},
	} {
		if status := f.captureChange(true, change)(); status != http.StatusOK {
			t.Errorf("the repeated %s has the status %d", name, status)
		}
		if err := change(f.Client(1)); !input.IsError(err) {
			t.Errorf("another %s returned %v, expected an input error", name, err)
		}
	}
	for _, path := range []string{api.HoldsPath + "/" + hold.ID, api.EpochsPath + "?host=host&epoch=1"} {
		if _, err := f.Client(2).Call(t.Context(), http.MethodDelete, path, nil); err != nil {
			t.Errorf("a repetition without a request id returned %v", err)
		}
	}
}

func TestSlowPublicationAppliesToNoTimeUnderTheEarlierModel(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.publishModel(0, time.Time{})
		f.checkHoldCount(0) // every catalog is current
		data, leader := encodeModelVariant(t, 1), f.findLeader()
		f.Stop(leader) // the proposal waits for an election, and queries do not
		var publication sync.WaitGroup
		defer publication.Wait()
		publication.Go(func() {
			for t.Context().Err() == nil {
				if _, err := f.Client((leader+1)%3).PublishModel(t.Context(), data, time.Time{}); err == nil {
					return
				}
			}
		})
		var lastQuery time.Time
		collectortest.WaitUntil(t, "the model is published", func() bool {
			now := time.Now()
			models, _ := f.Client((leader + 2) % 3).ListModels(t.Context())
			if len(models) == 1 {
				lastQuery = now
			} else if len(models) == 2 && models[1].From.Before(lastQuery) {
				t.Errorf("the model applies from %v, but a query of %v did not see it", models[1].From, lastQuery)
			}
			return len(models) == 2
		})
	})
}

func TestImportRightAfterItsRemovalIsServed(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeImportEpoch(1, 0, 4)
		f.uploadTiles(epoch, 0, 4)
		for range 5 {
			f.checkWindow(makeRange(0, 4), makePackets(epoch, 0, 4))
			leader := f.findLeader()
			_, err := f.Client(leader).RemoveEpoch(t.Context(), "host", "1")
			requireSuccess(t, err)
			result, err := f.Client((leader+1)%3).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: epoch},
				api.EncodeFrames(makeSegments(t, epoch, 0, 4)))
			if err != nil || result.Outcomes[0] != api.Stored {
				t.Fatalf("result %+v and error %v", result, err)
			}
		}
		f.checkWindow(makeRange(0, 4), makePackets(epoch, 0, 4))
	})
}

func TestImportThatBeganBeforeTheRemovalRevivesNothing(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		epoch := makeImportEpoch(1, 0, 8)
		description, err := f.uploader.DescribeHost(t.Context(), "host", baseTime)
		requireSuccess(t, err)
		report := api.AgentReport{StartIndex: description.CatalogIndex}
		_, err = f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 0, 4), report)
		requireSuccess(t, err)
		_, err = f.Client(0).RemoveEpoch(t.Context(), "host", "1")
		requireSuccess(t, err)
		if _, err := f.uploader.Upload(t.Context(), epoch, makeSegments(t, epoch, 4, 8), report); !input.IsError(err) {
			t.Errorf("the rest of the import returned %v, expected an input error", err)
		}
		f.checkWindow(makeRange(0, 8), nil, makeMissing(0, 8, timeline.NotCaptured))
	})
}

func TestLiveEpochsTakeRemovedTimeOnlyWithNewSegments(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		wrong, right := makeLiveEpoch(1, 0), makeLiveEpoch(2, 0)
		f.uploadTiles(wrong, 0, 8)
		f.uploadTiles(right, 8, 10)
		f.uploadTiles(right, 0, 2) // rejected
		_, err := f.Client(0).RemoveEpoch(t.Context(), "host", "1")
		requireSuccess(t, err)
		f.WaitUntilReady()
		_, err = f.uploader.Upload(t.Context(), right, makeSegments(t, right, 2, 4), api.AgentReport{Backlog: true})
		requireSuccess(t, err)
		if outcomes := f.uploadTiles(wrong, 7, 12); outcomes[0] != api.NotOwned || outcomes[4] != api.Stored {
			t.Errorf("the removed epoch's agent has returned with the outcomes %v", outcomes)
		}
		f.checkWindow(makeRange(0, 12),
			slices.Concat(makePackets(right, 2, 4), makePackets(right, 8, 10), makePackets(wrong, 10, 12)),
			makeMissing(0, 2, timeline.NotCaptured), makeHole(4, 8))
	})
}
