package read

import (
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
)

// holeLifetime is how long a backlog that fills a hole can stay unnoticed.
const holeLifetime = time.Second

// holeCache keeps the windows that only collectors which are down can hold. Each session that depends on one would otherwise ask
// every collector for it again. Its zero value is empty.
type holeCache struct {
	mutex     sync.Mutex
	version   holeVersion
	createdAt time.Time
	windows   map[hostRange]api.EncodedWindow
}

// holeVersion changes with the ownership of any time, and whenever a collector returns.
type holeVersion struct{ coverageIndex, recoveryCount uint64 }

type hostRange struct {
	host string
	span timeline.Range
}

// accessWindows calls use with the windows that were read under version.
func (c *holeCache) accessWindows(version holeVersion, use func(map[hostRange]api.EncodedWindow)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.version != version || time.Since(c.createdAt) > holeLifetime {
		c.version, c.createdAt, c.windows = version, time.Now(), map[hostRange]api.EncodedWindow{}
	}
	use(c.windows)
}

// getHoleVersion also reports whether enough collectors are down to hold every copy of a segment.
func (r *Reader) getHoleVersion(state *catalog.State) (version holeVersion, mayHaveHoles bool) {
	version = holeVersion{state.CoverageIndex, r.cluster.CountRecoveries()}
	downCount := 0
	for _, member := range state.Roster.Members {
		if r.cluster.IsDown(member) {
			downCount++
		}
	}
	return version, downCount >= placement.AcknowledgeCount
}

// isHole reports whether no collector that is up holds any of the window, although one has later segments.
func (b *windowBuilder) isHole(isDown func(api.Member) bool, members []api.Member) bool {
	return len(b.window.Segments) == 0 && len(b.owners) == 1 && b.progress[0].End >= b.owners[0].End &&
		!slices.ContainsFunc(members, func(member api.Member) bool { return !b.hasResponded(member) && !isDown(member) })
}
