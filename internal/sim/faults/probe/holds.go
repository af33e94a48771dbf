package probe

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"sync"
	"time"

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
