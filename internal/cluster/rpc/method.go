package rpc

import (
	"context"
	"encoding/json"
	"fmt"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/panics"
	"kilntrace/internal/cluster/api"
)

// Codec converts the requests or the responses of a Method.
type Codec[Value any] struct {
	Encode func(Value) ([]byte, error)
	Decode func([]byte) (Value, error) // the result may alias its argument
}

// NewJSONCodec returns the Codec of encoding/json.
func NewJSONCodec[Value any]() Codec[Value] {
	return Codec[Value]{
		Encode: func(value Value) ([]byte, error) { return json.Marshal(value) },
		Decode: func(data []byte) (value Value, err error) {
			err = json.Unmarshal(data, &value)
			return value, err
		},
	}
}

// Method is a function that every collector serves and can call on any other. It is safe for concurrent use.
type Method[Request, Response any] struct {
	session   *Session
	requests  Codec[Request]
	responses Codec[Response]
	handle    func(context.Context, Request) (Response, error)
}

// NewMethod serves handle under name. Call it before the first ServeHTTP. handle needs a timeout of its own, since a
// peer's call is cancelled only with its connection.
func NewMethod[Request, Response any](e *Endpoint, name string, requests Codec[Request], responses Codec[Response],
	handle func(context.Context, Request) (Response, error)) *Method[Request, Response] {
	m := &Method[Request, Response]{
		session:   e.NewSession(context.Background(), name, nil),
		requests:  requests,
		responses: responses,
		handle:    handle,
	}
	e.RegisterService(name, NewService(m.serveCall))
	return m
}

// NewJSONMethod is NewMethod for requests and responses in JSON.
func NewJSONMethod[Request, Response any](e *Endpoint, name string,
	handle func(context.Context, Request) (Response, error)) *Method[Request, Response] {
	return NewMethod(e, name, NewJSONCodec[Request](), NewJSONCodec[Response](), handle)
}

func (m *Method[Request, Response]) serveCall(ctx context.Context, data []byte) ([]byte, error) {
	request, err := m.requests.Decode(data)
	if err != nil {
		return nil, input.Errorf("decode the request of %s: %w", m.session.service, err)
	}
	response, err := m.handle(ctx, request)
	if err != nil {
		return nil, err
	}
	return m.responses.Encode(response)
}

// Call returns the response of target. If that is this collector, nothing is encoded.
func (m *Method[Request, Response]) Call(ctx context.Context, target api.Member,
	request Request) (response Response, err error) {
	if target.ID == m.session.endpoint.SelfID {
		defer panics.Recover(&err) // as the server does for a peer
		return m.handle(ctx, request)
	}
	data, err := m.requests.Encode(request)
	if err == nil {
		data, err = m.session.Call(ctx, target, data)
	}
	if err != nil {
		return response, err
	}
	if response, err = m.responses.Decode(data); err != nil {
		return response, fmt.Errorf("decode the response of %s from %s: %w", m.session.service, target.Address, err)
	}
	return response, nil
}
