package load

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

// failedStatus is the status of a query that got no answer.
const failedStatus trace.Status = "failed"

const answersFile = "answers.jsonl"

// Sample is one query and its outcome.
type Sample struct {
	Kind         string        `json:"kind"`
	Index        int           `json:"index"`               // in its query file, or among the samples of its kind in a live run
	Iteration    int           `json:"iteration,omitempty"` // of a looped workload
	Query        trace.Query   `json:"query"`
	Due          time.Time     `json:"due"`
	SendDelay    time.Duration `json:"send_delay_ns"` // from Due to the first request
	AttemptCount int           `json:"attempt_count"`
	Collector    int           `json:"collector"` // the index of the one that responded
	// Wait lasts until the last byte of the answer. Once a Freshness sample is scored, its wait counts from
	// the last packet of its traces.
	Wait   time.Duration `json:"wait_ns"`
	Status trace.Status  `json:"status"`
	// The position of the answer in answers.jsonl.
	Offset int64 `json:"offset"`
	Size   int   `json:"size"`

	SelectedCount      int  `json:"selected_count"`
	RightCause         bool `json:"right_cause"` // stated for every selected failure, in a complete answer
	Exact              bool `json:"exact"`
	CrossesBusiestHost bool `json:"crosses_busiest_host"`
	// HasRightCause is RightCause for an answer of any status, such as that of an overloaded collector.
	HasRightCause bool `json:"has_right_cause"`
	// RightCauseOfPresentHosts is RightCause, but the answer may lack ranges of hosts without an agent.
	RightCauseOfPresentHosts bool `json:"right_cause_of_present_hosts"`
	TouchesAbsentHost        bool `json:"touches_absent_host,omitempty"`

	timeShift time.Duration   // what a replay adds to the times of the truth
	trueQuery *workload.Query // in a live run: Query in the form that selects from the hosts' logs
}

func (s *Sample) isTimely() bool { return s.RightCause && s.Wait <= TargetWait }

// recorder keeps samples in memory and their answers on disk.
type recorder struct {
	directory string
	answers   *os.File
	size      atomic.Int64 // of answers

	mutex         sync.Mutex
	samples       []*Sample
	err           error // of the first write that failed
	requestErrors []error
}

func newRecorder(directory string) (*recorder, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, &input.Error{Err: err}
	}
	answers, err := os.Create(filepath.Join(directory, answersFile))
	return &recorder{directory: directory, answers: answers}, err
}

// addSample records a failed request like a refusal, so that all that it omits counts as wrong.
func (r *recorder) addSample(sample *Sample, result response) {
	if result.err != nil {
		refusal, _ := json.Marshal(trace.Answer{Status: trace.Refused, Reason: result.err.Error()})
		result.answer = append(refusal, '\n')
		result.status = failedStatus
	}
	if sample.Kind == Oversized {
		result.answer = nil
	}
	sample.Collector, sample.AttemptCount = result.collector, result.attemptCount
	sample.Status, sample.Size = result.status, len(result.answer)
	sample.Offset = r.size.Add(int64(sample.Size)) - int64(sample.Size)
	_, err := r.answers.WriteAt(result.answer, sample.Offset)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = append(r.samples, sample)
	r.err = cmp.Or(r.err, err)
	if result.err != nil {
		r.requestErrors = append(r.requestErrors, result.err)
	}
}

func (r *recorder) listSamples() []*Sample {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.samples
}

// checkAnyAnswered returns the error of the first request if every request failed.
func (r *recorder) checkAnyAnswered() error {
	if len(r.samples) > 0 && len(r.requestErrors) == len(r.samples) {
		return r.requestErrors[0]
	}
	return nil
}

func (s *Sample) readAnswer(answers *os.File) ([]byte, error) {
	line := make([]byte, s.Size)
	_, err := answers.ReadAt(line, s.Offset)
	return line, err
}

// ReadEncodedAnswers returns the answers of samples from the output directory of their run.
func ReadEncodedAnswers(directory string, samples []*Sample) ([][]byte, error) {
	file, err := os.Open(filepath.Join(directory, answersFile))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines := make([][]byte, len(samples))
	for i := 0; err == nil && i < len(samples); i++ {
		lines[i], err = samples[i].readAnswer(file)
	}
	return lines, err
}

func (r *recorder) readAnswers(samples []*Sample) ([]*score.Answer, error) {
	answers := make([]*score.Answer, len(samples))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, sample := range samples {
		group.Go(func() error {
			line, err := sample.readAnswer(r.answers)
			if err == nil {
				answers[i], err = score.ParseAnswer(line)
			}
			return err
		})
	}
	return answers, errors.Join(r.err, group.Wait())
}

func (r *recorder) writeSamples() error {
	var lines bytes.Buffer
	if err := truth.WriteLines(&lines, r.samples); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.directory, "samples.jsonl"), lines.Bytes(), 0o644)
}
