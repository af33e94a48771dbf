// Package growth checks that the work and the memory of decoding grow no faster than the traffic and its faults.
//
// Work is the number of executed statements, which coverage counters give. Unlike time, it does not depend on the machine's load.
package growth

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
)

const (
	// maxGrowth bounds the factor by which the cost of a scenario grows when its scale doubles.
	maxGrowth       = 2.5
	countedPackages = "kilntrace/internal/engine/...,kilntrace/internal/base/timeline"
	// scenarioVariable holds the name and the scale for runScenario.
	scenarioVariable = "KILNTRACE_GROWTH_SCENARIO"
)

// runScenario is the child process of TestCostGrowsLinearly.
func runScenario(t *testing.T, setting string) {
	var name string
	var scale int
	if _, err := fmt.Sscan(setting, &name, &scale); err != nil {
		t.Fatalf("%s is %q: %v", scenarioVariable, setting, err)
	}
	run := scenarios[name](t, scale)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	fmt.Printf("allocated %d\n", after.TotalAlloc-before.TotalAlloc)
}

// cost is that of one scenario.
type cost struct {
	statementCount float64
	allocatedSize  float64 // in bytes, which bounds the peak heap
	blockCounts    map[string]float64
}

func measureCost(t *testing.T, program, name string, scale int) (measured cost) {
	profile := filepath.Join(t.TempDir(), "profile")
	command := exec.CommandContext(t.Context(), program, "-test.run=^TestCostGrowsLinearly$", "-test.coverprofile="+profile)
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%s %d", scenarioVariable, name, scale), "GOMAXPROCS=1")
	output, err := command.CombinedOutput()
	match := regexp.MustCompile(`allocated (\d+)`).FindSubmatch(output)
	if err != nil || match == nil {
		t.Fatalf("scale %d: %v\n%s", scale, err, output)
	}
	measured.allocatedSize, err = strconv.ParseFloat(string(match[1]), 64)
	testutil.NoError(t, err)
	text, err := os.ReadFile(profile)
	testutil.NoError(t, err)
	measured.blockCounts = map[string]float64{}
	for line := range strings.Lines(string(text)) {
		var block string
		var statementCount, runCount float64
		if _, err := fmt.Sscan(line, &block, &statementCount, &runCount); err == nil {
			measured.blockCounts[block] += statementCount * runCount
			measured.statementCount += statementCount * runCount
		}
	}
	return measured
}

func TestCostGrowsLinearly(t *testing.T) {
	if setting := os.Getenv(scenarioVariable); setting != "" {
		runScenario(t, setting)
		return
	}
	program := filepath.Join(t.TempDir(), "growth.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", program, "-covermode=count", "-coverpkg="+countedPackages, ".").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	for name := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			single, double := measureCost(t, program, name, 1), measureCost(t, program, name, 2)
			t.Logf("%.1f and %.1f million statements, %.0f and %.0f MB", single.statementCount/1e6, double.statementCount/1e6,
				single.allocatedSize/1e6, double.allocatedSize/1e6)
			if double.statementCount <= maxGrowth*single.statementCount && double.allocatedSize <= maxGrowth*single.allocatedSize {
				return
			}
			t.Errorf("the cost grows by more than %g times", maxGrowth)
			for block, count := range double.blockCounts {
				if count > maxGrowth*single.blockCounts[block] && count > double.statementCount/200 {
					t.Logf("%s: %.1f and %.1f million", block, single.blockCounts[block]/1e6, count/1e6)
				}
			}
		})
	}
}
