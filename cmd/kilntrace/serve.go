package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/frontend/httpapi"
)

func newServeCommand() *cobra.Command {
	var source sourceFlags
	var address string
	command := &cobra.Command{
		Use:     "serve (--model FILE --captures DIR | --server ADDRESS)",
		Short:   "Serve the web interface on loopback, for capture files or for a cluster that needs credentials",
		Example: "  kilntrace serve --model site.model --captures captures",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !credentials.IsLoopback(address) {
				return input.Errorf("--listen %q is not a loopback address; serve has no access control", address)
			}
			mux := http.NewServeMux()
			closeSource, err := registerSource(command.Context(), mux, &source)
			if err != nil {
				return err
			}
			defer closeSource()
			return serveUntilCanceled(command, address, api.GuardOrigin(mux))
		},
	}
	source.server.registerFlags(command)
	source.files.registerFlags(command)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:7480", "loopback `ADDRESS` (HOST:PORT); port 0 picks a free one")
	return command
}

func registerSource(ctx context.Context, mux *http.ServeMux, source *sourceFlags) (closeSource func(), err error) {
	if usesCluster, err := source.usesCluster(); err != nil {
		return nil, err
	} else if usesCluster {
		client, err := source.server.newClient()
		if err != nil {
			return nil, err
		}
		httpapi.RegisterProxyRoutes(mux.Handle, client)
		return client.Close, nil
	}
	files := &fileServer{ctx: ctx, flags: &source.files}
	mux.Handle("/", files)
	return files.close, files.reloadIfChanged()
}

func serveUntilCanceled(command *cobra.Command, address string, handler http.Handler) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return input.Errorf("--listen: %w", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	context.AfterFunc(command.Context(), func() { server.Close() })
	fmt.Fprintf(command.OutOrStdout(), "Open http://%s/ (Ctrl-C stops the server)\n", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
