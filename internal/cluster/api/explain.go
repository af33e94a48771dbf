package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/engine/trace"
)

// ExplainPath answers a POST of one trace.Query with a trace.Answer.
const ExplainPath = "/api/v1/explain"

// StatusHeader repeats the status of an answer, so that a client can relay the body without parsing it.
const StatusHeader = "Kilntrace-Status"

// MaxQuerySize is the size limit of a query in JSON, in bytes.
const MaxQuerySize = 64 << 10

const modelVersionParameter = "model_version"

// ExplainFunc answers a query. An empty modelVersion selects the model that applies to the query's time.
type ExplainFunc func(ctx context.Context, query trace.Query, modelVersion string) (*trace.Answer, error)

// NewExplainHandler returns the handler of ExplainPath.
func NewExplainHandler(explain ExplainFunc) http.Handler {
	return NewResponseHandler(func(ctx context.Context, query trace.Query, modelVersion string) (Response, error) {
		answer, err := explain(ctx, query, modelVersion)
		return Response{Answer: answer}, err
	})
}

// NewResponseHandler is NewExplainHandler for a function that may relay the answer of another collector.
func NewResponseHandler(respond func(context.Context, trace.Query, string) (Response, error)) http.Handler {
	return HoldAnswers(func(w http.ResponseWriter, r *http.Request) error {
		var query trace.Query
		if err := ReadJSON(w, r, MaxQuerySize, &query); err != nil {
			return err
		}
		response, err := respond(r.Context(), query, r.URL.Query().Get(modelVersionParameter))
		if err != nil {
			return err
		}
		isCompressed := acceptsZstd(r)
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set(StatusHeader, string(response.GetStatus()))
		w.Header().Set("Vary", "Accept-Encoding")
		if isCompressed {
			w.Header().Set("Content-Encoding", zstdEncoding)
		}
		_ = response.writeBody(w, isCompressed) // a write fails only if the client has disconnected
		return nil
	})
}

// ExplainJSON returns the answer to query as one line of JSON, and its status.
func (c *Client) ExplainJSON(ctx context.Context, query trace.Query,
	modelVersion string) ([]byte, trace.Status, error) {
	encodedQuery, err := json.Marshal(query)
	if err != nil {
		return nil, "", err
	}
	path := ExplainPath
	if modelVersion != "" {
		path += "?" + url.Values{modelVersionParameter: {modelVersion}}.Encode()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, err := c.NewRequest(ctx, http.MethodPost, path, encodedQuery)
	if err != nil {
		return nil, "", err
	}
	if !credentials.IsLoopback(c.address) { // loopback is faster than compression
		request.Header.Set("Accept-Encoding", zstdEncoding)
	}
	answer, err := sendWithFailover(c, request, func(server *Client, request *http.Request) (encodedAnswer, error) {
		answer, err := server.fetchAnswer(request)
		if err == nil && answer.status == trace.Refused && c.servers != nil && server.CheckReady(ctx) != nil {
			return answer, errNotReady
		}
		return answer, err
	})
	if errors.Is(err, errNotReady) {
		err = nil // no collector gave more than this refusal
	}
	return answer.body, answer.status, err
}

type encodedAnswer struct {
	body   []byte
	status trace.Status
}

func (c *Client) fetchAnswer(request *http.Request) (encodedAnswer, error) {
	response, err := c.sendOnce(request)
	if err != nil {
		return encodedAnswer{}, err
	}
	defer response.Body.Close()
	status := trace.Status(response.Header.Get(StatusHeader))
	if status == "" {
		return encodedAnswer{},
			fmt.Errorf("server %s is not a collector: its response lacks the header %s", c.address, StatusHeader)
	}
	body, err := readAnswerBody(response)
	if err != nil {
		return encodedAnswer{}, fmt.Errorf("collector %s: read answer: %w", c.address, err)
	}
	return encodedAnswer{body, status}, nil
}

// Explain returns the answer to query. It is an ExplainFunc.
func (c *Client) Explain(ctx context.Context, query trace.Query, modelVersion string) (*trace.Answer, error) {
	body, _, err := c.ExplainJSON(ctx, query, modelVersion)
	if err != nil {
		return nil, err
	}
	answer, err := trace.ParseAnswer(body)
	if err != nil {
		return nil, fmt.Errorf("collector %s: decode answer: %w", c.address, err)
	}
	return answer, nil
}
