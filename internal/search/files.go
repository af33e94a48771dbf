package search

import (
	"context"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// FlushDelay is how far "now" lies behind the clock on a cluster, so that live agents have delivered it.
const FlushDelay = 2 * time.Second

// GetReferenceTime returns the time from which relative windows count back: the end of capture files, or
// the present on a cluster.
func (s *Service) GetReferenceTime() time.Time {
	if files, isFileNode := s.node.(*FileNode); isFileNode {
		return time.Unix(0, chooseDefaultWindow(files.extents, time.Now()).End)
	}
	return time.Now().Add(-FlushDelay)
}

// FileNode presents capture files and one model as a cluster of one Node, whose catalog never changes.
type FileNode struct {
	capture.Source
	engine         *query.Engine
	extents        map[string]timeline.Range
	indexDirectory string
}

// NewFileNode reads the extent of each captured host of the engine's model. Close removes the
// temporary directory that it creates for the index.
func NewFileNode(ctx context.Context, engine *query.Engine, captures *capture.Directory) (node *FileNode, err error) {
	node = &FileNode{Source: captures, engine: engine, extents: map[string]timeline.Range{}}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, host := range engine.Model().Deployment.Hosts {
		group.Go(func() error {
			if !host.IsCaptured() || ctx.Err() != nil {
				return ctx.Err()
			}
			recording, err := captures.Recording(host.Name)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if coverage := recording.Coverage(); len(coverage) > 0 {
				node.extents[host.Name] = timeline.Range{Start: coverage[0].Start, End: coverage[len(coverage)-1].End}
			}
			return nil
		})
	}
	if err = group.Wait(); err == nil {
		node.indexDirectory, err = os.MkdirTemp("", "kilntrace-index-")
	}
	return node, err
}

// Close removes the index.
func (n *FileNode) Close() error { return os.RemoveAll(n.indexDirectory) }

// Explain is an api.ExplainFunc.
func (n *FileNode) Explain(ctx context.Context, request trace.Query, modelVersion string) (*trace.Answer, error) {
	if _, err := n.FindModel(modelVersion, 0); err != nil {
		return nil, err
	}
	return n.engine.Explain(ctx, request)
}

// FindModel returns the node's only model.
func (n *FileNode) FindModel(version string, _ int64) (*model.Model, error) {
	if version != "" && version != n.engine.Model().Version() {
		return nil, input.Errorf("model version %q is not that of the model file, %s", version, n.engine.Model().Version())
	}
	return n.engine.Model(), nil
}

// The remaining methods of Node.

func (n *FileNode) GetExtents(context.Context) map[string]timeline.Range { return n.extents }
func (n *FileNode) CoverageVersion(string) uint64                        { return 0 }
func (n *FileNode) SyncCatalog(context.Context) error                    { return nil }
func (n *FileNode) CatalogIndex() uint64                                 { return 0 }
func (n *FileNode) WaitForCatalog(context.Context, uint64) error         { return nil }
func (n *FileNode) Self() api.Member                                     { return api.Member{} }
func (n *FileNode) LiveMembers() []api.Member                            { return []api.Member{n.Self()} }
func (n *FileNode) RankOwners(string, int64) []api.Member                { return n.LiveMembers() }
func (n *FileNode) PeerClient(api.Member) *api.Client                    { return nil }
func (n *FileNode) DerivedDirectory() string                             { return n.indexDirectory }
func (n *FileNode) Logger() *slog.Logger                                 { return slog.Default() }

// ListRepeatedRanges returns nothing, since a capture file holds every pass of its clock.
func (n *FileNode) ListRepeatedRanges(timeline.Range, func(string) bool) []timeline.Missing {
	return nil
}
