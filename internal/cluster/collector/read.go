package collector

import (
	"context"
	"net/http"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
)

// ReadWindow implements capture.Source for the whole cluster, by the local catalog (see SyncCatalog).
func (n *Node) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	window, err := n.readEncodedWindow(ctx, host, span)
	if err != nil {
		return capture.Window{}, err
	}
	return window.Decode()
}

// readEncodedWindow returns only confirmed ranges, whose content no takeover can change.
func (n *Node) readEncodedWindow(ctx context.Context, host string, span timeline.Range) (api.EncodedWindow, error) {
	if !n.catalog.HasJoined() {
		return api.EncodedWindow{}, errNotJoined
	}
	if err := checkReadLength(span); err != nil {
		return api.EncodedWindow{}, err
	}
	for {
		state := n.catalog.GetState()
		builder := newWindowBuilder(host, span, state.Hosts[host].ClipSpans(span), len(state.Roster.Members))
		if err := n.collectSegments(ctx, state, builder); err != nil {
			return api.EncodedWindow{}, err
		}
		laterVersion := n.confirmWindow(ctx, state, builder)
		if laterVersion == 0 || n.WaitForCatalog(ctx, laterVersion) != nil {
			return builder.buildWindow(), ctx.Err()
		}
	}
}

func (n *Node) serveWindow(w http.ResponseWriter, r *http.Request) error {
	span, err := api.ParseRange(r.URL.Query())
	if err == nil {
		err = n.SyncCatalog(r.Context())
	}
	if err != nil {
		return err
	}
	window, err := n.readEncodedWindow(r.Context(), r.URL.Query().Get("host"), span)
	if err != nil {
		return err
	}
	return api.WriteSegments(w, window, window.Segments)
}
