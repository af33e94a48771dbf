package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/verify"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
)

// startInterval separates the starts of schedules, which cost the most CPU time.
const startInterval = 300 * time.Millisecond

// defaultWorkloads are small, so that a schedule costs a few seconds of CPU time. Their count shares no
// factor with that of faultKinds, so each kind runs on each workload.
var defaultWorkloads = []scenario.Options{
	{Scenario: "full", Seed: 1, HostRate: 300},
	{Scenario: "hot20", Seed: 2, HostRate: 100},
	{Scenario: "loss", Seed: 3, HostRate: 200, Application: "random"},
}

// WriteDefaultFixtures writes the fixtures of the seeded schedules into directory and returns their paths.
// previous, unless it is empty, builds the models in place of kilntrace.
func WriteDefaultFixtures(ctx context.Context, kilntrace, previous testbed.Program,
	directory string) (paths []string, err error) {
	writeFixture := fixture.Write
	if previous != "" {
		writeFixture, kilntrace = fixture.WriteForUpgrade, previous
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, options := range defaultWorkloads {
		options.HostCount, options.ProfileMessages = 6, 20_000
		path := filepath.Join(directory, "fixture-"+options.Scenario)
		paths = append(paths, path)
		group.Go(func() error { return writeFixture(ctx, kilntrace, options, path) })
	}
	return paths, group.Wait()
}

// Job is one schedule to run. A Campaign passes it as JSON to the command `faults job` of Kilnsim.
type Job struct {
	ScheduleOptions
	Seed                uint64
	Kilntrace, Previous testbed.Program
	Fixture             string
	Directory           string
}

// Run runs the job in the present process. See Schedule.Run.
func (j Job) Run(ctx context.Context) (*verify.Report, error) {
	schedule, err := NewSchedule(j.Seed, j.ScheduleOptions)
	if err != nil {
		return nil, err
	}
	workload, err := fixture.Open(j.Fixture)
	if err != nil {
		return nil, err
	}
	defer workload.Close()
	return schedule.Run(ctx, j.Kilntrace, j.Previous, workload, j.Directory)
}

// Campaign runs consecutive seeds, each in a process with namespaces of its own.
type Campaign struct {
	ScheduleOptions
	Kilnsim, Kilntrace testbed.Program
	Previous           testbed.Program // as in probe.Config
	Fixtures           []string        // seeds take them in turn
	Directory          string          // keeps the history and the logs of each schedule that fails
	FirstSeed          uint64
	ScheduleCount      int
	Parallelism        int
	Progress           io.Writer // receives a line for each schedule
}

// Run returns the sum of the schedules' reports.
func (c Campaign) Run(ctx context.Context) (*verify.Report, error) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(c.Parallelism)
	total := verify.NewReport()
	for seed := c.FirstSeed; seed < c.FirstSeed+uint64(c.ScheduleCount) && wait.Sleep(ctx, startInterval); seed++ {
		schedule, err := NewSchedule(seed, c.ScheduleOptions)
		if err != nil {
			return nil, err
		}
		label := fmt.Sprintf("seed-%d", seed)
		job := Job{
			ScheduleOptions: c.ScheduleOptions,
			Seed:            seed,
			Kilntrace:       c.Kilntrace,
			Previous:        c.Previous,
			Fixture:         c.Fixtures[seed%uint64(len(c.Fixtures))],
			Directory:       filepath.Join(c.Directory, label),
		}
		group.Go(func() error {
			report := c.runJob(ctx, job)
			mutex.Lock()
			defer mutex.Unlock()
			total.Merge(label, report)
			if report.CountViolations() > 0 {
				fmt.Fprintf(c.Progress, "%s FAILED %v: %v\n", label, report.Violations, schedule)
				return nil
			}
			fmt.Fprintf(c.Progress, "%s passed: %v\n", label, schedule)
			return os.RemoveAll(job.Directory)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return total, ctx.Err()
}

func (c Campaign) runJob(ctx context.Context, job Job) *verify.Report {
	encoded, _ := json.Marshal(job) // has only strings and integers
	var log bytes.Buffer
	command := exec.CommandContext(ctx, string(c.Kilnsim), "faults", "job", string(encoded))
	command.Stderr = &log
	command.SysProcAttr = NewIsolation()
	command.Env = append(os.Environ(), "GOMAXPROCS=4")
	runtime.LockOSThread() // Pdeathsig fires when the forking thread ends
	defer runtime.UnlockOSThread()
	report := verify.NewReport()
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, report)
	}
	if err != nil {
		report.AddViolation(verify.Incomplete, "%v: %s", err, bytes.TrimSpace(log.Bytes()))
	}
	report.Counts["schedules"]++
	return report
}

// NewIsolation returns the attributes of a process with its own network and mounts. For another user
// than root they add a user namespace, in which the process has the capabilities to change those.
func NewIsolation() *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{
		Pdeathsig: syscall.SIGKILL, Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS,
	}
	if os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	return attributes
}

// CheckSupport returns an error that names what this machine lacks for running schedules.
func CheckSupport() error {
	for _, path := range []string{"/dev/fuse", "/dev/net/tun"} {
		device, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return fmt.Errorf("fault schedules need FUSE and TUN devices: %w", err)
		}
		device.Close()
	}
	command := exec.Command("true")
	command.SysProcAttr = NewIsolation()
	if command.Run() != nil {
		return fmt.Errorf("fault schedules need root or user namespaces, and user %d cannot create namespaces",
			os.Geteuid())
	}
	return nil
}
