package collector

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

const (
	maxReadLength = time.Hour
	maxReadBytes  = 128 << 20
	// maxReadSeconds limits the total length of the ranges that a readLimiter admits.
	maxReadSeconds = 256
)

// readRequest asks one collector for the segments on its disk.
type readRequest struct {
	Host   string
	Span   timeline.Range
	Epochs []store.EpochKey // empty: every epoch
}

type readResponse struct {
	segments [][]byte
	progress []epochProgress // of readRequest.Epochs
}

// servePeerRead answers another collector's readRequest.
func (n *Node) servePeerRead(ctx context.Context, data []byte) ([]byte, error) {
	request, err := rpc.DecodeJSON[readRequest](data, nil)
	if err != nil {
		return nil, err
	}
	release, err := n.reads.limiter.admitRead(ctx, request.Span)
	if err != nil {
		return nil, err
	}
	defer release()
	response, err := n.readLocalSegments(ctx, request)
	if err != nil {
		return nil, err
	}
	return api.EncodeSegments(response.progress, response.segments)
}

func decodeReadResponse(call rpc.Response) (response readResponse, err error) {
	if err = call.Err; err == nil {
		response.segments, err = api.DecodeSegments(call.Data, &response.progress)
	}
	return response, err
}

func (n *Node) readLocalSegments(ctx context.Context, request readRequest) (response readResponse, err error) {
	if err := checkReadLength(request.Span); err != nil {
		return response, err
	}
	// The watermarks are read first, so that they never lie above a segment that arrives meanwhile.
	if response.progress, err = n.getLocalProgress(ctx, progressRequest{Epochs: request.Epochs}); err != nil {
		return response, err
	}
	entries, err := n.store.Lookup(store.HashHost(request.Host), request.Span)
	if err != nil {
		return response, err
	}
	size := 0
	entries = slices.DeleteFunc(entries, func(entry store.Entry) bool {
		return len(request.Epochs) > 0 && !slices.Contains(request.Epochs, store.EpochKey{Host: entry.Host, Epoch: entry.Epoch})
	})
	for _, entry := range entries {
		size += int(entry.Size)
	}
	if err := checkReadSize(size); err != nil {
		return response, err
	}
	records, err := n.store.Read(entries)
	for _, record := range records {
		response.segments = append(response.segments, record.Data)
	}
	return response, err
}

func checkReadLength(span timeline.Range) error {
	if length := measureRange(span); length > maxReadLength {
		return input.Errorf("a read of %s exceeds the limit of %s", length, maxReadLength)
	}
	return nil
}

func checkReadSize(size int) error {
	if size > maxReadBytes {
		return api.Errorf(http.StatusRequestEntityTooLarge, "the range holds more than %d MiB of segments; read a shorter one", maxReadBytes>>20)
	}
	return nil
}

func (n *Node) serveLocalSegments(w http.ResponseWriter, r *http.Request) error {
	parameters := r.URL.Query()
	span, err := api.ParseRange(parameters)
	if err != nil {
		return err
	}
	request := readRequest{Host: parameters.Get("host"), Span: span}
	for _, text := range parameters["epoch"] {
		epoch, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return input.Errorf("parameter epoch: %q is not an unsigned integer", text)
		}
		request.Epochs = append(request.Epochs, store.EpochKey{Host: store.HashHost(request.Host), Epoch: epoch})
	}
	response, err := n.readLocalSegments(r.Context(), request)
	if err != nil {
		return err
	}
	return api.WriteSegments(w, response.progress, response.segments)
}

// readLimiter bounds the memory of the reads in progress.
type readLimiter struct{ seconds *semaphore.Weighted }

func newReadLimiter() readLimiter { return readLimiter{semaphore.NewWeighted(maxReadSeconds)} }

// admitRead waits for room for a read of span. A range counts as at most a quarter of maxReadSeconds, since
// its size is limited too.
func (l readLimiter) admitRead(ctx context.Context, span timeline.Range) (release func(), err error) {
	weight := min(maxReadSeconds/4, 1+max(0, int64(measureRange(span)/time.Second)))
	return func() { l.seconds.Release(weight) }, l.seconds.Acquire(ctx, weight)
}

// limitReads makes the requests to next share a readLimiter.
func limitReads(next api.HandlerFunc) api.HandlerFunc {
	limiter := newReadLimiter()
	return func(w http.ResponseWriter, r *http.Request) error {
		span, err := api.ParseRange(r.URL.Query())
		if err != nil { // next reports a bad range, or has a default
			span = timeline.Range{End: int64(maxReadLength)}
		}
		release, err := limiter.admitRead(r.Context(), span)
		if err != nil {
			return err
		}
		defer release()
		if err := http.NewResponseController(w).SetWriteDeadline(time.Now().Add(30 * time.Second)); err != nil {
			return err
		}
		return next(w, r)
	}
}
