package kilnsim

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"kilntrace/internal/sim/testbed"
)

const (
	fallbackNotice = "cannot run live"
	refusalPattern = `observed .*RouteRefused .*route=401`
	holderPattern  = `Why: +route=401 has been held since .* by SetRoute route=401 train=7\d+`
)

// checkProcessesEnded returns an error if the command line of a process names directory.
func checkProcessesEnded(directory string) error {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if args, _ := process.CmdLine(); strings.Contains(strings.Join(args, " "), directory) {
			return fmt.Errorf("process %d still runs: %v", process.PID, args)
		}
	}
	return err
}

func checkCleanup(directory string) error {
	entries, err := os.ReadDir(directory)
	if len(entries) > 0 {
		return fmt.Errorf("%s still holds %v", directory, entries)
	}
	return errors.Join(err, checkProcessesEnded(directory))
}

func TestDemoWithSimulatedCaptures(t *testing.T) {
	requirePatterns(t, runKilnsim(t, "demo", "--simulated"), fallbackNotice,
		`Cause: ReservationRefused .*from lock-table-01`, holderPattern, refusalPattern)
}

func TestDemoExplainsAnOutage(t *testing.T) {
	requirePatterns(t, runKilnsim(t, "demo", "--scenario", "host-death"), `ctl-\d+: host unreachable, \d+ failed requests`,
		`Cause: .* timed out`, `Why: +ctl-\d+ has acknowledged nothing since`)
}

// A wrong sequence number, timestamp or join in the live truth shows as a violation in the second run.
func TestLiveDemo(t *testing.T) {
	output := runKilnsim(t, "demo")
	requirePatterns(t, output, "Cause: ", refusalPattern)
	if strings.Contains(output, fallbackNotice) {
		t.Skip("this machine has no user namespaces for the live application")
	}
	output = runKilnsim(t, "demo", "--load", "2s", "--query-rate", "5", "--window-interval", "1500ms")
	requirePatterns(t, output, `1 window queries`, `parent-link +[1-9]`, `offered [1-9]\d+ messages/s on 6 hosts`, "violations: 0")
}

// A wrong instance, address or abort in the live truth shows as a violation or as a failed join.
func TestLiveFailover(t *testing.T) {
	output := runKilnsim(t, "demo", "--scenario", "failover", "--failover-span", "30s", "--load", "16s", "--query-rate",
		"5", "--window-interval", "0")
	requirePatterns(t, output, `stated-cause-outside-switch +[1-9]`, "violations: 0")
}

func TestSignalEndsEveryProcessOfTheDemo(t *testing.T) {
	for signal, checkEnd := range map[syscall.Signal]func(string) error{
		syscall.SIGINT:  checkCleanup,
		syscall.SIGKILL: checkProcessesEnded,
	} {
		command := kilnsim.NewCommand("demo")
		temporaryDirectory := t.TempDir()
		command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
		progress, err := command.StderrPipe()
		if err := errors.Join(err, command.Start()); err != nil {
			t.Fatal(err)
		}
		for lines := bufio.NewScanner(progress); lines.Scan() && !strings.Contains(lines.Text(), "for another"); {
		}
		if checkProcessesEnded(temporaryDirectory) == nil {
			t.Error("the demo has started no process")
		}
		if err := command.Process.Signal(signal); err != nil || command.Wait() == nil {
			t.Errorf("%v did not interrupt the demo: %v", signal, err)
		}
		if err := testbed.WaitUntil(t.Context(), func(context.Context) error { return checkEnd(temporaryDirectory) }); err != nil {
			t.Errorf("after %v: %v", signal, err)
		}
	}
}
