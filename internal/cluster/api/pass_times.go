package api

// PassTimes is what the live hosts of one collector cost it.
type PassTimes struct {
	CollectorID string `json:"collector"`
	CoreCount   int    `json:"core_count"` // that its passes can use
	// HostCores holds, by host, the mean number of cores that its passes need. It is measured by the wall clock, so it is higher on a slow
	// machine.
	HostCores map[string]float64 `json:"host_cores"`
}
