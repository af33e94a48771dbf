// Package web holds the browser interface, and the HTML report that shares its sequence diagram.
// The files under static are embedded as they are: there is no build step.
package web

import (
	"embed"
	"net/http"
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
