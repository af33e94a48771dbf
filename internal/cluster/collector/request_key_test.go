package collector_test

import (
	"encoding/json"
	"io"
	"net/http"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestRequestWithTheKeyOfAnotherIsRefused(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		sendChange := func(index int, method, path string, content any) (string, error) {
			body, err := json.Marshal(content)
			requireSuccess(t, err)
			request, err := f.Client(index).NewRequest(t.Context(), method, path, body)
			requireSuccess(t, err)
			request.Header.Set(api.RequestIDHeader, "key")
			response, err := f.Client(index).Do(request)
			if err != nil {
				return "", err
			}
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			return string(text), err
		}
		hold := api.Hold{Start: time.Unix(0, getTileStart(0)), End: time.Unix(0, getTileStart(8))}
		first, err := sendChange(0, http.MethodPost, api.HoldsPath, hold)
		requireSuccess(t, err)
		if repeated, err := sendChange(1, http.MethodPost, api.HoldsPath, hold); err != nil || repeated != first {
			t.Errorf("the repetition has the response %s and the error %v, expected %s", repeated, err, first)
		}
		hold.End = hold.End.Add(time.Hour)
		for path, content := range map[string]any{
			api.HoldsPath:        hold,
			api.PreferencePath:   api.PreferenceRequest{Host: "host", Epoch: "1"},
			api.DecommissionPath: api.DecommissionRequest{Collector: f.Addresses[2]},
		} {
			if response, err := sendChange(1, http.MethodPost, path, content); api.GetStatusCode(err) != http.StatusBadRequest {
				t.Errorf("POST %s has the response %s and the error %v, expected the status 400", path, response, err)
			}
		}
	})
}
