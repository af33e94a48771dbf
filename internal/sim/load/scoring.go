package load

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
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
	absentHosts []string

	mutex   sync.Mutex
	details io.Writer
	scorers map[int]*score.Scorer   // by iteration, not by kind, since a scorer compares traces across answers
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
	scorer := &sampleScorer{
		busiestHost: busiestHost, absentHosts: r.absentHosts,
		details: details, scorers: map[int]*score.Scorer{}, reports: map[string]score.Report{},
	}
	if err := errors.Join(scoreSamples(scorer), details.Flush(), r.recorder.writeSamples()); err != nil {
		return nil, err
	}
	report := &Report{BusiestHost: busiestHost, OutageStart: r.balancer.getOutageStart()}
	if oversized := selectKind(r.recorder.samples, Oversized); len(oversized) > 0 {
		report.Oversized = summarizeSamples(Oversized, oversized)
	}
	for _, kind := range kinds {
		report.addKind(kind, selectKind(r.recorder.samples, kind), scorer.reports[kind])
	}
	if len(r.absentHosts) > 0 {
		report.Absence = summarizeAbsence(report.ListSamples(Failure))
	}
	return report, nil
}

// indexedTruth is a truth file prepared for scoring.
type indexedTruth struct {
	oracle         *score.Oracle
	traces         map[int]*truth.Trace
	componentHosts map[string]string
}

func indexTruth(file *truth.File) (indexedTruth, error) {
	traces := map[int]*truth.Trace{}
	for i := range file.Traces {
		traces[file.Traces[i].ID] = &file.Traces[i]
	}
	oracle, err := score.NewOracle(file)
	return indexedTruth{oracle, traces, file.Header.ComponentHosts}, err
}

// scoreAnswers takes, for each sample, its query in the truth and its answer.
func (s *sampleScorer) scoreAnswers(indexed indexedTruth, queries []truth.Query, samples []*Sample, answers []*score.Answer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i, sample := range samples {
		scorer := cmp.Or(s.scorers[sample.Iteration], &score.Scorer{Details: s.details, WrongCauses: s.details})
		s.scorers[sample.Iteration] = scorer
		indexed.oracle.RewindSequences(answers[i], sample.Iteration)
		scorer.Report, scorer.CauseOnly = s.reports[sample.Kind], sample.Query.CauseOnly
		outcome := scorer.AddAnswer(indexed.oracle, &queries[i], answers[i])
		s.reports[sample.Kind] = scorer.Report
		sample.SelectedCount, sample.Exact = len(queries[i].Selected), outcome.Exact
		sample.RightCause = sample.Status == trace.Complete && outcome.StatedCause.Share() == 1
		sample.HasRightCause = outcome.StatedCause.Share() == 1
		sample.RightCauseOfPresentHosts = lacksOnly(answers[i], s.absentHosts) && outcome.StatedCause.Share() == 1
		sample.TouchesAbsentHost = indexed.touchesAny(queries[i].Selected, s.absentHosts)
		s.recordEvidence(sample, queries[i].Selected, indexed.traces)
	}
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
