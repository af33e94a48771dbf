package rpc

import (
	"context"

	"kilntrace/internal/cluster/api"
)

// Session is a group of calls to one service that share a header and are cancelled together. The header
// travels with the first call to each peer, and again after a pause. A Session is safe for concurrent use.
type Session struct {
	endpoint     *Endpoint
	ctx          context.Context
	service      string
	encodeHeader func() []byte
}

// NewSession returns a Session whose calls are cancelled on the peers when ctx ends. encodeHeader may be nil,
// and must not block.
func (e *Endpoint) NewSession(ctx context.Context, service string, encodeHeader func() []byte) *Session {
	return &Session{endpoint: e, ctx: ctx, service: service, encodeHeader: encodeHeader}
}

func (s *Session) encodeOpenFrame(sessionID uint32) frame {
	data := append([]byte(s.service), 0)
	if s.encodeHeader != nil {
		data = append(data, s.encodeHeader()...)
	}
	return frame{kind: openFrame, argument: sessionID, data: data}
}

// Response is the outcome of one call. The error of a Handler arrives as an api.Error.
type Response struct {
	Index int // of the call's target
	Data  []byte
	Err   error
}

// StartCall sends request to target without blocking. Exactly one Response with the given index is sent to
// responses, which must have buffer space for it.
func (s *Session) StartCall(ctx context.Context, target api.Member, request []byte, index int, responses chan<- Response) {
	s.endpoint.CallCount.Add(1)
	s.endpoint.findPeer(target).sendCall(call{session: s, request: request, index: index, responses: responses, isBatched: hasBatching(ctx)})
}

// Call returns the result of request on target.
func (s *Session) Call(ctx context.Context, target api.Member, request []byte) ([]byte, error) {
	responses := make(chan Response, 1)
	s.StartCall(ctx, target, request, 0, responses)
	select {
	case response := <-responses:
		return response.Data, response.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
