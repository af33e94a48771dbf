package main

import (
	"context"
	_ "embed"
	"fmt"
	"hash/crc32"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bufbuild/protocompile"
	"go.opentelemetry.io/contrib/instrumentation/google.golang.org/grpc/otelgrpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

//go:embed routes.proto
var protoText string

// methods holds those of routes.proto by name. It is compiled at the start, so that the example needs no generated code.
var methods = func() map[string]protoreflect.MethodDescriptor {
	source := &protocompile.SourceResolver{Accessor: protocompile.SourceAccessorFromMap(map[string]string{"routes.proto": protoText})}
	files, err := (&protocompile.Compiler{Resolver: protocompile.WithStandardImports(source)}).Compile(context.Background(), "routes.proto")
	if err != nil {
		log.Fatal(err)
	}
	byName := map[string]protoreflect.MethodDescriptor{}
	for i := range files[0].Services().Len() {
		for list, j := files[0].Services().Get(i).Methods(), 0; j < list.Len(); j++ {
			byName[string(list.Get(j).Name())] = list.Get(j)
		}
	}
	return byName
}()

func formatPath(method string) string {
	return fmt.Sprint("/", methods[method].Parent().FullName(), "/", method)
}

// fields holds the values of a message by name.
type fields map[string]any

func (f fields) encodeMessage(messageType protoreflect.MessageDescriptor) *dynamicpb.Message {
	message := dynamicpb.NewMessage(messageType)
	for name, value := range f {
		message.Set(messageType.Fields().ByName(protoreflect.Name(name)), protoreflect.ValueOf(value))
	}
	return message
}

type process struct {
	role, otlpAddress string
	address           netip.AddrPort
	seed              uint64
	requestRate       float64
	sendsDeadlines    bool
}

// handler answers request. random is its own source.
type handler func(ctx context.Context, request fields, random *rand.Rand) (fields, error)

// simulateWork sleeps for a log-normal duration.
func simulateWork(random *rand.Rand, median time.Duration) {
	time.Sleep(time.Duration(float64(median) * math.Exp(0.5*random.NormFloat64())))
}

// serveMethods runs a server with unary handlers and with streams, by method name, until ctx ends.
func (p *process) serveMethods(ctx context.Context, handlers map[string]handler, streams map[string]func(grpc.ServerStream) error) error {
	var callCount atomic.Uint64
	options := []grpc.ServerOption{grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		path, _ := grpc.MethodFromServerStream(stream)
		name := path[strings.LastIndex(path, "/")+1:]
		message, request := dynamicpb.NewMessage(methods[name].Input()), fields{}
		if err := stream.RecvMsg(message); err != nil {
			return err
		} else if streams[name] != nil {
			return streams[name](stream)
		}
		for i := range message.Descriptor().Fields().Len() {
			field := message.Descriptor().Fields().Get(i)
			request[string(field.Name())] = message.Get(field).Interface()
		}
		random := rand.New(rand.NewPCG(p.seed<<32|uint64(crc32.ChecksumIEEE([]byte(p.role))), callCount.Add(1)))
		response, err := handlers[name](stream.Context(), request, random)
		if err != nil {
			return err
		}
		return stream.SendMsg(response.encodeMessage(methods[name].Output()))
	})}
	if p.otlpAddress != "" {
		options = append(options, grpc.StatsHandler(otelgrpc.NewServerHandler()))
	}
	listener, err := net.Listen("tcp", p.address.String())
	if err != nil {
		return err
	}
	server := grpc.NewServer(options...)
	context.AfterFunc(ctx, server.Stop)
	return server.Serve(listener)
}

// peer is a connection to another role.
type peer struct {
	*grpc.ClientConn
	role           string
	timeout        time.Duration
	sendsDeadlines bool
}

func (p *process) connectPeer(role string, timeout time.Duration, options ...grpc.DialOption) *peer {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: p.address.Addr().AsSlice()}}
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			return dialer.DialContext(ctx, "tcp", address)
		}))
	if p.otlpAddress != "" {
		options = append(options, grpc.WithStatsHandler(otelgrpc.NewClientHandler()))
	}
	connection, err := grpc.NewClient(addresses[role], options...)
	if err != nil {
		log.Fatal(err)
	}
	return &peer{connection, role, timeout, p.sendsDeadlines}
}

// originPrefix starts the text of each failure. The role in which that originates follows, and then its kind.
const originPrefix = "origin "

// callMethod returns the failure of the peer, or one that names the peer if it has not replied.
func (p *peer) callMethod(ctx context.Context, method string, request fields) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if p.sendsDeadlines {
		ctx, cancel = context.WithTimeout(ctx, p.timeout)
		defer cancel()
	} else {
		defer time.AfterFunc(p.timeout, cancel).Stop()
	}
	err := p.Invoke(ctx, formatPath(method), request.encodeMessage(methods[method].Input()), dynamicpb.NewMessage(methods[method].Output()))
	if err == nil || strings.HasPrefix(status.Convert(err).Message(), originPrefix) {
		return err
	}
	return status.Error(codes.Unavailable, originPrefix+p.role+" silent")
}

// newRefusal returns a failure that originates in p.
func (p *process) newRefusal(code codes.Code) error {
	return status.Error(code, originPrefix+p.role+" refusal")
}
