package api

import "slices"

// ListCollectorAddresses returns the configured addresses, and those of the latest roster.
func (u *Uploader) ListCollectorAddresses() (addresses []string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, member := range slices.Concat(u.seeds, u.roster.Members) {
		addresses = append(addresses, member.Address)
	}
	return addresses
}
