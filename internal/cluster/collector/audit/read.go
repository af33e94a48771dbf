package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/url"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
)

// maxDuplicateDistance is the number of records within which a scan omits the copies that a hedged write has made.
const maxDuplicateDistance = 1 << 16

type recordKey struct {
	requestID string
	outcome   api.AuditOutcome
}

// recordFilter is an api.AuditFilter with both bounds.
type recordFilter struct {
	timeline.Range
	name   string
	action api.AuditAction
}

func parseFilter(parameters url.Values) (recordFilter, error) {
	filter := recordFilter{timeline.Range{End: math.MaxInt64}, parameters.Get("name"), api.AuditAction(parameters.Get("action"))}
	if filter.action != "" && !slices.Contains(api.AuditActions, filter.action) {
		return filter, input.Errorf("action %q: expected one of %v", filter.action, api.AuditActions)
	}
	var err error
	if parameters.Has("start") || parameters.Has("end") {
		filter.Range, err = api.ParseRange(parameters)
	}
	return filter, err
}

func (f recordFilter) matches(record api.AuditRecord) bool {
	return f.Start <= int64(record.Time) && int64(record.Time) < f.End && cmp.Or(f.name, record.Name) == record.Name &&
		cmp.Or(f.action, record.Action) == record.Action
}

// ServeRecords serves api.AuditPath. It first copies the latest records of the other collectors.
func (l *Log) ServeRecords(w http.ResponseWriter, r *http.Request) error {
	filter, err := parseFilter(r.URL.Query())
	if err != nil {
		return err
	}
	if err := l.cluster.SyncShared(r.Context()); err != nil { // for the roster
		return err
	}
	lacksArchived := l.cluster.GetState().GetArchive().LacksAuditLog // before the copy, which then has what was restored
	unreachable := l.replicateFiles(r.Context())
	w.Header().Set("Content-Type", "application/x-ndjson")
	encoder := json.NewEncoder(w)
	summary, err := l.files.scanRecords(filter, func(record api.AuditRecord) error {
		return errors.Join(r.Context().Err(), encoder.Encode(api.AuditLine{Record: &record}))
	})
	if err == nil { // otherwise the client has disconnected
		summary.Unreachable, summary.LacksArchived = unreachable, lacksArchived
		_ = encoder.Encode(api.AuditLine{Summary: &summary})
	}
	return nil
}

// scanRecords calls visit with the records that match filter, oldest first, until it fails. It holds only those of the
// files that overlap in time.
func (s *fileSet) scanRecords(filter recordFilter, visit func(api.AuditRecord) error) (summary api.AuditSummary, err error) {
	files := slices.DeleteFunc(s.listFiles(), func(file fileInfo) bool { return file.End < filter.Start || file.getStart() >= filter.End })
	var pending []api.AuditRecord
	visited, _ := simplelru.NewLRU[recordKey, struct{}](maxDuplicateDistance, nil) // fails only for a size below 1
	for index, file := range files {
		data, err := s.readLines(file.Name, 0)
		if err != nil {
			summary.DamagedCount++
		}
		for line := range bytes.Lines(data) {
			if record, isValid := parseRecord(line); !isValid {
				summary.DamagedCount++
			} else if filter.matches(record) {
				pending = append(pending, record)
			}
		}
		slices.SortStableFunc(pending, func(a, b api.AuditRecord) int { return cmp.Compare(a.Time, b.Time) })
		nextStart := int64(math.MaxInt64)
		if index+1 < len(files) {
			nextStart = files[index+1].getStart()
		}
		for ; len(pending) > 0 && int64(pending[0].Time) < nextStart; pending = pending[1:] {
			key := recordKey{pending[0].RequestID, pending[0].Outcome}
			if visited.Contains(key) {
				continue
			}
			visited.Add(key, struct{}{})
			if err := visit(pending[0]); err != nil {
				return summary, err
			}
		}
	}
	if horizon := s.getHorizon(); horizon > filter.Start {
		summary.ExpiredBefore = trace.Time(horizon)
	}
	return summary, nil
}
