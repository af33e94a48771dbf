// Package stack sizes the stacks of short-lived goroutines.
package stack

// frameSize makes the runtime allocate a stack of 32 KiB, which holds the deepest calls of a lookup.
const frameSize = 20 << 10

// Grow enlarges the stack of a goroutine that has just started. Otherwise the runtime doubles it several times on the
// way down, and each time adjusts every frame.
func Grow() { reserveFrame(false) }

// reserveFrame has a frame of frameSize bytes. Unless isUsed is set, it does not clear them, and so loads none into the processor's cache.
//
//go:noinline
func reserveFrame(isUsed bool) {
	if isUsed {
		var frame [frameSize]byte
		useFrame(&frame)
	}
}

//go:noinline
func useFrame(*[frameSize]byte) {}
