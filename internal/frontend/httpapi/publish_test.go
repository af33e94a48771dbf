package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestStalledPublicationBlocksNoOther(t *testing.T) {
	cluster := collectortest.Start(t, 2, collectortest.Options{})
	stalled, err := net.Dial("tcp", cluster.Addresses[0])
	testutil.NoError(t, err)
	defer stalled.Close()
	fmt.Fprintf(stalled, "POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 100\r\nExpect: 100-continue\r\n\r\n", api.ModelsPath)
	_, err = bufio.NewReader(stalled).ReadString('\n') // the collector has begun to read the body
	testutil.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // the stalled request ends after 30 s
	defer cancel()
	if _, err := cluster.Client(0).PublishModel(ctx, []byte("not a model"), time.Time{}); !input.IsError(err) {
		t.Errorf("error %v, expected the refusal of the model", err)
	}
}
