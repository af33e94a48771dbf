package statustext

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
)

func TestStatusDistinguishesFailuresAndEscapesNames(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	earlier := now.Add(-time.Minute)
	var output strings.Builder
	err := WriteStatus(&output, api.Status{
		Time:       now,
		Collectors: []api.CollectorStatus{{State: api.CollectorReady, StoredBytes: 2e9}, {State: api.CollectorDown}},
		Hosts: []api.HostStatus{
			{
				Host: "idle\x1b[2J", State: api.AgentLive, CoveredUntil: now, LastPacket: earlier,
				Coverage: []api.Coverage{{Start: earlier, End: now, State: api.Covered, Copies: 1}},
			},
			{
				Host: "stopped", Loss: api.Loss{Start: 1e9, End: 9e9, Duration: 2 * time.Second}, State: api.AgentSilent, LastUpload: earlier, Coverage: []api.Coverage{{
					Start: earlier, End: now, State: "not_flushed",
				}},
			},
		},
	}, time.UTC)
	for _, expected := range []string{"CATALOG NOT CURRENT", "2.0 GB", "down", "live, no traffic",
		"1m0s under-replicated", "silent for 1m0s", "1m0s not_flushed", "DATA LOST: 2s of host stopped"} {
		if err != nil || !strings.Contains(output.String(), expected) || strings.Contains(output.String(), "\x1b") {
			t.Fatalf("expected %q and no escape character (%v) in:\n%s", expected, err, output.String())
		}
	}
}
