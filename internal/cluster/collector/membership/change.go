package membership

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
)

const (
	maxRequestIDLength = 128
	// digestSeparator precedes the digest of a request in its catalog.Request.ID. No header can contain it.
	digestSeparator = "\n"
)

// NewReusedKeyError returns the refusal of a request with the id of another, which has changed object.
func NewReusedKeyError(object string) error {
	return input.Errorf("header %s is that of a different request, which changed %s; give each request its own key", api.RequestIDHeader, object)
}

// CommitChange commits the command that prepare returns for a current state, at most once for all copies of request.
// It returns the result of prepare for the copy that took effect, and a state that includes it. A nil command means that
// nothing needs to change. content identifies the body of request as JSON; a request with the id of a different one is refused.
func CommitChange[Result any](c *Cluster, request *http.Request, content any,
	prepare func(*catalog.State) (*catalog.Command, Result, error)) (result Result, state *catalog.State, err error) {
	requestID, clientIndex, err := parseChangeHeaders(request.Header)
	if err != nil {
		return result, nil, err
	}
	ctx := request.Context()
	digest := sha256.New()
	if err := json.NewEncoder(digest).Encode([]any{request.Method, request.URL.Path, request.URL.Query(), content}); err != nil {
		return result, nil, err
	}
	boundID := fmt.Sprintf("%s%s%x", requestID, digestSeparator, digest.Sum(nil)[:16])
	isOwn := func(change catalog.Change) bool { return change.RequestID == boundID || change.RequestID == requestID }
	for range api.MaxChangeAttempts {
		if state, err = c.SyncState(ctx); err != nil {
			return result, nil, err
		}
		if change, found := state.FindChange(isOwn); found {
			return decodeResult[Result](change, state)
		}
		if change, found := state.FindChange(func(change catalog.Change) bool {
			return strings.HasPrefix(change.RequestID, requestID+digestSeparator)
		}); found {
			return result, nil, NewReusedKeyError(change.Object)
		}
		var command *catalog.Command
		if command, result, err = prepare(state); err != nil || command == nil {
			return result, state, err
		}
		if clientIndex == 0 && state.RequiresBaseIndex(*command) {
			return result, nil, &api.Error{
				Status: http.StatusPreconditionRequired, CatalogIndex: state.Index,
				Message: fmt.Sprintf("a delayed copy of this request could undo a later change of %s; repeat it with the header %s: %d",
					command.NameObject(), api.CatalogIndexHeader, state.Index),
			}
		}
		command.Request = &catalog.Request{ID: requestID, BaseIndex: min(cmp.Or(clientIndex, state.Index), state.Index)}
		if state.HasProtocol6() { // a collector of an earlier release would not recognize a repetition
			command.Request.ID = boundID
		}
		if state.IsOutdated(*command) { // only the client knows whether it is still waiting
			return result, nil, &api.Error{
				Status: http.StatusPreconditionFailed, CatalogIndex: state.Index,
				Message: fmt.Sprintf("%s has changed since the request was sent; repeat it", command.NameObject()),
			}
		}
		if command.Request.Result, err = json.Marshal(result); err != nil {
			return result, nil, err
		}
		if state, err = c.ProposeCommand(ctx, *command); err != nil {
			return result, nil, err
		}
		if change, found := state.FindChange(isOwn); found {
			return decodeResult[Result](change, state)
		}
	}
	return result, nil, api.Errorf(http.StatusServiceUnavailable, "%d concurrent changes of the same object came first",
		api.MaxChangeAttempts)
}

func decodeResult[Result any](change catalog.Change, state *catalog.State) (result Result, _ *catalog.State, err error) {
	err = json.Unmarshal(change.Result, &result)
	return result, state, err
}

// parseChangeHeaders returns a new id, and the index 0, in place of absent headers.
func parseChangeHeaders(header http.Header) (requestID string, catalogIndex uint64, err error) {
	requestID = cmp.Or(header.Get(api.RequestIDHeader), rand.Text())
	if len(requestID) > maxRequestIDLength {
		return "", 0, input.Errorf("header %s has %d bytes, expected at most %d", api.RequestIDHeader, len(requestID),
			maxRequestIDLength)
	}
	if catalogIndex, err = strconv.ParseUint(cmp.Or(header.Get(api.CatalogIndexHeader), "0"), 10, 64); err != nil {
		return "", 0, input.Errorf("header %s: %w", api.CatalogIndexHeader, err)
	}
	return requestID, catalogIndex, nil
}

// FindDeletion returns the result of the latest change of the object of command, which the caller knows to be deleted,
// if request has no id. Such a request may be a repetition of that change.
func FindDeletion[Result any](state *catalog.State, request *http.Request,
	command catalog.Command) (result Result, found bool) {
	change, found := state.FindChange(func(change catalog.Change) bool { return change.Object == command.NameObject() })
	found = found && request.Header.Get(api.RequestIDHeader) == "" && json.Unmarshal(change.Result, &result) == nil
	return result, found
}
