package api

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kilntrace/internal/engine/trace"
)

func TestQueryEndsWhenCollectorIsPaused(t *testing.T) {
	for _, sent := range []string{"",
		"HTTP/1.1 200 OK\r\n" + StatusHeader + ": complete\r\nContent-Length: 100\r\n\r\n{"} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			defer remote.Close()
			go io.Copy(io.Discard, remote)
			time.AfterFunc(time.Millisecond, func() { io.WriteString(remote, sent) })
			transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
				return local, nil
			}}
			client := &Client{address: "127.0.0.1:7400", scheme: "http",
				http: &http.Client{Transport: transport}}
			start := time.Now()
			_, _, err := client.ExplainJSON(t.Context(), trace.Query{}, "")
			elapsed := time.Since(start)
			if err == nil || !strings.Contains(err.Error(), "ask another collector") || elapsed < 9*time.Second ||
				elapsed > 10*time.Second {
				t.Errorf("after the bytes %q: error %v after %s", sent, err, elapsed)
			}
		})
	}
}

func TestCommandWaitsOnlyWhileTheCollectorAnswersProbes(t *testing.T) {
	const pauseDelay = 20 * time.Second
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			go func() {
				defer remote.Close()
				request, err := http.ReadRequest(bufio.NewReader(remote))
				if err == nil && request.URL.Path == RosterPath && time.Since(start) < pauseDelay {
					io.WriteString(remote, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
				}
				io.Copy(io.Discard, remote)
			}()
			return local, nil
		}}
		client := &Client{address: "127.0.0.1:7400", scheme: "http", http: &http.Client{Transport: transport}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := client.Call(ctx, http.MethodGet, StatusPath, nil)
		if elapsed := time.Since(start); err == nil || elapsed < pauseDelay || elapsed > pauseDelay+10*time.Second {
			t.Errorf("error %v after %s, expected one within 10 s of the pause", err, elapsed)
		}
	})
}
