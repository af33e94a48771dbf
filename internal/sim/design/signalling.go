package design

import (
	"math/rand/v2"
	"time"

	"kilntrace/internal/sim/app"
)

const (
	routeManager     = "RouteManager"
	interlocking     = "Interlocking"
	flankGuard       = "FlankGuard"
	lockTable        = "LockTable"
	objectController = "ObjectController"
	pointController  = "Point"
	pointMachine     = "PointMachine"
	levelCrossing    = "LevelCrossing"
	signalController = "Signal"
	lampDriver       = "LampDriver"
	trackSection     = "TrackSection"
	axleCounter      = "AxleCounter"
	radioBlock       = "RadioBlock"
	trainRegister    = "TrainRegister"
	recorder         = "Recorder"
	healthMonitor    = "HealthMonitor"
)

// readTimeout is the timeout of calls that wait for no device.
const readTimeout = 40 * time.Millisecond

var (
	sampleTrain    = app.Assignment{Variable: trainVariable, Generator: app.Uniform, Base: 7000, Range: 500}
	lookUpSection  = app.Assignment{Variable: sectionVariable, Generator: app.Lookup, Key: app.KeyVariable, Base: 1000, Range: 120}
	lookUpPosition = app.Assignment{Variable: positionVariable, Generator: app.Lookup, Key: app.KeyVariable, Base: 1, Range: 2}
	withOwnElement = withAssignment(app.Assignment{Variable: elementVariable, Generator: app.Instance})
)

// NewSignalling returns the railway signalling application. It does not depend on parameters.Seed.
func NewSignalling(parameters Parameters) *Application {
	b := &Application{name: "signalling", links: signallingLinks, templates: [][ComponentsPerHost]string{
		{routeManager, interlocking, flankGuard, lockTable},
		{objectController, pointController, pointMachine, levelCrossing},
		{objectController, signalController, lampDriver, trackSection},
		{trackSection, axleCounter, pointController, pointMachine},
		{radioBlock, trainRegister, trackSection, axleCounter},
		{recorder, healthMonitor, signalController, lampDriver},
	}}
	b.addSignallingTypes()
	b.addSignallingClients(parameters)
	b.addRouteSetting(parameters)
	b.addLocking()
	b.addTrackElements(parameters)
	b.addSignals(parameters)
	b.addTrainDetection()
	b.addMovementAuthorities()
	b.addSupervision()
	if parameters.HeldLocks {
		b.holdRoutesUntilReleased()
	}
	b.assignGaps(rand.New(rand.NewPCG(0, 0)))
	return b
}

var signallingLinks = []link{
	{routeManager, interlocking, 1, true}, {routeManager, routeManager, 5, false},
	{routeManager, radioBlock, 3, false}, {routeManager, recorder, 2, false},
	{interlocking, flankGuard, 1, true}, {interlocking, objectController, 5, false},
	{interlocking, signalController, 4, false}, {interlocking, healthMonitor, 2, false},
	{interlocking, routeManager, 1, true},
	{flankGuard, lockTable, 1, true}, {flankGuard, pointController, 8, false},
	{lockTable, routeManager, 1, true},
	{objectController, trackSection, 3, false}, {objectController, pointController, 2, false},
	{objectController, levelCrossing, 1, false}, {objectController, healthMonitor, 2, false},
	{objectController, recorder, 1, false},
	{pointController, pointMachine, 1, true}, {pointController, healthMonitor, 2, false},
	{signalController, lampDriver, 1, true}, {signalController, healthMonitor, 2, true},
	{trackSection, axleCounter, 1, true}, {trackSection, interlocking, 1, false},
	{radioBlock, trainRegister, 1, true}, {radioBlock, interlocking, 3, false},
	{radioBlock, trackSection, 4, true}, {radioBlock, recorder, 2, false}, {radioBlock, healthMonitor, 2, false},
	{trainRegister, interlocking, 3, false},
	{healthMonitor, recorder, 1, true}, {healthMonitor, objectController, 2, false},
}

func (b *Application) addSignallingClients(parameters Parameters) {
	routeShare := 0.75
	authorityShare := 0.13
	reportShare := 0.12
	if parameters.EventHeavy {
		routeShare = 0.35
		authorityShare = 0.05
		reportShare = 0.6
	}
	desk := b.addClient("Workstation", routeShare, newCall(routeManager, "SetRoute"), sampleKey, sampleTrain)
	b.addClient("RadioGateway", authorityShare, newCall(radioBlock, "RequestAuthority"), sampleKey, sampleTrain)
	b.addClient("PositionGateway", reportShare, newSend(radioBlock, "PositionReport"), sampleKey, sampleTrain, lookUpSection)
	const unusedRoute = HotKey + keyCount + 1 // no source requests it or its opposing route
	b.provocation = &app.Provocation{
		First:    app.Request{Trigger: desk.trigger, Key: unusedRoute},
		Second:   app.Request{Trigger: desk.trigger, Key: unusedRoute + keyCount/2},
		Interval: 50 * time.Millisecond, RefusalType: "RouteRefused", KeyField: routeField.Name,
	}
}

func (b *Application) addRouteSetting(p Parameters) {
	b.addHandler(routeManager, "SetRoute",
		newCall(interlocking, "LockRoute", withTimeout(p.scaleTimeout(700)),
			withExit(newReply("RouteRefused"), "RouteBlocked", app.TimeoutOutcome)),
		newReply("RouteSet"),
		newSend(recorder, "Audit"))
	b.addHandler(interlocking, "LockRoute",
		newSend(routeManager, "RoutePending"),
		newParallel(
			newCall(flankGuard, "ProtectFlank"),
			newCall(objectController, "PrepareElements", withAllPeers, withTimeout(p.scaleTimeout(550)))),
		newExit(app.OnFailure, newReply("RouteBlocked")),
		newCall(signalController, "ClearSignal", withAllPeers, withTimeout(p.scaleTimeout(10)),
			withExit(newReply("RouteBlocked"), "SignalFailed", app.TimeoutOutcome)),
		newReply("RouteLocked"))
	b.addHandler(routeManager, "RoutePending",
		newSend(routeManager, "RouteIndication", withAllPeers),
		newSend(radioBlock, "RouteIndication", withAllPeers),
		newSend(recorder, "RouteIndication", withAllPeers))
	for _, class := range []string{routeManager, radioBlock, recorder} {
		b.addHandler(class, "RouteIndication")
	}
}

func (b *Application) addLocking() {
	b.addHandler(flankGuard, "ProtectFlank",
		newCall(pointController, "ReadPoint", withAllPeers, withTimeout(readTimeout),
			withExit(newReply("FlankUnprotected"), "DetectionLost", app.TimeoutOutcome)),
		newCall(lockTable, "ReserveRoute", withExit(newReply("FlankUnprotected"), "ReservationRefused")),
		newReply("FlankProtected"))
	conflict := newExit(app.OnConflict, newReply("ReservationRefused", withReason(opposingRouteLocked)))
	conflict.Lock = &app.Lock{Count: keyCount / 2, Hold: 250 * time.Millisecond}
	b.addHandler(lockTable, "ReserveRoute", newCall(routeManager, "ReadRouteTable"), conflict, newReply("RouteReserved"))
	b.addHandler(routeManager, "ReadRouteTable", newReply("RouteTable"))
}

func (b *Application) addTrackElements(p Parameters) {
	b.addHandler(objectController, "PrepareElements",
		newSend(recorder, "RouteIndication"),
		newParallel(
			newCall(trackSection, "CheckSection", withAllPeers, withAssignment(lookUpSection), withTimeout(readTimeout)),
			newCall(pointController, "MovePoint", withAllPeers, withAssignment(lookUpPosition), withTimeout(p.scaleTimeout(400))),
			newOptional(0.4, newRetry(2, newCall(levelCrossing, "CloseBarrier", withTimeout(p.scaleTimeout(300)))))),
		newExit(app.OnFailure, newReply("ElementsUnavailable")),
		newReply("ElementsReady"))
	b.addHandler(pointController, "MovePoint",
		newCall(pointMachine, "DriveMachine", withCase("MachineStalled",
			appendReturn(newReply("PointFailed", withOwnElement), newSend(healthMonitor, "ElementFault"))...)),
		newReply("PointMoved"))
	b.addHandler(pointController, "ReadPoint",
		newFault(0.001, newReply("DetectionLost", withOwnElement, withReason(pointUndetected))),
		newReply("PointDetected"))
	throw := withService(p.scaleService(80))
	b.addHandler(pointMachine, "DriveMachine",
		newFault(0.003, newReply("MachineStalled", throw, withReason(pointObstructed))),
		newReply("EndPositionReached", throw, withStall(0.0004, p.scaleTimeout(420))))
	lower := withService(p.scaleService(100))
	b.addHandler(levelCrossing, "CloseBarrier",
		newFault(0.004, newReply("BarrierFailed", lower, withReason(barrierObstructed))),
		newReply("BarrierClosed", lower, withStall(0.002, p.scaleTimeout(300))))
}

func (b *Application) addSignals(p Parameters) {
	b.addHandler(signalController, "ClearSignal",
		newLoop(2, 0.01, newCall(lampDriver, "DriveLamp", withExit(newReply("SignalFailed", withOwnElement), "LampFailed"))),
		newReply("SignalCleared"))
	b.addHandler(signalController, app.TimerPrefix+"lamp_test",
		newCall(lampDriver, "DriveLamp", withCase("LampFailed", newSend(healthMonitor, "ElementFault", withOwnElement))),
	).Period = 200 * time.Millisecond
	prove := withService(p.scaleService(10))
	b.addHandler(lampDriver, "DriveLamp",
		newFault(0.0035, newReply("LampFailed", prove, withReason(filamentBroken))),
		newReply("LampProved", prove))
}

func (b *Application) addTrainDetection() {
	b.addHandler(trackSection, "CheckSection",
		newCall(axleCounter, "ReadAxleCount", withExit(newReply("SectionUnavailable"), "CounterFault")),
		newFault(0.0012, newReply("SectionUnavailable", withReason(sectionOccupied))),
		newReply("SectionClear"))
	b.addHandler(axleCounter, "ReadAxleCount",
		newFault(0.0003, newReply("CounterFault", withReason(counterDisturbed))),
		newReply("AxleCount"))
	scan := b.addHandler(trackSection, app.TimerPrefix+"scan",
		newRetry(2, newCall(axleCounter, "ReadAxleCount")),
		newOptional(0.5, newSend(interlocking, "Occupancy")))
	scan.Period, scan.Assign = 200*time.Millisecond, []app.Assignment{sampleKey, lookUpSection}
	b.addHandler(interlocking, "Occupancy", newSend(routeManager, "Occupancy"))
	b.addHandler(routeManager, "Occupancy")
}

func (b *Application) addMovementAuthorities() {
	refusal := newReply("AuthorityRefused")
	b.addHandler(radioBlock, "RequestAuthority",
		newCall(trainRegister, "LookUpTrain", withExit(refusal, "TrainUnknown")),
		newRetry(3, newCall(interlocking, "QueryRoute", withRoutingKey(app.KeyVariable), withTimeout(readTimeout/2))),
		newExit(app.OnFailure, refusal),
		newLoop(3, 0.3, newCall(trackSection, "CheckSection", withAssignment(lookUpSection), withRoutingKey(sectionVariable),
			withTimeout(readTimeout), withExit(refusal, "SectionUnavailable", app.TimeoutOutcome))),
		newReply("AuthorityGranted"),
		newSend(recorder, "Audit"))
	b.addHandler(trainRegister, "LookUpTrain",
		newFault(0.001, newReply("TrainUnknown", withReason(trainUnregistered))),
		newReply("TrainData"))
	b.addHandler(interlocking, "QueryRoute", newReply("RouteState", withStall(0.002, readTimeout)))
	b.addHandler(radioBlock, "PositionReport",
		newSend(trainRegister, "UpdateTrain"),
		newOptional(0.3, newSend(recorder, "Audit")))
	b.addHandler(trainRegister, "UpdateTrain",
		newOptional(0.7, newSend(interlocking, "Occupancy", withRoutingKey(sectionVariable))))
}

func (b *Application) addSupervision() {
	for _, class := range []string{interlocking, objectController, pointController, signalController, radioBlock} {
		b.addHandler(class, app.TimerPrefix+"heartbeat", newSend(healthMonitor, "Heartbeat", withAllPeers)).Period = 100 * time.Millisecond
	}
	b.addHandler(healthMonitor, "Heartbeat")
	b.addHandler(healthMonitor, app.TimerPrefix+"probe",
		newRetry(3, newCall(objectController, "Probe", withSamePeer, withTimeout(readTimeout/2))),
	).Period = 50 * time.Millisecond
	b.addHandler(objectController, "Probe", newReply("ProbeStatus", withOwnElement))
	b.addHandler(healthMonitor, "ElementFault", newSend(recorder, "ElementFault"))
	b.addHandler(recorder, "ElementFault")
	b.addHandler(recorder, "Audit")
}
