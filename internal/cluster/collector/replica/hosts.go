package replica

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
)

// IndexHostNames returns the name of each host of state, by the key under which the store files it.
func IndexHostNames(state *catalog.State) map[store.HostKey]string {
	names := make(map[store.HostKey]string, len(state.Hosts))
	for name := range state.Hosts {
		names[store.HashHost(name)] = name
	}
	return names
}

// HoldSet is the catalog's holds in the terms of the store.
type HoldSet []compiledHold

type compiledHold struct {
	span  timeline.Range
	hosts map[store.HostKey]bool // empty: every host
}

// CompileHolds returns the HoldSet of holds.
func CompileHolds(holds []api.Hold) (set HoldSet) {
	for _, hold := range holds {
		hosts := map[store.HostKey]bool{}
		for _, host := range hold.Hosts {
			hosts[store.HashHost(host)] = true
		}
		set = append(set, compiledHold{hold.Range(), hosts})
	}
	return set
}

// CoversKey reports whether a hold overlaps the record with the given key.
func (s HoldSet) CoversKey(key store.Key) bool {
	return slices.ContainsFunc(s, func(hold compiledHold) bool {
		return hold.span.Overlaps(key.Range) && (len(hold.hosts) == 0 || hold.hosts[key.Host])
	})
}

// IsServed reports whether a read of host can return a part of the segment with the given key.
func IsServed(host catalog.Host, key store.Key) bool {
	return slices.ContainsFunc(host.ListReadable(key.Range), func(span catalog.Span) bool {
		return span.Epoch == key.Epoch
	})
}
