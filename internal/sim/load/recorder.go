package load

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kilntrace/internal/input"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/trace"
)

// failedStatus is the status of a query that got no answer.
const failedStatus trace.Status = "failed"

// Sample is one query and its outcome.
type Sample struct {
	Kind  string          `json:"kind"`
	Query *workload.Query `json:"query"`
	Due   time.Time       `json:"due"`
	// Wait lasts until the last byte of the answer. Once a Freshness sample is scored, its wait counts from
	// the last packet of its traces.
	Wait   time.Duration `json:"wait_ns"`
	Status trace.Status  `json:"status"`
	// The position of the answer in answers.jsonl.
	Offset int64 `json:"offset"`
	Size   int   `json:"size"`

	SelectedCount  int  `json:"selected_count"`
	RightRootCause bool `json:"right_root_cause"` // of every selected failure, in a complete answer
	Exact          bool `json:"exact"`
}

// recorder keeps samples in memory and their answers on disk.
type recorder struct {
	directory string
	answers   *os.File

	mutex   sync.Mutex
	samples []*Sample
	size    int64
	err     error
}

func newRecorder(directory string) (*recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, &input.Error{Err: err}
	}
	answers, err := os.Create(filepath.Join(directory, "answers.jsonl"))
	return &recorder{directory: directory, answers: answers}, err
}

// addSample records a failed request like a refusal, so that all that it omits counts as wrong.
func (r *recorder) addSample(sample *Sample, result response) {
	if result.err != nil {
		refusal, _ := json.Marshal(trace.Answer{Status: trace.Refused, Reason: result.err.Error()})
		result = response{answer: append(refusal, '\n'), status: failedStatus}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sample.Status, sample.Offset, sample.Size = result.status, r.size, len(result.answer)
	r.samples, r.size = append(r.samples, sample), r.size+int64(sample.Size)
	if r.err == nil {
		_, r.err = r.answers.Write(result.answer)
	}
}

func (r *recorder) listSamples() []*Sample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.samples
}

func (r *recorder) readAnswer(sample *Sample) (*score.Answer, error) {
	line := make([]byte, sample.Size)
	if _, err := r.answers.ReadAt(line, sample.Offset); err != nil {
		return nil, errors.Join(r.err, err)
	}
	return score.ParseAnswer(line)
}

func (r *recorder) writeSamples() error {
	var lines bytes.Buffer
	if err := truth.WriteLines(&lines, r.samples); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.directory, "samples.jsonl"), lines.Bytes(), 0o644)
}
