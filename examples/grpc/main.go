// Command grpc is a small railway application of several processes that talk gRPC. README.md describes it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"net/netip"
	"os/signal"
	"slices"
	"syscall"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
)

// addresses holds that of each role, as in deployment.yaml.
var addresses = map[string]string{
	"desk": "127.0.2.1:0", "gateway": "127.0.2.2:9000", "timetable": "127.0.2.3:9001", "interlocking": "127.0.2.4:9002", "locks": "127.0.2.4:9003",
	"points-east": "127.0.2.5:9004", "points-west": "127.0.2.6:9004",
}

// roles maps the name of a process to its main function, which returns when ctx ends.
var roles = map[string]func(context.Context, *process) error{
	"desk": runDesk, "gateway": runGateway, "timetable": runTimetable, "interlocking": runInterlocking, "locks": runLocks,
	"points-east": runPoints, "points-west": runPoints,
}

func main() {
	var p process
	flag.StringVar(&p.role, "role", "", fmt.Sprint("one of ", slices.Sorted(maps.Keys(roles))))
	flag.StringVar(&p.otlpAddress, "otlp", "", "`ADDRESS` of an OTLP/HTTP receiver; without it the process is not traced")
	flag.Uint64Var(&p.seed, "seed", 1, "seed of the requests and the refusals")
	flag.Float64Var(&p.requestRate, "rate", 100, "requests per second, for the desk")
	flag.BoolVar(&p.sendsDeadlines, "deadlines", true, "send the deadline of each call; otherwise only cancel it then")
	flag.Parse()
	if err := runRole(&p); err != nil {
		log.Fatalf("%s: %v", p.role, err)
	}
}

func runRole(p *process) error {
	if roles[p.role] == nil {
		return fmt.Errorf("unknown -role %q", p.role)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	p.address = netip.MustParseAddrPort(addresses[p.role])
	if p.otlpAddress != "" {
		provider, err := startTracing(p)
		if err != nil {
			return err
		}
		defer provider.Shutdown(context.Background())
	}
	return roles[p.role](ctx, p)
}

// startTracing installs the stock exporter. The spans are those of otelgrpc alone, and hold no field of a message.
func startTracing(p *process) (*sdktrace.TracerProvider, error) {
	exporter, err := otlptracehttp.New(context.Background(), otlptracehttp.WithEndpoint(p.otlpAddress), otlptracehttp.WithInsecure())
	if err != nil {
		return nil, err
	}
	provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter, sdktrace.WithBlocking()), sdktrace.WithResource(
		resource.NewSchemaless(attribute.String("service.name", p.role), attribute.String("host.name", p.address.Addr().String()))))
	otel.SetTracerProvider(provider)
	otel.SetTextMapPropagator(propagation.TraceContext{})
	return provider, nil
}
