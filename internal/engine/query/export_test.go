package query

// ReplaceCache gives r empty caches of size bytes in total.
func (r *Resources) ReplaceCache(size int64) {
	empty := NewResources(size, r.maxSteps)
	r.stages, r.solutions, r.records = empty.stages, empty.solutions, empty.records
}
