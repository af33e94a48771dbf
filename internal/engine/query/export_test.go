package query

// ReplaceCache gives r empty caches of size bytes in total.
func (r *Resources) ReplaceCache(size int64) {
	empty := NewResources(size, r.maxSteps)
	r.stages = empty.stages
	r.solutions = empty.solutions
	r.records = empty.records
}
