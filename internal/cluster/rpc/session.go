package rpc

import (
	"cmp"
	"context"
	"fmt"

	"kilntrace/internal/cluster/api"
)

// Session is a group of calls to one service that share a header and are cancelled together. The header
// travels with the first call to each peer. A Session is safe for concurrent use.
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

// Call returns the result of request on target. The error of a Handler arrives as an api.Error. A target that does not
// respond delays it until ctx or the Session ends.
func (s *Session) Call(ctx context.Context, target api.Member, request []byte) ([]byte, error) {
	if len(request) > maxRequestSize {
		return nil, fmt.Errorf("call %s: request of %d bytes exceeds the limit of %d", s.service, len(request),
			maxRequestSize)
	}
	s.endpoint.CallCount.Add(1)
	peer := s.endpoint.findPeer(target)
	next := &call{
		session: s, request: request, response: make(chan response, 1),
	}
	peer.sendCall(next)
	select {
	case result := <-next.response:
		if result.err != nil {
			return nil, fmt.Errorf("call %s on %s: %w", s.service, target.Address, result.err)
		}
		return result.data, nil
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	peer.forgetCall(next)
	return nil, cmp.Or(context.Cause(ctx), context.Cause(s.ctx))
}
