package catalog

import (
	"encoding/json"
	"slices"

	"kilntrace/internal/cluster/api"
)

// Protocol 5 put the models of other clusters before the cluster's own in the order of their backups, and did not mark them.

func (m Model) isSamePublication(other api.ModelInfo) bool {
	return m.Version == other.Version && m.From.Equal(other.From)
}

// ListInheritedModels returns the Restoration.InheritedModels of a catalog that was attached under protocol 5. others are the backups of
// the other clusters. Only one whose objects s reads is certainly a source, and so can supply a later publication.
func (s *State) ListInheritedModels(others []StoredBackup) (inherited []api.ModelInfo) {
	isSource := map[string]bool{}
	for _, period := range s.GetArchive().Periods {
		for _, id := range period.Clusters {
			isSource[id] = true
		}
	}
	for _, model := range s.Models {
		info, isListed := model.ModelInfo, false
		for _, backup := range others {
			for _, other := range backup.Models {
				if !other.isSamePublication(info) {
					continue
				}
				if isListed = true; isSource[backup.ClusterID] && other.PublishedAt.After(info.PublishedAt) {
					info = other.ModelInfo
				}
			}
		}
		if !isListed || s.hasPublished(model) {
			break
		}
		inherited = append(inherited, info)
	}
	return inherited
}

// hasPublished reports whether Changes has the publication of model.
func (s *State) hasPublished(model Model) bool {
	object := Command{Publish: &model}.NameObject()
	_, found := s.FindChange(func(change Change) bool {
		var published api.ModelInfo
		return change.Object == object && json.Unmarshal(change.Result, &published) == nil && published.Version == model.Version &&
			!published.PublishedAt.After(model.PublishedAt)
	})
	return found
}

// markInherited puts the named models before the others, in order of publication.
func (s *State) markInherited(inherited []api.ModelInfo) {
	for _, info := range inherited {
		index := slices.IndexFunc(s.Models, func(model Model) bool { return model.isSamePublication(info) })
		if index >= 0 && !s.Models[index].PublishedAt.After(info.PublishedAt) { // otherwise this cluster has published it again
			marked := Model{ModelInfo: info, Compressed: s.Models[index].Compressed, IsInherited: true}
			s.Models = insertModel(slices.Delete(slices.Clone(s.Models), index, index+1), marked)
		}
	}
}
