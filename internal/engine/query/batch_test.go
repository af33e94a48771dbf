package query

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/engine/trace"
)

var shuffledQueries = []trace.Query{{Start: 7}, {Start: 3}, {Start: 9}, {}, {Start: 3}, {Start: 8}, {Start: 1},
	{Start: 5}, {Start: 2}, {}}

func TestWriteAnswersKeepsOrderAndRetriesRefusalsAlone(t *testing.T) {
	var output strings.Builder
	var activeCount atomic.Int32
	statuses, err := WriteAnswers(t.Context(), &output, shuffledQueries, 4,
		func(_ context.Context, index int) ([]byte, trace.Status, error) {
			defer activeCount.Add(-1)
			if activeCount.Add(1) > 2 {
				return []byte("refused"), trace.Refused, nil
			}
			time.Sleep(time.Duration(10-index) * time.Millisecond)
			return fmt.Append(nil, index), trace.Complete, nil
		})
	if output.String() != "0123456789" || statuses[trace.Refused] || err != nil {
		t.Errorf("output %q, statuses %v, error %v", output.String(), statuses, err)
	}
}

func TestWriteAnswersCancelsAfterAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		errInvalid := errors.New("invalid")
		_, err := WriteAnswers(t.Context(), &output, make([]trace.Query, 10), 4,
			func(ctx context.Context, index int) ([]byte, trace.Status, error) {
				if index == 2 {
					time.Sleep(time.Second)
					return nil, "", errInvalid
				} else if index > 2 {
					<-ctx.Done()
				}
				return fmt.Append(nil, index), trace.Complete, nil
			})
		if output.String() != "01" || err != errInvalid {
			t.Errorf("output %q, error %v", output.String(), err)
		}
	})
}
