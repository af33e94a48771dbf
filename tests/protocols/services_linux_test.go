package protocols

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
)

// requestHeader carries the ground truth. The protocol description does not mention it.
const requestHeader = "X-Request"

func newHTTPClient(sourceAddress string) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceAddress)}}
	return &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 20}}
}

// sendRequest returns the status of the response, or 0 after an error.
func sendRequest(client *http.Client, method, url, id, train string) int {
	request, _ := http.NewRequest(method, url, nil)
	request.Header = http.Header{requestHeader: {id}, "X-Train": {train}}
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

// startService answers with the status that handle returns, and a chunked body.
func startService(t *testing.T, address string, handle func(request *http.Request, id string) int) {
	listener, err := net.Listen("tcp", address)
	testutil.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go http.Serve(listener, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		id := request.Header.Get(requestHeader)
		response.Header().Set(requestHeader, id)
		response.WriteHeader(handle(request, id))
		io.WriteString(response, strings.Repeat("HTTP/1.1 200 OK\r\n", 200))
	}))
}

// simulateWork sleeps for 5 to 45 ms, and returns a pseudorandom number that key determines.
func simulateWork(key string) uint32 {
	hash := crc32.ChecksumIEEE([]byte(key))
	time.Sleep(5*time.Millisecond + time.Duration(hash%40_000)*time.Microsecond)
	return hash / 40_000
}

// startServices starts nginx, the planner behind it on loopback, and the planner's two back ends.
// A back end calls injectFault with its name and the request id before it starts to work.
func startServices(t *testing.T, nginxPath string, injectFault func(service, id string)) {
	startService(t, "127.0.1.3:8082", func(_ *http.Request, id string) int {
		injectFault("timetable", id)
		simulateWork("timetable" + id)
		return http.StatusOK
	})
	startService(t, "127.0.1.4:8083", func(_ *http.Request, id string) int {
		injectFault("fleet", id)
		if simulateWork("fleet"+id)%10 == 0 {
			return http.StatusServiceUnavailable
		}
		return http.StatusOK
	})
	client := newHTTPClient("127.0.1.2")
	startService(t, "127.0.0.1:8081", func(request *http.Request, id string) int {
		train := path.Base(request.URL.Path)
		sendRequest(client, http.MethodGet, fmt.Sprint("http://127.0.1.3:8082/timetable?train=", train), id, train)
		return cmp.Or(sendRequest(client, http.MethodPost, "http://127.0.1.4:8083/reservations", id, train), http.StatusBadGateway)
	})
	startNginx(t, nginxPath)
}

func startNginx(t *testing.T, nginxPath string) {
	configuration, err := filepath.Abs("testdata/nginx/nginx.conf")
	testutil.NoError(t, err)
	nginx := exec.CommandContext(t.Context(), nginxPath, "-p", t.TempDir(), "-c", configuration, "-e", "stderr")
	nginx.Stderr = t.Output()
	testutil.NoError(t, nginx.Start())
	t.Cleanup(func() { nginx.Wait() })
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		var connection net.Conn
		if connection, err = net.Dial("tcp", "127.0.1.2:8080"); err == nil {
			connection.Close()
			return
		}
	}
	t.Fatalf("nginx did not start: %v", err)
}
