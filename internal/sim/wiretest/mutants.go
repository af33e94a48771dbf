package wiretest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/testbed"
)

const engine = "kilntrace/internal/engine/"

// mutations are plausible one-line defects of the engine, which show that the variants and properties can find such defects.
var mutations = map[string]testbed.Mutation{
	"flow-unsigned-distance":    {engine + "flow", `return int\(int32\(a - b\)\)`, `return int(a) - int(b)`},
	"flow-no-duplicates":        {engine + "flow", `original := connection\.findRecentDatagram\(.*\)`, `$0; original = nil`},
	"flow-summary-transport":    {engine + "flow", `State&StateDatagram == transport`, `State&StateDatagram != transport`},
	"link-adjacent-is-copy":     {engine + "link", `other\.Sequence-segment\.Sequence < segment\.Length`, `other.Sequence-segment.Sequence <= segment.Length`},
	"link-always-delivered":     {engine + "link", `return !isReceived \|\| p\.isDelivered\(segment\)\n`, "return true\n"},
	"link-latency-sign":         {engine + "link", `findMedian\(offsets\) \+ applySign`, `findMedian(offsets) - applySign`},
	"link-ignores-skew":         {engine + "link", `return peerTime \+ findMedian\(offsets\)`, `return peerTime + 0*findMedian(offsets)`},
	"http-no-pipeline":          {engine + "dissect/http1", `bounds\.limit = response\.slot \+ 1;`, `bounds.limit = response.slot + 2;`},
	"rasta-accepts-rejected":    {engine + "dissect/rasta", ` \|\| pdu\.repeat != nil \|\| pdu\.isRejected && hasSenderTap`, ``},
	"rasta-sends-repeats":       {engine + "dissect/rasta", `pdu\.isData\(\) && !pdu\.isRepeat `, `pdu.isData() `},
	"ledger-hole-direction":     {engine + "ledger", `hole\.Flow == s\.calleeFlow`, `hole.Flow == s.callerFlow`},
	"ledger-half-close":         {engine + "ledger", `s\.callerCloseTime = cmp\.Or\(s\.callerCloseTime, signal\.Time\)`, `$0; s.endSearchBy(signal.Time)`},
	"ledger-ignores-coverage":   {engine + "ledger", `s\.missing = append\(s\.missing, page\.Missing\.\.\.\)`, ``},
	"verdict-abort-is-timeout":  {engine + "verdict", `wire\.ConnectionAborted: +trace\.Aborted`, `wire.ConnectionAborted: trace.Timeout`},
	"verdict-no-alternative":    {engine + "verdict", `if applied\.alternative != ""`, `if false`},
	"verdict-certain-datagrams": {engine + "verdict", `datagramLossConfidence = 0\.9`, `datagramLossConfidence = 0`},
}

// ListMutants returns the names of the defects.
func ListMutants() []string { return slices.Sorted(maps.Keys(mutations)) }

// CheckMutants runs `kilnsim wire check` with checkArguments on the source tree, and on each named mutant of it. It writes a table to
// output, and returns an error if a mutant fails no variant that the source tree passes. The working directory must be inside the module.
func CheckMutants(ctx context.Context, names, checkArguments []string, output io.Writer) error {
	directory, err := os.MkdirTemp("", "wiretest")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	listFailures := func(program testbed.Program, err error) (seedsByClass map[string][]uint64, _ error) {
		if err != nil {
			return nil, err
		}
		check := exec.CommandContext(ctx, string(program), slices.Concat([]string{"wire", "check", "--failed-seeds"}, checkArguments)...)
		check.Stderr = os.Stderr
		text, err := check.Output()
		if err != nil {
			return nil, err
		}
		err = json.Unmarshal(text, &seedsByClass)
		return seedsByClass, err
	}
	baseline, err := listFailures(testbed.BuildProgram(ctx, "kilnsim", directory))
	if err != nil {
		return err
	}
	knownSeeds := slices.Concat(slices.Collect(maps.Values(baseline))...)
	fmt.Fprintln(output, "| mutant | further failed variants | most frequent class |\n|---|--:|---|")
	var survivals []error
	for _, name := range names {
		defect, found := mutations[name]
		if !found {
			return input.Errorf("unknown mutant %q; expected one of %v", name, ListMutants())
		}
		failures, err := listFailures(defect.BuildProgram(ctx, "kilnsim", directory))
		if err != nil {
			return fmt.Errorf("mutant %s: %w", name, err)
		}
		count, class := countFurtherFailures(failures, knownSeeds)
		if fmt.Fprintf(output, "| `%s` | %d | %s |\n", name, count, class); count == 0 {
			survivals = append(survivals, fmt.Errorf("mutant %s survived", name))
		}
	}
	return errors.Join(survivals...)
}

// countFurtherFailures returns the number of failed seeds beside knownSeeds, and the class with the most of them.
func countFurtherFailures(seedsByClass map[string][]uint64, knownSeeds []uint64) (count int, mostFrequent string) {
	var further []uint64
	maxCount := 0
	for _, class := range slices.Sorted(maps.Keys(seedsByClass)) {
		seeds := slices.DeleteFunc(seedsByClass[class], func(seed uint64) bool { return slices.Contains(knownSeeds, seed) })
		if further = append(further, seeds...); len(seeds) > maxCount {
			mostFrequent, maxCount = class, len(seeds)
		}
	}
	slices.Sort(further)
	return len(slices.Compact(further)), mostFrequent
}
