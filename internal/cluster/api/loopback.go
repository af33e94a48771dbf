package api

import (
	"net/http"
	"net/url"

	"kilntrace/internal/base/input"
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
		return ServeWellFormed(w, r, next)
	})
}

// ServeWellFormed refuses a malformed query string, of which url.URL.Query would silently drop parameters. It also gives
// the refusals of an http.ServeMux the form of an Error.
func ServeWellFormed(w http.ResponseWriter, r *http.Request, next http.Handler) error {
	if _, err := url.ParseQuery(r.URL.RawQuery); err != nil {
		return input.Errorf("query string: %w; percent-encode each semicolon and percent sign", err)
	}
	if mux, isMux := next.(*http.ServeMux); isMux {
		if handler, pattern := mux.Handler(r); pattern == "" {
			refusal := statusRecorder{ResponseWriter: w}
			handler.ServeHTTP(&refusal, r)
			return Errorf(refusal.status, "%s %q: %s", r.Method, r.URL.Path, http.StatusText(refusal.status))
		}
	}
	next.ServeHTTP(w, r)
	return nil
}

// statusRecorder passes on only the headers of a response.
type statusRecorder struct {
	http.ResponseWriter
	status int
}

func (r *statusRecorder) WriteHeader(status int) { r.status = status }

func (r *statusRecorder) Write(data []byte) (int, error) { return len(data), nil }
