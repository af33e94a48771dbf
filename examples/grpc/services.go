package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/dynamicpb"
)

const routeCount = 40

// runDesk sends Poisson requests, and prints the train and the text of each one that fails.
func runDesk(ctx context.Context, p *process) error {
	gateway, random := p.connectPeer("gateway", 800*time.Millisecond), rand.New(rand.NewPCG(p.seed, 0))
	routes := rand.NewZipf(random, 1.1, 2, routeCount-1)
	var requests sync.WaitGroup
	defer requests.Wait()
	for train := int32(1); ctx.Err() == nil; train++ {
		request := fields{"route": int32(routes.Uint64() + 1), "train": train}
		requests.Go(func() {
			if err := gateway.callMethod(context.Background(), "RequestRoute", request); err != nil {
				fmt.Println(train, status.Convert(err).Message())
			}
		})
		time.Sleep(time.Duration(random.ExpFloat64() / p.requestRate * float64(time.Second)))
	}
	return nil
}

func runGateway(ctx context.Context, p *process) error {
	timetable, interlocking := p.connectPeer("timetable", 100*time.Millisecond), p.connectPeer("interlocking", 400*time.Millisecond)
	go watchDelays(ctx, timetable)
	return p.serveMethods(ctx, map[string]handler{"RequestRoute": func(ctx context.Context, request fields, random *rand.Rand) (fields, error) {
		if err := timetable.callMethod(ctx, "GetTrain", fields{"train": request["train"]}); err != nil {
			return nil, err
		}
		if random.IntN(50) == 0 {
			return nil, p.newRefusal(codes.PermissionDenied)
		}
		if random.IntN(4) == 0 {
			if err := interlocking.callMethod(ctx, "ReleaseRoute", request); err != nil {
				return nil, err
			}
		}
		return fields{"route": request["route"]}, interlocking.callMethod(ctx, "SetRoute", request)
	}}, nil)
}

// watchDelays reads one stream for as long as it lasts.
func watchDelays(ctx context.Context, timetable *peer) {
	method := methods["WatchDelays"]
	stream, err := timetable.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, formatPath("WatchDelays"), grpc.WaitForReady(true))
	if err == nil {
		err = stream.SendMsg(dynamicpb.NewMessage(method.Input()))
	}
	for err == nil {
		err = stream.RecvMsg(dynamicpb.NewMessage(method.Output()))
	}
}

func runTimetable(ctx context.Context, p *process) error {
	return p.serveMethods(ctx, map[string]handler{"GetTrain": func(_ context.Context, _ fields, random *rand.Rand) (fields, error) {
		if simulateWork(random, 3*time.Millisecond); random.IntN(20) == 0 {
			return nil, p.newRefusal(codes.NotFound)
		}
		return fields{"operator": "Coastal Rail"}, nil
	}}, map[string]func(grpc.ServerStream) error{"WatchDelays": func(stream grpc.ServerStream) (err error) {
		for count := int32(0); err == nil; count++ {
			err = stream.SendMsg(fields{"line": 1 + count%7, "minutes": 1 + count%13}.encodeMessage(methods["WatchDelays"].Output()))
			time.Sleep(400 * time.Millisecond)
		}
		return err
	}})
}

// runInterlocking calls the locks on its own host, so that no capture shows that call. It compresses its calls to the points.
func runInterlocking(ctx context.Context, p *process) error {
	locks, compression := p.connectPeer("locks", 100*time.Millisecond), grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name))
	points := []*peer{p.connectPeer("points-east", 150*time.Millisecond, compression), p.connectPeer("points-west", 150*time.Millisecond, compression)}
	return p.serveMethods(ctx, map[string]handler{
		"SetRoute": func(ctx context.Context, request fields, _ *rand.Rand) (fields, error) {
			if err := locks.callMethod(ctx, "Reserve", request); err != nil {
				return nil, err
			}
			route := request["route"].(int32)
			return fields{"route": route}, points[route%2].callMethod(ctx, "MovePoint", fields{"point": 100 + route/2})
		},
		"ReleaseRoute": func(context.Context, fields, *rand.Rand) (fields, error) { return nil, nil },
	}, nil)
}

func runLocks(ctx context.Context, p *process) error {
	return p.serveMethods(ctx, map[string]handler{"Reserve": func(_ context.Context, _ fields, random *rand.Rand) (fields, error) {
		if simulateWork(random, time.Millisecond); random.IntN(15) == 0 {
			return nil, p.newRefusal(codes.FailedPrecondition)
		}
		return nil, nil
	}}, nil)
}

func runPoints(ctx context.Context, p *process) error {
	return p.serveMethods(ctx, map[string]handler{"MovePoint": func(_ context.Context, request fields, random *rand.Rand) (fields, error) {
		if simulateWork(random, 20*time.Millisecond); random.IntN(15) == 0 {
			return nil, p.newRefusal([]codes.Code{codes.Internal, codes.Aborted}[random.IntN(2)])
		}
		return fields{"point": request["point"], "locked": true}, nil
	}}, nil)
}
