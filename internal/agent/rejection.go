package agent

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/packets/segment"
)

// archiveRetryTimeout is how long rejected segments stay in the spool while the archive cannot be written. They may be what
// fills its disk, and new packets matter more.
const archiveRetryTimeout = 5 * time.Minute

// rejectionKeeper moves the segments that the cluster does not take to the archive. It is safe for concurrent use.
type rejectionKeeper struct {
	agent *liveAgent

	mutex            sync.Mutex
	failingSince     time.Time // zero after a success
	notice, failures rate.Sometimes
}

func newRejectionKeeper(agent *liveAgent) *rejectionKeeper {
	return &rejectionKeeper{agent: agent, notice: rate.Sometimes{Interval: warningInterval}, failures: rate.Sometimes{Interval: warningInterval}}
}

// keepSegment reports whether the spool may release encoded, since it is archived or given up.
func (k *rejectionKeeper) keepSegment(encoded []byte) (isFinished bool) {
	archive, logger := k.agent.Archive, k.agent.Logger
	if archive == nil {
		return true
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	err := archive.AddSegment(encoded)
	header, _ := segment.ParseHeader(encoded) // the spool has verified it
	switch {
	case header.Uncovered:
		return true
	case err == nil:
		k.failingSince = time.Time{}
		k.notice.Do(func() { logger.Warn("keeping rejected segments as capture files", "directory", archive.Path) })
		return true
	case k.failingSince.IsZero():
		k.failingSince = time.Now()
	}
	if !errors.Is(err, spool.ErrFull) && time.Since(k.failingSince) < archiveRetryTimeout {
		k.failures.Do(func() { logger.Error("cannot keep rejected segments; they stay in the spool", "error", err) })
		return false
	}
	k.failures.Do(func() { logger.Error("cannot keep rejected segments; discarding them", "error", err) })
	return true
}
