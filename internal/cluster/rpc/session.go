package rpc

import (
	"context"
	"errors"
	"iter"
	"time"

	"kilntrace/internal/cluster/api"
)

// Session is a group of calls to one service that share a header and are cancelled together. The header
// travels with the first call to each peer, and again after a pause. A Session is safe for concurrent use.
type Session struct {
	// Fallback may be set before the first call.
	Fallback Fallback

	endpoint     *Endpoint
	ctx          context.Context
	service      string
	encodeHeader func() []byte
}

// Fallback runs a call in another way, for a peer whose release has no Endpoint.
type Fallback func(target api.Member, request []byte) ([]byte, error)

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

var errAbandoned = errors.New("the collector did not respond in time")

// CallAll sends request to every target, and yields one Response for each unless ctx ends. It asks
// shouldAbandon periodically about each target that has not responded, and yields an error for it on true.
func (s *Session) CallAll(ctx context.Context, targets []api.Member, request []byte,
	shouldAbandon func(target api.Member, elapsed time.Duration) bool) iter.Seq[Response] {
	return func(yield func(Response) bool) {
		responses, pending := make(chan Response, len(targets)), map[int]bool{}
		for index, target := range targets {
			pending[index] = true
			s.StartCall(ctx, target, request, index, responses)
		}
		finishCall := func(response Response) bool {
			delete(pending, response.Index)
			return yield(response)
		}
		ticker := time.NewTicker(monitorInterval)
		defer ticker.Stop()
		for start := time.Now(); len(pending) > 0; {
			select {
			case response := <-responses:
				if pending[response.Index] && !finishCall(response) {
					return
				}
			case <-ticker.C:
				for index := range pending {
					if len(responses) == 0 && shouldAbandon(targets[index], time.Since(start)) && !finishCall(Response{Index: index, Err: errAbandoned}) {
						return
					}
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
