package agent

import (
	"context"
	"log/slog"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync"

	"kilntrace/internal/packets/capture"
)

// excludeConnections returns a context whose HTTP connections tap does not capture. Each endpoint is
// added to filter before its first SYN, which covers DNS names and collectors learned from the roster.
func excludeConnections(ctx context.Context, tap capture.Tap, filter capture.Filter, logger *slog.Logger) context.Context {
	var mutex sync.Mutex
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectStart: func(_, address string) {
		mutex.Lock()
		defer mutex.Unlock()
		endpoint, err := netip.ParseAddrPort(address)
		if err != nil || slices.Contains(filter.Excluded, endpoint) {
			return
		}
		filter.Excluded = append(filter.Excluded, endpoint)
		filter.Excluded = filter.Excluded[max(0, len(filter.Excluded)-capture.MaxFilterEndpoints):]
		if err := tap.SetFilter(filter); err != nil {
			logger.Error("cannot exclude uploads from the capture", "collector", address, "error", err)
		}
	}})
}
