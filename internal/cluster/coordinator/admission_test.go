package coordinator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/engine/query"
)

// runSelection admits a query that is expected to be small, and that then selects selectedCount messages.
func runSelection(t *testing.T, a *admission, selectedCount int, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), queryTimeout)
	defer cancel()
	admitted := a.newTicket(1)
	defer admitted.release()
	for _, cost := range []query.Cost{{TileCount: 1}, {TileCount: 1, SelectedCount: selectedCount, IsSelected: true}} {
		if err := admitted.admitCost(ctx, cost); err != nil {
			return err
		}
	}
	time.Sleep(duration)
	return nil
}

func TestQueryThatCannotFinishIsRefusedBeforeItsTraces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(schedule.New(1))
		if err := runSelection(t, a, 50_000, 5*time.Second); err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		if _, isRefused := errors.AsType[*query.Refusal](runSelection(t, a, 150_000, time.Hour)); !isRefused ||
			time.Since(start) > 0 {
			t.Errorf("a query of three times the size ended after %s; refused: %t", time.Since(start), isRefused)
		}
		time.Sleep(paceLifetime)
		if err := runSelection(t, a, 150_000, 0); err != nil {
			t.Errorf("long after the slow query: %v", err)
		}
	})
}

func TestLargeQueriesDelayNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(schedule.New(1))
		for range 500 {
			go func() { _ = runSelection(t, a, 50_000, queryTimeout) }() // most are refused
		}
		synctest.Wait()
		start := time.Now()
		if err := runSelection(t, a, 1, 0); err != nil || time.Since(start) > 0 {
			t.Errorf("error %v after %s", err, time.Since(start))
		}
		time.Sleep(2 * queryTimeout)
	})
}

func TestSmallQueryThatBecomesLargeIsDemoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(schedule.New(1))
		var tickets []*ticket
		for range 2*a.gates[smallClass].limit + a.gates[mediumClass].limit {
			admitted := a.newTicket(1)
			go func() { _ = admitted.admitCost(t.Context(), query.Cost{TileCount: 1}) }() // some wait until the end
			synctest.Wait()
			tickets = append(tickets, admitted)
		}
		mediumLimit := a.gates[mediumClass].limit
		for _, admitted := range tickets[:mediumLimit] {
			if err := admitted.demoteSmall(); err != nil || admitted.class != mediumClass {
				t.Fatalf("error %v and class %d, expected mediumClass", err, admitted.class)
			}
		}
		if _, isRefused := errors.AsType[*query.Refusal](tickets[mediumLimit].demoteSmall()); !isRefused {
			t.Error("a large query keeps its turn while mediumClass is full and small queries wait")
		}
	})
}
