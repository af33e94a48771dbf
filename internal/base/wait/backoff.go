package wait

import (
	"math/rand/v2"
	"time"
)

// Backoff gives the delays between the attempts of a failing operation. Its zero value has seen no failure.
type Backoff struct{ bound time.Duration }

// DrawDelay returns first after one failure. The bound then doubles with each call up to limit, and the delay is a random one in
// its upper quarter, so that clients which failed together do not retry together.
func (b *Backoff) DrawDelay(first, limit time.Duration) time.Duration {
	b.bound = min(max(first, 2*b.bound), limit)
	return max(first, b.bound-rand.N(b.bound/4+1))
}
