package collectortest

import (
	"flag"
	"fmt"
	"hash/fnv"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"kilntrace/internal/cluster/memnet"
)

// testVariable is the environment variable that names the only test of a subprocess of RunVirtual.
const testVariable = "KILNTRACE_VIRTUAL_TEST"

// subprocessTimeout only ends a test that hangs. With the race detector, the longest test takes a minute of one core.
const subprocessTimeout = 10 * time.Minute

// VirtualStart is the time at which a test under RunVirtual starts: a minute before the captures of the simulator.
var VirtualStart = time.Date(2027, time.January, 7, 23, 59, 0, 0, time.UTC)

var virtualSeed = flag.Uint64("virtual-seed", 0, "added to the seed of each test in virtual time")

// virtualNetwork is nil outside such a subprocess.
var virtualNetwork *memnet.Network

// RunVirtual runs test in parallel with others and in virtual time, where Start uses an in-memory network that is seeded with the
// name of the test. It runs in a subprocess, since pooled zstd coders have channels, which must not outlast a synctest bubble.
// Other code of t and of its parents runs in both processes.
func RunVirtual(t *testing.T, test func(*testing.T)) {
	if os.Getenv(testVariable) == t.Name() {
		runInBubble(t, test)
		return
	}
	t.Parallel()
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	arguments := []string{"-test.run=" + pattern, fmt.Sprint("-test.v=", testing.Verbose()), fmt.Sprint("-test.timeout=", subprocessTimeout)}
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") {
			arguments = append(arguments, fmt.Sprint("-", set.Name, "=", set.Value))
		}
	})
	command := exec.CommandContext(t.Context(), os.Args[0], arguments...)
	command.Env = append(os.Environ(), testVariable+"="+t.Name())
	// With several threads and the race detector, the runtime crashes in long bubbles.
	if build, found := debug.ReadBuildInfo(); found && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		command.Env = append(command.Env, "GOMAXPROCS=1")
	}
	if output, err := command.CombinedOutput(); err != nil || strings.Contains(string(output), "no tests to run") {
		t.Errorf("subprocess: %v\n%s", err, output)
	} else if testing.Verbose() {
		t.Logf("%s", output)
	}
}

func runInBubble(t *testing.T, test func(*testing.T)) {
	seed := fnv.New64()
	seed.Write([]byte(t.Name()))
	cryptotest.SetGlobalRandom(t, seed.Sum64()+*virtualSeed) // the ids of the collectors decide the placement
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(VirtualStart))
		virtualNetwork = memnet.New(seed.Sum64() + *virtualSeed)
		t.Cleanup(func() {
			virtualNetwork.Heal()
			time.Sleep(time.Hour) // a goroutine that outlasts every timeout fails the test
		})
		test(t)
	})
}

// IsVirtual reports whether the caller runs under RunVirtual.
func IsVirtual() bool { return virtualNetwork != nil }

// Partition cuts the links between two groups of machines, until Heal. It requires RunVirtual.
func (c *Cluster) Partition(a, b []*memnet.Machine) { c.Impair(a, b, memnet.Condition{LossShare: 1}) }

// Impair applies condition to both directions between two groups of machines, until Heal. It requires RunVirtual.
func (c *Cluster) Impair(a, b []*memnet.Machine, condition memnet.Condition) {
	c.Network.SetCondition(a, b, condition)
	c.Network.SetCondition(b, a, condition)
}

// Heal ends every Partition and Impair.
func (c *Cluster) Heal() { c.Network.Heal() }
