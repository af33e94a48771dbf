package design

import (
	"slices"
	"time"

	"kilntrace/internal/sim/app"
)

const (
	// A train holds its route for routeHoldTime, or with stopProbability for stoppedTime longer.
	routeHoldTime   = 60 * time.Millisecond
	stopProbability = 0.01
	stoppedTime     = time.Second
)

func (b *Application) findHandler(class, trigger string) *app.Handler {
	return b.handlers[slices.IndexFunc(b.handlers, func(h *app.Handler) bool { return h.Class == class && h.Trigger == trigger })]
}

// holdRoutesUntilReleased replaces the expiring locks of opposing routes. A train now holds its own route
// from the hidden ReserveRoute until it has passed, or until the route has failed to set.
func (b *Application) holdRoutesUntilReleased() {
	for _, messageType := range b.types {
		if slices.Contains([]string{"LockRoute", "ProtectFlank", "ReserveRoute"}, messageType.Name) {
			messageType.Fields = append(messageType.Fields, trainField)
		}
	}
	fields := []app.Field{routeField, trainField}
	b.addTCPCall("ReleaseRoute", fields, "RouteReleased", "")
	b.addTCPCall("UnlockRoute", fields, "RouteUnlocked", "")
	b.addTCPCall("ReleaseFlank", fields, "FlankReleased", "")
	b.addTCPCall("FreeRoute", fields, "RouteFreed", "")
	freed := newReply("RouteFreed")
	freed.Unlock = true
	b.addHandler(routeManager, "ReleaseRoute", newCall(interlocking, "UnlockRoute"), newReply("RouteReleased"))
	b.addHandler(interlocking, "UnlockRoute", newCall(flankGuard, "ReleaseFlank"), newReply("RouteUnlocked"))
	b.addHandler(flankGuard, "ReleaseFlank", newCall(lockTable, "FreeRoute"), newReply("FlankReleased"))
	b.addHandler(lockTable, "FreeRoute", freed)

	conflict := &b.findHandler(lockTable, "ReserveRoute").Steps[1]
	conflict.Lock = &app.Lock{}
	conflict.Branches[1][0] = newReply("ReservationRefused", withReason(routeHeld))
	withCase("RouteSet", newCall(routeManager, "ReleaseRoute", withService(routeHoldTime), withStall(stopProbability, stoppedTime)))(
		&b.findHandler("Workstation", app.RequestPrefix+"SetRoute").Steps[0])

	// The reservation comes first, so that the interlocking knows whether it must undo it.
	lockRoute := b.findHandler(interlocking, "LockRoute")
	pending := lockRoute.Steps[0]
	protect := lockRoute.Steps[1].Branches[0][0]
	prepare := lockRoute.Steps[1].Branches[1][0]
	clearSignals := lockRoute.Steps[3]
	withExit(newReply("RouteBlocked"), "FlankUnprotected")(&protect)
	undo := newExit(app.OnFailure, newCall(flankGuard, "ReleaseFlank"), newReply("RouteBlocked"))
	clearSignals.Cases = nil
	lockRoute.Steps = []app.Step{pending, protect, prepare, undo, clearSignals, undo, newReply("RouteLocked")}
	b.provocation.Second.Key = b.provocation.First.Key
}
