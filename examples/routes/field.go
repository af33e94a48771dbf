package main

import (
	"context"
	"sync"
	"time"
)

const (
	motorCount       = 24
	fieldWorkerCount = 16
	throwTime        = 12 * time.Millisecond
	stallTime        = 300 * time.Millisecond
	// A field controller restarts restartRate times a second, and refuses connections for restartTime.
	restartRate = 0.07
	restartTime = 60 * time.Millisecond
)

// motor moves one point at a time.
type motor struct {
	mutex sync.Mutex
	// Ground truth: the Drive call of the latest stall, and its end.
	stalledID    string
	stallEndTime time.Time
}

type fieldController struct {
	machineName string
	motors      [motorCount]motor
}

func runField(ctx context.Context, p *process, side, address string) error {
	c := &fieldController{machineName: "machine-" + side}
	field := p.newServer("field-"+side, address, fieldWorkerCount)
	field.addHandler(movePoint, c.handleMovePoint)
	field.addHandler(checkSection, handleCheckSection)
	for {
		runContext, cancel := context.WithTimeout(ctx, time.Second+p.sampleInterval(restartRate))
		err := field.serveRequests(runContext)
		cancel()
		if err != nil || !sleep(ctx, restartTime) {
			return err
		}
	}
}

func (c *fieldController) handleMovePoint(r request) {
	if r.sampleEvent(0.002) {
		abortConnection()
	}
	reply := r.callLocal(c.machineName, "Drive", r.fields, func(a *activation) result { return c.driveMotor(a, r.triggerID) })
	if reply.isFailure() {
		r.sendReply(reply.propagateAs("ServerError"))
		return
	}
	r.sendReply(success)
}

// driveMotor waits for the motor of the point. moveID names the MovePoint call in the log.
func (c *fieldController) driveMotor(a *activation, moveID string) result {
	selected := &c.motors[a.fields["point"]%motorCount]
	arrivalTime := time.Now()
	selected.mutex.Lock()
	defer selected.mutex.Unlock()
	if selected.stallEndTime.After(arrivalTime) {
		a.log.addRecord(record{ID: moveID, Link: &link{"wait", []string{selected.stalledID}}})
	}
	if a.sampleEvent(0.002) {
		time.Sleep(stallTime * time.Duration(a.timeScale))
		selected.stalledID = a.triggerID
		selected.stallEndTime = time.Now()
	}
	time.Sleep(a.sampleDelay(throwTime * time.Duration(a.timeScale)))
	if a.sampleEvent(0.006) {
		return result{replyType: "Obstructed", reason: reasonPointObstructed}
	}
	return result{replyType: "Driven"}
}

func handleCheckSection(r request) {
	time.Sleep(r.sampleDelay(2 * time.Millisecond))
	if r.sampleEvent(0.008) {
		r.sendReply(result{replyType: "Conflict", reason: reasonSectionOccupied})
		return
	}
	r.sendReply(success)
}
