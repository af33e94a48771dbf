package search

import (
	"context"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/search/index"
)

func TestListOfBlocksEndsAtTheDeadlineOfItsSearch(t *testing.T) {
	_, _, service := openScenario(t, "full")
	listDeadlines := make(chan time.Time, 1)
	service.peers.listBlocks.run = func(_ indexContext, ctx context.Context, _ []index.Block) ([]blockGroup, error) {
		deadline, _ := ctx.Deadline()
		listDeadlines <- deadline
		<-ctx.Done()
		return nil, ctx.Err()
	}
	searchDeadline := time.Now().Add(listTimeout - time.Millisecond)
	ctx, cancel := context.WithDeadline(t.Context(), searchDeadline)
	defer cancel()
	result, err := service.Search(ctx, Request{}, nil)
	testutil.NoError(t, err)
	if excess := (<-listDeadlines).Sub(searchDeadline); excess > 0 {
		t.Errorf("the list of blocks may end %s after its search", excess)
	}
	if len(result.Missing) == 0 || result.Missing[0].Reason != string(NotIndexed) {
		t.Errorf("missing %v, expected %s", result.Missing, NotIndexed)
	}
}
