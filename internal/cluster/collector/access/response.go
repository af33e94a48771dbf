package access

import (
	"bytes"
	"net/http"
	"sync"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

const (
	// revocationCheckInterval is the time between two checks of a request in progress.
	revocationCheckInterval = 500 * time.Millisecond
	// maxResultSize limits api.AuditRecord.Result, in bytes.
	maxResultSize = 1 << 10
)

// gatedResponse sends a response only if checkRelease accepts its status, and otherwise that function's error.
type gatedResponse struct {
	http.ResponseWriter
	checkRelease func(status int) error

	hasHeader bool
	err       error // of checkRelease

	mutex                  sync.Mutex // orders watchRevocation with the handler
	isReleased, isFinished bool
}

// Unwrap is for http.ResponseController.
func (w *gatedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *gatedResponse) WriteHeader(status int) {
	if w.hasHeader {
		return
	}
	w.hasHeader = true
	if w.err = w.checkRelease(status); w.err != nil {
		w.writeRefusal()
		return
	}
	w.mutex.Lock()
	w.isReleased = true
	w.mutex.Unlock()
	w.ResponseWriter.WriteHeader(status)
}

// writeRefusal responds with w.err. If that is temporary, a refused answer replaces the answer to a query.
func (w *gatedResponse) writeRefusal() {
	isAnswer := w.Header().Get(api.StatusHeader) != ""
	clear(w.Header())
	if !isAnswer || api.GetStatusCode(w.err) == http.StatusForbidden {
		api.WriteError(w.ResponseWriter, w.err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set(api.StatusHeader, string(trace.Refused))
	answer, _ := query.ConvertRefusal("", query.Refusef("this collector cannot release the answer: %v", w.err)) // fails for no Refusal
	_ = answer.WriteJSON(w.ResponseWriter)                                                                      // fails only if the client has disconnected
}

func (w *gatedResponse) Write(data []byte) (int, error) {
	if w.WriteHeader(http.StatusOK); w.err != nil {
		return 0, w.err
	}
	return w.ResponseWriter.Write(data)
}

// FlushError keeps http.ResponseController from sending the header without checkRelease.
func (w *gatedResponse) FlushError() error {
	w.WriteHeader(http.StatusOK)
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// watchRevocation calls cancel once isRevoked, and aborts a body that is being sent. The handler must call stop before it returns.
func (w *gatedResponse) watchRevocation(isRevoked func() bool, cancel func()) (stop func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(revocationCheckInterval, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.isFinished {
			return
		}
		if isRevoked() {
			if cancel(); w.isReleased {
				_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(-time.Second)) // fails only without a connection
			}
		}
		timer.Reset(revocationCheckInterval) // also after a revocation, since the handler may set another deadline
	})
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isFinished = true
		timer.Stop()
	}
}

// observedResponse keeps the status and the start of a response.
type observedResponse struct {
	http.ResponseWriter
	status int
	prefix []byte
}

// Unwrap is for http.ResponseController.
func (w *observedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *observedResponse) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

func (w *observedResponse) Write(data []byte) (int, error) {
	w.prefix = append(w.prefix, data[:min(len(data), maxResultSize-len(w.prefix))]...)
	return w.ResponseWriter.Write(data)
}

func (w *observedResponse) describeOutcome() (outcome api.AuditOutcome, result string) {
	if result = string(bytes.TrimSpace(w.prefix)); w.status >= http.StatusBadRequest {
		return api.OutcomeFailed, result
	}
	return api.OutcomeSucceeded, result
}
