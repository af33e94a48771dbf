package replica

import (
	"context"
	"encoding/binary"
	"net/http"
	"sync"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/store"
)

// CopiesPath is the route of ServeCopies.
const CopiesPath = "/peer/v1/repair"

const (
	// TransferTimeout limits a request of repair.
	TransferTimeout = 30 * time.Second
	// receiptSize is the size of the time of receipt that precedes the segment in each frame of a request.
	receiptSize    = 4
	spareParameter = "spare"
)

// SendCopies stores the Data of records on member, with their times of receipt. It may use the space for ingest.
func (r *Replica) SendCopies(ctx context.Context, member api.Member, records []store.Record) error {
	return r.postCopies(ctx, member, CopiesPath, records)
}

// SendSpareCopies is SendCopies, but member refuses the records unless it api.CollectorStatus.HasSpareSpace.
func (r *Replica) SendSpareCopies(ctx context.Context, member api.Member, records []store.Record) error {
	return r.postCopies(ctx, member, CopiesPath+"?"+spareParameter, records)
}

func (r *Replica) postCopies(ctx context.Context, member api.Member, path string, records []store.Record) error {
	frames := make([][]byte, len(records))
	for i, record := range records {
		frames[i] = append(binary.LittleEndian.AppendUint32(nil, record.ReceivedAt), record.Data...)
	}
	ctx, cancel := r.cluster.BindToDisk(ctx, member, TransferTimeout)
	defer cancel()
	_, err := r.cluster.GetBulkClient(member).Call(ctx, http.MethodPost, path, api.EncodeFrames(frames))
	if err == nil {
		r.copiesSent.Add(float64(len(records)))
	}
	return err
}

// ServeCopies stores the segments of another collector's SendCopies.
func (r *Replica) ServeCopies(w http.ResponseWriter, request *http.Request) error {
	return r.Budget.AdmitFrames(w, request, true, func(frames [][]byte) error {
		if request.URL.Query().Has(spareParameter) && !r.DescribeStorage().HasSpareSpace() {
			return api.Errorf(http.StatusInsufficientStorage, "the rest of the disk is reserved for ingest")
		}
		segments, err := parseCopies(frames)
		if err != nil {
			return err
		}
		if _, err = r.StoreSegments(segments, false); err == nil {
			r.CommitKeys(ListKeys(segments))
		}
		return err
	})
}

func parseCopies(frames [][]byte) (segments []Segment, err error) {
	segments = make([]Segment, len(frames))
	for i, frame := range frames {
		if len(frame) < receiptSize {
			return nil, input.Errorf("repair frame %d has %d bytes, expected at least %d", i, len(frame), receiptSize)
		}
		if segments[i], err = ParseSegment(frame[receiptSize:], int64(binary.LittleEndian.Uint32(frame))); err != nil {
			return nil, input.Errorf("repair frame %d: %w", i, err)
		}
	}
	return segments, nil
}

// keyLocks orders the requests that bring the same key, of which each would otherwise be appended. Both remaining holders notice a
// lost copy at once, and an agent and its clone seal a tile at once. Its zero value is ready for concurrent use.
type keyLocks struct {
	mutex    sync.Mutex
	released map[store.Key]chan struct{} // of the request that holds each key
}

// acquireKeys waits until no other request holds the key of any of segments, and then takes them all.
func (l *keyLocks) acquireKeys(segments []Segment) (release func()) {
	released := make(chan struct{})
	for blocker := l.tryAcquire(segments, released); blocker != nil; blocker = l.tryAcquire(segments, released) {
		<-blocker
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for i := range segments {
			delete(l.released, segments[i].Key)
		}
		close(released)
	}
}

func (l *keyLocks) tryAcquire(segments []Segment, released chan struct{}) (blocker chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := range segments {
		blocker = l.released[segments[i].Key]
		if blocker != nil {
			return blocker
		}
	}
	if l.released == nil {
		l.released = map[store.Key]chan struct{}{}
	}
	for i := range segments {
		l.released[segments[i].Key] = released
	}
	return nil
}
