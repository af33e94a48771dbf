package collector_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"kilntrace/internal/cluster/collector/collectortest"
)

func TestErrorOfOversizedHeadersIsJSON(t *testing.T) {
	f := startFixture(t, 1, collectortest.Options{})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+f.Addresses[0]+"/api/v1/status", nil)
	requireSuccess(t, err)
	request.Header.Set("Padding", strings.Repeat("a", 80<<10))
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	var decoded struct{ Error string }
	if response.StatusCode != http.StatusRequestHeaderFieldsTooLarge || json.Unmarshal(body, &decoded) != nil || decoded.Error == "" {
		t.Errorf("status %d, body %q and error %v, expected status 431 with an error in JSON", response.StatusCode, body, err)
	}
}
