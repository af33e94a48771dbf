// Package tracetest builds valid answers for tests of the packages that check and present them.
package tracetest

import (
	"encoding/json"
	"fmt"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

// Start is the send time of the first step: 2027-01-08T00:00:00Z.
const Start trace.Time = 1799366400e9

const stepInterval, transitTime trace.Time = 100_000, 40_000

type builder struct {
	site  deployment.Deployment
	hosts map[string]string // by component
	trace trace.Trace
}

func newBuilder() *builder {
	return &builder{hosts: map[string]string{}, trace: trace.Trace{
		ID: "5d1e0c7f9a3b42e8b6a1c4d2e7f80913", Confidence: 0.79, Gaps: []trace.Gap{},
	}}
}

func (b *builder) addHost(host string, components ...string) {
	b.site.Hosts = append(b.site.Hosts, deployment.Host{Name: host})
	b.trace.Clocks = append(b.trace.Clocks, trace.Clock{Host: host, UncertaintyNS: 20_000})
	for _, component := range components {
		b.hosts[component] = host
		b.site.Components = append(b.site.Components, deployment.Component{Name: component, Host: host})
	}
}

// addStep appends a step that is observed if it crosses hosts. The result is valid until the next call.
func (b *builder) addStep(parent, kind, typeName, from, to string) *trace.Step {
	index := len(b.trace.Steps)
	sendTime := Start + trace.Time(index)*stepInterval
	step := trace.Step{
		ID: fmt.Sprint("s", index+1), After: []string{}, Label: trace.Inferred, Rule: "Rule/" + typeName,
		Kind: kind, Type: typeName, From: from, To: to, FromHost: b.hosts[from], ToHost: b.hosts[to],
		SendTime: sendTime, ReceiveTime: sendTime + transitTime, EstimatedTime: trace.BothEstimated, Confidence: 0.999,
	}
	if parent != "" {
		step.Parent = &parent
	}
	if step.FromHost != step.ToHost {
		step.Label = trace.Observed
		step.Confidence = 1
		step.EstimatedTime = ""
		step.Wire = &trace.Wire{Transport: "tcp", Source: "192.0.2.1:40000", Destination: "192.0.2.2:7000", Sequence: uint64(index)}
		step.Evidence = []trace.Evidence{
			{Host: step.FromHost, Direction: "send", CaptureTime: step.SendTime, Filter: fmt.Sprint("tcp.seq_raw == ", index)},
			{Host: step.ToHost, Direction: "receive", CaptureTime: step.ReceiveTime},
		}
	}
	b.trace.Steps = append(b.trace.Steps, step)
	return &b.trace.Steps[index]
}

func (b *builder) addFailure(parent, typeName, from, to, cause string) *trace.Step {
	step := b.addStep(parent, "reply", typeName, from, to)
	step.Failure = true
	step.Cause = cause
	step.CauseConfidence = 0.9987
	return step
}

func (b *builder) buildAnswer() *trace.Answer {
	return &trace.Answer{
		ModelVersion: "9f2c41d07a5be316",
		Status:       trace.Complete,
		Missing:      []trace.Missing{},
		Traces:       []trace.Trace{b.trace},
	}
}

// NewRefusal returns the answer for a refused route, and its deployment. The steps are:
//
//	s1 SetRoute, observed            s5 Audit, observed under the lost message g1
//	s2 CheckRoute, inferred          s6 RouteBlocked, inferred; the cause
//	s3 ReadPoint, ambiguous          s7 RouteRefused, observed
//	s4 PointState, missed by one tap (g2)
func NewRefusal() (*trace.Answer, *deployment.Deployment) {
	b := newBuilder()
	b.addHost("desk-01", "desk-a")
	b.addHost("ctl-001", "route-01", "lock-01")
	b.addHost("ctl-002", "point-17")
	b.addHost("ctl-003", "recorder-01")
	b.addStep("", "call", "SetRoute", "desk-a", "route-01").Fields = map[string]any{
		"route": json.Number("12"), "train": json.Number("18446744073709551615"),
	}
	b.addStep("s1", "call", "CheckRoute", "route-01", "lock-01")
	uncertain := b.addStep("s2", "call", "ReadPoint", "lock-01", "point-17")
	uncertain.Confidence = 0.8
	uncertain.Alternatives = []trace.Alternative{{Rule: "Rule/Poll", Type: "CancelRoute", From: "desk-a", Confidence: 0.2}}
	recovered := b.addStep("s3", "reply", "PointState", "point-17", "lock-01")
	recovered.Evidence, recovered.EstimatedTime = recovered.Evidence[:1], trace.ReceiveEstimated
	b.addStep("g1", "event", "Audit", "point-17", "recorder-01")
	cause := b.addFailure("s2", "RouteBlocked", "lock-01", "route-01", "s6")
	cause.After = []string{"s4"}
	cause.Fields = map[string]any{"reason": json.Number("3")}
	cause.ValueNames = map[string]string{"reason": "PointLocked"}
	b.addFailure("s1", "RouteRefused", "route-01", "desk-a", "s6")
	b.trace.Cause = &trace.Cause{Step: "s6", Path: []string{"s1", "s2", "s6"}, Confidence: 0.9987, Effect: "s7"}
	b.trace.Gaps = []trace.Gap{
		{
			ID:     "g1",
			Parent: new("s1"),
			Reason: "capture_loss",
			From:   "route-01",
			To:     "point-17",
			Host:   "ctl-001",
			Start:  Start + 250_000,
			End:    Start + 350_000,
		},
		{
			ID:     "g2",
			Step:   new("s4"),
			Reason: "capture_loss",
			From:   "point-17",
			To:     "lock-01",
			Host:   "ctl-001",
			Start:  Start + 250_000,
			End:    Start + 350_000,
		},
	}
	return b.buildAnswer(), &b.site
}

// NewFanout returns an answer with one trace of 4*callCount+2 steps over hostCount+2 hosts. Its cause is
// the last hidden reply.
func NewFanout(hostCount, callCount int) (*trace.Answer, *deployment.Deployment) {
	b := newBuilder()
	b.addHost("desk-01", "desk-a")
	b.addHost("centre", "route-01")
	for host := range hostCount {
		b.addHost(fmt.Sprintf("ctl-%03d", host), fmt.Sprint("point-", host), fmt.Sprint("motor-", host))
	}
	b.addStep("", "call", "SetRoute", "desk-a", "route-01")
	var path []string
	for call := range callCount {
		point, motor := fmt.Sprint("point-", call%hostCount), fmt.Sprint("motor-", call%hostCount)
		move := b.addStep("s1", "call", "MovePoint", "route-01", point).ID
		run := b.addStep(move, "call", "RunMotor", point, motor).ID
		path = []string{"s1", move, run, b.addStep(run, "reply", "MotorState", motor, point).ID}
		b.addStep(move, "reply", "PointState", point, "route-01")
	}
	origin := &b.trace.Steps[len(b.trace.Steps)-2]
	origin.Failure = true
	origin.Cause = origin.ID
	origin.CauseConfidence = 1
	refusal := b.addFailure("s1", "RouteRefused", "route-01", "desk-a", path[3])
	b.trace.Cause = &trace.Cause{Step: path[3], Path: path, Confidence: refusal.CauseConfidence, Effect: refusal.ID}
	return b.buildAnswer(), &b.site
}

// NewSharedCall returns the answer of NewRefusal, in which the failures result from a call of another trace.
func NewSharedCall() *trace.Answer {
	answer, _ := NewRefusal()
	origin := trace.Reference{
		Trace: "0000000000000001000000000000000a", Label: trace.Inferred, Type: "LampFailed", From: "lamp", To: "signal", FromHost: "h", ToHost: "h",
	}
	for index := range answer.Traces[0].Steps {
		step := &answer.Traces[0].Steps[index]
		if step.Failure {
			step.CauseConfidence, step.CauseCandidates = 0.02, []trace.Candidate{{Reference: origin, Probability: 0.95}}
		}
		if step.Cause == step.ID {
			step.Links = []trace.Link{{Relation: trace.SharedCall, Label: trace.Inferred, Confidence: 0.95, Target: origin, Request: &origin}}
		}
	}
	return answer
}
