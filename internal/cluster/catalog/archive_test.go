package catalog

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

func applyNext(state *State, commands ...Command) *State {
	for _, command := range commands {
		state = state.applyCommand(state.Index+1, command)
	}
	return state
}

func makeAttachment(backup Backup) Command { return Command{Archive: &ArchiveUpdate{Attach: &backup}} }

// makeEvictedState returns a state in which epoch 1 owns [0, 100) of "host", of which [0, 50) is evicted after commands.
func makeEvictedState(commands ...Command) *State {
	ranges := []EpochRanges{{"host", 1, []timeline.Range{{End: 50}}}}
	state := applyNext(&State{ClusterID: "first", Protocol: api.ProtocolVersion}, makeAttachment(Backup{}),
		Command{Claim: &Claim{Epoch: api.Epoch{Host: "host", ID: 1, End: 100}}},
		Command{Archive: &ArchiveUpdate{Add: &ArchiveAddition{Captured: ranges}}})
	ranges = []EpochRanges{{"host", 1, []timeline.Range{{End: 100}}}}
	return applyNext(applyNext(state, commands...), Command{Expire: &Expiry{Cutoff: 1, Ranges: ranges, EvictsOnly: true}})
}

func TestEvictionLeavesUnarchivedAndRevertedTimeOnTheCollectors(t *testing.T) {
	revert := Command{Archive: &ArchiveUpdate{Revert: []EpochRanges{{"host", 1, []timeline.Range{{Start: 40, End: 50}}}}}}
	host := applyNext(makeEvictedState(revert), revert).Hosts["host"]
	if expected := []timeline.Range{{End: 40}}; !slices.Equal(host.Evicted, expected) || len(host.Expired) > 0 {
		t.Errorf("evicted %v and expired %v, expected %v and nothing", host.Evicted, host.Expired, expected)
	}
	host = applyNext(makeEvictedState(), revert).Hosts["host"]
	if expected := []timeline.Range{{End: 50}}; !slices.Equal(host.Archived, expected) {
		t.Errorf("after a late revert, %v is archived, expected %v", host.Archived, expected)
	}
}

func TestDisputeOutlastsEvictionAndRestoration(t *testing.T) {
	disputed := timeline.Range{Start: 10, End: 20}
	state := makeEvictedState(Command{Dispute: &DisputeUpdate{Host: "host", Dispute: Dispute{Owner: 1, Rival: 2, Ranges: []timeline.Range{disputed}}}})
	restored := applyNext(&State{ClusterID: "second", Protocol: api.ProtocolVersion}, makeAttachment(state.MakeBackup()))
	for _, state := range []*State{state, restored} {
		if missing := state.ListRepeated("host", timeline.Range{End: 50}); len(missing) != 1 || missing[0].Range != disputed {
			t.Errorf("cluster %s lacks %v, expected %v", state.ClusterID, missing, disputed)
		}
		host := applyNext(state, Command{Prefer: &Preference{Host: "host", Epoch: 2}}).Hosts["host"]
		if archive := host.ClipArchive(disputed); !slices.Equal(archive.Archived, []timeline.Range{disputed}) || len(archive.Evicted) > 0 {
			t.Errorf("cluster %s has %v, expected the time of the preferred rival as archived, but not evicted", state.ClusterID, archive)
		}
		earlier := *state
		earlier.Protocol = 5
		host = applyNext(&earlier, Command{Prefer: &Preference{Host: "host", Epoch: 2}}).Hosts["host"]
		if archive := host.ClipArchive(disputed); len(archive.Archived)+len(archive.Evicted) > 0 {
			t.Errorf("cluster %s: under protocol 5, the time of the preferred rival counts as archived: %v", state.ClusterID, archive)
		}
	}
	if span := (timeline.Range{End: 50}); state.GetCoverageVersion(span) != restored.GetCoverageVersion(span) {
		t.Error("the restored coverage version differs, which invalidates the archived derived records")
	}
}

func TestAttachmentChangesNoAnswerOfAnExistingCluster(t *testing.T) {
	own, inherited := Model{ModelInfo: api.ModelInfo{Version: "own"}}, Model{ModelInfo: api.ModelInfo{Version: "inherited"}}
	state := applyNext(&State{ClusterID: "second"}, Command{Publish: &own}, Command{Claim: &Claim{Epoch: api.Epoch{Host: "host", ID: 1, Start: 20, End: 30}}},
		Command{Archive: &ArchiveUpdate{Inherit: &inherited}}, makeAttachment(makeEvictedState().MakeBackup()))
	if expected := []timeline.Range{{End: 20}, {Start: 30, End: 50}}; !slices.Equal(state.Hosts["host"].Evicted, expected) {
		t.Errorf("evicted %v, expected %v", state.Hosts["host"].Evicted, expected)
	}
	if len(state.Models) != 2 || state.Models[1].Version != own.Version {
		t.Errorf("models %v, expected its own last", state.Models)
	}
}

// Each host has one agent, which is down once a week.
func TestCatalogOf35DaysAnd3000HostsIsSmall(t *testing.T) {
	const hostCount, dayLength, maxSize = 3000, int64(24 * time.Hour), 8 << 20
	span := timeline.Range{Start: 20_000 * dayLength, End: 20_035 * dayLength}
	state := &State{ClusterID: "0123456789abcdef", Hosts: map[string]Host{}}
	for index := range hostCount {
		host := Host{Spans: []Span{{Range: timeline.Range{Start: span.Start - dayLength, End: api.OpenEnd}, Epoch: 1 << 63}}}
		host.Expired = []timeline.Range{{Start: span.Start - dayLength, End: span.Start}}
		host.Archived, host.Evicted = []timeline.Range{span}, []timeline.Range{{Start: span.Start, End: span.End - 3*dayLength}}
		for start := span.Start; start < span.End; start += 7 * dayLength {
			host.Downtime = append(host.Downtime, timeline.Range{Start: start, End: start + int64(time.Minute)})
		}
		state.Hosts[fmt.Sprintf("ctl-%04d", index)] = host
	}
	state.Hosts["other"] = Host{Spans: []Span{{Range: span}}}
	state = applyNext(state, makeAttachment(Backup{}),
		Command{Archive: &ArchiveUpdate{Add: &ArchiveAddition{span.End / int64(time.Second), []EpochRanges{{"other", 0, []timeline.Range{span}}}, nil}}})
	encoded, err := json.Marshal(state)
	testutil.NoError(t, err)
	var before, after runtime.MemStats
	var decoded State
	runtime.ReadMemStats(&before)
	testutil.NoError(t, json.Unmarshal(encoded, &decoded))
	runtime.ReadMemStats(&after)
	start := time.Now()
	applyNext(state, Command{Archive: &ArchiveUpdate{BackupIndex: 1}})
	t.Logf("%d periods; %d bytes of JSON; %d bytes allocated to decode it; an update takes %s", len(decoded.Archive.Periods), len(encoded),
		after.TotalAlloc-before.TotalAlloc, time.Since(start))
	if len(encoded) > maxSize {
		t.Errorf("the state has %d bytes, expected at most %d", len(encoded), maxSize)
	}
}
