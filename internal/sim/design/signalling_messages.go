package design

import "kilntrace/internal/sim/app"

// The variables of the signalling application. app.KeyVariable is the route.
const (
	trainVariable = app.FirstFreeVariable + iota
	sectionVariable
	positionVariable
	elementVariable
)

// The values of the reason field.
const (
	opposingRouteLocked = iota + 1
	sectionOccupied
	counterDisturbed
	pointObstructed
	pointUndetected
	barrierObstructed
	filamentBroken
	trainUnregistered
	routeHeld
)

var (
	routeField    = app.Field{Name: "route", Size: 4, Variable: app.KeyVariable}
	trainField    = app.Field{Name: "train", Size: 4, Variable: trainVariable}
	sectionField  = app.Field{Name: "section", Size: 2, Variable: sectionVariable}
	positionField = app.Field{Name: "position", Size: 1, Variable: positionVariable, Values: map[uint64]string{1: "Left", 2: "Right"}}
	elementField  = app.Field{Name: "element", Size: 2, Variable: elementVariable}
	reasonField   = app.Field{Name: "reason", Size: 1, Variable: app.ReasonVariable, Values: map[uint64]string{
		opposingRouteLocked: "OpposingRouteLocked", sectionOccupied: "SectionOccupied",
		counterDisturbed: "CounterDisturbed", pointObstructed: "PointObstructed",
		pointUndetected: "PointUndetected", barrierObstructed: "BarrierObstructed",
		filamentBroken: "FilamentBroken", trainUnregistered: "TrainUnregistered",
		routeHeld: "RouteHeld", app.TimeoutReason: "Timeout", app.AbortReason: "ConnectionLost", app.OpenBreakerReason: "BreakerOpen",
	}}
)

// addTCPCall adds a call, its success reply and, unless failure is empty, its failure reply, which has
// failureFields and a reason.
func (b *Application) addTCPCall(call string, fields []app.Field, success, failure string, failureFields ...app.Field) {
	b.addType(call, app.KindCall, app.TCP, fields...)
	b.addType(success, app.KindReply, app.TCP)
	if failure != "" {
		b.addType(failure, app.KindReply, app.TCP, append(failureFields, reasonField)...).Failure = true
	}
}

// addSignallingTypes defines the messages. The route and the train are described on some edges only,
// and under several names.
func (b *Application) addSignallingTypes() {
	type fields = []app.Field
	opaqueRoute := hideField(routeField)
	engine := renameField(trainField, "engine")
	point, signal := renameField(elementField, "point"), renameField(elementField, "signal")

	b.addTCPCall("SetRoute", fields{routeField, trainField}, "RouteSet", "RouteRefused", routeField)
	b.addTCPCall("LockRoute", fields{routeField}, "RouteLocked", "RouteBlocked")
	b.addTCPCall("ProtectFlank", fields{routeField}, "FlankProtected", "FlankUnprotected")
	b.addTCPCall("ReserveRoute", fields{routeField}, "RouteReserved", "ReservationRefused", routeField)
	b.addTCPCall("ReadRouteTable", fields{opaqueRoute}, "RouteTable", "")
	b.addTCPCall("PrepareElements", fields{renameField(routeField, "path")}, "ElementsReady", "ElementsUnavailable")
	b.addTCPCall("CheckSection", fields{opaqueRoute, sectionField}, "SectionClear", "SectionUnavailable", sectionField)
	b.addTCPCall("ReadAxleCount", fields{opaqueRoute}, "AxleCount", "CounterFault")
	b.addTCPCall("MovePoint", fields{routeField, positionField}, "PointMoved", "PointFailed", point)
	b.addTCPCall("ReadPoint", fields{opaqueRoute}, "PointDetected", "DetectionLost", point)
	b.addTCPCall("DriveMachine", fields{opaqueRoute, positionField}, "EndPositionReached", "MachineStalled")
	b.addTCPCall("CloseBarrier", fields{opaqueRoute}, "BarrierClosed", "BarrierFailed")
	b.addTCPCall("ClearSignal", fields{routeField}, "SignalCleared", "SignalFailed", signal)
	b.addTCPCall("DriveLamp", fields{opaqueRoute}, "LampProved", "LampFailed")
	b.addTCPCall("RequestAuthority", fields{routeField, engine}, "AuthorityGranted", "AuthorityRefused", engine)
	b.addTCPCall("LookUpTrain", fields{opaqueRoute, trainField}, "TrainData", "TrainUnknown")
	b.addTCPCall("QueryRoute", fields{routeField}, "RouteState", "")

	b.addType("Audit", app.KindEvent, app.TCP, trainField)
	b.addType("ElementFault", app.KindEvent, app.TCP, elementField, reasonField).Failure = true
	b.addType("RoutePending", app.KindEvent, app.TCP, routeField)
	b.addType("RouteIndication", app.KindEvent, app.UDP, renameField(routeField, "indicated_route"))
	b.addType("PositionReport", app.KindEvent, app.UDP, opaqueRoute, engine, sectionField)
	b.addType("UpdateTrain", app.KindEvent, app.UDP, trainField, sectionField)
	b.addType("Occupancy", app.KindEvent, app.UDP, sectionField)
	b.addType("Heartbeat", app.KindEvent, app.UDP)
	b.addType("Probe", app.KindCall, app.UDP)
	b.addType("ProbeStatus", app.KindReply, app.UDP, elementField)
}
