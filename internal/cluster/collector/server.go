package collector

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/credentials"
)

// The routes between collectors.
const (
	heartbeatPath = "/peer/v1/heartbeat"
	replicatePath = "/peer/v1/replicate"
	progressPath  = "/peer/v1/progress"
	confirmPath   = "/peer/v1/confirm"
	callsPath     = "/peer/v1/calls"
	coveragePath  = "/peer/v1/coverage"
	findPath      = "/peer/v1/find"
	repairPath    = "/peer/v1/repair"
)

const (
	readinessTimeout = 500 * time.Millisecond
	// shutdownTimeout is how long requests may still take to respond once Lifetime has ended.
	shutdownTimeout = 500 * time.Millisecond
)

func (n *Node) registerRoutes() {
	for role, routes := range map[credentials.Role]map[string]api.HandlerFunc{
		credentials.Any: {
			"GET " + api.ReadyPath:  n.serveReadiness,
			"GET " + api.RosterPath: n.serveRoster,
		},
		credentials.Agent: {
			"POST " + api.SegmentsPath: n.serveUpload,
		},
		credentials.Reader: {
			"GET " + api.SegmentsPath:              limitReads(n.serveLocalSegments),
			"GET " + api.WindowPath:                limitReads(n.serveWindow),
			"GET " + api.StatusPath:                limitReads(n.serveStatus),
			"GET " + api.ModelsPath:                n.serveModelList,
			"GET " + api.ModelsPath + "/{version}": n.serveModel,
			"GET " + api.HoldsPath:                 n.serveHoldList,
		},
		credentials.Admin: {
			"POST " + api.ModelsPath:            n.servePublish,
			"POST " + api.HoldsPath:             n.serveAddHold,
			"DELETE " + api.HoldsPath + "/{id}": n.serveReleaseHold,
			"POST " + api.DecommissionPath:      n.serveDecommission,
		},
		credentials.Collector: {
			"GET " + heartbeatPath: n.serveHeartbeat,
			"POST " + progressPath: n.serveProgress,
			"POST " + confirmPath:  n.serveConfirm,
			"POST " + coveragePath: n.serveCoverage,
			"POST " + findPath:     n.serveFind,
			"POST " + repairPath:   n.serveRepair,
		},
	} {
		for pattern, handler := range routes {
			n.Handle(pattern, role, handler)
		}
	}
	n.Handle("POST "+replicatePath, credentials.Collector, n.replication)
	n.Handle("GET "+catalog.PathPrefix, credentials.Collector, n.catalog.Handler())
	n.Handle("POST "+catalog.PathPrefix, credentials.Collector, n.catalog.Handler())
	n.Handle("POST "+callsPath, credentials.Collector, n.endpoint)
	n.Handle("GET /metrics", credentials.Reader, promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
}

// Handle registers handler for an http.ServeMux pattern. With TLS, the client's role must permit required.
func (n *Node) Handle(pattern string, required credentials.Role, handler http.Handler) {
	n.mux.Handle(pattern, api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
		if holder, found := getHolder(r); found && !holder.Role.Permits(required) {
			return api.Errorf(http.StatusForbidden, "%s requires the role %q, but the credentials have the role %q", pattern, required, holder.Role)
		}
		if id := r.Header.Get(api.NodeHeader); id != "" && id != n.Self().ID {
			return api.Errorf(http.StatusMisdirectedRequest, "%s is collector %s, not %q", n.Self().Address, n.Self().ID, id)
		}
		handler.ServeHTTP(w, r)
		return nil
	}))
}

// getHolder returns the authenticated client. There is none on a loopback listener without TLS.
func getHolder(r *http.Request) (holder credentials.Holder, found bool) {
	if r.TLS == nil {
		return holder, false
	}
	return credentials.GetHolder(r.TLS.PeerCertificates[0]), true
}

func (n *Node) serve(ctx context.Context) error {
	server := &http.Server{
		Handler:           api.GuardOrigin(n.mux),
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       30 * time.Second,
		WriteTimeout:      5 * time.Minute,
		IdleTimeout:       10 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 4096},
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
	}
	listener := n.listener
	if n.config.Identity != nil {
		config := n.config.Identity.ServerConfig()
		config.NextProtos = []string{"h2", "http/1.1"}
		listener = tls.NewListener(listener, config)
	}
	defer n.endpoint.Close()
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

func (n *Node) serveReadiness(w http.ResponseWriter, r *http.Request) error {
	if !n.catalog.HasJoined() {
		return errNotJoined
	}
	ctx, cancel := context.WithTimeout(r.Context(), readinessTimeout)
	defer cancel()
	err := n.SyncCatalog(ctx)
	if err == nil {
		api.WriteJSON(w, map[string]string{"status": "ready"})
	}
	return err
}

func (n *Node) serveRoster(w http.ResponseWriter, _ *http.Request) error {
	state := n.catalog.GetState()
	if state.Index == 0 {
		return errNotJoined
	}
	api.WriteJSON(w, api.Roster{Version: state.Roster.Version, Members: state.ListStorageMembers()})
	return nil
}

// serveJSON decodes a request of at most maxSize bytes, and responds with the result of handle.
func serveJSON[Request, Response any](w http.ResponseWriter, r *http.Request, maxSize int64, handle func(context.Context, Request) (Response, error)) error {
	var request Request
	if err := api.ReadJSON(w, r, maxSize, &request); err != nil {
		return err
	}
	response, err := handle(r.Context(), request)
	if err == nil {
		api.WriteJSON(w, response)
	}
	return err
}
