package collector

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/api"
	"kilntrace/internal/capture"
	"kilntrace/internal/catalog"
	"kilntrace/internal/hedge"
	"kilntrace/internal/input"
	"kilntrace/internal/placement"
	"kilntrace/internal/store"
	"kilntrace/internal/timeline"
)

const (
	maxReadLength = time.Hour
	maxReadBytes  = 128 << 20
	// readHedgeDelay is how long a read waits for the best-ranked collector before it asks all.
	readHedgeDelay = 50 * time.Millisecond
	readTimeout    = 4 * time.Second
	// unresponsiveDelay is the downtime after which reads no longer try a collector that times out.
	unresponsiveDelay = 3 * time.Second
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
			return builder.build(), ctx.Err()
		}
	}
}

// collectSegments reads from this collector, then from those that are up. It tries those that
// seem down only before it would report a range as unavailable.
func (n *Node) collectSegments(ctx context.Context, state *catalog.State, builder *windowBuilder) error {
	if !builder.isComplete() {
		if err := builder.add(n.readLocalSegments(ctx, builder.getRequest())); err != nil {
			return err
		}
	}
	if builder.isComplete() || n.concludeNotFlushed(ctx, builder) {
		return nil
	}
	var up, down []api.Member
	for _, member := range placement.Rank(state.Roster.Members, builder.host, placement.SlotAt(builder.getRequest().span.Start)) {
		switch peer := n.peers.get(member.ID); {
		case member.ID == n.Self().ID:
		case !peer.isDown():
			up = append(up, member)
		case !peer.timedOut || peer.getDowntime() < unresponsiveDelay:
			down = append(down, member)
		}
	}
	err := n.readFromPeers(ctx, up, builder)
	if err == nil && slices.ContainsFunc(builder.listMissing(), func(missing timeline.Missing) bool { return missing.Reason == timeline.Unavailable }) {
		err = n.readFromPeers(ctx, down, builder)
	}
	return err
}

// readFromPeers asks the first of members, and all the others if it is slow or lacks a part.
func (n *Node) readFromPeers(ctx context.Context, members []api.Member, builder *windowBuilder) error {
	request := builder.getRequest()
	readCtx, endRead := context.WithCancel(ctx)
	firstAttempt, endFirstAttempt := context.WithTimeout(readCtx, readHedgeDelay)
	defer func() { endRead(); endFirstAttempt() }()
	for result := range hedge.RunAll(ctx, members, func(member api.Member) (readResponse, error) {
		if member != members[0] {
			if <-firstAttempt.Done(); readCtx.Err() != nil {
				return readResponse{}, readCtx.Err()
			}
		}
		return n.readPeerSegments(ctx, member, request)
	}) {
		if err := builder.add(result.Value, result.Err); err != nil || builder.isComplete() {
			return err
		}
		endFirstAttempt()
	}
	return ctx.Err()
}

// readRequest asks one collector for the segments on its disk.
type readRequest struct {
	host   string
	span   timeline.Range
	epochs []store.EpochKey // empty: every epoch
}

type readResponse struct {
	segments [][]byte
	progress []epochProgress // of readRequest.epochs
}

func (n *Node) readPeerSegments(ctx context.Context, member api.Member, request readRequest) (response readResponse, err error) {
	// Cancelling a request that is no longer needed would close its connection.
	ctx, cancel := n.bindToPeer(context.WithoutCancel(ctx), member, readTimeout)
	defer cancel()
	parameters := api.EncodeHostRange(request.host, request.span)
	for _, key := range request.epochs {
		parameters.Add("epoch", strconv.FormatUint(key.Epoch, 10))
	}
	n.metrics.peerReads.Inc()
	response.segments, err = n.PeerClient(member).FetchSegments(ctx, api.SegmentsPath, parameters, &response.progress)
	return response, err
}

func (n *Node) readLocalSegments(ctx context.Context, request readRequest) (response readResponse, err error) {
	// The watermarks are read first, so that they never lie above a segment that arrives meanwhile.
	if response.progress, err = n.getLocalProgress(ctx, progressRequest{Epochs: request.epochs}); err != nil {
		return response, err
	}
	entries, err := n.store.Lookup(store.HashHost(request.host), request.span)
	if err != nil {
		return response, err
	}
	size := 0
	entries = slices.DeleteFunc(entries, func(entry store.Entry) bool {
		return len(request.epochs) > 0 && !slices.Contains(request.epochs, store.EpochKey{Host: entry.Host, Epoch: entry.Epoch})
	})
	for _, entry := range entries {
		size += int(entry.Size)
	}
	if err := checkReadSize(size); err != nil {
		return response, err
	}
	records, err := n.store.Read(entries)
	for _, record := range records {
		response.segments = append(response.segments, record.Data)
	}
	return response, err
}

func checkReadLength(span timeline.Range) error {
	if length := measureRange(span); length > maxReadLength {
		return input.Errorf("a read of %s exceeds the limit of %s", length, maxReadLength)
	}
	return nil
}

func checkReadSize(size int) error {
	if size > maxReadBytes {
		return api.Errorf(http.StatusRequestEntityTooLarge, "the range holds more than %d MiB of segments; read a shorter one", maxReadBytes>>20)
	}
	return nil
}

func (n *Node) serveLocalSegments(w http.ResponseWriter, r *http.Request) error {
	parameters := r.URL.Query()
	span, err := api.ParseRange(parameters)
	if err == nil {
		err = checkReadLength(span)
	}
	if err != nil {
		return err
	}
	request := readRequest{host: parameters.Get("host"), span: span}
	for _, text := range parameters["epoch"] {
		epoch, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return input.Errorf("parameter epoch: %q is not an unsigned integer", text)
		}
		request.epochs = append(request.epochs, store.EpochKey{Host: store.HashHost(request.host), Epoch: epoch})
	}
	response, err := n.readLocalSegments(r.Context(), request)
	if err != nil {
		return err
	}
	return api.WriteSegments(w, response.progress, response.segments)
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
