// Package holds finds the time outside a hold on which its answers depend.
//
// A new hold with inputs keeps all that an answer can reach, so it loses nothing however long the rest takes. The leader then computes
// every trace of the hold's window, records what the engine reads, and narrows the hold to that. It does so again whenever the
// models, the solver or the captures change.
package holds

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch/resource"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// reach is the age of the oldest lock, and a quarter as much again for the trace of its holder.
const reach = resource.MaxLockAge * 5 / 4

// MergeRequest returns the hold to commit for a request. A repetition never keeps less than the existing hold, and keeps its author.
func MergeRequest(existingHolds []api.Hold, hold api.Hold) api.Hold {
	if hold.Inputs != nil {
		hold.Inputs = &api.HoldInputs{}
	}
	if index := slices.IndexFunc(existingHolds, func(existing api.Hold) bool { return existing.ID == hold.ID }); index >= 0 {
		existing := existingHolds[index]
		hold.Author = existing.Author
		if existing.Start.Before(hold.Start) {
			hold.Start = existing.Start
		}
		if existing.Inputs != nil {
			if hold.Inputs == nil || existing.Margin < hold.Margin {
				hold.Margin = existing.Margin
			}
			if hold.Inputs = existing.Inputs; hold.Window() == existing.Window() {
				return existing
			}
		}
	}
	if hold.Inputs != nil {
		hold.Inputs = new(makeUnrecorded(hold))
	}
	return hold
}

// GetReach returns all the time that the answers of hold can depend on.
func GetReach(hold api.Hold) api.HeldRange { return api.NewHeldRange("", hold.Range().Widen(reach)) }

// makeUnrecorded returns the inputs of hold while its reads are being recorded.
func makeUnrecorded(hold api.Hold) api.HoldInputs {
	return api.HoldInputs{Ranges: append(listRecorded(hold), GetReach(hold))}
}

func listRecorded(hold api.Hold) []api.HeldRange {
	return slices.DeleteFunc(hold.ListRanges(), func(held api.HeldRange) bool { return held.Host == "" })
}

// Node is what a Service needs from its collector.
type Node interface {
	capture.Source
	query.CoverageLister
	query.History
	FindModelVersion(at int64) string
	FindModel(version string, at int64) (*model.Model, error)
	Retention() time.Duration
}

// Service is used by one goroutine.
type Service struct {
	Cluster *membership.Cluster
	Node    Node
	Records query.RecordStore
	// Interval is the pause between two rounds, and the time after which a round leaves a hold for the next.
	Interval time.Duration

	recordings map[string]*recording // by computeVersion
}

// Run calls RunRound periodically until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for wait.Sleep(ctx, s.Interval) {
		s.RunRound(ctx)
	}
}

// RunRound advances each hold whose inputs are outdated, if this collector is the leader.
func (s *Service) RunRound(ctx context.Context) {
	previous := s.recordings
	s.recordings = map[string]*recording{}
	state := s.Cluster.GetState()
	for _, hold := range state.Holds {
		if hold.Inputs == nil || !s.Cluster.IsLeader() {
			continue
		}
		modelVersions := s.listModelVersions(state, hold)
		version := computeVersion(state, hold, modelVersions)
		recorded, recheck, _ := strings.Cut(hold.Inputs.Version, recheckSeparator)
		isCurrent := recorded == addInputsVersion(version, state, hold.Inputs.Ranges)
		if isCurrent && (recheck == "" || recheck == s.formatRecheck()) {
			continue
		}
		if s.recordings[version] = previous[version]; previous[version] == nil {
			s.recordings[version] = newRecording(s.Node, hold, modelVersions)
			s.recordings[version].state, s.recordings[version].isRecheck = state, isCurrent
		}
		if err := s.advanceHold(ctx, hold, version); err != nil && ctx.Err() == nil {
			s.Cluster.Logger.Warn("cannot narrow a hold to the inputs of its answers yet", "hold", hold.ID, "error", err)
		}
	}
}

// listModelVersions returns the models of the queries that start in the window of hold.
func (s *Service) listModelVersions(state *catalog.State, hold api.Hold) []string {
	versions := []string{s.Node.FindModelVersion(hold.Window().Start)}
	for _, published := range state.Models {
		if !published.From.IsZero() && hold.Window().Contains(published.From.UnixNano()) {
			versions = append(versions, s.Node.FindModelVersion(published.From.UnixNano()))
		}
	}
	slices.Sort(versions)
	return slices.DeleteFunc(slices.Compact(versions), func(version string) bool { return version == "" })
}

// recheckSeparator precedes the result of formatRecheck in the api.HoldInputs.Version of answers that lack packets.
const recheckSeparator = "-"

// formatRecheck returns a text that changes twice in each retention period. Lost or undelivered packets can arrive without a change of
// the catalog, and what they lead to must be held before they expire.
func (s *Service) formatRecheck() string {
	return strconv.FormatInt(s.Cluster.GetTime().UnixNano()/int64(s.Node.Retention()/2), 36)
}

// addInputsVersion returns an api.HoldInputs.Version. A hold keeps its inputs from expiring, so it changes only if expired ones return.
func addInputsVersion(version string, state *catalog.State, inputs []api.HeldRange) string {
	hash := sha256.New()
	fmt.Fprintln(hash, version)
	for _, held := range inputs {
		fmt.Fprintln(hash, state.GetCoverageVersion(held.Range(), held.Host))
	}
	return hex.EncodeToString(hash.Sum(nil)[:8])
}

// computeVersion returns the version of all that a recording depends on, besides the coverage of its inputs, and which the expiry of time
// that is not held leaves unchanged.
func computeVersion(state *catalog.State, hold api.Hold, modelVersions []string) string {
	hash := sha256.New()
	fmt.Fprintln(hash, hold.ID, hold.Window(), model.SolverRevision, modelVersions, state.GetCoverageVersion(hold.Range(), hold.Hosts...))
	for _, name := range state.ListHostNames() {
		if spans := state.Hosts[name].ClipSpans(GetReach(hold).Range()); len(spans) > 0 {
			fmt.Fprintln(hash, name, spans)
		}
	}
	return hex.EncodeToString(hash.Sum(nil)[:8])
}

func (s *Service) advanceHold(ctx context.Context, hold api.Hold, version string) error {
	if hold.Inputs.Version != "" {
		update := catalog.HoldUpdate{ID: hold.ID, PreviousVersion: hold.Inputs.Version, Inputs: makeUnrecorded(hold)}
		if _, err := s.Cluster.ProposeCommand(ctx, catalog.Command{UpdateHold: &update}); err != nil {
			return err
		}
	}
	current := s.recordings[version]
	if err := current.runQueries(ctx, s.Records, time.Now().Add(s.Interval)); err != nil || len(current.remaining) > 0 {
		return err
	}
	update := catalog.HoldUpdate{ID: hold.ID, Inputs: api.HoldInputs{Ranges: current.listInputs()}}
	if update.Inputs.Version = addInputsVersion(version, current.state, update.Inputs.Ranges); current.lacksPackets {
		update.Inputs.Version += recheckSeparator + s.formatRecheck()
	}
	_, err := s.Cluster.ProposeCommand(ctx, catalog.Command{UpdateHold: &update})
	if err == nil {
		delete(s.recordings, version)
	}
	return err
}
