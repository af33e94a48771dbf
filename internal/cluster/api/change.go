package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
)

// The optional headers of a request that changes the catalog.
const (
	// RequestIDHeader is equal in all copies of one request, which then takes effect once.
	RequestIDHeader = "Idempotency-Key"
	// CatalogIndexHeader is an index that the catalog had reached before the request was sent. If the object of the
	// request has changed since, the request has no effect and gets http.StatusPreconditionFailed.
	CatalogIndexHeader = "Kilntrace-Catalog-Index"
)

// MaxChangeAttempts bounds how often a change is tried again because a concurrent one came first.
const MaxChangeAttempts = 50

// requestChange is sendChange with a JSON body. request may be nil.
func (c *Client) requestChange(ctx context.Context, method, path string, request, response any) (err error) {
	var body []byte
	if request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	return c.sendChange(ctx, method, path, body, response)
}

// sendChange makes a request that changes the catalog. A copy that a collector or a link has delayed cannot undo a later
// change, whether or not this call succeeds.
func (c *Client) sendChange(ctx context.Context, method, path string, body []byte, response any) error {
	roster, err := c.GetRoster(ctx)
	if err != nil {
		return err
	}
	requestID, catalogIndex := rand.Text(), roster.CatalogIndex
	for attempt := 1; ; attempt++ {
		request, err := c.NewRequest(ctx, method, path, body)
		if err != nil {
			return err
		}
		request.Header.Set(RequestIDHeader, requestID)
		request.Header.Set(CatalogIndexHeader, strconv.FormatUint(catalogIndex, 10))
		result, err := sendWithFailover(c, request, (*Client).fetchBody)
		if refusal, found := errors.AsType[*Error](err); found && refusal.Status == http.StatusPreconditionFailed &&
			attempt < MaxChangeAttempts {
			catalogIndex = refusal.CatalogIndex
			continue
		}
		if err != nil {
			return err
		}
		if err := json.Unmarshal(result, response); err != nil {
			return fmt.Errorf("collector %s: decode response: %w", c.address, err)
		}
		return nil
	}
}
