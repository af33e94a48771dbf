package coordinator

import (
	"context"
	"time"

	"kilntrace/internal/base/wait"
)

// modelPollInterval is how soon after its publication a model is compiled.
const modelPollInterval = 250 * time.Millisecond

// Run compiles the current model before a query needs it, until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	for wait.Sleep(ctx, modelPollInterval) {
		_, _ = c.FindEngine("", time.Now().UnixNano()) // a query returns the same error
	}
}
