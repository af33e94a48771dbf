package live

import (
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"kilntrace/internal/sim/app"
)

// Pause implements app.Runtime. The kernel and the tap continue, as they do after SIGSTOP.
func (h *host) Pause(duration time.Duration) { time.Sleep(duration) }

// CloseConnection implements app.Runtime.
func (h *host) CloseConnection(call *app.Message) { getTag(call).connection.closeSocket() }

// UpdateListener implements app.Runtime.
func (h *host) UpdateListener(component int) {
	socket, isOpen := h.listeners[component]
	switch isListening := h.node.IsListening(component); {
	case isListening && !isOpen:
		h.openListener(component)
	case !isListening && isOpen:
		h.closeSocket(socket)
		delete(h.listeners, component)
	}
}

// EndProcess implements app.Runtime. The tap and the log server continue.
func (h *host) EndProcess() {
	for socket := range h.handlers {
		// A linger time of 0 resets a connection, and does nothing to other sockets.
		h.checkError("set SO_LINGER", unix.SetsockoptLinger(int(socket), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
		h.closeSocket(int(socket))
	}
	clear(h.listeners)
	for _, address := range h.system.ListAddresses(h.index)[1:] {
		h.Schedule(h.Now()+int64(app.FailoverGap/2), func() { h.checkError("remove the service address", h.moveAddress(address, false)) })
	}
}

// TakeAddress implements app.Runtime.
func (h *host) TakeAddress(address netip.Addr) {
	h.checkError("take the service address", h.moveAddress(address, true))
}

// moveBridgeAddress is the host.moveAddress of a namespace on a bridge.
func moveBridgeAddress(address netip.Addr, isTaken bool) error {
	if isTaken {
		return errors.Join(enableLink(hostInterface, address), announceAddress(address))
	}
	return removeServiceAddress(address)
}

// addServiceAddresses gives the host the service addresses that it has until its failover.
func (h *host) addServiceAddresses(bridge string) error {
	h.moveAddress = moveBridgeAddress
	for _, failover := range h.system.Failovers {
		switch {
		case !failover.ServiceAddress.IsValid():
		case bridge == "":
			return errors.New("a service address can only move between the namespaces of a bridge")
		case failover.Host == h.index:
			h.TakeAddress(failover.ServiceAddress)
		}
	}
	return h.err
}
