package rpc

import (
	"context"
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
