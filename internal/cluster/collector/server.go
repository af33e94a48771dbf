package collector

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"kilntrace/internal/cluster/api"
)

const (
	// shutdownTimeout is how long requests may still take to respond once Lifetime has ended.
	shutdownTimeout = 500 * time.Millisecond
	// idleTimeout exceeds that of api.Client, so that the client closes an idle connection first.
	idleTimeout = 150 * time.Second
)

func (n *Node) serveRequests(ctx context.Context) error {
	server := &http.Server{
		Handler:           limitHeaders(n.access.RecordDenials(api.GuardOrigin(n.mux))),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		WriteTimeout:      api.SendTimeout,
		IdleTimeout:       idleTimeout,
		ConnState:         new(idleConnections).recordState,
		MaxHeaderBytes:    maxParsedHeaderSize,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 4096},
		ErrorLog:          slog.NewLogLogger(n.Logger().Handler(), slog.LevelDebug),
	}
	listener := n.listener
	if n.config.Identity != nil {
		config := n.config.Identity.ServerConfig()
		config.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, config)
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return errors.Join(fmt.Errorf("serve %s: %w", n.config.Listen, err), server.Close())
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(grace) != nil {
		// The remaining requests end with their connections, not with an error response, so clients retry elsewhere.
		return server.Close()
	}
	return nil
}
