package netem

import "github.com/vishvananda/netns"

// Enter moves the calling thread, which must be locked and never be reused, into the namespace of h.
func (h *Host) Enter() error { return netns.Set(h.namespace) }
