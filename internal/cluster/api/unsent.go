package api

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/unsent"
	"kilntrace/internal/engine/query"
)

// This file bounds the memory of the responses that clients have yet to read.

const (
	// SendTimeout is how long a client may take to read a response.
	SendTimeout = 5 * time.Minute
	// overLimitSendTimeout replaces it for a small answer, which is never refused, while the step limit is exceeded.
	overLimitSendTimeout = 2 * time.Second
)

// HoldAnswers keeps the steps of the answer that next computes reserved until next has sent its response.
func HoldAnswers(next HandlerFunc) HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		ctx, hold := query.WithAnswerHold(r.Context())
		defer hold.Release()
		return next(&deadlineWriter{ResponseWriter: w, hold: hold}, r.WithContext(ctx))
	}
}

// deadlineWriter sets the write deadline of a response at its first Write.
type deadlineWriter struct {
	http.ResponseWriter
	hold        *query.AnswerHold
	hasDeadline bool
}

// Unwrap is for http.ResponseController.
func (w *deadlineWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *deadlineWriter) Write(data []byte) (int, error) {
	if !w.hasDeadline {
		w.hasDeadline = true
		timeout := SendTimeout
		if w.hold.IsOverLimit() {
			timeout = overLimitSendTimeout
		}
		setSendTimeout(w, timeout)
		w.hold.StartSending(func() { abortResponse(w) })
	}
	return w.ResponseWriter.Write(data)
}

// maxUnsentSize is the limit of a SendBudget, in bytes.
const maxUnsentSize = 256 << 20

// SendBudget bounds the total size of the response bodies of one route that are being sent. The zero value is ready
// for concurrent use.
type SendBudget struct {
	size      atomic.Int64
	responses unsent.List
}

// ReserveBytes reserves size for the body of w. If that and the other bodies exceed the limit together, it aborts the
// slow ones, or else returns an Error with status 503. A single body may have any size.
func (b *SendBudget) ReserveBytes(w http.ResponseWriter, size int) (release func(), err error) {
	b.size.Add(int64(size))
	if !b.responses.AbortUntil(func() bool { return b.size.Load() <= max(maxUnsentSize, int64(size)) }) {
		return nil, Errorf(http.StatusServiceUnavailable, "other clients are still downloading %d bytes; repeat the request later",
			b.size.Add(-int64(size)))
	}
	remove := b.responses.AddResponse(func() { abortResponse(w) })
	return func() {
		b.size.Add(-int64(size))
		remove()
	}, nil
}

// maxUnreservedSize is the size of a body that costs about as much as its connection, and so needs no reservation.
const maxUnreservedSize = 64 << 10

// WriteJSON is the function WriteJSON for a body that counts in b. Only the encoding of value stays in memory while it is sent.
func (b *SendBudget) WriteJSON(w http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if body = append(body, '\n'); len(body) > maxUnreservedSize {
		release, err := b.ReserveBytes(w, cap(body))
		if err != nil {
			return err
		}
		defer release()
	}
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(body) // fails only if the client has disconnected, or the response was aborted
	return nil
}

// listings bounds the responses of WriteListing.
var listings SendBudget

// WriteListing responds with value, which describes the state of the cluster, within a SendBudget that all such responses share.
func WriteListing(w http.ResponseWriter, value any) error { return listings.WriteJSON(w, value) }

// abortResponse makes the current and all later writes of w fail, so that its client sees an incomplete body.
func abortResponse(w http.ResponseWriter) { setSendTimeout(w, -time.Second) }

func setSendTimeout(w http.ResponseWriter, timeout time.Duration) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout)) // fails only for a writer without a connection
}
