// Package web holds the browser interface, and the HTML report that shares its sequence diagram.
// The files under static are embedded as they are: there is no build step.
package web

import (
	"embed"
	"net"
	"net/http"
	"net/url"

	"kilntrace/internal/api"
	"kilntrace/internal/credentials"
)

//go:embed static
var staticFiles embed.FS

// contentSecurityPolicy allows only the server's own files, and no assignment of strings as markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// RegisterRoutes passes each http.ServeMux pattern of the interface to handle.
func RegisterRoutes(handle func(pattern string, handler http.Handler)) {
	handle("GET /{$}", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serveFile(w, r, "index.html")
	}))
	handle("GET /static/{name}", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		serveFile(w, r, r.PathValue("name"))
	}))
}

func serveFile(w http.ResponseWriter, r *http.Request, name string) {
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, staticFiles, "static/"+name)
}

// GuardLoopback protects a listener without credentials from the other sites that a browser on the same
// machine has open. It refuses a Host header outside loopback, which DNS rebinding would produce, and
// every request that another origin makes, except following a link to the interface's page.
func GuardLoopback(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		hostname := (&url.URL{Host: r.Host}).Hostname()
		switch {
		case !credentials.IsLoopback(net.JoinHostPort(hostname, "0")):
			api.WriteError(w, api.Errorf(http.StatusForbidden, "Host header %q is not loopback, and this server has no credentials", r.Host))
		case isCrossOrigin(r):
			api.WriteError(w, api.Errorf(http.StatusForbidden, "cross-origin requests are not allowed"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func isCrossOrigin(r *http.Request) bool {
	if origin := r.Header.Get("Origin"); origin != "" && origin != "http://"+r.Host {
		return true
	}
	switch r.Header.Get("Sec-Fetch-Site") {
	case "", "none", "same-origin":
		return false
	}
	return r.Method != http.MethodGet || r.URL.Path != "/"
}
