package collector

import (
	"net/http"

	"kilntrace/internal/cluster/api"
)

const (
	// maxHeaderSize limits the target and the headers of a request, in bytes.
	maxHeaderSize = 64 << 10
	// maxParsedHeaderSize is the size at which net/http stops reading them. Its own error response is plain text.
	maxParsedHeaderSize = 4 * maxHeaderSize
)

// limitHeaders responds with an api.Error to a request above maxHeaderSize, and passes any other to next.
func limitHeaders(next http.Handler) api.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		size := len(r.RequestURI) + len(r.Host)
		for name, values := range r.Header {
			for _, value := range values {
				size += len(name) + len(value) + len(": \r\n")
			}
		}
		if size > maxHeaderSize {
			return api.Errorf(http.StatusRequestHeaderFieldsTooLarge, "request headers of %d bytes exceed the limit of %d", size, maxHeaderSize)
		}
		next.ServeHTTP(w, r)
		return nil
	}
}
