package main

import (
	"context"

	"kilntrace/internal/collector"
)

// attachServices registers the services that run on top of the durable tier. They stop when ctx ends.
func attachServices(ctx context.Context, node *collector.Node) error {
	return nil
}
