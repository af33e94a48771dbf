package api_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/engine/trace/tracetest"
)

func TestExplainNegotiatesCompression(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	answer.Traces = slices.Repeat(answer.Traces, 1000)
	handler := api.NewExplainHandler(func(context.Context, trace.Query, string) (*trace.Answer, error) {
		return answer, nil
	})
	for accepted, expected := range map[string]string{"": "", "gzip": "", "zstd": "zstd",
		"gzip, br, ZSTD;q=0.5": "zstd", "zstd;q=0": ""} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Accept-Encoding", accepted)
			handler.ServeHTTP(w, r)
			if actual := w.Header().Get("Content-Encoding"); actual != expected {
				t.Errorf("Accept-Encoding %q gives Content-Encoding %q, expected %q", accepted, actual, expected)
			}
		}))
		defer server.Close()
		client, err := api.NewClient(server.URL, nil)
		if err != nil {
			t.Fatal(err)
		}
		body, status, err := client.ExplainJSON(t.Context(), trace.Query{}, "")
		if err != nil || status != answer.Status || string(body) != string(answer.AppendJSON(nil))+"\n" {
			t.Errorf("Accept-Encoding %q gives status %q, error %v and body %.200s", accepted, status, err, body)
		}
	}
}

func TestExplainRejectsAnAnswerThatEndsBetweenFrames(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.StatusHeader, string(trace.Complete))
		w.Header().Set("Content-Encoding", "zstd")
		w.Write(zstd.EncodeTo(nil, []byte(`{"traces":[`)))
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	client, err := api.NewClient(server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	if body, _, err := client.ExplainJSON(t.Context(), trace.Query{}, ""); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("body %q and error %v, expected %v", body, err, io.ErrUnexpectedEOF)
	}
}

func TestExplainRejectsABodyThatItWouldMisread(t *testing.T) {
	answer, _ := tracetest.NewRefusal()
	handler := api.NewExplainHandler(func(context.Context, trace.Query, string) (*trace.Answer, error) {
		return answer, nil
	})
	const valid = `{"start": "2027-01-08T03:12:07Z", "end": "2027-01-08T03:12:08Z"}` + "\r\n"
	overflowing := strings.ReplaceAll(valid, "2027", "2612") // its Unix nanoseconds wrap to 2027
	for body, expected := range map[string]int{valid: http.StatusOK, valid + valid: http.StatusBadRequest,
		overflowing: http.StatusBadRequest} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, api.ExplainPath, strings.NewReader(body)))
		if response.Code != expected {
			t.Errorf("body %q gives status %d, expected %d", body, response.Code, expected)
		}
	}
}
