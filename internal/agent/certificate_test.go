package agent

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
)

// countingUploader ends a test after some attempts.
type countingUploader struct {
	*api.Uploader
	attempts chan error
}

func (u countingUploader) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	outcomes, err := u.Uploader.Upload(ctx, epoch, segments, report)
	select {
	case u.attempts <- err:
	case <-ctx.Done():
	}
	return outcomes, err
}

func TestLiveAgentSpoolsWhileCertificatesDiffer(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	credentialsDirectory := t.TempDir()
	_, err := credentials.Initialize(credentialsDirectory, credentials.Request{AgentHosts: []string{"a"}})
	requireNoError(t, err)
	identity, err := credentials.Load(credentials.GetAgentPath(credentialsDirectory, "a"))
	requireNoError(t, err)
	client, err := api.NewUploader([]string{server.Listener.Addr().String()}, identity)
	requireNoError(t, err)
	defer client.Close()
	directory, err := spool.LockDirectory(t.TempDir())
	requireNoError(t, err)
	defer directory.Close()
	segments, err := spool.Open(directory, spool.Options{Host: "a", MaxSize: 1 << 20})
	requireNoError(t, err)
	defer segments.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	uploader, result := countingUploader{client, make(chan error)}, make(chan error)
	go func() {
		result <- Capture(ctx, CaptureConfig{Config: Config{Host: "a", Uploader: uploader}, Tap: &fakeTap{}, Spool: segments, FlushTimeout: time.Millisecond})
	}()
	for range 4 {
		select {
		case err := <-uploader.attempts:
			if err == nil || api.ChooseStatusCode(err) != http.StatusServiceUnavailable {
				t.Errorf("error of an upload is %v, expected one that a collector passes on as 503", err)
			}
		case err := <-result:
			t.Fatalf("the agent ended with the error %v", err)
		}
	}
	cancel()
	requireNoError(t, <-result)
}
