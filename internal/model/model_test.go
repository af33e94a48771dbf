package model

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"kilntrace/internal/base/input"
)

func readSample(t testing.TB) []byte {
	t.Helper()
	data, err := os.ReadFile("testdata/site.model")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func parseEdited(t testing.TB, old, replacement string) (*Model, error) {
	return Parse(bytes.Replace(readSample(t), []byte(old), []byte(replacement), 1))
}

func TestVersionDependsOnContentOnly(t *testing.T) {
	computeVersion := func(old, replacement string) string {
		m, err := parseEdited(t, old, replacement)
		if err != nil {
			t.Fatal(err)
		}
		return m.Version()
	}
	original := computeVersion("", "")
	if len(original) != 16 || computeVersion("{", "{\r\n") != original {
		t.Errorf("version %q has the wrong length or depends on white space", original)
	}
	for old, replacement := range map[string]string{`"80"`: `"81"`, "192.0.2.1": "192.0.2.2", `"218"`: `"219"`, "40000000000": "1"} {
		if computeVersion(old, replacement) == original {
			t.Errorf("replacing %s with %s keeps the version", old, replacement)
		}
	}
}

func TestParseRejectsCorruptModels(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"{", "hosts:", "not a file from"},
		{`model": 1`, `model": 2`, "format is 2"},
		{`"local_transit"`, `"transit"`, "unknown field"},
		{`"text": true`, `"signed": true`, "differs from the protocol"},
		{`"host": "h"`, `"host": "absent"`, "absent"},
		{`"trigger": "Get"`, `"trigger": "Ok"`, "wrong kind"},
		{`"variable": -1`, `"variable": -7`, "variable -7"},
		{`"field": "train"`, `"field": "route"`, "no field"},
		{`"matches": 10`, `"matches": 11`, "11 matches"},
		{`"218"`, `"5000"`, "bin 5000"},
		{`"count": 10`, `"count": -1`, "count -1"},
		{"[9, 0]", "[9]", "1 counts"},
		{`"max_iterations": 2`, `"max_iterations": 0`, "max_iterations 0"},
		{`"when": "Error"`, `"when": "Get"`, "not an outcome"},
		{`"choice"`, `"switch"`, "unknown operation"},
		{"40000000000", "0", "max_activation"},
	} {
		if _, err := parseEdited(t, test.old, test.replacement); !input.IsError(err) || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("got %v, expected an input error with %q", err, test.expected)
		}
	}
}

func TestPercentileIsWithinOneBin(t *testing.T) {
	var histogram Histogram
	for duration := int64(1); duration <= 100; duration++ {
		histogram.Add(duration * 1000)
	}
	for _, percent := range []int{1, 50, 99, 100} {
		actual := histogram.Percentile(percent)
		expected := int64(percent * 1000)
		if actual < expected-expected/32 || actual > expected+expected/32 {
			t.Errorf("Percentile(%d) is %d, expected about %d", percent, actual, expected)
		}
	}
}

func TestModelKeepsItsVersionUnderEarlierSolverRevisions(t *testing.T) {
	const releasedVersion = "ff71a0d177ce9d5b" // printed by the release with solver revision 1
	m, err := Parse(readSample(t))
	if err != nil {
		t.Fatal(err)
	}
	if m.ComputeVersion(1) != releasedVersion || m.Version() == releasedVersion {
		t.Errorf("version is %s under revision 1 and %s now, expected %s and another", m.ComputeVersion(1), m.Version(), releasedVersion)
	}
}

func TestModelWithRemovedParametersKeepsItsVersion(t *testing.T) {
	const releasedVersion = "16fd4c81d46ffcc2" // printed by the release with solver revision 2
	m, err := parseEdited(t, "40000000000", `40000000000, "solver": "greedy", "disabled_evidence": ["order"]`)
	if err != nil {
		t.Fatal(err)
	}
	if version := m.ComputeVersion(2); version != releasedVersion {
		t.Errorf("version is %s under revision 2, expected %s", version, releasedVersion)
	}
}
