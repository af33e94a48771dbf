// Package comparison measures the project's call layer and catalog log against libraries. It is a module of its own, so that
// the product does not depend on them. ../peer-calls.md and ../catalog.md have the results.
package comparison

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/rpc"
)

// callFunc sends request, whose first four bytes are the size of the response.
type callFunc func(ctx context.Context, request []byte) error

var zeros = make([]byte, 1<<20)

func makeResponse(request []byte) []byte { return zeros[:binary.LittleEndian.Uint32(request)] }

func startOwnLayer(b *testing.B, identity *credentials.Identity, listener net.Listener) callFunc {
	client, err := api.NewClient(listener.Addr().String(), identity)
	testutil.NoError(b, err)
	endpoint := rpc.NewEndpoint(client, "/calls")
	b.Cleanup(endpoint.Close)
	endpoint.RegisterService("test", rpc.NewService(func(_ context.Context, request []byte) ([]byte, error) { return makeResponse(request), nil }))
	go http.Serve(tls.NewListener(listener, identity.ServerConfig()), endpoint)
	session := endpoint.NewSession(b.Context(), "test", nil)
	return func(ctx context.Context, request []byte) error {
		_, err := session.Call(ctx, api.Member{Address: listener.Addr().String()}, request)
		return err
	}
}

// rawCodec passes bytes through, so that gRPC pays for no encoding either.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*value.(*[]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	*value.(*[]byte) = data.Materialize()
	return nil
}

var serviceDescription = grpc.ServiceDesc{
	ServiceName: "test",
	Methods: []grpc.MethodDesc{{MethodName: "call", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var request []byte
		if err := decode(&request); err != nil {
			return nil, err
		}
		return new(makeResponse(request)), nil
	}}},
	Streams: []grpc.StreamDesc{{StreamName: "stream", ClientStreams: true, ServerStreams: true, Handler: serveStream}},
}

// serveStream responds with the call id in the last four bytes of each request.
func serveStream(_ any, stream grpc.ServerStream) error {
	var mutex sync.Mutex
	for {
		var request []byte
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		go func() {
			response := append(request[len(request)-4:len(request):len(request)], makeResponse(request)...)
			mutex.Lock()
			defer mutex.Unlock()
			_ = stream.SendMsg(&response) // RecvMsg reports a broken stream
		}()
	}
}

func connectGRPC(b *testing.B, identity *credentials.Identity, listener net.Listener) *grpc.ClientConn {
	const windowSize = 16 << 20
	server := grpc.NewServer(grpc.Creds(grpccredentials.NewTLS(identity.ServerConfig())), grpc.ForceServerCodecV2(rawCodec{}),
		grpc.NumStreamWorkers(16), grpc.StaticConnWindowSize(windowSize), grpc.StaticStreamWindowSize(windowSize))
	server.RegisterService(&serviceDescription, nil)
	go server.Serve(listener)
	b.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(grpccredentials.NewTLS(identity.ClientConfig())),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})), grpc.WithStaticConnWindowSize(windowSize), grpc.WithStaticStreamWindowSize(windowSize))
	testutil.NoError(b, err)
	b.Cleanup(func() { connection.Close() })
	return connection
}

func startUnaryGRPC(b *testing.B, identity *credentials.Identity, listener net.Listener) callFunc {
	connection := connectGRPC(b, identity, listener)
	return func(ctx context.Context, request []byte) error {
		return connection.Invoke(ctx, "/test/call", &request, new([]byte))
	}
}

// startStreamGRPC multiplexes calls on one stream. It lacks cancellation, errors and reconnection.
func startStreamGRPC(b *testing.B, identity *credentials.Identity, listener net.Listener) callFunc {
	stream, err := connectGRPC(b, identity, listener).NewStream(b.Context(), &serviceDescription.Streams[0], "/test/stream")
	testutil.NoError(b, err)
	var pending sync.Map
	go func() {
		for response := []byte(nil); stream.RecvMsg(&response) == nil; {
			done, _ := pending.LoadAndDelete(binary.LittleEndian.Uint32(response))
			close(done.(chan struct{}))
		}
	}()
	var mutex sync.Mutex
	var lastID uint32
	return func(_ context.Context, request []byte) error {
		done := make(chan struct{})
		mutex.Lock()
		lastID++
		pending.Store(lastID, done)
		err := stream.SendMsg(new(binary.LittleEndian.AppendUint32(request[:len(request):len(request)], lastID)))
		mutex.Unlock()
		if err == nil {
			<-done
		}
		return err
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for this process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type workload struct {
	name                                   string
	callerCount, requestSize, responseSize int
	interval                               time.Duration // between the calls of one caller; 0 for a closed loop
}

// BenchmarkCalls reports the CPU time of both ends for each call, over mutual TLS on loopback.
func BenchmarkCalls(b *testing.B) {
	directory := b.TempDir()
	_, err := credentials.Initialize(directory, credentials.Request{})
	testutil.NoError(b, err)
	identity, err := credentials.Load(filepath.Join(directory, "collector.pem"))
	testutil.NoError(b, err)
	for _, load := range []workload{
		{"chain", 1, 100, 2000, 0}, {"fan-out", 64, 100, 2000, 0}, {"reads", 16, 100, 30_000, 0}, {"copies", 200, 15_000, 4, 250 * time.Millisecond},
	} {
		for name, start := range map[string]func(*testing.B, *credentials.Identity, net.Listener) callFunc{
			"own": startOwnLayer, "grpc-unary": startUnaryGRPC, "grpc-stream": startStreamGRPC,
		} {
			b.Run(fmt.Sprintf("%s/%s", load.name, name), func(b *testing.B) {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				testutil.NoError(b, err)
				defer listener.Close()
				load.runCalls(b, start(b, identity, listener))
			})
		}
	}
}

func (w workload) runCalls(b *testing.B, call callFunc) {
	ctx, request := b.Context(), make([]byte, w.requestSize)
	binary.LittleEndian.PutUint32(request, uint32(w.responseSize))
	testutil.NoError(b, call(ctx, request))
	if w.interval > 0 {
		ctx = rpc.WithBatching(ctx) // as for live uploads
	}
	callsPerCaller, start, startCPU := (b.N+w.callerCount-1)/w.callerCount, time.Now(), readCPUTime()
	var callers sync.WaitGroup
	for caller := range w.callerCount {
		callers.Go(func() {
			for index := range callsPerCaller {
				time.Sleep(time.Until(start.Add(w.interval * time.Duration(index*w.callerCount+caller) / time.Duration(w.callerCount))))
				if err := call(ctx, request); err != nil {
					b.Error(err)
				}
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64((readCPUTime()-startCPU).Microseconds())/float64(callsPerCaller*w.callerCount), "cpu-µs/call")
}
