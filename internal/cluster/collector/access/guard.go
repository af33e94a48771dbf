// Package access authorizes the requests of a collector with TLS, and records them in the audit log.
//
// The collector that authenticates a client records the request, whichever collectors compute the response. No byte of a
// response with captured data is sent until its record is durable, and until a catalog that was at most maxCatalogAge old at
// the start of the request shows that the certificate is not revoked.
package access

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/audit"
	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/engine/trace"
)

// maxCatalogAge exceeds the period at which a member confirms its catalog, so a request seldom has to.
const maxCatalogAge = 3 * time.Second

// changeTimeout limits a change, including its body.
const changeTimeout = 2 * time.Minute

var errNoCredentials = input.Errorf("the cluster runs without --credentials, so it has neither certificates nor an audit log")

// Guard is safe for concurrent use.
type Guard struct {
	// CheckRestored, unless nil, fails while a new cluster lacks the revocations in its archive. Set it before Run.
	CheckRestored func(isUpload bool) error

	cluster  *membership.Cluster
	identity *credentials.Identity // nil without TLS
	recorder *recorder             // nil without TLS, and on a tiebreaker
	routes   sync.Map              // of route, by pattern

	listPeerRevocations *rpc.Method[int, map[string]api.Revocation]
	fetchedRevocations  atomic.Pointer[map[string]api.Revocation] // all that this process has seen; nil if none
}

// Open returns the guard of a member whose audit log is in directory. The caller must call Run.
func Open(cluster *membership.Cluster, identity *credentials.Identity, directory string, registerer prometheus.Registerer) (*Guard, error) {
	g := &Guard{cluster: cluster, identity: identity}
	if identity != nil {
		g.addRevocations(cluster.GetState().Revocations)
		g.listPeerRevocations = rpc.NewJSONMethod(cluster.Endpoint, "revocations", g.serveRevocations)
		cluster.SetLockOut(g.isLockedOut)
	}
	if cluster.Self().IsTiebreaker {
		return g, nil
	}
	failures := promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "kilntrace_audit_failures_total", Help: "Requests whose record could not be written to the audit log.",
	})
	if identity == nil {
		return g, nil
	}
	log, err := audit.Open(cluster, directory, audit.MaxSize)
	if err != nil {
		return nil, input.ClassifySystemError("--data-dir", err)
	}
	g.recorder = newRecorder(log, failures)
	return g, nil
}

// GetAuditLog returns nil without TLS, and on a tiebreaker.
func (g *Guard) GetAuditLog() *audit.Log {
	if g.recorder == nil {
		return nil
	}
	return g.recorder.log
}

// Run replicates the audit log and the revocations until ctx ends. It returns nil.
func (g *Guard) Run(ctx context.Context) error {
	if g.recorder != nil {
		var loops sync.WaitGroup
		loops.Go(func() { g.fetchRevocations(ctx) })
		g.recorder.log.Run(ctx)
		loops.Wait()
	}
	return nil
}

// ServeAuditLog serves api.AuditPath.
func (g *Guard) ServeAuditLog(w http.ResponseWriter, r *http.Request) error {
	if g.recorder == nil {
		return errNoCredentials
	}
	return g.recorder.log.ServeRecords(w, r)
}

// Protect returns the handler for an http.ServeMux pattern. It passes a request to next if the client's role permits
// required, and its certificate is not revoked.
func (g *Guard) Protect(pattern string, required credentials.Role, next http.Handler) http.Handler {
	if g.identity == nil {
		return next
	}
	route := classifyRoute(pattern, required)
	g.routes.Store(pattern, route)
	return api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
		if err := cmp.Or(g.authorizeRequest(r, route), g.checkRestored(r, route)); err != nil {
			return err
		}
		switch {
		case required == credentials.Collector && r.Header.Get("Upgrade") != "":
			g.serveStream(w, r, route, next)
		case route.class == serviceRoute:
			if required == credentials.Agent {
				r = r.WithContext(r.Context()) // net/http reads the Body of the original
				r.Body = guardedBody{r.Body, func() error { return g.authorizeRequest(r, route) }}
			}
			next.ServeHTTP(w, r)
		case route.class == changeRoute:
			return g.serveChange(w, r, route, next)
		default:
			g.serveRead(w, r, route, next)
		}
		return nil
	})
}

// RecordDenials returns a handler that records each response of next with status 403. next leads to the handlers of Protect.
func (g *Guard) RecordDenials(next http.Handler) http.Handler {
	if g.recorder == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response := &observedResponse{ResponseWriter: w}
		if next.ServeHTTP(response, r); response.status != http.StatusForbidden {
			return
		}
		denied := route{action: api.ActionOther}
		if stored, found := g.routes.Load(r.Pattern); found {
			denied = stored.(route)
		}
		var reason api.Error
		if json.Unmarshal(response.prefix, &reason) != nil { // it is truncated
			reason.Message = string(response.prefix)
		}
		g.recorder.recordDenial(r, denied, &reason)
	})
}

// authorizeRequest checks r against the role of route and the known revocations.
func (g *Guard) authorizeRequest(r *http.Request, route route) error {
	holder, _ := credentials.GetClient(r.TLS) // the listener requires a certificate
	if err := g.checkRevocation(r, holder, route); err != nil {
		return err
	} else if !holder.Role.Permits(route.required) {
		return api.Errorf(http.StatusForbidden, "%s requires the role %q, but the credentials have the role %q",
			route.pattern, route.required, holder.Role)
	}
	return nil
}

// checkRevocation refuses the certificate of a running member only if isLockedOut. The members learn
// each other's certificates from the heartbeats.
func (g *Guard) checkRevocation(r *http.Request, holder credentials.Holder, route route) error {
	revocations := g.getRevocations()
	if len(revocations) == 0 {
		return nil
	}
	revocation, isRevoked := revocations[credentials.GetSerial(r.TLS.PeerCertificates[0])]
	if !isRevoked {
		return nil
	}
	if holder.Role == credentials.Collector && !g.isLockedOut(revocation.Serial) {
		if _, isInUse := g.findCertificateUser(revocation.Serial); isInUse || route.pattern == "GET "+membership.HeartbeatPath {
			return nil
		}
	}
	return &api.Error{Status: http.StatusForbidden, IsRevoked: true, Message: fmt.Sprintf(
		"the certificate of %s %q in --credentials was revoked at %s", holder.Role, holder.Name, revocation.RevokedAt.Format(time.RFC3339))}
}

func (g *Guard) checkRestored(r *http.Request, route route) error {
	if g.CheckRestored == nil || route.class == diagnosticRoute {
		return nil
	} else if holder, _ := credentials.GetClient(r.TLS); holder.Role == credentials.Collector {
		return nil
	}
	return g.CheckRestored(route.class == serviceRoute)
}

// guardedBody is the body of an upload, whose certificate may be revoked while it arrives.
type guardedBody struct {
	io.ReadCloser
	authorize func() error
}

func (b guardedBody) Read(data []byte) (int, error) {
	count, err := b.ReadCloser.Read(data)
	if denial := b.authorize(); denial != nil {
		return 0, denial
	}
	return count, err
}

func (g *Guard) serveRead(w http.ResponseWriter, r *http.Request, route route, next http.Handler) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	r = r.WithContext(ctx)
	var commit *audit.Commit
	if route.class == readRoute {
		commit = g.recorder.recordRead(r, route)
	}
	waitForCatalog := g.startConfirmation(ctx, route)
	response := &gatedResponse{ResponseWriter: w, checkRelease: func(status int) error {
		isRefusal := status >= http.StatusBadRequest || w.Header().Get(api.StatusHeader) == string(trace.Refused)
		var err error
		if !isRefusal {
			err = waitForCatalog()
		}
		if err == nil && commit != nil {
			if err = g.recorder.waitForCommit(ctx, commit); isRefusal { // which has no data, and the better reason
				err = nil
			}
		}
		return cmp.Or(g.authorizeRequest(r, route), err)
	}}
	defer response.watchRevocation(func() bool {
		denial, isDenied := errors.AsType[*api.Error](g.authorizeRequest(r, route))
		if isDenied && g.recorder != nil {
			g.recorder.recordDenial(r, route, denial)
		}
		return isDenied
	}, cancel)()
	next.ServeHTTP(response, r)
}

// startConfirmation returns a function that returns nil once the local catalog is recent enough for a request to route that
// starts now. Like the write of its record, this runs beside the handler, so that it never extends a query past its timeout.
func (g *Guard) startConfirmation(ctx context.Context, route route) (wait func() error) {
	isDiagnostic := route.class == diagnosticRoute
	// A collector that has not joined since its start may have been down during a revocation.
	if g.cluster.IsConfirmedWithin(maxCatalogAge) || isDiagnostic && g.cluster.HasJoined() {
		return func() error { return nil }
	}
	result := make(chan error, 1)
	go func() { result <- g.cluster.SyncShared(ctx) }()
	return func() error {
		if err := <-result; !isDiagnostic {
			return err
		}
		return nil // without a majority, the local catalog decides
	}
}

func (g *Guard) serveChange(w http.ResponseWriter, r *http.Request, route route, next http.Handler) error {
	if err := g.cluster.SyncShared(r.Context()); err != nil {
		return err
	}
	if err := g.authorizeRequest(r, route); err != nil {
		return err
	}
	record := describeRequest(r, route)
	record.Body = copyBody(r, route)
	if err := g.recorder.waitForCommit(r.Context(), g.recorder.log.AppendRecord(record)); err != nil {
		return err
	}
	response := &observedResponse{ResponseWriter: w}
	// A proposal outlives the connection, so its result must be awaited for the record.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), changeTimeout)
	defer cancel()
	// The body may take long to arrive. A handler confirms the catalog again before it proposes a change.
	var hasProposed atomic.Bool
	next.ServeHTTP(response, r.WithContext(catalog.WithAuthorizer(ctx, func() error {
		err := g.authorizeRequest(r, route)
		hasProposed.CompareAndSwap(false, err == nil)
		return err
	})))
	record.Outcome, record.Result = response.describeOutcome()
	if hasProposed.Load() && (response.status >= http.StatusInternalServerError || response.status == http.StatusForbidden) {
		record.Outcome = api.OutcomeUnknown
	}
	// The change has happened, so a failure of this second record must not hide the response.
	_ = g.recorder.waitForCommit(r.Context(), g.recorder.log.AppendRecord(record))
	return nil
}
