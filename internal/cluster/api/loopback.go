package api

import (
	"net/http"

	"kilntrace/internal/cluster/credentials"
)

// GuardOrigin refuses the requests that another site can make a browser send: cross-origin writes
// and, without TLS, any request whose Host is not loopback (DNS rebinding).
func GuardOrigin(next http.Handler) http.Handler {
	protection := http.NewCrossOriginProtection()
	return HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
		if r.TLS == nil && !credentials.IsLoopback(r.Host) {
			return Errorf(http.StatusForbidden, "Host header %q is not loopback", r.Host)
		}
		if err := protection.Check(r); err != nil {
			return Errorf(http.StatusForbidden, "%v", err)
		}
		next.ServeHTTP(w, r)
		return nil
	})
}
