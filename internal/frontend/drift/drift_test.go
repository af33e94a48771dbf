package drift_test

import (
	"cmp"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/frontend/drift"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
)

func listInputFiles(directory string) learn.Files {
	return learn.Files{
		Protocol: filepath.Join(directory, "protocol.yaml"), Deployment: filepath.Join(directory, "deployment.yaml"),
		Structure: filepath.Join(directory, "structure.yaml"), Profiles: []string{filepath.Join(directory, "profile.jsonl")},
	}
}

// checkEditedModel checks the captures of a workload against its model after edit.
func checkEditedModel(t *testing.T, directory string, edit func(*model.Model)) *drift.Report {
	built, _, err := learn.BuildFromFiles(listInputFiles(directory), model.Parameters{})
	testutil.NoError(t, err)
	edit(built)
	data, err := built.Marshal()
	testutil.NoError(t, err)
	edited, err := model.Parse(data)
	testutil.NoError(t, err)
	return checkModel(t, directory, edited)
}

func checkModel(t *testing.T, directory string, edited *model.Model) *drift.Report {
	captures, err := capture.OpenDirectory(filepath.Join(directory, "captures"))
	testutil.NoError(t, err)
	defer captures.Close()
	engine, err := query.NewEngine(edited, captures, query.Options{})
	testutil.NoError(t, err)
	var samples []drift.Sample
	for _, name := range captures.Hosts() {
		recording, err := captures.Recording(name)
		testutil.NoError(t, err)
		host, _ := edited.Deployment.FindHost(name)
		samples = append(samples, drift.SelectSamples(host, recording.Coverage()[0], int64(3*time.Second))...)
	}
	report, err := drift.Check(t.Context(), engine, captures, samples, func() {})
	testutil.NoError(t, err)
	return report
}

func writeWorkload(t *testing.T) string {
	plan, err := scenario.Build(scenario.Options{HostCount: 6, HostRate: 800, Seed: 1, ProfileMessages: 20_000})
	testutil.NoError(t, err)
	directory := filepath.Join(t.TempDir(), "workload")
	_, err = workload.Write(t.Context(), plan, directory)
	testutil.NoError(t, err)
	return directory
}

func TestCheck(t *testing.T) {
	directory := writeWorkload(t)
	report := checkEditedModel(t, directory, func(*model.Model) {})
	if report.FindingCount != 0 || report.CheckedCount < 1000 || len(report.Delays) == 0 {
		t.Fatalf("the current model gives %+v, expected measured delays and no finding", report)
	}
	if len(report.Proposals) != 1 || report.Proposals[0].Name != "route" {
		t.Errorf("the proposals are %+v, expected the opaque copies of route", report.Proposals)
	}
	// The shift of a short delay can stay below the least difference that is a finding.
	shiftedStep := slices.MaxFunc(report.Delays, func(a, b drift.DelayReport) int { return cmp.Compare(a.ProfiledMedian, b.ProfiledMedian) }).Rule
	report = checkEditedModel(t, directory, func(m *model.Model) {
		m.FindRule("RouteManager", "RoutePending").Steps = nil
		for _, rule := range m.Rules {
			for step := range model.WalkSteps(rule.Steps) {
				if original := maps.Clone(step.Delay); step.Name == shiftedStep {
					clear(step.Delay)
					for bin, count := range original {
						step.Delay[model.HistogramBin(model.BinDuration(bin)/4)] += count
					}
				}
			}
		}
	})
	var text strings.Builder
	testutil.NoError(t, drift.WriteReport(&text, report))
	if !slices.ContainsFunc(report.Flows, func(f drift.FlowReport) bool {
		return f.IsFinding && f.From == "RouteManager" && f.Type == "RouteIndication"
	}) {
		t.Errorf("the removed steps are not a finding:\n%s", &text)
	}
	if !strings.Contains(text.String(), "!  "+shiftedStep) {
		t.Errorf("the delay of %s is not a finding:\n%s", shiftedStep, &text)
	}

	report = checkEditedModel(t, directory, func(m *model.Model) {
		m.Deployment.Components[m.Deployment.ListClassComponents("Interlocking")[0]].ID = 250
	})
	if len(report.Hosts) == 0 || report.Hosts[0].UnknownComponentCount == 0 {
		t.Errorf("a changed component id gives the hosts %+v", report.Hosts)
	}
}

func TestMisconfigurationsAreFaults(t *testing.T) {
	directory := writeWorkload(t)
	for expected, edit := range map[string]func(*model.Model){
		"byte_order":        func(m *model.Model) { m.Protocol.Protocols[0].ByteOrder = "little" },
		"no protocol lists": func(m *model.Model) { m.Protocol.Protocols[0].Ports = []string{"8000"} },
		"correct host or standby_hosts": func(m *model.Model) {
			moved := &m.Deployment.Components[m.Deployment.ListClassComponents("Interlocking")[0]]
			moved.Host = m.Deployment.Hosts[slices.IndexFunc(m.Deployment.Hosts, func(h deployment.Host) bool {
				return h.Name != moved.Host
			})].Name
		},
		"complete its peers": func(m *model.Model) {
			for index := range m.Deployment.Components {
				m.Deployment.Components[index].Peers = []string{}
			}
		},
	} {
		report := checkEditedModel(t, directory, edit)
		if !slices.ContainsFunc(report.Faults, func(f drift.FaultReport) bool { return strings.Contains(f.Description, expected) }) {
			t.Errorf("the faults are %q, expected one with %q", report.Faults, expected)
		}
	}
}

func TestSelectSamplesSpreadsTiles(t *testing.T) {
	span := timeline.Range{End: 8 * timeline.TileLength}
	actual := drift.SelectSamples(0, span, 2*timeline.TileLength)
	expected := []drift.Sample{{Tile: 2, LastTile: 5, Window: span}, {Tile: 6, LastTile: 7, Window: span}}
	if !slices.Equal(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
	if all := drift.SelectSamples(0, span, 2*span.End); len(slices.Compact(all)) != 8 {
		t.Errorf("got %d distinct tiles, expected 8", len(all))
	}
}
