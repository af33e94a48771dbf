package probe

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/sim/faults/history"
)

// At this rate the catalog log is compacted within two seconds.
const (
	holdInterval = 25 * time.Millisecond
	holdNoteSize = 12 << 10
)

// AddHolds creates holds on collectors in turn for the length of Span, and records those that are acknowledged.
func (u *User) AddHolds(ctx context.Context, collectors []string) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for index := 0; index < int((u.Span.End-u.Span.Start)/int64(holdInterval)) &&
		wait.Sleep(ctx, holdInterval); index++ {
		requests.Go(func() { u.addHold(ctx, collectors[index%len(collectors)]) })
	}
}

func (u *User) addHold(ctx context.Context, collector string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	note := make([]byte, holdNoteSize)
	_, _ = rand.Read(note) // never fails
	hold := api.Hold{
		Start: time.Unix(0, u.Span.Start), End: time.Unix(0, u.Span.End), Note: base64.StdEncoding.EncodeToString(note),
	}
	if created, err := u.GetClient(collector).AddHold(ctx, hold); err == nil {
		u.config.Recorder.Record(history.History{Holds: []string{created.ID}})
	}
}

func (u *User) recordHoldList(ctx context.Context, collector string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	holds, err := u.GetClient(collector).ListHolds(ctx)
	list := history.HoldList{Collector: collector}
	for _, hold := range holds {
		list.IDs = append(list.IDs, hold.ID)
	}
	u.config.Recorder.Record(history.History{HoldLists: []history.HoldList{list}})
	return err
}

// CreateHold holds span on every host and returns the id. It records nothing.
func (u *User) CreateHold(ctx context.Context, collectors []string, span timeline.Range) (id string, err error) {
	err = u.retryRequest(ctx, collectors, func(ctx context.Context, client *api.Client) error {
		created, err := client.AddHold(ctx, api.Hold{Start: time.Unix(0, span.Start), End: time.Unix(0, span.End)})
		id = created.ID
		return err
	})
	return id, err
}

// ReleaseHold releases the hold id, unless an earlier request has.
func (u *User) ReleaseHold(ctx context.Context, collectors []string, id string) error {
	return u.retryRequest(ctx, collectors, func(ctx context.Context, client *api.Client) error {
		holds, err := client.ListHolds(ctx)
		if err == nil && slices.ContainsFunc(holds, func(hold api.Hold) bool { return hold.ID == id }) {
			err = client.ReleaseHold(ctx, id)
		}
		return err
	})
}

// PrepareRelease returns a function that sends a release of the hold id as if it had been issued now. The function
// waits for a second at most, and ignores the response.
func (u *User) PrepareRelease(ctx context.Context, collectors []string, id string) (send func(collector string), err error) {
	var roster api.Roster
	err = u.retryRequest(ctx, collectors, func(ctx context.Context, client *api.Client) (err error) {
		if _, err = client.ListHolds(ctx); err == nil { // makes the collector's catalog current
			roster, err = client.GetRoster(ctx)
		}
		return err
	})
	requestID := rand.Text()
	return func(collector string) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		client := u.GetClient(collector)
		request, _ := client.NewRequest(ctx, http.MethodDelete, api.HoldsPath+"/"+id, nil) // the URL is valid
		request.Header.Set(api.RequestIDHeader, requestID)
		request.Header.Set(api.CatalogIndexHeader, strconv.FormatUint(roster.CatalogIndex, 10))
		if response, err := client.Do(request); err == nil {
			response.Body.Close()
		}
	}, err
}
