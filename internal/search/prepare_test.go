package search

import (
	"context"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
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

// singleMemberCluster is a pendingCluster whose polls fail once their context has ended.
type singleMemberCluster struct{ pendingCluster }

func (singleMemberCluster) SyncCatalog(context.Context) error     { return nil }
func (singleMemberCluster) Self() api.Member                      { return api.Member{} }
func (singleMemberCluster) LiveMembers() []api.Member             { return []api.Member{{}} }
func (singleMemberCluster) RankOwners(string, int64) []api.Member { return []api.Member{{}} }

func (c singleMemberCluster) ListPending(ctx context.Context, _ time.Duration) ([]api.PendingRange, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return c.pending, nil
}

func TestSearchThatPassesItsDeadlineKeepsTheReasonOfUncapturedTime(t *testing.T) {
	_, _, service := openScenario(t, "full")
	service.peers.listBlocks.run = func(_ indexContext, ctx context.Context, _ []index.Block) ([]blockGroup, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	extents := service.node.GetExtents(t.Context())
	span := getHull(extents)
	var cluster singleMemberCluster
	for host := range extents {
		unflushed := timeline.Missing{Host: host, Range: timeline.Range{Start: span.End, End: api.OpenEnd}, Reason: timeline.NotFlushed}
		cluster.pending = append(cluster.pending, api.PendingRange{Missing: unflushed})
	}
	service.Cluster = cluster
	ctx, cancel := context.WithTimeout(t.Context(), listTimeout-time.Millisecond)
	defer cancel()
	result, err := service.Search(ctx, Request{Window: newWindow(span.Start, span.End+int64(time.Hour))}, nil)
	testutil.NoError(t, err)
	if count := len(result.Missing); count == 0 || result.Missing[count-1].Reason != string(timeline.NotFlushed) {
		t.Errorf("missing %v, expected %s last", result.Missing, timeline.NotFlushed)
	}
}
