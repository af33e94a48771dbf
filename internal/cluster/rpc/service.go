package rpc

import (
	"context"
	"encoding/json"

	"kilntrace/internal/base/input"
)

// Handler runs the calls of one session, concurrently. It maps a request to its result.
type Handler func(request []byte) ([]byte, error)

// Service returns the Handler of a session with the given header. ctx ends with the session.
type Service func(ctx context.Context, header []byte) (Handler, error)

// RegisterService makes service available to peers under name. Call it before the first ServeHTTP.
func (e *Endpoint) RegisterService(name string, service Service) { e.services[name] = service }

// NewService returns a Service whose sessions have no header.
func NewService(handle func(ctx context.Context, request []byte) ([]byte, error)) Service {
	return func(ctx context.Context, _ []byte) (Handler, error) {
		return func(request []byte) ([]byte, error) { return handle(ctx, request) }, nil
	}
}

// NewJSONService is NewService for requests and results in JSON.
func NewJSONService[Request, Result any](handle func(context.Context, Request) (Result, error)) Service {
	return NewService(func(ctx context.Context, data []byte) ([]byte, error) {
		request, err := DecodeJSON[Request](data, nil)
		if err != nil {
			return nil, input.Errorf("decode request: %w", err)
		}
		result, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(result)
	})
}

// EncodeJSON returns the request of a NewJSONService. It panics if the type of request has no JSON encoding.
func EncodeJSON(request any) []byte {
	data, err := json.Marshal(request)
	if err != nil {
		panic(err)
	}
	return data
}

// DecodeJSON decodes the data of a call, unless err is set.
func DecodeJSON[Value any](data []byte, err error) (value Value, _ error) {
	if err == nil {
		err = json.Unmarshal(data, &value)
	}
	return value, err
}
