package wiretest

import (
	"context"
	"errors"
	"flag"
	"slices"
	"strconv"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"kilntrace/internal/sim/wiretest/oracle"
	"kilntrace/internal/sim/wiretest/variant"
)

// rapidMutex guards the flags of rapid, which has no other way to take a seed.
var rapidMutex sync.Mutex

// ShrinkVariant returns c, a case of the mode Random, with the smallest variant in which rapid finds a violation of class.
func (c Case) ShrinkVariant(ctx context.Context, class string) (Case, error) {
	rapidMutex.Lock()
	defer rapidMutex.Unlock()
	err := errors.Join(flag.Set("rapid.seed", strconv.Itoa(c.getRapidSeed())), flag.Set("rapid.checks", "1"), flag.Set("rapid.nofailfile", "true"))
	if !flag.Parsed() { // rapid calls testing.Short
		testing.Init()
		err = errors.Join(err, flag.CommandLine.Parse(nil))
	}
	if err != nil {
		return c, err
	}
	generator, hasFailed := variant.NewGenerator(c.Execution, c.Seed), map[string]bool{}
	rapid.Check(silentTest{}, func(t *rapid.T) {
		candidate := c
		candidate.Variant = generator.Draw(t, "variant")
		key := candidate.Variant.String()
		if _, isKnown := hasFailed[key]; !isKnown && len(key) <= len(c.Variant.String()) {
			hasFailed[key] = slices.ContainsFunc(candidate.CheckProperties(ctx).Violations, func(v oracle.Violation) bool { return v.Class == class })
		}
		if hasFailed[key] {
			c = candidate // rapid runs the smallest failing variant last
			t.Fatal(class)
		}
	})
	return c, nil
}

// silentTest discards the report of rapid.Check, which calls no other method.
type silentTest struct{ rapid.TB }

func (silentTest) Helper()               {}
func (silentTest) Name() string          { return "wiretest" }
func (silentTest) Log(...any)            {}
func (silentTest) Logf(string, ...any)   {}
func (silentTest) Errorf(string, ...any) {}
func (silentTest) Failed() bool          { return false }
