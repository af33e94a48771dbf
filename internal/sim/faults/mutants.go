package faults

import (
	"context"
	"maps"
	"path/filepath"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/testbed"
)

// mutations are deliberate defects, which show that the checks can fail. They exist only in the overlay
// of a build.
var mutations = map[string]testbed.Mutation{
	"one-copy":   {"kilntrace/internal/cluster/placement", `AcknowledgeCount\s*= 2`, `AcknowledgeCount = 1`},
	"skip-fsync": {"kilntrace/internal/cluster/store", `\bw\.file\.Sync\(\)`, `error(nil)`},
	"drop-missing": {
		"kilntrace/internal/cluster/collector/read", `window\.Missing = addRepeated\(.*\)`,
		`$0; window.Missing = window.Missing[:max(0, len(window.Missing)-1)]`,
	},
	"short-missing": {
		"kilntrace/internal/cluster/coordinator", `absent\.Detail = lateAgentDetail`,
		`$0; absent.End = min(absent.End, absent.Start+trace.Time(timeline.TileLength))`,
	},
	"map-order": {
		"kilntrace/internal/cluster/api", `w\.Header\(\)\.Set\(StatusHeader, string\(response\.GetStatus\(\)\)\)`,
		`$0
		if answer := response.Answer; answer != nil {
			byID := map[string]trace.Trace{}
			for _, t := range answer.Traces { byID[t.ID] = t }
			answer.Traces = answer.Traces[:0:0]
			for _, t := range byID { answer.Traces = append(answer.Traces, t) }
		}`,
	},
	"forget-spool":   {"kilntrace/internal/agent/spool", `names, err := listFiles\(files\)`, `$0; names = nil`},
	"forget-awaited": {"kilntrace/internal/engine/observe", `r\.takeAwaited\(tile\)`, `$0[:0]`},
	// The two models of a fixture usually differ in deltaKey too.
	"other-model-records": {"kilntrace/internal/engine/query",
		`deltaKey, Decisions, decisionsFormat, e\.version\)`, `nil, Decisions, decisionsFormat)`},
	"stale-records": {"kilntrace/internal/engine/query",
		`l\.view\.hasGaps\(l\.ctx, decoded\.spans, decoded\.gaps\)`, `true`},
	"unversioned-records": {"kilntrace/internal/engine/query",
		`l\.engine\.computeVersion\(decoded\.spans\) == decoded\.version`, `true`},
	"damaged-records": {"kilntrace/internal/cluster/store",
		`byteOrder\.Uint32\(data\[4:\]\)\^offset != crc32\.Checksum\(data\[8:\], checksumTable\)`, `false`},
}

// ListMutants returns the names of the deliberate defects.
func ListMutants() []string { return slices.Sorted(maps.Keys(mutations)) }

// BuildMutant compiles kilntrace with the named defect into directory. The working directory must be
// inside the module.
func BuildMutant(ctx context.Context, name, directory string) (testbed.Program, error) {
	defect, found := mutations[name]
	if !found {
		return "", input.Errorf("unknown mutant %q; expected one of %v", name, ListMutants())
	}
	return defect.BuildProgram(ctx, "kilntrace", filepath.Join(directory, name))
}
