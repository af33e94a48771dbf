package query

import (
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/observe"
)

// PrefetchExchanges implements observe.Prefetcher.
func (l tileLoader) PrefetchExchanges(requests []observe.ExchangeRequest) {
	if l.peers != nil {
		l.recorder = nil // they are no inputs of the computation in progress
		l.fetchExchanges(requests, make([]*decode.Packets, len(requests)))
	}
}
