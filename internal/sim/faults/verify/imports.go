package verify

import (
	"bytes"
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/faults/history"
)

// An import changes the captures. A result from before it must equal the oracle's without that host.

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

// findExpected returns the oracle's answer to event from the whole captures, unless an earlier state of the imports gives exactly encoded.
func (c *checker) findExpected(ctx context.Context, o *oracle, event history.Query, encoded []byte) (*trace.Answer, error) {
	expected, err := o.engine.Explain(ctx, event.Query)
	if err != nil || bytes.Equal(encoded, expected.AppendJSON(nil)) {
		return expected, err
	}
	for _, source := range c.listEarlierSources(o, event.Interval) {
		if earlier, err := o.explainFrom(ctx, event.Query, source); err != nil || bytes.Equal(encoded, earlier.AppendJSON(nil)) {
			return earlier, err
		}
	}
	return expected, nil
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
