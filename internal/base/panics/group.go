package panics

import (
	"sync"
	"sync/atomic"
)

// Guard returns work with Recover, for a goroutine whose error is collected.
func Guard(work func() error) func() error {
	return func() (err error) {
		defer Recover(&err)
		return work()
	}
}

// WaitGroup is a sync.WaitGroup that moves a panic to the goroutine that waits, whose request can recover it.
type WaitGroup struct {
	group sync.WaitGroup
	first atomic.Pointer[error]
}

// Go calls work in a new goroutine.
func (g *WaitGroup) Go(work func()) { g.group.Go(func() { g.Run(work) }) }

// Run calls work in this goroutine, and postpones its panic until Wait has waited for the others.
func (g *WaitGroup) Run(work func()) {
	if err := Guard(func() error { work(); return nil })(); err != nil {
		g.first.CompareAndSwap(nil, &err)
	}
}

// Wait waits for every goroutine, and then repeats the first panic.
func (g *WaitGroup) Wait() {
	g.group.Wait()
	if first := g.first.Load(); first != nil {
		panic(*first)
	}
}
