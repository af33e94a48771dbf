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
type HoldSet struct {
	allHosts []timeline.Range
	byHost   map[store.HostKey][]timeline.Range
}

// CompileHolds returns the HoldSet of holds.
func CompileHolds(holds []api.Hold) HoldSet {
	set := HoldSet{byHost: map[store.HostKey][]timeline.Range{}}
	for _, hold := range holds {
		for _, held := range hold.ListRanges() {
			hosts := hold.Hosts
			if held.Host != "" {
				hosts = []string{held.Host}
			} else if len(hosts) == 0 {
				set.allHosts = append(set.allHosts, held.Range())
			}
			for _, host := range hosts {
				key := store.HashHost(host)
				set.byHost[key] = append(set.byHost[key], held.Range())
			}
		}
	}
	return set
}

// CoversKey reports whether a hold overlaps the record with the given key.
func (s HoldSet) CoversKey(key store.Key) bool {
	return slices.ContainsFunc(s.allHosts, key.Overlaps) || slices.ContainsFunc(s.byHost[key.Host], key.Overlaps)
}

// IsServed reports whether a read of host can return a part of the segment with the given key.
func IsServed(host catalog.Host, key store.Key) bool {
	return slices.ContainsFunc(host.ListReadable(key.Range), func(span catalog.Span) bool {
		return span.Epoch == key.Epoch
	})
}
