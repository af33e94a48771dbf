package collector

import (
	"context"
	"net/http"
	"strconv"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/rpc"
)

// A collector of the first release has an HTTP route for each read service, and no callsPath. This file lets it
// read from a later one, and a later one from it, during a rolling upgrade.

func (n *Node) serveConfirm(w http.ResponseWriter, r *http.Request) error {
	return serveJSON(w, r, 4<<10, n.confirmLocally)
}

func (n *Node) readOverHTTP(member api.Member, data []byte) ([]byte, error) {
	request, err := rpc.DecodeJSON[readRequest](data, nil)
	if err != nil {
		return nil, err
	}
	parameters := api.EncodeHostRange(request.Host, request.Span)
	for _, key := range request.Epochs {
		parameters.Add("epoch", strconv.FormatUint(key.Epoch, 10))
	}
	return n.callOverHTTP(member, http.MethodGet, api.SegmentsPath+"?"+parameters.Encode(), nil)
}

func (n *Node) confirmOverHTTP(member api.Member, data []byte) ([]byte, error) {
	request, err := rpc.DecodeJSON[confirmRequest](data, nil)
	if err != nil {
		return nil, err
	}
	return n.callOverHTTP(member, http.MethodPost, confirmPath, rpc.EncodeJSON(map[string]any{"Host": request.Host, "Epoch": request.Epoch}))
}

func (n *Node) fetchProgressOverHTTP(member api.Member, data []byte) ([]byte, error) {
	return n.callOverHTTP(member, http.MethodPost, progressPath, data)
}

func (n *Node) callOverHTTP(member api.Member, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(n.lifetime, readTimeout)
	defer cancel()
	return n.PeerClient(member).Call(ctx, method, path, body)
}
