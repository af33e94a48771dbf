package kilnsim

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/bench"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

var outageTargets = limits{score.StatedCause: bench.MinStatedCause, score.FaultyHost: bench.MinFaultyHost}

func TestAccuracyInOutages(t *testing.T) {
	t.Parallel()
	workloads := [][3]string{{"host-death", "random", bench.StructureModel}, {"host-death", "signalling", bench.SpansModel}}
	for _, name := range scenario.ListOutageNames() {
		workloads = append(workloads, [3]string{name, "signalling", bench.StructureModel})
	}
	for _, flags := range workloads {
		t.Run(strings.Join(flags[:], ","), func(t *testing.T) {
			t.Parallel()
			measureAccuracy(t, "--scenarios", flags[0], "--applications", flags[1], "--models", flags[2], "--seeds", "101",
				"--hosts", "12", "--host-rate", "1000", "--queries", "80")[0].checkLimits(t, outageTargets, 1)
		})
	}
}

// The run is in real time, so the test checks nothing that depends on the load of the machine.
func TestRecordedOutageHasItsTruth(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	t.Parallel()
	directory := t.TempDir()
	runKilnsim(t, "record", "--scenario", "host-reboot", "--hosts", "6", "--host-rate", "1000", "--profile-messages", "20000", "--output", directory)
	file, err := truth.Load(filepath.Join(directory, workload.TruthFile))
	testutil.NoError(t, err)
	notSentCount := 0
	for _, trace := range file.Traces {
		for _, step := range trace.Steps {
			if step.NotSent && len(step.Faults) > 0 {
				notSentCount++
			}
			if step.NotSent && (step.Label != truth.Lost || step.ReceiveTime != nil) {
				t.Errorf("%+v never left its host, but was captured or received", step)
			}
		}
	}
	if faults := file.Header.Faults; len(faults) != 2 || faults[0].FailedRequests+faults[1].FailedRequests == 0 || notSentCount == 0 {
		t.Fatalf("got the faults %+v and %d calls that they kept from leaving, expected two reboots that cause failures", faults, notSentCount)
	}
	_, err = os.Stat(filepath.Join(directory, workload.CaptureDirectory, file.Header.Faults[0].Hosts[0], "boot-2.pcap"))
	testutil.NoError(t, err)
}

func TestCalibrationBelowAHiddenTimeout(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{
		{"--application", "random", "--scenario", "host-death", "--seed", "71036"},
		{"--scenario", "outage-mix", "--seed", "71070", "--hosts-per-tap", "4"},
	} {
		directory := t.TempDir()
		runKilnsim(t, append([]string{"simulate", "--hosts", "12", "--host-rate", "300", "--queries", "30", "--profile-messages", "30000",
			"--output", directory}, flags...)...)
		wrong := measureAccuracy(t, directory)[0].Accuracy.Metrics[score.ConfidentCausesWrong]
		if wrong.Count > 0 || wrong.Total < 12 {
			t.Errorf("%v: %s is %v, expected none of at least 12", flags, score.ConfidentCausesWrong, wrong)
		}
	}
}

// The run of one query has an unmodeled call that times out, and so no instruction.
func TestUnmodeledTimeoutInAnOutageIsAnswered(t *testing.T) {
	t.Parallel()
	measureAccuracy(t, "--applications", "signalling", "--scenarios", "host-reboot", "--seeds", "53008", "--hosts", "12", "--host-rate", "1000",
		"--queries", "100")[0].checkLimits(t, nil, 1)
}
