package trace

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
)

// Query selects the observed messages that match every filter and were captured in [Start, End), or the
// one message that Trace locates. The answer holds the whole trace of each selected message.
type Query struct {
	Start     Time         `json:"start,omitzero"`
	End       Time         `json:"end,omitzero"`
	Host      string       `json:"host,omitempty"`      // the tap whose capture is searched; empty is every tap
	Component string       `json:"component,omitempty"` // the sender or the receiver
	Type      string       `json:"type,omitempty"`
	Fields    FieldFilters `json:"fields,omitempty"`
	Failures  bool         `json:"failures,omitempty"` // failure messages and calls that were never answered
	Trace     string       `json:"trace,omitempty"`    // a trace id, or the id of any of its observed messages
	// CauseOnly follows only the messages that lead to a failure or to a selected message, and marks the others as Step.Unexpanded.
	CauseOnly bool `json:"cause_only,omitempty"`
	// IsLocal, with Host, ends each trace where it leaves that host. Only a timeline sets it.
	IsLocal bool `json:"-"`
	// SeeksMove, with Component, makes the answer depend on each tap that can be the only one to show that component on a host which
	// the deployment does not list for it. Only a timeline sets it.
	SeeksMove bool `json:"-"`
}

// Range returns the query's window.
func (q *Query) Range() timeline.Range {
	return timeline.Range{Start: int64(q.Start), End: int64(q.End)}
}

// Validate returns an input.Error unless q has either a non-empty window, or a trace id and nothing else.
func (q *Query) Validate() error {
	hasFilter := q.Host != "" || q.Component != "" || q.Type != "" || len(q.Fields) > 0 || q.Failures
	switch {
	case q.Trace != "" && (hasFilter || q.Start != 0 || q.End != 0):
		return input.Errorf("trace %q cannot be combined with a time window or a filter", q.Trace)
	case q.Trace != "":
		return nil
	case q.End == 0:
		return input.Errorf("a query needs start and end, or a trace id")
	case q.Start < 0 || q.End <= q.Start:
		return input.Errorf("start %s and end %s do not form a window after 1970", q.Start, q.End)
	case int64(q.End) > timeline.MaxTime:
		return input.Errorf("end %s is after the year 2261", q.End)
	}
	return nil
}

// FieldFilters maps a field name to the required value: an integer, a value name or a text.
type FieldFilters map[string]string

// UnmarshalJSON accepts numbers and strings as values. A number keeps all its digits.
func (f *FieldFilters) UnmarshalJSON(data []byte) error {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(data, &values); err != nil {
		return fmt.Errorf("fields must be an object: %w", err)
	}
	*f = make(FieldFilters, len(values))
	for name, value := range values {
		text := string(value)
		if first := value[0]; first == '"' {
			if err := json.Unmarshal(value, &text); err != nil {
				return err
			}
		} else if first != '-' && (first < '0' || first > '9') {
			return fmt.Errorf("field %q must be a number or a string", name)
		} else if number, err := strconv.ParseFloat(text, 64); strings.ContainsAny(text, ".eE") &&
			(err != nil || strconv.FormatFloat(number, 'f', -1, 64) != text) { // a text field compares the spelling
			return fmt.Errorf("field %q: the number %s has several spellings; give an integer, or the exact text as a string", name, text)
		}
		(*f)[name] = text
	}
	return nil
}

// ParseFields converts filters of the form NAME=VALUE. It returns nil if there are none.
func ParseFields(filters []string) (FieldFilters, error) {
	if len(filters) == 0 {
		return nil, nil
	}
	fields := FieldFilters{}
	for _, filter := range filters {
		name, value, found := strings.Cut(filter, "=")
		name = strings.TrimSpace(name)
		if !found || name == "" {
			return nil, input.Errorf("field filter %q is not NAME=VALUE", filter)
		}
		if previous, repeated := fields[name]; repeated && previous != value {
			return nil, input.Errorf("field %q cannot equal both %q and %q", name, previous, value)
		}
		fields[name] = value
	}
	return fields, nil
}
