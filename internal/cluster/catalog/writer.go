package catalog

import (
	"maps"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// Writer is the latest agent process that has continued a live epoch from its spool.
type Writer struct {
	Epoch   uint64      `json:"epoch"`
	Process api.Process `json:"process"`
}

// Resumption registers a Writer, unless another process has continued its epoch from the same or a later time.
type Resumption struct {
	Host string `json:"host"`
	Writer
}

// IsSuperseded reports whether the time of epoch before end includes some that is another process's to capture.
func (h Host) IsSuperseded(epoch uint64, process api.Process, end int64) bool {
	writer := h.Writer.Process
	return process.ID != 0 && h.Writer.Epoch == epoch && writer.ID != process.ID && writer.Start >= process.Start &&
		end > writer.Start
}

// applyResumption leaves Host.Version unchanged, since it changes no owner.
func (s *State) applyResumption(resumption Resumption) {
	host, found := s.Hosts[resumption.Host]
	if found && !host.IsSuperseded(resumption.Epoch, resumption.Process, api.OpenEnd) {
		host.Writer = resumption.Writer
		s.Hosts = maps.Clone(s.Hosts)
		s.Hosts[resumption.Host] = host
	}
}

// Conflict records that two processes have captured the same time under one live epoch.
type Conflict struct {
	Host   string           `json:"host"`
	Ranges []timeline.Range `json:"ranges"` // of the rejected segments that have packets
}

// applyConflict leaves Host.Version unchanged, since it changes no owner.
func (s *State) applyConflict(conflict Conflict) {
	host, found := s.Hosts[conflict.Host]
	if !found {
		return
	}
	for _, rejected := range conflict.Ranges {
		host.Repeated = host.addRepeated(rejected)
	}
	s.setDisputedHost(conflict.Host, host)
}
