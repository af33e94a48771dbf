package access

import (
	"bufio"
	"context"
	"net"
	"net/http"

	"kilntrace/internal/base/wait"
)

// watchedUpgrade closes the connection that its handler takes over, once isRevoked.
type watchedUpgrade struct {
	http.ResponseWriter
	lifetime  context.Context // ends with the handler
	isRevoked func() bool
}

// Unwrap is for http.ResponseController.
func (w watchedUpgrade) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w watchedUpgrade) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err == nil {
		go func() {
			for wait.SleepUntilTick(w.lifetime, revocationCheckInterval) {
				if w.isRevoked() {
					connection.Close()
					return
				}
			}
		}()
	}
	return connection, buffers, err
}

// serveStream passes a request for an upgrade to next, which must not return before its stream has ended.
func (g *Guard) serveStream(w http.ResponseWriter, r *http.Request, route route, next http.Handler) {
	lifetime, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	defer cancel()
	next.ServeHTTP(watchedUpgrade{w, lifetime, func() bool { return g.authorizeRequest(r, route) != nil }}, r)
}
