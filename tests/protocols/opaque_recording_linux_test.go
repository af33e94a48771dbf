package protocols

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
)

const (
	backendTimeout = 150 * time.Millisecond
	// recordingMargin is the covered time on each side of the recorded packets.
	recordingMargin = int64(2 * time.Second)
)

// backend is a real server, with a pool of connections to it.
type backend struct {
	name, address string
	// openSession prepares a new connection, and sendRequest makes one request on it.
	openSession func(net.Conn) (net.Conn, error)
	sendRequest func(connection net.Conn, train int) error
	command     *exec.Cmd
	idle        chan net.Conn
}

func (b *backend) callServer(train int) (err error) {
	deadline := time.Now().Add(backendTimeout)
	var connection net.Conn
	idle, keepsConnection := b.idle, opaquePhases[train/trainsPerPhase] != opaquePhase{service: b.name}
	if !keepsConnection {
		idle = nil
	}
	select {
	case connection = <-idle:
		connection.SetDeadline(deadline)
	default:
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP("127.0.1.2")}, Deadline: deadline}
		if connection, err = dialer.Dial("tcp", b.address); err != nil {
			return err
		}
		connection.SetDeadline(deadline)
		connection, err = b.openSession(connection)
	}
	if err == nil {
		err = b.sendRequest(connection, train)
	}
	if keepsConnection && (err == nil || err == errQueryFailed) {
		b.idle <- connection
	} else {
		connection.Close()
	}
	return err
}

// sendSignal signals the server's process and its children.
func (b *backend) sendSignal(signal syscall.Signal) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", b.command.Process.Pid))
	b.command.Process.Signal(signal)
	for child := range strings.FieldsSeq(string(children)) {
		id, _ := strconv.Atoi(child)
		syscall.Kill(id, signal)
	}
}

var errQueryFailed = errors.New("the query failed")

// sendPostgresMessage sends one message, whose kind is empty at the startup, and reads up to ReadyForQuery.
func sendPostgresMessage(connection net.Conn, kind, body string) (result error) {
	connection.Write(append(binary.BigEndian.AppendUint32([]byte(kind), uint32(4+len(body))), body...))
	for header := make([]byte, 5); header[0] != 'Z'; {
		if _, err := io.ReadFull(connection, header); err != nil {
			return err
		}
		if io.CopyN(io.Discard, connection, int64(binary.BigEndian.Uint32(header[1:]))-4); header[0] == 'E' {
			result = errQueryFailed
		}
	}
	return result
}

func runProgram(t *testing.T, command *exec.Cmd) {
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

// newPostgresCommand returns a command of the user postgres, since the server does not run as root.
func newPostgresCommand(t *testing.T, program string, arguments ...string) *exec.Cmd {
	account, err := user.Lookup("postgres")
	testutil.NoError(t, err)
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + program)
	id, _ := strconv.Atoi(account.Uid)
	command := exec.Command(paths[0], arguments...)
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(id), Gid: uint32(id)}}
	return command
}

// startBackends starts the servers, in the order in which the planner calls them.
func startBackends(t *testing.T) []*backend {
	directory, err := os.MkdirTemp("", "opaque")
	testutil.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	testutil.NoError(t, os.Chmod(directory, 0o777))
	runProgram(t, newPostgresCommand(t, "initdb", "--no-sync", "-A", "trust", directory+"/data"))
	testutil.NoError(t, os.WriteFile(directory+"/data/pg_hba.conf", []byte("host all all 127.0.1.2/32 trust\n"), 0o600))
	runProgram(t, exec.Command("cp", opaqueDirectory+"nginx.conf", directory))
	runProgram(t, exec.Command("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=nginx",
		"-keyout", directory+"/key.pem", "-out", directory+"/certificate.pem"))
	backends := []*backend{{
		name: "redis", address: "127.0.1.3:6379", command: exec.Command("redis-server", "--bind", "127.0.1.3", "--save", "", "--protected-mode", "no"),
		openSession: func(connection net.Conn) (net.Conn, error) { return connection, nil },
		sendRequest: func(connection net.Conn, train int) error {
			fmt.Fprintf(connection, "*2\r\n$4\r\nINCR\r\n$9\r\ntrain%04d\r\n", train)
			_, err := bufio.NewReader(connection).ReadString('\n')
			return err
		},
	}, {
		name: "postgres", address: "127.0.1.4:5432", command: newPostgresCommand(t, "postgres", "-D", directory+"/data", "-h", "127.0.1.4", "-k", directory),
		openSession: func(connection net.Conn) (net.Conn, error) {
			return connection, sendPostgresMessage(connection, "", "\x00\x03\x00\x00user\x00postgres\x00\x00")
		},
		sendRequest: func(connection net.Conn, train int) error {
			divisor := map[bool]int{false: 1, true: 0}[opaquePhases[train/trainsPerPhase].fault == "error"]
			return sendPostgresMessage(connection, "Q", fmt.Sprintf("SELECT %d / %d\x00", train, divisor))
		},
	}, {
		name: "nginx", address: "127.0.1.5:8443", command: exec.Command("nginx", "-p", directory, "-c", "nginx.conf", "-e", "stderr"),
		openSession: func(connection net.Conn) (net.Conn, error) {
			return tls.Client(connection, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}), nil
		},
		sendRequest: func(connection net.Conn, train int) error {
			if _, err := fmt.Fprintf(connection, "GET /%d HTTP/1.1\r\nHost: nginx\r\n\r\n", train); err != nil {
				return err
			}
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			if err == nil {
				_, err = io.Copy(io.Discard, response.Body)
			}
			return err
		},
	}}
	for _, server := range backends {
		server.idle = make(chan net.Conn, 100)
		testutil.NoError(t, server.command.Start())
		t.Cleanup(func() { server.sendSignal(syscall.SIGKILL); server.command.Wait() })
		for attempt := 0; server.callServer(0) != nil; attempt++ {
			if time.Sleep(50 * time.Millisecond); attempt == 200 {
				t.Fatalf("%s did not start", server.name)
			}
		}
	}
	return backends
}

// planner calls each backend for a request that gets the lock of its route. It writes spans in the format of Zipkin.
type planner struct {
	backends []*backend
	mutex    sync.Mutex
	isLocked map[int]bool
	spans    []map[string]any
}

func (p *planner) addSpan(traceID, id int, kind string, start time.Time, tags map[string]string) {
	span := map[string]any{
		"traceId": fmt.Sprintf("%016x", traceID), "id": fmt.Sprintf("%016x", id), "name": "request", "kind": kind, "tags": tags,
		"timestamp": start.UnixMicro(), "duration": time.Since(start).Microseconds(), "localEndpoint": map[string]string{"serviceName": "planner"},
	}
	if id > 1 {
		span["parentId"] = fmt.Sprintf("%016x", 1)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.spans = append(p.spans, span)
}

func (p *planner) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var body struct {
		Route int
		Train struct{ Number int }
	}
	start, status := time.Now(), http.StatusOK
	json.NewDecoder(request.Body).Decode(&body)
	isSetting, traceID := request.URL.Path == "/set", int(start.UnixNano())
	p.mutex.Lock()
	if isSetting && p.isLocked[body.Route] {
		status = http.StatusConflict
	}
	p.isLocked[body.Route] = isSetting
	p.mutex.Unlock()
	for index := 0; index < len(p.backends) && isSetting && status == http.StatusOK; index++ {
		server, callStart := p.backends[index], time.Now()
		tags := map[string]string{"server.address": server.name}
		if err := server.callServer(body.Train.Number); err != nil {
			status, tags["error"] = http.StatusServiceUnavailable, err.Error()
		}
		p.addSpan(traceID, index+2, "CLIENT", callStart, tags)
	}
	response.WriteHeader(status)
	p.addSpan(traceID, 1, "SERVER", start, map[string]string{
		"http.request.method": "POST", "url.path": request.URL.Path, "http.response.status_code": strconv.Itoa(status), "route": strconv.Itoa(body.Route),
	})
}

// sendRouteRequests sends a request for each of count routes from firstRoute on, at a mean interval, and awaits the responses.
func sendRouteRequests(client *http.Client, path string, firstRoute, firstTrain, count int, interval time.Duration) {
	var requests sync.WaitGroup
	random := rand.New(rand.NewPCG(uint64(firstRoute), uint64(firstTrain)))
	for index := range count {
		requests.Go(func() {
			body := fmt.Sprintf(`{"train": {"number": %d}, "route": %d}`, firstTrain+index, firstRoute+index)
			if response, err := client.Post("http://127.0.1.2:8080"+path, "application/json", strings.NewReader(body)); err == nil {
				response.Body.Close()
			}
		})
		time.Sleep(time.Duration(random.ExpFloat64() * float64(interval)))
	}
	requests.Wait()
}

// runOpaquePhase sends the requests of the phase at index during its fault.
func runOpaquePhase(t *testing.T, client *http.Client, backends []*backend, index int) {
	phase, first := opaquePhases[index], index*trainsPerPhase
	firstRoute, server := first, backends[max(0, slices.IndexFunc(backends, func(b *backend) bool { return b.name == phase.service }))]
	switch phase.fault {
	case "hung":
		server.sendSignal(syscall.SIGSTOP)
		defer server.sendSignal(syscall.SIGCONT)
	case "dead":
		server.sendSignal(syscall.SIGKILL)
	case "cut off":
		runProgram(t, exec.Command("nft", "add table ip cut; add chain ip cut input { type filter hook input priority 0; }; add rule ip cut input ip daddr 127.0.1.4 drop"))
		defer runProgram(t, exec.Command("nft", "delete table ip cut"))
	case "locked":
		firstRoute = 0
	}
	sendRouteRequests(client, "/set", firstRoute, first, requestsPerPhase, 37*time.Millisecond)
	time.Sleep(300 * time.Millisecond)
}

func writeCompressed(t *testing.T, path string, write func(io.Writer) error) {
	var content bytes.Buffer
	testutil.NoError(t, write(&content))
	capturetest.WriteFile(t, path, content.Bytes())
}

// recordOpaqueServices writes the spans of a test run, in which no backend hangs or dies, and the packets of opaquePhases.
func recordOpaqueServices(t *testing.T) {
	service, client := &planner{backends: startBackends(t), isLocked: map[int]bool{}}, newHTTPClient("127.0.1.1")
	listener, err := net.Listen("tcp", "127.0.1.2:8080")
	testutil.NoError(t, err)
	defer listener.Close()
	go http.Serve(listener, service)
	sendRouteRequests(client, "/set", 5000, 0, 100, 10*time.Millisecond)
	sendRouteRequests(client, "/set", 5000, 0, 10, 10*time.Millisecond)
	sendRouteRequests(client, "/release", 5000, 0, 20, 10*time.Millisecond)
	sendRouteRequests(client, "/set", 6000, slices.Index(opaquePhases, opaquePhase{"postgres", "error"})*trainsPerPhase, 3, 10*time.Millisecond)
	writeCompressed(t, opaqueDirectory+"spans.json.gz", func(output io.Writer) error { return json.NewEncoder(output).Encode(service.spans) })
	frames := recordPackets(t, func() {
		for index := range opaquePhases {
			runOpaquePhase(t, client, service.backends, index)
			time.Sleep(700 * time.Millisecond)
		}
	})
	writeLoopbackCapture(t, opaqueDirectory+"loopback.pcapng.gz", frames)
}

// writeLoopbackCapture writes one copy of each of frames, a result of recordPackets.
func writeLoopbackCapture(t *testing.T, path string, frames []capture.Packet) {
	frames = slices.CompactFunc(frames, func(a, b capture.Packet) bool {
		return bytes.Equal(a.Data, b.Data) && max(a.Time-b.Time, b.Time-a.Time) < int64(time.Millisecond)
	})
	writeCompressed(t, path, func(output io.Writer) error {
		writer := capture.NewWriter(output)
		for _, frame := range frames {
			writer.WritePacket("lo", frame, "")
		}
		writer.WriteStatistics("lo", timeline.Range{Start: frames[0].Time, End: frames[len(frames)-1].Time + 1}.Widen(recordingMargin), 0)
		return writer.Flush()
	})
}
