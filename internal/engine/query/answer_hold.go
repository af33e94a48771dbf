package query

import (
	"context"
	"sync"
)

// AnswerHold keeps the steps of the latest answer of one request reserved after its query has ended, so that an answer
// that is being sent counts against the limit of its Resources. It is safe for concurrent use.
type AnswerHold struct {
	mutex        sync.Mutex
	steps        reservation
	isReleased   bool
	removeUnsent func() // nil before StartSending
}

type answerHoldKey struct{}

// WithAnswerHold returns a context whose queries pass their steps to the returned hold. The caller must call Release once.
func WithAnswerHold(ctx context.Context) (context.Context, *AnswerHold) {
	hold := &AnswerHold{}
	return context.WithValue(ctx, answerHoldKey{}, hold), hold
}

// Release frees the steps of h. A query that ends later passes none to it.
func (h *AnswerHold) Release() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isReleased = true
	h.steps.releaseSteps()
	if h.removeUnsent != nil {
		h.removeUnsent()
	}
}

// StartSending lets a query that needs the steps of h call abort, as unsent.List describes. It may be called once.
func (h *AnswerHold) StartSending(abort func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.steps.stepCount > 0 {
		h.removeUnsent = h.steps.resources.unsentAnswers.AddResponse(abort)
	}
}

// IsOverLimit reports whether h has steps while all queries and holds together exceed the limit, as small answers can.
func (h *AnswerHold) IsOverLimit() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.steps.stepCount > 0 && !h.steps.resources.isWithinStepLimit()
}

// transferToHold replaces the steps of the AnswerHold of ctx, if it has one, by those of r.
func (r *reservation) transferToHold(ctx context.Context) {
	hold, found := ctx.Value(answerHoldKey{}).(*AnswerHold)
	if !found {
		return
	}
	hold.mutex.Lock()
	defer hold.mutex.Unlock()
	if !hold.isReleased {
		hold.steps.releaseSteps()
		hold.steps = *r
		r.stepCount = 0
	}
}
