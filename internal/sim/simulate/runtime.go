package simulate

import (
	"net/netip"
	"time"

	"kilntrace/internal/sim/app"
)

// hostRuntime is the app.Runtime of one node.
type hostRuntime struct {
	*simulator
	host int
	// While the process is paused, its timers and its messages wait. The timers run first.
	paused                     bool
	dueTasks, receivedMessages []func()
}

// Schedule implements app.Runtime.
func (r *hostRuntime) Schedule(deadline int64, task func()) {
	if r.system.PauseRate == 0 {
		r.simulator.Schedule(deadline, task)
	} else {
		r.simulator.Schedule(deadline, func() { r.runOrDefer(&r.dueTasks, task) })
	}
}

func (r *hostRuntime) runOrDefer(backlog *[]func(), task func()) {
	if r.paused {
		*backlog = append(*backlog, task)
	} else {
		task()
	}
}

// scheduleInput runs task at deadline, or after the process has resumed.
func (r *hostRuntime) scheduleInput(deadline int64, task func()) {
	if r.system.PauseRate == 0 {
		r.simulator.Schedule(deadline, task)
	} else {
		r.simulator.Schedule(deadline, func() { r.runOrDefer(&r.receivedMessages, task) })
	}
}

// Pause implements app.Runtime.
func (r *hostRuntime) Pause(duration time.Duration) {
	r.paused = true
	r.simulator.Schedule(r.now+int64(duration), func() {
		tasks, messages := r.dueTasks, r.receivedMessages
		r.paused = false
		r.dueTasks = nil
		r.receivedMessages = nil
		for _, task := range tasks {
			r.runOrDefer(&r.dueTasks, task)
		}
		for _, task := range messages {
			r.runOrDefer(&r.receivedMessages, task)
		}
	})
}

// CloseConnection implements app.Runtime. Half of the connections end with a reset, as with unread data.
func (r *hostRuntime) CloseConnection(call *app.Message) {
	if server := call.Tag.(*Step).socket.peer; r.sampleEvent(0.5) {
		server.closeWith(server.endpoint.Reset)
	} else {
		server.closeWith(server.endpoint.Close)
	}
}

// EndProcess implements app.Runtime.
func (r *hostRuntime) EndProcess() { r.resetConnections(r.host, true) }

// UpdateListener implements app.Runtime. The network asks the node at each attempt to connect.
func (r *hostRuntime) UpdateListener(int) {}

// TakeAddress implements app.Runtime. The network routes by component, not by address.
func (r *hostRuntime) TakeAddress(netip.Addr) {}
