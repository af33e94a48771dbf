package search

import (
	"context"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/model"
	"kilntrace/internal/search/index"
)

const noModelDetail = "no published model applies; see `kilntrace model publish --from`"

// modelPart is the time in a window to which one model applies.
type modelPart struct {
	indexContext
	span   timeline.Range
	blocks []index.Block // that overlap span and have a capture
}

// FindModel is Node.FindModel by a catalog that is confirmed to be current.
func (s *Service) FindModel(ctx context.Context, version string, at int64) (*model.Model, error) {
	if err := s.confirmCatalog(ctx); err != nil {
		return nil, err
	}
	return s.node.FindModel(version, at)
}

func (s *Service) confirmCatalog(ctx context.Context) error {
	if s.Cluster == nil {
		return nil
	}
	if err := s.Cluster.SyncCatalog(ctx); err != nil {
		return api.Errorf(http.StatusServiceUnavailable, "the catalog is not current: %v", err)
	}
	return nil
}

// splitByModel cuts span where the model that applies changes, so a block can be in several parts. It omits the time
// before every model, and the parts without blocks except for the last. It fails if no model applies at the end of span.
func (s *Service) splitByModel(version string, span timeline.Range, blocks []index.Block) (parts []modelPart, err error) {
	cuts := []int64{span.Start, span.End}
	for _, published := range s.node.ListModels() {
		if version == "" && published.From.After(time.Unix(0, span.Start)) && published.From.Before(time.Unix(0, span.End)) {
			cuts = append(cuts, published.From.UnixNano())
		}
	}
	slices.Sort(cuts)
	for position, end := range cuts[1:] {
		part := timeline.Range{Start: cuts[position], End: end}
		if end < span.End && len(selectBlocks(blocks, part)) == 0 {
			continue
		}
		store, err := s.findStore(version, part.Start)
		switch last := len(parts) - 1; {
		case input.IsError(err) && end < span.End:
		case err != nil:
			return nil, err
		case last >= 0 && parts[last].span.End == part.Start && parts[last].store.Model.Version() == store.Model.Version():
			parts[last].span.End = end
		default:
			parts = append(parts, modelPart{indexContext: indexContext{s, store, historySearch}, span: part})
		}
	}
	for position := range parts {
		parts[position].blocks = selectBlocks(blocks, parts[position].span)
	}
	return parts, nil
}

// selectBlocks returns those of the sorted blocks that overlap span.
func selectBlocks(blocks []index.Block, span timeline.Range) []index.Block {
	if span.IsEmpty() {
		return nil
	}
	first, _ := slices.BinarySearch(blocks, index.BlockAt(span.Start))
	end, _ := slices.BinarySearch(blocks, index.BlockAt(span.End-1)+1)
	return blocks[first:end]
}

// splitScan returns the scan of each of parts. A name that a model lacks matches nothing while that model applies, and
// is an error if every model lacks it.
func splitScan(whole *index.Scan, parts []modelPart) (scans []*index.Scan, err error) {
	isValid := false
	for position, part := range parts {
		scan := new(*whole)
		scan.Span = part.span
		scan.SkipsFirstInterval = position > 0 && parts[position-1].span.End > part.span.Start-part.span.Start%index.SymptomLength
		if err = scan.Filter.Validate(part.store.Model); err != nil {
			scan.Filter = index.Filter{ExcludesAll: true}
		}
		isValid = isValid || err == nil
		scans = append(scans, scan)
	}
	if !isValid {
		return nil, err
	}
	return scans, nil
}

// listUnmodeled returns the time of blocks in span that precedes every model.
func listUnmodeled(span timeline.Range, blocks []index.Block, parts []modelPart) (missing []timeline.Missing) {
	span.End = parts[0].span.Start
	for _, block := range selectBlocks(blocks, span) {
		missing = append(missing, timeline.Missing{
			Host: AllHosts, Range: block.Range().Intersect(span), Reason: timeline.NotUnderstood, Detail: noModelDetail,
		})
	}
	return missing
}
