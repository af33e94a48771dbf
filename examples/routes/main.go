// Command routes is a small railway application of several processes that talk HTTP. Each process holds one
// or more components. README.md describes the application, and kilnsim record runs it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os/signal"
	"slices"
	"syscall"
)

// The listening addresses. deployment.yaml lists the same ones, except that of the timetable, which only
// its own host reaches.
const (
	gatewayAddress      = "198.51.100.2:8080"
	timetableAddress    = "127.0.0.1:8081"
	routeManagerAddress = "198.51.100.3:8082"
	storeAddress        = "198.51.100.4:8083"
	eastAddress         = "198.51.100.5:8084"
	westAddress         = "198.51.100.6:8084"
)

// roles maps the name of a process to its main function, which returns when ctx ends.
var roles = map[string]func(context.Context, *process) error{
	"desk":         runDesk,
	"gateway":      runGateway,
	"timetable":    runTimetable,
	"interlocking": runInterlocking,
	"store":        runStore,
	"field-east":   func(ctx context.Context, p *process) error { return runField(ctx, p, "east", eastAddress) },
	"field-west":   func(ctx context.Context, p *process) error { return runField(ctx, p, "west", westAddress) },
}

func main() {
	var config processConfig
	flag.StringVar(&config.role, "role", "", fmt.Sprint("one of ", slices.Sorted(maps.Keys(roles))))
	flag.StringVar(&config.host, "host", "", "host name for the spans")
	flag.StringVar(&config.logPath, "log", "", "file for the message log")
	flag.StringVar(&config.spanPath, "spans", "", "file for OTLP spans; without it the process is not traced")
	flag.Uint64Var(&config.seed, "seed", 1, "seed of the requests and the faults")
	flag.Float64Var(&config.requestRate, "rate", 100, "SetRoute requests per second, for the desk")
	flag.IntVar(&config.boot, "boot", 0, "number of earlier starts of this role; it keeps ports and message ids distinct")
	flag.IntVar(&config.timeScale, "time-scale", 1, "factor on timeouts, on the times of point machines and on worker counts")
	flag.BoolVar(&config.hasNoTimeouts, "no-timeouts", false, "let every call wait for its reply")
	flag.Func("fault", "`COMPONENT START END DELAY`, in nanoseconds: slow the component down, or with DELAY 0 hang it", config.addFault)
	flag.Parse()
	if err := runRole(config); err != nil {
		log.Fatalf("%s: %v", config.role, err)
	}
}

func runRole(config processConfig) error {
	run := roles[config.role]
	if run == nil {
		return fmt.Errorf("unknown -role %q", config.role)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	p, err := newProcess(config)
	if err != nil {
		return err
	}
	return errors.Join(run(ctx, p), p.Close())
}
