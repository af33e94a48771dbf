package dispatch

import (
	"context"
	"net/http"
	"sync"
	"time"

	"kilntrace/internal/api"
	"kilntrace/internal/input"
)

const heartbeatInterval = 100 * time.Millisecond

// Worker runs the tasks of one batch, concurrently. It maps a Task.Request to its encoded result.
type Worker func(request []byte) ([]byte, error)

// NewHandler returns the handler of a Dispatcher's path. It calls newWorker once for each batch, with the
// header of the sender's Router.
func NewHandler(newWorker func(ctx context.Context, header []byte) (Worker, error)) http.Handler {
	return api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
		body, err := api.ReadBody(w, r, maxBatchSize)
		if err != nil {
			return err
		}
		frames, err := api.DecodeFrames(body, 1+maxBatchTasks)
		if err != nil {
			return err
		} else if len(frames) == 0 {
			return input.Errorf("the batch has no header")
		}
		getWorker := sync.OnceValues(func() (Worker, error) { return newWorker(r.Context(), frames[0]) })
		records := make(chan record, len(frames)-1)
		for index, request := range frames[1:] {
			go func() { records <- runTask(getWorker, index, request) }()
		}
		streamRecords(r.Context(), w, records)
		return nil
	})
}

func runTask(getWorker func() (Worker, error), index int, request []byte) record {
	var result []byte
	worker, err := getWorker()
	if err == nil {
		result, err = worker(request)
	}
	if err != nil {
		return record{errorRecord, index, []byte(err.Error())}
	}
	return record{resultRecord, index, result}
}

// streamRecords writes cap(records) records, with heartbeats between them. It flushes whenever no more are
// ready, and gives up if the client disconnects.
func streamRecords(ctx context.Context, w http.ResponseWriter, records chan record) {
	w.Header().Set("Content-Type", "application/octet-stream")
	heartbeats := time.NewTicker(heartbeatInterval)
	defer heartbeats.Stop()
	var buffer []byte
	for remaining := cap(records); remaining > 0; {
		select {
		case next := <-records:
			buffer, remaining = appendRecord(buffer, next), remaining-1
		case <-heartbeats.C:
			buffer = appendRecord(buffer, record{kind: heartbeatRecord})
		case <-ctx.Done():
			return
		}
		if len(records) > 0 {
			continue
		}
		if _, err := w.Write(buffer); err != nil || remaining > 0 && http.NewResponseController(w).Flush() != nil {
			return
		}
		buffer = buffer[:0]
	}
}
