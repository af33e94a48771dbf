package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/unsent"
)

func TestSendBudgetRefusesUntilABodyIsSent(t *testing.T) {
	var budget SendBudget
	w := httptest.NewRecorder()
	release, err := budget.ReserveBytes(w, 2*maxUnsentSize)
	testutil.NoError(t, err)
	if _, err := budget.ReserveBytes(w, 1); GetStatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("error above the limit: %v, expected status 503", err)
	}
	release()
	for range 2 {
		_, err = budget.ReserveBytes(w, maxUnsentSize/2)
		testutil.NoError(t, err)
	}
}

// abortableWriter calls onAbort if it gets a write deadline in the past.
type abortableWriter struct {
	http.ResponseWriter
	onAbort func()
}

func (w *abortableWriter) SetWriteDeadline(deadline time.Time) error {
	if deadline.Before(time.Now()) {
		w.onAbort()
	}
	return nil
}

func TestSendBudgetAbortsOnlyTheSlowBodiesThatItNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget SendBudget
		var isAborted [3]bool
		for index := range isAborted {
			w := &abortableWriter{}
			release, err := budget.ReserveBytes(w, maxUnsentSize/2)
			testutil.NoError(t, err)
			w.onAbort = func() {
				isAborted[index] = true
				go release()
			}
			time.Sleep(unsent.MinSendTime)
		}
		if expected := [3]bool{true, false, false}; isAborted != expected {
			t.Errorf("aborted bodies: %v, expected %v", isAborted, expected)
		}
	})
}

func TestSendBudgetRefusesIfAnAbortedHandlerDoesNotReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var budget SendBudget
		w := &abortableWriter{onAbort: func() {}}
		_, err := budget.ReserveBytes(w, maxUnsentSize)
		testutil.NoError(t, err)
		time.Sleep(unsent.MinSendTime)
		if _, err := budget.ReserveBytes(w, 1); GetStatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("error while the aborted body is in memory: %v, expected status 503", err)
		}
	})
}
