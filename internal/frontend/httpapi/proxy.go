package httpapi

import (
	"io"
	"net/http"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/web"
)

// RegisterProxyRoutes is RegisterRoutes for a browser that has no client certificate: client forwards this
// package's read-only routes, and no other, to a collector.
func RegisterProxyRoutes(handle func(pattern string, handler http.Handler), client *api.Client) {
	web.RegisterRoutes(handle)
	forwardRequest := api.HandlerFunc(func(w http.ResponseWriter, r *http.Request) error {
		response, err := client.Send(r.Context(), http.MethodGet, r.URL.RequestURI(), nil)
		if err != nil && api.ChooseStatusCode(err) == http.StatusInternalServerError && api.GetStatusCode(err) == 0 {
			return api.Errorf(http.StatusServiceUnavailable, "%v", err)
		} else if err != nil {
			return err
		}
		defer response.Body.Close()
		for _, name := range []string{"Content-Type", "Content-Disposition", "Content-Length"} {
			w.Header()[name] = response.Header[name]
		}
		if _, err := io.Copy(w, response.Body); err != nil {
			panic(http.ErrAbortHandler) // the status is sent, so only a broken connection signals the error
		}
		return nil
	})
	for _, path := range []string{SitePath, RulesPath, api.IncidentsPath, IncidentPath, api.SearchPath, api.TimelinePath, TracePath} {
		handle("GET "+path, forwardRequest)
	}
}
