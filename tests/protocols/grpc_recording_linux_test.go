package protocols

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// grpcRun is the processes of examples/grpc.
type grpcRun struct {
	t         *testing.T
	program   string
	arguments []string
	processes map[string]*exec.Cmd
	failures  bytes.Buffer // the output of the desk
}

func (r *grpcRun) startRoles(roles ...string) {
	for _, role := range roles {
		command := exec.Command(r.program, append([]string{"-role", role}, r.arguments...)...)
		if command.Stderr = r.t.Output(); role == "desk" {
			command.Stdout = &r.failures
		}
		testutil.NoError(r.t, command.Start())
		r.processes[role] = command
		r.t.Cleanup(func() { command.Process.Kill() })
	}
	time.Sleep(500 * time.Millisecond)
}

// runApplication starts all roles, calls injectFaults, and stops them.
func (r *grpcRun) runApplication(injectFaults func()) {
	servers := []string{"gateway", "interlocking", "timetable", "locks", "points-east", "points-west"}
	r.processes = map[string]*exec.Cmd{}
	r.startRoles(servers[1:]...)
	r.startRoles(servers[0])
	r.startRoles("desk")
	injectFaults()
	for _, role := range append([]string{"desk"}, servers...) {
		r.processes[role].Process.Signal(syscall.SIGTERM)
		r.processes[role].Wait()
	}
}

// injectOutages lets the application run for healthyLength. Then two processes hang, one host is cut off, one process dies and
// returns, and another dies.
func (r *grpcRun) injectOutages(healthyLength, outageLength time.Duration) {
	time.Sleep(healthyLength)
	for _, role := range []string{"points-east", "interlocking"} {
		r.processes[role].Process.Signal(syscall.SIGSTOP)
		time.Sleep(outageLength)
		r.processes[role].Process.Signal(syscall.SIGCONT)
		time.Sleep(outageLength)
	}
	runProgram(r.t, exec.Command("nft", "add table ip cut; add chain ip cut input { type filter hook input priority 0; }; add rule ip cut input ip daddr 127.0.2.6 drop"))
	time.Sleep(outageLength)
	runProgram(r.t, exec.Command("nft", "delete table ip cut"))
	time.Sleep(2 * outageLength)
	r.processes["points-east"].Process.Kill()
	time.Sleep(outageLength)
	r.startRoles("points-east")
	time.Sleep(2*time.Second + outageLength)
	r.processes["timetable"].Process.Kill()
	time.Sleep(outageLength)
}

// recordSpans writes the spans that sendSpans exports to an address, as the file exporter of the OpenTelemetry Collector does.
func recordSpans(t *testing.T, path string, sendSpans func(address string)) {
	var mutex sync.Mutex
	var content []byte
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		content = append(binary.BigEndian.AppendUint32(content, uint32(len(body))), body...)
	}))
	sendSpans(receiver.Listener.Addr().String())
	receiver.Close()
	capturetest.WriteFile(t, path, content)
}

// recordGRPCExample writes to directory the spans of a test run without faults, and the packets and the failures of a run with outages.
func recordGRPCExample(t *testing.T, directory string) {
	program := filepath.Join(t.TempDir(), "grpc")
	runProgram(t, exec.Command("go", "build", "-C", grpcExample, "-o", program))
	arguments := []string{"-seed", fmt.Sprint(*grpcSeed), "-rate", fmt.Sprint(*grpcRate), fmt.Sprint("-deadlines=", *grpcSeed%2 == 0)}
	recordSpans(t, filepath.Join(directory, "spans.pb.gz"), func(address string) {
		profiled := &grpcRun{t: t, program: program, arguments: append(arguments, "-otlp", address)}
		profiled.runApplication(func() { time.Sleep(*grpcLength) })
	})
	production := &grpcRun{t: t, program: program, arguments: append(arguments, "-seed", fmt.Sprint(*grpcSeed+1_000_000))}
	frames := recordPackets(t, func() { production.runApplication(func() { production.injectOutages(*grpcLength, *grpcLength/4) }) })
	var parser packet.Parser
	writeLoopbackCapture(t, filepath.Join(directory, "loopback.pcapng.gz"), slices.DeleteFunc(frames, func(frame capture.Packet) bool {
		var parsed packet.Packet
		return !parser.Parse(&frame, &parsed) || parsed.Source.Addr() == parsed.Destination.Addr()
	}))
	testutil.NoError(t, os.WriteFile(filepath.Join(directory, "failures.txt"), production.failures.Bytes(), 0o644))
}
