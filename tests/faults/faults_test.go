package faults_test

import (
	"errors"
	"strings"
	"testing"

	"kilntrace/internal/sim/faults"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/verify"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
)

func prepareCampaign(t *testing.T) faults.Campaign {
	if testing.Short() {
		t.Skip("fault schedules take too long for -short")
	}
	if err := faults.CheckSupport(); err != nil {
		t.Skip(err)
	}
	campaign := faults.Campaign{Fixtures: []string{t.TempDir()}, ScheduleCount: 1, Parallelism: 1}
	var simulatorErr, productErr error
	campaign.Kilnsim, simulatorErr = testbed.BuildProgram(t.Context(), "kilnsim", t.TempDir())
	campaign.Kilntrace, productErr = testbed.BuildProgram(t.Context(), "kilntrace", t.TempDir())
	options := scenario.Options{Seed: 1, HostCount: 6, HostRate: 150, ProfileMessages: 10_000}
	err := errors.Join(simulatorErr, productErr,
		fixture.Write(t.Context(), campaign.Kilntrace, options, campaign.Fixtures[0]))
	if err != nil {
		t.Fatal(err)
	}
	return campaign
}

// runSchedule injects the last of kinds after presolving.
func runSchedule(t *testing.T, campaign faults.Campaign, seed uint64, kinds ...string) *verify.Report {
	campaign.FirstSeed = seed
	campaign.Directory = t.TempDir()
	campaign.Progress = t.Output()
	campaign.ScheduleOptions = faults.ScheduleOptions{
		CollectorCount: 3, Kinds: kinds[:len(kinds)-1], LateKind: kinds[len(kinds)-1],
	}
	report, err := campaign.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	campaign := prepareCampaign(t)
	for index, kinds := range [][]string{
		{"power-loss-all", "agent-kill", "model-publication"},
		{"isolated-disk-loss", "agent-pause", "bad-input", "full-disk"},
		{"old-disk", "leader-partition", "lost-acknowledgements", "late-import"}, // the agents of seed 3 import files
		{"outage", "derived-damage"},
	} {
		t.Run(strings.Join(kinds, ","), func(t *testing.T) {
			report := runSchedule(t, campaign, uint64(index+1), kinds...)
			if report.CountViolations() > 0 || report.Counts[verify.ComparedTraces] == 0 ||
				report.Counts[verify.StoredTiles] == 0 {
				t.Errorf("expected compared traces, stored tiles and no violation:\n%v", report)
			}
		})
	}
	t.Run("skipped fsync is detected", func(t *testing.T) {
		var err error
		if campaign.Kilntrace, err = faults.BuildMutant(t.Context(), "skip-fsync", t.TempDir()); err != nil {
			t.Fatal(err)
		}
		report := runSchedule(t, campaign, 1, "power-loss-all",
			faults.NoFault)
		if report.Violations[verify.LostSegment] == 0 {
			t.Errorf("expected lost segments:\n%v", report)
		}
	})
}

func TestPromisesHoldUnderPartialFailuresAndDeletions(t *testing.T) {
	t.Parallel()
	campaign := prepareCampaign(t)
	var err error
	if campaign.Fixtures, err = faults.WriteDefaultFixtures(t.Context(), campaign.Kilntrace, "", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	total := verify.NewReport()
	for index, kinds := range [][]string{
		{"failed-disk", "later-model", "expiry", faults.NoFault},
		{"hung-disk", "epoch-removal", faults.NoFault},
		{"delayed-command", "late-import"},
		{"leader-inbound-cut", faults.NoFault},
	} {
		total.Merge(strings.Join(kinds, ","), runSchedule(t, campaign, uint64(89100+index), kinds...))
	}
	if total.CountViolations() > 0 {
		t.Errorf("expected no violation:\n%v", total)
	}
	for _, name := range []string{verify.ComparedTraces, verify.ComparedFindings, verify.ComparedVisits, verify.VerifiedBundles, verify.TrueSelections} {
		if total.Counts[name] == 0 {
			t.Errorf("the count of %q is 0", name)
		}
	}
}
