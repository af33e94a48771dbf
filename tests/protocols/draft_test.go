package protocols

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/frontend/draft"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// checkDraft compares the addresses of each captured host, and the classes on it, with those of the deployment at expectedPath.
func checkDraft(t *testing.T, capturesPath, protocolPath, profilePath, expectedPath string) {
	captures, err := capture.OpenDirectory(capturesPath)
	testutil.NoError(t, err)
	defer captures.Close()
	description, err := protocol.Load(protocolPath)
	testutil.NoError(t, err)
	drafted, err := draft.Build(t.Context(), captures, []string{profilePath}, description, draft.ProtoSources{})
	testutil.NoError(t, err)
	listFacts := func(path string) (facts []string) {
		site, err := deployment.Load(path)
		testutil.NoError(t, err)
		for index, host := range site.Hosts {
			if !host.IsCaptured() {
				continue
			}
			for _, address := range host.Addresses {
				facts = append(facts, fmt.Sprint(host.Name, " ", address))
			}
			for _, component := range site.ListHostComponents(deployment.HostIndex(index)) {
				facts = append(facts, host.Name+" "+site.Components[component].Class)
			}
		}
		return slices.Sorted(slices.Values(facts))
	}
	actual := listFacts(capturetest.WriteFile(t, filepath.Join(t.TempDir(), "deployment.yaml"), []byte(drafted.Deployment)))
	if expected := listFacts(expectedPath); !slices.Equal(actual, expected) {
		t.Errorf("the draft has %q, expected %q:\n%s", actual, expected, drafted.Deployment)
	}
}

func TestDraftOfASimulatedSiteHasItsHiddenComponents(t *testing.T) {
	t.Parallel()
	directory := workloadtest.Simulate(t, scenario.Options{HostCount: 12, HostRate: 300, Seed: 3, ProfileMessages: 20_000}).Directory
	join := func(name string) string { return filepath.Join(directory, name) }
	checkDraft(t, join("captures"), join("protocol.yaml"), join("profile.jsonl"), join("deployment.yaml"))
}

func TestDraftOfRaSTATellsTwoHostsApart(t *testing.T) {
	t.Parallel()
	const example = "../../examples/rasta/"
	profile := newProfileWriter(t, example+"deployment.yaml")
	writeInterlockingProfile(profile)
	checkDraft(t, capturetest.FindShared(t, "captures/rasta/normal"), example+"protocol.yaml",
		capturetest.WriteFile(t, filepath.Join(t.TempDir(), "profile.jsonl"), profile.lines.Bytes()), example+"deployment.yaml")
}
