package catalog

import (
	"context"
	"time"
)

// A model that applies from its publication must not apply to time about which a query was answered, however long its
// commit takes. It is therefore published in two steps. Announce makes Sync wait, so that every query under the earlier
// models has begun before its commit. The leader then reads the clock, and commits that time with Activate.

// PendingModel is an announced model. Its activation keeps the distance from its PublishedAt to its From.
type PendingModel struct {
	Model
	Index uint64 `json:"index"` // of the announcement
}

// Activation publishes the model that was announced at Index.
type Activation struct {
	Index uint64    `json:"index"`
	From  time.Time `json:"from"`
}

func (s *State) addModel(added Model) {
	s.Models = append(removeMatches(s.Models, func(model Model) bool {
		return model.Version == added.Version && model.From.Equal(added.From)
	}), added)
}

func (s *State) applyActivation(activation Activation) {
	if s.PendingModel == nil || s.PendingModel.Index != activation.Index {
		return
	}
	model := s.PendingModel.Model
	model.From, model.PublishedAt = activation.From.Add(model.From.Sub(model.PublishedAt)), activation.From
	s.addModel(model)
	s.PendingModel = nil
}

// activateModel, on the leader, finishes the publication of a pending model.
func (c *Catalog) activateModel(ctx context.Context) {
	if pending := c.GetState().PendingModel; pending != nil && c.IsLeader() {
		// After an error, the next call on any leader tries again.
		_, _ = c.submitCommand(ctx, Command{Activate: &Activation{pending.Index, c.config.GetTime().UTC()}}, false)
	}
}
