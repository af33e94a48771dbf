package load

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
)

// sampleScorer scores answers, and records each outcome in its sample. It is safe for concurrent use.
type sampleScorer struct {
	busiestHost string

	mutex   sync.Mutex
	scorer  score.Scorer            // one for all kinds, since it compares traces across answers
	reports map[string]score.Report // by kind
}

// buildReport calls scoreSamples, which must score every recorded sample.
func (r *runner) buildReport(busiestHost string, scoreSamples func(*sampleScorer) error) (*Report, error) {
	fmt.Fprintf(r.Progress, "scoring %d answers\n", len(r.recorder.samples))
	file, err := os.Create(filepath.Join(r.Directory, "details.txt"))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	details := bufio.NewWriter(file)
	scorer := &sampleScorer{busiestHost: busiestHost, scorer: score.Scorer{Details: details, WrongCauses: details}, reports: map[string]score.Report{}}
	if err := errors.Join(scoreSamples(scorer), details.Flush(), r.recorder.writeSamples()); err != nil {
		return nil, err
	}
	report := &Report{BusiestHost: busiestHost, OutageStart: r.balancer.getOutageStart()}
	for _, kind := range kinds {
		report.addKind(kind, selectKind(r.recorder.samples, kind), scorer.reports[kind])
	}
	return report, nil
}

// scoreAnswers takes, for each sample, its query in file and its answer.
func (s *sampleScorer) scoreAnswers(file *truth.File, queries []truth.Query, samples []*Sample, answers []*score.Answer) error {
	oracle, err := score.NewOracle(file)
	if err != nil {
		return err
	}
	traces := map[int]*truth.Trace{}
	for i := range file.Traces {
		traces[file.Traces[i].ID] = &file.Traces[i]
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, sample := range samples {
		s.scorer.Report = s.reports[sample.Kind]
		outcome := s.scorer.AddAnswer(oracle, &queries[i], answers[i])
		s.reports[sample.Kind] = s.scorer.Report
		sample.SelectedCount, sample.Exact = len(queries[i].Selected), outcome.Exact
		sample.RightCause = sample.Status == trace.Complete && outcome.StatedCause.Share() == 1
		s.recordEvidence(sample, queries[i].Selected, traces)
	}
	return nil
}

// recordEvidence sets the fields of sample that depend on the packets of the selected traces.
func (s *sampleScorer) recordEvidence(sample *Sample, selected []truth.StepRef, traces map[int]*truth.Trace) {
	var lastPacketTime int64
	for _, reference := range selected {
		for _, step := range traces[reference.Trace].Steps {
			for _, evidence := range step.Evidence {
				lastPacketTime = max(lastPacketTime, evidence.CaptureTime)
				sample.CrossesBusiestHost = sample.CrossesBusiestHost || evidence.Host == s.busiestHost
			}
		}
	}
	if sample.Kind == Freshness && lastPacketTime != 0 {
		sample.Wait = sample.Due.Add(sample.Wait).Sub(time.Unix(0, lastPacketTime).Add(sample.timeShift))
	}
}
