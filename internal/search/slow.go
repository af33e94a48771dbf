package search

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/search/index"
)

const unreadSlowDetail = "it has slower calls; shorten the window or raise the duration"

// addSlowCalls reads the captures of tally.SlowHosts, earliest first, and adds their slow calls to tally. It returns the ranges
// that it could not read before ctx ended.
func (p modelPart) addSlowCalls(ctx context.Context, scan *index.Scan, tally *index.Tally) (unread []timeline.Missing, err error) {
	session, err := p.node.NewSession(ctx, p.store.Model)
	if err != nil {
		return nil, err
	}
	session.SetPriority(p.getPriority())
	sources := tally.SlowHosts
	slices.SortFunc(sources, func(a, b index.HostBlock) int {
		return cmp.Or(cmp.Compare(a.Block, b.Block), cmp.Compare(a.Host, b.Host))
	})
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, source := range sources {
		group.Go(func() (err error) {
			defer panics.Recover(&err)
			var found *index.Tally
			if err = ctx.Err(); err == nil {
				found, err = p.store.ScanSlowCalls(ctx, session, scan, source)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				tally.Add(found, scan.Limit)
			} else if ctx.Err() == nil {
				return err
			} else {
				unread = append(unread, timeline.Missing{
					Host: p.store.Model.Deployment.Hosts[source.Host].Name, Range: source.Block.Range().Intersect(scan.Span),
					Reason: stitch.NotSearched, Detail: unreadSlowDetail,
				})
			}
			return nil
		})
	}
	return unread, group.Wait()
}
