//go:build !linux

package capture

import "kilntrace/internal/base/input"

// OpenTap fails, because live capture uses AF_PACKET.
func OpenTap(options TapOptions) (Tap, error) {
	return nil, input.Errorf("interfaces %q: live capture requires Linux", options.Interfaces)
}
