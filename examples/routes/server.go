package main

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"go.opentelemetry.io/contrib/instrumentation/net/http/otelhttp"
)

// server serves the endpoints of one component with a pool of workers.
type server struct {
	*process
	component, address string
	mux                *http.ServeMux
	workers            chan struct{} // holds a token for each busy worker
}

// request is the activation of an HTTP call.
type request struct {
	*activation
	writer http.ResponseWriter
}

func (p *process) newServer(component, address string, workerCount int) *server {
	return &server{process: p, component: component, address: address, mux: http.NewServeMux(), workers: make(chan struct{}, workerCount*p.timeScale)}
}

type requestIDKey struct{}

// addHandler queues requests outside the instrumentation, so the server span starts when a worker is free.
func (s *server) addHandler(target endpoint, handle func(request)) {
	pattern := target.method + " " + target.path
	traced := otelhttp.NewHandler(http.HandlerFunc(func(writer http.ResponseWriter, received *http.Request) {
		current := s.newActivation(received)
		current.applyFaults()
		handle(request{current, writer})
	}), pattern, otelhttp.WithSpanOptions(withComponent(s.component)))
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, received *http.Request) {
		id := received.Context().Value(connectionKey{}).(*connection).allocateRequestID()
		s.log.addRecord(record{ID: id, ReceiveTime: getTime()})
		s.workers <- struct{}{}
		defer func() { <-s.workers }()
		traced.ServeHTTP(writer, received.WithContext(context.WithValue(received.Context(), requestIDKey{}, id)))
	})
}

// newActivation returns an activation that continues if the caller disconnects.
func (s *server) newActivation(received *http.Request) *activation {
	values := fields{}
	for _, name := range fieldNames {
		if value, err := strconv.Atoi(received.PathValue(name)); err == nil {
			values[name] = value
		}
	}
	ctx := context.WithoutCancel(received.Context())
	return &activation{process: s.process, ctx: ctx, component: s.component, triggerID: ctx.Value(requestIDKey{}).(string), fields: values}
}

// serveRequests listens until ctx ends, and then closes every connection.
func (s *server) serveRequests(ctx context.Context) error {
	listener := &http.Server{Addr: s.address, Handler: s.mux, ConnContext: attachConnection}
	context.AfterFunc(ctx, func() { listener.Close() })
	if err := listener.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// sendReply writes the response at once. The handler may continue.
func (r request) sendReply(reply result) {
	r.log.addRecord(r.newReplyRecord(reply))
	if reply.isFailure() {
		r.writer.Header().Set(reasonHeader, strconv.Itoa(reply.reason))
	}
	r.writer.Header().Set("Content-Length", "0")
	r.writer.WriteHeader(replyStatuses[reply.replyType])
	_ = http.NewResponseController(r.writer).Flush() // the caller may have timed out and disconnected
}

// abortConnection closes the connection without a reply, as net/http does after a panic.
func abortConnection() { panic(http.ErrAbortHandler) }
