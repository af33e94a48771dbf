package recording

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/faultnet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

const (
	routesProgram = "routes"
	// The servers and the captures start idleTime before the desk, and end that long after it.
	idleTime = time.Second
	// Production pauses the interlocking for pauseLength, which exceeds its timeouts, at firstPause and then every pauseInterval.
	firstPause    = 5 * time.Second
	pauseInterval = 10 * time.Second
	pauseLength   = 150 * time.Millisecond
)

// hostRoles lists the processes of each host.
var hostRoles = map[string][]string{
	"office": {"desk"}, "front": {"gateway", "timetable"}, "core": {"interlocking"}, "data": {"store"},
	"east": {"field-east"}, "west": {"field-west"},
}

// routesRun is one run of examples/routes on a network of its own.
type routesRun struct {
	*scenario.Plan
	directory string
	// Entries of directory. A run without spanDirectory is production, and is captured.
	logDirectory, spanDirectory string
	origin                      int64
	network                     *faultnet.Network
}

func (r *routesRun) isProduction() bool { return r.spanDirectory == "" }

// sleepUntil reports whether ctx lasted until elapsed after the origin.
func (r *routesRun) sleepUntil(ctx context.Context, elapsed time.Duration) bool {
	return wait.Sleep(ctx, time.Until(time.Unix(0, r.origin).Add(elapsed)))
}

func (r *routesRun) runProcesses(ctx context.Context) (err error) {
	for _, name := range []string{r.logDirectory, r.spanDirectory} {
		if err := os.MkdirAll(filepath.Join(r.directory, name), 0o755); err != nil {
			return err
		}
	}
	r.origin = time.Now().UnixNano()
	config := faultnet.Config{Seed: r.Seed, Span: timeline.Range{Start: r.origin, End: r.origin + int64(r.Duration+2*idleTime)}}
	if r.isProduction() {
		config.Conditions, config.CaptureDirectory = r.Conditions, filepath.Join(r.directory, workload.CaptureDirectory)
	}
	if r.network, err = faultnet.Open(r.Production, config); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.network.WaitUntilCaptured(ctx) })
	for host := range r.Production.Hosts {
		group.Go(func() error { return r.runHost(ctx, host) })
	}
	return errors.Join(group.Wait(), r.network.Close())
}

// runHost runs the processes of host while it has power. They end by SIGTERM to write their logs, once the network loses its packets.
func (r *routesRun) runHost(ctx context.Context, host int) error {
	if !r.Production.Hosts[host].Captured {
		return r.runBoot(ctx, host, 0, idleTime, idleTime+r.Duration)
	}
	boot, start := 0, time.Duration(0)
	for _, fault := range r.Production.ListPowerLosses(host) {
		if err := r.runBoot(ctx, host, boot, start, fault.Start); err != nil || fault.End == app.Forever {
			return err
		}
		if err := r.network.BootHost(host); err != nil {
			return err
		}
		boot, start = boot+1, fault.End
	}
	return r.runBoot(ctx, host, boot, start, r.Duration+2*idleTime)
}

func (r *routesRun) runBoot(ctx context.Context, host, boot int, start, end time.Duration) error {
	r.sleepUntil(ctx, start)
	var processes errgroup.Group
	for _, role := range hostRoles[r.Production.Hosts[host].Name] {
		processes.Go(func() error {
			logPath := filepath.Join(r.directory, fmt.Sprintf("%s-%s.txt", r.logDirectory, role))
			process, err := testbed.StartProcess(r.newCommand(host, boot, role), logPath, r.network.GetNamespace(host).Enter)
			if err != nil {
				return err
			}
			for pause := firstPause; r.isProduction() && role == "interlocking" && pause < end-idleTime; pause += pauseInterval {
				if pause > start && r.sleepUntil(ctx, pause) {
					process.Pause()
					r.sleepUntil(ctx, pause+pauseLength)
					process.Resume()
				}
			}
			r.sleepUntil(ctx, end)
			return process.Stop()
		})
	}
	return processes.Wait()
}

func (r *routesRun) newCommand(host, boot int, role string) *exec.Cmd {
	name := fmt.Sprint(role, "-", boot)
	command := exec.Command(filepath.Join(r.directory, routesProgram))
	addFlag := func(name string, value any) { command.Args = append(command.Args, fmt.Sprintf("-%s=%v", name, value)) }
	seed, rate := 2*r.Seed+1, float64(productionRate)
	if !r.isProduction() {
		seed, rate = 2*r.Seed, testRate
		addFlag("spans", filepath.Join(r.directory, r.spanDirectory, name+".otlp"))
	}
	if r.Scenario == scenario.FieldLinks {
		rate *= fieldRateShare
		addFlag("time-scale", fieldTimeScale)
	}
	addFlag("role", role)
	addFlag("host", r.Production.Hosts[host].Name)
	addFlag("log", filepath.Join(r.directory, r.logDirectory, name+".jsonl"))
	addFlag("boot", boot)
	addFlag("seed", seed)
	addFlag("rate", rate)
	addFlag("no-timeouts", r.spanDirectory == workload.SpansOnlyDirectory)
	for _, fault := range r.Production.Faults {
		for _, component := range fault.Components {
			interval := fault.GetInterval(r.origin)
			addFlag("fault", fmt.Sprint(r.Production.Components[component].Name, " ", interval.Start, interval.End, int64(fault.Delay)))
		}
	}
	return command
}
