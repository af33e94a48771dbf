package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

// isUndecoded reports whether a query by trace id found no message, although another model may decode it.
func isUndecoded(answer *trace.Answer, err error) bool {
	if err != nil {
		return errors.Is(err, query.ErrUnknownTrace)
	}
	return len(answer.Traces) == 0 && slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool {
		return missing.Reason == string(timeline.NotUnderstood)
	})
}

// openUnderOtherModels answers a query by trace id under the latest published model that decodes its message. The model
// that applies at its time may lack the host or the protocol under which the id was printed. If no model decodes it
// within half of queryTimeout, the result is the first outcome.
func (e *execution) openUnderOtherModels(ctx context.Context, first *trace.Answer, firstErr error) (*trace.Answer, error) {
	deadline := time.Now().Add(queryTimeout / 2)
	isTried := map[string]bool{e.node.FindModelVersion(e.start): true}
	for _, published := range slices.Backward(e.node.ListModels()) {
		if isTried[published.Version] || time.Now().After(deadline) {
			continue
		}
		isTried[published.Version] = true
		other, err := e.newExecution(e.request, published.Version)
		if err != nil {
			return nil, err
		}
		other.isForwarded, other.pending, other.beganAt = e.isForwarded, e.pending, e.beganAt
		if other.selectEngine() != nil {
			continue
		}
		if answer, err := other.finishAttempts(ctx, nil); !isUndecoded(answer, err) {
			return answer, err
		}
	}
	return first, firstErr
}
