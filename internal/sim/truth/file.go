package truth

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"kilntrace/internal/base/input"
)

// MaxLineSize is the size limit of one line, in bytes.
const MaxLineSize = 256 << 20

// record is one line. Exactly one field is set.
type record struct {
	Header *Header `json:"header,omitempty"`
	Query  *Query  `json:"query,omitempty"`
	Trace  *Trace  `json:"trace,omitempty"`
	Flow   *Flow   `json:"flow,omitempty"`
}

// Load reads the file at path.
func Load(path string) (*File, error) {
	reader, err := input.OpenText(path)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return Read(reader, path)
}

// Read parses truth.jsonl, ignoring unknown keys inside a record. Errors begin with name.
func Read(reader io.Reader, name string) (*File, error) {
	file := &File{}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, MaxLineSize)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			if err := file.addLine(line); err != nil {
				return nil, input.Errorf("%s:%d: %w", name, lineNumber, err)
			}
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, input.Errorf("%s: %w", name, err)
	}
	return file, nil
}

func (f *File) addLine(line []byte) error {
	var parsed record
	if err := json.Unmarshal(line, &parsed); err != nil {
		return err
	}
	switch {
	case parsed.Header != nil:
		f.Header = *parsed.Header
	case parsed.Query != nil:
		f.Queries = append(f.Queries, *parsed.Query)
	case parsed.Trace != nil:
		f.Traces = append(f.Traces, *parsed.Trace)
		return parsed.Trace.checkSteps()
	case parsed.Flow != nil:
		f.Flows = append(f.Flows, *parsed.Flow)
	default:
		return errors.New("expected one of the keys header, query, trace and flow")
	}
	return nil
}

func (t *Trace) checkSteps() error {
	for i, step := range t.Steps {
		if step.Label != Observed && step.Label != Inferred && step.Label != Lost {
			return fmt.Errorf("step %d has the unknown label %q", i, step.Label)
		}
		for _, index := range []*int{step.Parent, step.Cause} {
			if index != nil && (*index < 0 || *index >= len(t.Steps)) {
				return fmt.Errorf("step %d references step %d, but the trace has %d steps", i, *index, len(t.Steps))
			}
		}
	}
	return nil
}

// Write writes f in the format that Read parses.
func (f *File) Write(writer io.Writer) error {
	records := []record{{Header: &f.Header}}
	for i := range f.Queries {
		records = append(records, record{Query: &f.Queries[i]})
	}
	for i := range f.Traces {
		records = append(records, record{Trace: &f.Traces[i]})
	}
	for i := range f.Flows {
		records = append(records, record{Flow: &f.Flows[i]})
	}
	return WriteLines(writer, records)
}

// WriteLines writes each value as one line of JSON.
func WriteLines[T any](writer io.Writer, values []T) error {
	buffered := bufio.NewWriterSize(writer, 1<<16)
	encoder := json.NewEncoder(buffered)
	for i := range values {
		if err := encoder.Encode(&values[i]); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
