package search

import (
	"bytes"
	"context"
	"encoding/gob"
	"net/http"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/search/index"
)

// The routes between collectors. Their bodies are gob-encoded, and gob accepts other versions of a
// type, so a change of meaning needs a new path.
const (
	entriesPath = "/peer/v1/search/entries"
	buildPath   = "/peer/v2/search/build"
	listPath    = "/peer/v2/search/list"
	scanPath    = "/peer/v1/search/scan"
)

const maxPeerRequestSize = 4 << 20

// task is the model and the priority under which some work runs, on whichever collector.
type task struct {
	*Service
	store        *index.Store
	isBackground bool
}

func (t task) getClass() *workClass {
	if t.isBackground {
		return t.background
	}
	return t.foreground
}

// envelope carries a task and its request to another collector.
type envelope[Request any] struct {
	CatalogIndex uint64
	ModelVersion string
	IsBackground bool
	Request      Request
}

// operation is a method of task that other collectors may call.
type operation[Request, Response any] func(task, context.Context, Request) (Response, error)

// RegisterPeerRoutes passes each route that only collectors may call to handle.
func (s *Service) RegisterPeerRoutes(handle func(pattern string, handler http.Handler)) {
	handle("POST "+entriesPath, serveOperation(s, task.readEntries))
	handle("POST "+buildPath, serveOperation(s, task.ensureBlock))
	handle("POST "+listPath, serveOperation(s, task.listBlocks))
	handle("POST "+scanPath, serveOperation(s, task.scanBlocks))
}

// callMember runs an operation on member, which may be this node.
func callMember[Request, Response any](ctx context.Context, t task, member api.Member, path string,
	run operation[Request, Response], request Request) (response Response, err error) {
	if member.ID == t.node.Self().ID {
		return run(t, ctx, request)
	}
	var body bytes.Buffer
	if err := gob.NewEncoder(&body).Encode(envelope[Request]{t.node.CatalogIndex(), t.store.Model.Version(), t.isBackground, request}); err != nil {
		return response, err
	}
	data, err := t.node.PeerClient(member).Call(ctx, http.MethodPost, path, body.Bytes())
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&response)
	}
	return response, err
}

func serveOperation[Request, Response any](s *Service, run operation[Request, Response]) api.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		body, err := api.ReadBody(w, r, maxPeerRequestSize)
		if err != nil {
			return err
		}
		var received envelope[Request]
		if err := gob.NewDecoder(bytes.NewReader(body)).Decode(&received); err != nil {
			return input.Errorf("request body: %w", err)
		}
		if err := s.node.WaitForCatalog(r.Context(), received.CatalogIndex); err != nil {
			return err
		}
		store, err := s.findStore(received.ModelVersion, 0)
		if err != nil {
			return err
		}
		response, err := run(task{s, store, received.IsBackground}, r.Context(), received.Request)
		if err != nil {
			return err
		}
		return gob.NewEncoder(w).Encode(response)
	}
}
