package query

import "kilntrace/internal/cache"

// ReplaceCache gives r an empty cache. No query may be in progress.
func (r *Resources) ReplaceCache(size int64) { r.cache = cache.New[resultKey, cachedResult](size) }
