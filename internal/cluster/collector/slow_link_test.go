package collector_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
)

// slowLinkRate is 1 Mbit/s, in bytes a second.
const slowLinkRate = 125_000

// throttledNetwork limits each connection to *target to slowLinkRate.
type throttledNetwork struct {
	api.Network
	target *atomic.Pointer[string]
}

type throttledConnection struct{ net.Conn }

func (n throttledNetwork) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, dialer, address)
	if target := n.target.Load(); err == nil && target != nil && address == *target {
		return throttledConnection{connection}, nil
	}
	return connection, err
}

func (c throttledConnection) Write(data []byte) (total int, err error) {
	for count := 0; total < len(data) && err == nil; total += count {
		chunk := data[total:min(len(data), total+4096)]
		time.Sleep(time.Duration(len(chunk)) * time.Second / slowLinkRate)
		count, err = c.Conn.Write(chunk)
	}
	return total, err
}

// The transfer takes longer than the read timeout of the server.
func TestTiebreakerCatchesUpOverASlowLink(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		var target atomic.Pointer[string]
		f := startFixture(t, tiebreakerIndex, configureCentres(2, func(_ int, config *collector.Config) {
			if config.Network = (throttledNetwork{config.Network, &target}); config.IsTiebreaker {
				target.Store(new(config.Listen))
			}
		}))
		_, err := f.Nodes[0].GetCluster().ProposeCommand(t.Context(), catalog.Command{AddHold: &api.Hold{ID: "large", Note: strings.Repeat("x", 3<<20)}})
		requireSuccess(t, err)
		f.Add()
		collectortest.WaitUntil(t, "the tiebreaker votes", func() bool { return f.Nodes[0].GetCluster().IsVoter(f.Nodes[tiebreakerIndex].Self().ID) })
	})
}
