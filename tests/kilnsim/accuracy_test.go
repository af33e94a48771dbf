package kilnsim

import (
	"encoding/json"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/score"
)

// limits holds a share for each metric.
type limits map[string]float64

// calibrationCeilings holds the highest accepted share of wrong statements among the confident ones.
var calibrationCeilings = limits{
	score.ConfidentCausesWrong: 0.005, score.ConfidentStepsWrong: 0.005, score.ConfidentTracesWrong: 0.01, score.ConfidentLinksWrong: 0.01,
}

// minGatedFailures keeps a floor from passing on a workload that has lost its failures.
const minGatedFailures = 50

type accuracyRow struct {
	Name     string
	Accuracy struct{ Metrics map[string]score.Ratio }
}

// measureAccuracy fails on any violation.
func measureAccuracy(t *testing.T, args ...string) (rows []accuracyRow) {
	t.Helper()
	command := kilnsim.NewCommand(slices.Concat([]string{"accuracy", "--format", "json"}, args)...)
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("kilnsim accuracy %v: %v\n%s", args, err, output)
	}
	testutil.NoError(t, json.Unmarshal(output, &rows))
	return rows
}

// checkLimits accepts allowedErrors wrong confident statements even where that exceeds their ceiling, since
// one error in a small sample does.
func (r accuracyRow) checkLimits(t testing.TB, floors limits, allowedErrors int) {
	t.Helper()
	metrics := r.Accuracy.Metrics
	if count := metrics[score.StatedCause].Total; count < minGatedFailures {
		t.Errorf("%s has only %d failures", r.Name, count)
	}
	for metric, floor := range floors {
		r.checkMetric(t, metric, floor, func(t testing.TB, floor float64) {
			if metrics[metric].Share() < floor {
				t.Errorf("%s: %s is %v, below the floor of %g", r.Name, metric, metrics[metric], floor)
			}
		})
	}
	r.checkCeilings(t, allowedErrors)
}

func (r accuracyRow) checkCeilings(t testing.TB, allowedErrors int) {
	t.Helper()
	for metric, ceiling := range calibrationCeilings {
		r.checkMetric(t, metric, ceiling, func(t testing.TB, ceiling float64) {
			if ratio := r.Accuracy.Metrics[metric]; ratio.Share() > ceiling && ratio.Count > allowedErrors {
				t.Errorf("%s: %s is %v, above the ceiling of %g", r.Name, metric, ratio, ceiling)
			}
		})
	}
}

// knownMiss is a limit that the product misses.
type knownMiss struct {
	issue string
	bound float64 // the measured share, rounded away from the limit; a worse share fails the test
}

// knownMisses is indexed by the names of the test and the metric.
var knownMisses = map[[2]string]knownMiss{
	{"TestAccuracyOfSimulatedApplications/signalling/single-flight", score.StatedCause}: {"accuracy-floors", 0.70},
	{"TestCalibrationBesideADeadCallee", score.ConfidentStepsWrong}:                     {"accuracy-floors", 0.007},
	{"TestCalibrationInAStorm/9722", score.ConfidentStepsWrong}:                         {"7.5", 0.008},

	{"TestAccuracyInOutages/link-interruption,signalling,structure", score.StatedCause}:   {"outage-targets", 0.86},
	{"TestAccuracyInOutages/host-death,random,structure", score.FaultyHost}:               {"outage-targets", 0.90},
	{"TestAccuracyInOutages/host-death,signalling,spans", score.FaultyHost}:               {"outage-targets", 0.98},
	{"TestAccuracyInOutages/host-death,signalling,spans", score.StatedCause}:              {"outage-targets", 0.81},
	{"TestAccuracyInOutages/slow-dependency,signalling,structure", score.FaultyHost}:      {"outage-targets", 0.98},
	{"TestAccuracyInOutages/flapping,signalling,structure", score.StatedCause}:            {"outage-targets", 0.76},
	{"TestAccuracyInOutages/flapping,signalling,structure", score.FaultyHost}:             {"outage-targets", 0.97},
	{"TestAccuracyInOutages/switch-interruption,signalling,structure", score.StatedCause}: {"outage-targets", 0.85},
	{"TestAccuracyInOutages/switch-interruption,signalling,structure", score.FaultyHost}:  {"outage-targets", 0.97},
}

// checkMetric runs check with limit. If knownMisses lists the metric, check must fail with limit and pass with the bound.
func (r accuracyRow) checkMetric(t testing.TB, metric string, limit float64, check func(t testing.TB, limit float64)) {
	t.Helper()
	t.Logf("%s: %s %v", r.Name, metric, r.Accuracy.Metrics[metric])
	if miss, found := knownMisses[[2]string{t.Name(), metric}]; found {
		testutil.ExpectFailure(t, miss.issue, func(t testing.TB) { check(t, limit) })
		check(t, miss.bound)
	} else {
		check(t, limit)
	}
}

// The workloads are seeded and the answers deterministic, so a result changes only with the code.
func TestAccuracyOfSimulatedApplications(t *testing.T) {
	for _, test := range []struct {
		application, scenario, seeds string
		floors                       limits
	}{
		{"signalling", "full", "101,102", limits{score.StatedCause: 0.98, score.ConfidentCauses: 0.9, score.Exact: 0.77}},
		{"signalling", "storm", "101", limits{score.StatedCause: 0.96, score.ConfidentCauses: 0.65, score.Exact: 0.28}},
		{"signalling", "stale-model", "101,102", limits{score.StatedCause: 0.85}},
		{"signalling", "controller-death", "101,102", limits{score.StatedCause: 0.94}},
		{"signalling", "real-program", "101",
			limits{score.StatedCause: 0.95, score.ConfidentCauses: 0.85, score.LockHolder: 0.95, score.BreakerOpener: 0.97}},
		{"signalling", "failover", "101", limits{score.StatedCauseOutsideSwitch: 0.97}},
		{"signalling", "single-flight", "102", limits{score.StatedCause: 0.72}},
		{"signalling", "batches", "101,102", limits{score.StatedCause: 0.87}},
		{"signalling", "fail-safe", "101", limits{score.StatedCause: 0.97, score.ConfidentCauses: 0.9}},
		{"random", "tolerated-failures", "101,102,103", limits{score.StatedCause: 0.9}},
		{"random", "full", "101,102,103", limits{score.StatedCause: 0.92, score.ConfidentCauses: 0.75, score.Exact: 0.63}},
		{"random", "storm", "101,102,103", limits{score.StatedCause: 0.84, score.ConfidentCauses: 0.35}},
		{"random", "stale-model", "101,102,103", limits{score.StatedCause: 0.83}},
		{"random", "refusals", "101", limits{score.StatedCause: 0.9}},
		{"random", "loss", "101,102,103", limits{score.StatedCause: 0.94}},
		{"random", "pauses", "101,102,103", limits{score.StatedCause: 0.87}},
		{"random", "real-program", "101", limits{score.StatedCause: 0.69}},
	} {
		t.Run(test.application+"/"+test.scenario, func(t *testing.T) {
			t.Parallel()
			rows := measureAccuracy(t, "--applications", test.application, "--scenarios", test.scenario, "--seeds", test.seeds,
				"--hosts", "12", "--queries", "80", "--jobs", "1")
			rows[0].checkLimits(t, test.floors, 1)
		})
	}
}

func measureRandomApplication(t *testing.T, scenario, seed, hostCount string) accuracyRow {
	return measureAccuracy(t, "--applications", "random", "--scenarios", scenario, "--seeds", seed, "--hosts", hostCount,
		"--queries", "100")[0]
}

func TestCalibrationUnderAStaleModel(t *testing.T) {
	t.Parallel()
	measureRandomApplication(t, "stale-model", "9523", "18").checkLimits(t, nil, 1)
}

func TestCalibrationBesideADeadCallee(t *testing.T) {
	t.Parallel()
	measureRandomApplication(t, "controller-death", "9712", "12").checkLimits(t, nil, 1)
}

func TestCalibrationBesideRefusedEvents(t *testing.T) {
	t.Parallel()
	measureRandomApplication(t, "failover", "9837", "8").checkLimits(t, nil, 1)
}

func TestCalibrationInAStorm(t *testing.T) {
	t.Parallel()
	for _, seed := range []string{"7002", "9728", "9722"} {
		t.Run(seed, func(t *testing.T) { measureRandomApplication(t, "storm", seed, "12").checkLimits(t, nil, 1) })
	}
}

func TestCalibrationUnderAborts(t *testing.T) {
	t.Parallel()
	measureSeed := func(seed string) accuracyRow {
		return measureAccuracy(t, "--applications", "random", "--scenarios", "aborts", "--seeds", seed, "--hosts", "16", "--host-rate", "1200")[0]
	}
	measureSeed("8813").checkLimits(t, nil, 1)
	// This seed has too few failures for checkLimits.
	row := measureSeed("8811")
	row.checkCeilings(t, 1)
	if wrong := row.Accuracy.Metrics[score.ConfidentCausesWrong]; wrong.Count > 0 || wrong.Total == 0 {
		t.Errorf("seed 8811: %s is %v, expected none of some", score.ConfidentCausesWrong, wrong)
	}
}
