package api

import (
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
