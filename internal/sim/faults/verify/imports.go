package verify

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
)

// An import changes the captures. A timeline from before it must equal the oracle's without that host.

// listUnimportedSets returns each set of hosts that can have been those without any import at some time in interval.
func (c *checker) listUnimportedSets(interval timeline.Range) [][]string {
	sets := [][]string{nil}
	for host, entries := range c.byHost {
		if len(c.listReplayed(host)) > 0 || slices.ContainsFunc(entries, func(e *entry) bool { return e.storedAt < interval.Start }) {
			continue
		}
		mayBeImported := slices.ContainsFunc(entries, func(e *entry) bool { return e.seenAt <= interval.End })
		for index, hosts := range sets {
			if sets[index] = append(slices.Clone(hosts), host); mayBeImported {
				sets = append(sets, hosts)
			}
		}
	}
	return sets
}

// listEarlierSources returns the captures of o without each of those sets that is not empty.
func (c *checker) listEarlierSources(o *oracle, interval timeline.Range) (sources []capture.Source) {
	for _, hosts := range c.listUnimportedSets(interval) {
		if len(hosts) > 0 {
			sources = append(sources, unimportedSource{o.source, hosts})
		}
	}
	return sources
}

// unimportedSource is a Source that has captured nothing of hosts.
type unimportedSource struct {
	source capture.Source
	hosts  []string
}

// ReadWindow implements capture.Source.
func (s unimportedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if slices.Contains(s.hosts, host) {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotCaptured}}}, nil
	}
	return s.source.ReadWindow(ctx, host, span)
}
