package model

// ListVersions returns the Version of m in this release and in each earlier one, latest first.
func (m *Model) ListVersions() []string {
	versions := []string{m.Version()}
	for revision := SolverRevision - 1; revision > 0; revision-- {
		versions = append(versions, m.ComputeVersion(revision))
	}
	return versions
}
