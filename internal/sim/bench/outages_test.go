package bench

import (
	"strings"
	"testing"

	"kilntrace/internal/sim/score"
)

func TestOutageTableNamesMissedTargets(t *testing.T) {
	var table OutageTable
	expected := map[*Row]string{}
	addRow := func(name string, cause, host, wrong int, misses string) {
		row := &Row{Name: name, Accuracy: score.Report{Metrics: map[string]score.Ratio{
			score.StatedCause: {Count: cause, Total: 1000}, score.FaultyHost: {Count: host, Total: 1000},
			score.ConfidentCausesWrong: {Count: wrong, Total: 1000},
		}}}
		table, expected[row] = append(table, row), misses
	}
	addRow("no-fault, random", 900, 1000, 0, "none")
	addRow("no-fault, random, spans", 800, 1000, 0, "none")
	addRow("flapping, random", 860, 990, 5, "cause")
	addRow("flapping, random, spans", 780, 989, 6, "host, confidence")
	addRow("flapping, signalling", 949, 1000, 0, "cause")
	for index, line := range strings.Split(table.String(), "\n")[2 : 2+len(table)] {
		if !strings.HasSuffix(line, "| "+expected[table[index]]+" |") {
			t.Errorf("got %s, expected the missed targets %q", line, expected[table[index]])
		}
	}
}
