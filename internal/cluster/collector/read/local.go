package read

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

const (
	maxReadLength = time.Hour
	maxReadBytes  = 128 << 20
)

// segmentRequest asks one collector for the segments on its disk.
type segmentRequest struct {
	Host   string
	Span   timeline.Range
	Epochs []store.EpochKey // empty: every epoch, and also the segments that a window must not use
}

type segmentResponse struct {
	segments [][]byte
	progress []replica.Progress // of segmentRequest.Epochs
}

var segmentCodec = rpc.Codec[segmentResponse]{
	Encode: func(response segmentResponse) ([]byte, error) {
		return api.EncodeSegments(response.progress, response.segments)
	},
	Decode: func(data []byte) (response segmentResponse, err error) {
		response.segments, err = api.DecodeSegments(data, &response.progress)
		return response, err
	},
}

func (r *Reader) readForPeer(ctx context.Context, request segmentRequest) (segmentResponse, error) {
	release, err := r.limiter.admitRead(ctx, request.Span)
	if err != nil {
		return segmentResponse{}, err
	}
	defer release()
	return r.readLocalSegments(ctx, request)
}

func (r *Reader) readLocalSegments(ctx context.Context, request segmentRequest) (response segmentResponse, err error) {
	if err := checkLength(request.Span); err != nil {
		return response, err
	}
	// The watermarks are read first, so that they never lie above a segment that arrives meanwhile.
	response.progress, err = r.replica.GetProgress(ctx,
		replica.ProgressRequest{Epochs: request.Epochs})
	if err != nil {
		return response, err
	}
	records, err := r.replica.ReadSelected(store.HashHost(request.Host), request.Span, func(entries []store.Entry) ([]store.Entry, error) {
		entries, err := request.selectEntries(entries)
		if err != nil || len(request.Epochs) == 0 {
			return entries, err
		}
		return r.SelectServable(ctx, entries)
	})
	for _, record := range records {
		response.segments = append(response.segments, record.Data)
	}
	return response, err
}

func (r segmentRequest) selectEntries(entries []store.Entry) ([]store.Entry, error) {
	entries = slices.DeleteFunc(entries, func(entry store.Entry) bool {
		return len(r.Epochs) > 0 && !slices.Contains(r.Epochs, store.EpochKey{Host: entry.Host, Epoch: entry.Epoch})
	})
	size := 0
	for _, entry := range entries {
		size += int(entry.Size)
	}
	return entries, checkSize(size)
}

func checkLength(span timeline.Range) error {
	if length := api.MeasureRange(span); length > maxReadLength {
		return input.Errorf("a read of %s exceeds the limit of %s", length, maxReadLength)
	}
	return nil
}

func checkSize(size int) error {
	if size > maxReadBytes {
		return api.Errorf(http.StatusRequestEntityTooLarge,
			"the range holds more than %d MiB of segments; read a shorter one", maxReadBytes>>20)
	}
	return nil
}

// ServeLocalSegments serves a GET of api.SegmentsPath.
func (r *Reader) ServeLocalSegments(w http.ResponseWriter, httpRequest *http.Request) error {
	parameters := httpRequest.URL.Query()
	span, err := api.ParseRange(parameters)
	if err != nil {
		return err
	}
	request := segmentRequest{Host: parameters.Get("host"), Span: span}
	for _, text := range parameters["epoch"] {
		epoch, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return input.Errorf("parameter epoch: %q is not an unsigned integer", text)
		}
		request.Epochs = append(request.Epochs, store.EpochKey{Host: store.HashHost(request.Host), Epoch: epoch})
	}
	response, err := r.readLocalSegments(httpRequest.Context(), request)
	if err != nil {
		return err
	}
	return api.WriteSegments(w, response.progress, response.segments)
}
