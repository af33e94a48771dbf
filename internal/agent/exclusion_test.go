package agent

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/netip"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
)

// connectUploader returns an excluder that knows one upload, and that upload's connection.
func connectUploader(t *testing.T) (*uploadExcluder, net.Conn) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(server.Close)
	uploader, err := api.NewUploader([]string{server.Listener.Addr().String()}, nil)
	requireNoError(t, err)
	t.Cleanup(uploader.Close)
	excluder := &uploadExcluder{tap: &fakeTap{}, logger: slog.Default()}
	var connection net.Conn
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn }})
	_, _ = uploader.Upload(excluder.traceConnections(ctx), api.Epoch{}, nil, api.AgentReport{}) // the server refuses it
	return excluder, connection
}

func TestClosedUploadExcludesOnlyItsOwnFrames(t *testing.T) {
	excluder, connection := connectUploader(t)
	local, port := connection.LocalAddr().(*net.TCPAddr).AddrPort(), uint16(connection.RemoteAddr().(*net.TCPAddr).Port)
	translated, application := netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), port), netip.AddrPortFrom(netip.MustParseAddr("198.51.100.2"), port)
	if !excluder.isUpload(local, translated, time.Now().UnixNano()) {
		t.Error("an upload whose destination is translated is captured")
	}
	requireNoError(t, connection.Close())
	if !excluder.isUpload(local, translated, time.Now().UnixNano()) {
		t.Error("the last frames of a translated upload are captured")
	}
	if excluder.isUpload(local, application, time.Now().UnixNano()) {
		t.Errorf("a later connection from %s to %s is omitted", local, application)
	}
}

func TestTranslatedUploadIsExcludedIfItClosesBeforeItsFramesAreRead(t *testing.T) {
	frameTime := time.Now().Add(-time.Second).UnixNano()
	excluder, connection := connectUploader(t)
	local, port := connection.LocalAddr().(*net.TCPAddr).AddrPort(), uint16(connection.RemoteAddr().(*net.TCPAddr).Port)
	requireNoError(t, connection.Close())
	if excluder.isUpload(local, netip.AddrPortFrom(netip.MustParseAddr("198.51.100.2"), port), time.Now().UnixNano()) {
		t.Error("a frame that another connection sent after the close is omitted")
	}
	if !excluder.isUpload(local, netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), port), frameTime) {
		t.Error("a frame that the upload sent before the close is captured")
	}
}
