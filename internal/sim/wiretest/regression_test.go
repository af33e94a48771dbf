package wiretest

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/wiretest/variant"
)

// regression is a shrunk variant that once had a violation of Class.
type regression struct {
	Class           string
	Seed, Execution uint64
	Variant         variant.Variant
	// HasOtherViolations marks a variant that still has violations of other classes.
	HasOtherViolations bool
}

func TestFormerlyFailingVariantsKeepTheProperties(t *testing.T) {
	t.Parallel()
	subjects, err := ReadSubjects(t.Context(), "testdata/regressions.corpus")
	testutil.NoError(t, err)
	content, err := os.ReadFile("testdata/regressions.json")
	testutil.NoError(t, err)
	var regressions []regression
	testutil.NoError(t, json.Unmarshal(content, &regressions))
	for _, row := range regressions {
		t.Run(fmt.Sprint(row.Seed, " ", row.Class), func(t *testing.T) {
			t.Parallel()
			index := slices.IndexFunc(subjects, func(s *Subject) bool { return s.Plan.Seed == row.Execution })
			violations := Case{Subject: subjects[index], Seed: row.Seed, Variant: row.Variant}.CheckProperties(t.Context()).Violations
			checkViolations := func(t testing.TB, isOfClass bool) {
				for _, violation := range violations {
					if (violation.Class == row.Class) == isOfClass {
						t.Errorf("%s: %s: %s", row.Variant, violation.Class, violation.Detail)
					}
				}
			}
			if checkViolations(t, true); row.HasOtherViolations {
				testutil.ExpectFailure(t, "generated-variants", func(t testing.TB) { checkViolations(t, false) })
			} else {
				checkViolations(t, false)
			}
		})
	}
}
