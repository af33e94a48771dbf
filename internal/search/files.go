package search

import (
	"context"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// FileNode is the Node of capture files and one model.
type FileNode struct {
	capture.Source
	Engine  *query.Engine // reads Source
	Extents map[string]timeline.Range
}

// NewFileNode reads the extent of each captured host of the engine's model.
func NewFileNode(ctx context.Context, engine *query.Engine, captures *capture.Directory) (*FileNode, error) {
	var hostNames []string
	for _, host := range engine.Model().Deployment.Hosts {
		if host.IsCaptured() {
			hostNames = append(hostNames, host.Name)
		}
	}
	extents, err := captures.ReadExtents(ctx, hostNames)
	return &FileNode{captures, engine, extents}, err
}

// Explain is an api.ExplainFunc.
func (n *FileNode) Explain(ctx context.Context, request trace.Query, modelVersion string) (*trace.Answer, error) {
	if _, err := n.FindModel(modelVersion, 0); err != nil {
		return nil, err
	}
	return n.Engine.Explain(ctx, request)
}

// FindModel returns the node's only model.
func (n *FileNode) FindModel(version string, _ int64) (*model.Model, error) {
	if version != "" && version != n.Engine.ModelVersion() && !slices.Contains(n.Engine.Model().ListVersions(), version) {
		return nil, input.Errorf("model version %q is not that of the model file, %s", version, n.Engine.Model().Version())
	}
	return n.Engine.Model(), nil
}

// ListModels implements Node. The only model applies to all time.
func (n *FileNode) ListModels() []api.ModelInfo { return nil }

// NewSession implements Node.
func (n *FileNode) NewSession(context.Context, *model.Model) (*query.Session, error) {
	return n.Engine.NewSession(query.SessionOptions{}), nil
}

// ListUncovered implements Node. It lists nothing unless Source is a query.CoverageLister.
func (n *FileNode) ListUncovered(ctx context.Context, host string, span timeline.Range) ([]timeline.Missing, error) {
	if lister, isLister := n.Source.(query.CoverageLister); isLister {
		return lister.ListUncovered(ctx, host, span)
	}
	return nil, nil
}

// ListExpired implements Node. Files do not expire.
func (n *FileNode) ListExpired(context.Context, string, timeline.Range) []timeline.Range { return nil }

// GetExtents implements Node.
func (n *FileNode) GetExtents(context.Context) map[string]timeline.Range { return n.Extents }

// GetCoverageVersion implements Node. Other files need another index directory.
func (n *FileNode) GetCoverageVersion(timeline.Range, ...string) uint64 { return 0 }
