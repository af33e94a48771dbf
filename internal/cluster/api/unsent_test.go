package api

import (
	"net/http"
	"testing"

	"kilntrace/internal/base/testutil"
)

func TestSendBudgetRefusesUntilABodyIsSent(t *testing.T) {
	var budget SendBudget
	release, err := budget.ReserveBytes(2 * maxUnsentSize)
	testutil.NoError(t, err)
	if _, err := budget.ReserveBytes(1); GetStatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("error above the limit: %v, expected status 503", err)
	}
	release()
	for range 2 {
		_, err = budget.ReserveBytes(maxUnsentSize / 2)
		testutil.NoError(t, err)
	}
}
