package execution

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	microsecond = time.Microsecond
	millisecond = time.Millisecond
)

type planner struct{ *rand.Rand }

func (p planner) drawChance(probability float64) bool { return p.Float64() < probability }

// drawDuration returns a log-uniform duration.
func (p planner) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), p.Float64())).Round(microsecond)
}

func drawElement[T any](p planner, values ...T) T { return values[p.IntN(len(values))] }

// GeneratePlan returns the plan of seed, without the requests that would start after maxDuration. Consecutive seeds cycle
// through Codecs.
func GeneratePlan(seed uint64, maxDuration time.Duration) Plan {
	p := planner{rand.New(rand.NewPCG(seed, 1))}
	plan := Plan{Seed: seed, Codec: Codecs[seed%uint64(len(Codecs))], ServiceTime: p.drawDuration(500*microsecond, 1500*millisecond),
		SequenceSize: drawElement(p, 1, 2, 4), FirstSequence: drawElement(p, 0, 1, p.Uint32(), math.MaxUint32-2), ClosesAtEnd: p.drawChance(0.5)}
	plan.Hops = []Hop{p.drawHop(plan.Codec, Client, Server, 2*plan.ServiceTime)}
	if p.drawChance(0.75) {
		plan.Hops[0].Caller = Relay
		plan.Hops = []Hop{p.drawHop(plan.Codec, Client, Relay, plan.Hops[0].Timeout), plan.Hops[0]}
	}
	faultRate := drawElement(p, 0, 0.05, 0.3)
	maxInterval := drawElement(p, 50*millisecond, time.Second, time.Second, 15*time.Second, 300*time.Second)
	var start time.Duration
	for count := 1 + p.IntN(drawElement(p, 3, 12, 40)); count > 0 && start <= maxDuration; count-- {
		plan.Requests = append(plan.Requests, p.drawRequest(&plan, start, faultRate))
		start += p.drawDuration(100*microsecond, maxInterval)
	}
	if p.drawChance(0.2) {
		hop, directions := &plan.Hops[p.IntN(len(plan.Hops))], drawElement(p, 1, 2, 3, 3)
		hop.Interruptions = []Interruption{{p.drawOutage(&plan), directions&1 != 0, directions&2 != 0}}
	}
	if p.drawChance(0.15) {
		plan.Downtimes = []Period{p.drawOutage(&plan)}
	}
	plan.WrapsSequences = p.drawChance(0.5)
	return plan
}

// drawHop returns a hop whose timeout exceeds calleeTime and a handshake.
func (p planner) drawHop(codec Codec, caller, callee Host, calleeTime time.Duration) Hop {
	hop := Hop{Caller: caller, Callee: callee, PoolSize: 1, IsPipelined: true}
	if codec.IsStream() {
		hop.PoolSize, hop.UsesNagle = drawElement(p, 0, 1, 1, 3), p.drawChance(0.1)
		hop.HalfCloses = hop.PoolSize == 0 && p.drawChance(0.3)
		hop.IsPipelined = p.drawChance(map[Codec]float64{BinaryTCP: 0.8, HTTP: 0.25}[codec])
		if hop.OnTimeout = drawElement(p, Close, Close, Reset); codec == BinaryTCP && p.drawChance(0.6) {
			hop.OnTimeout = KeepOpen
		}
	}
	if p.drawChance(0.4) {
		hop.Latency = p.drawDuration(200*microsecond, 75*millisecond)
		hop.Jitter = drawElement(p, 0, hop.Latency/10, hop.Latency)
	}
	if p.drawChance(0.25) {
		hop.LossRate, hop.DuplicateRate = drawElement(p, 0.01, 0.03, 0.1), drawElement(p, 0, 0, 0.03)
	}
	hop.Timeout = (calleeTime + 4*(hop.Latency+hop.Jitter) + p.drawDuration(100*millisecond, 4*time.Second)).Round(millisecond)
	return hop
}

func (p planner) drawRequest(plan *Plan, start time.Duration, faultRate float64) Request {
	request := Request{Start: start, IsEvent: plan.Codec != HTTP && p.drawChance(0.1), Call: p.drawShape(plan.Codec), Reply: p.drawShape(plan.Codec),
		ServiceTime: p.drawDuration(plan.ServiceTime/2, 3*plan.ServiceTime/2), Action: Succeed}
	if p.drawChance(0.15) {
		request.Action = Fail
	}
	if request.IsEvent || !p.drawChance(faultRate) {
		return request
	}
	kindCount := 2
	if plan.Codec.IsStream() {
		kindCount = 5
	}
	switch timeout := plan.Hops[len(plan.Hops)-1].Timeout; p.IntN(kindCount) {
	case 0:
		request.ServiceTime = p.drawDuration(timeout/2, 3*timeout)
	case 1:
		request.Action = Ignore
	case 2:
		request.Action, request.Closure = Ignore, drawElement(p, Close, Reset)
	case 3:
		request.Closure = drawElement(p, Close, Close, Reset)
	case 4:
		request.Action, request.Closure, request.Reply.SplitShare = Truncate, drawElement(p, Close, Reset), 1-p.Float64()
	}
	return request
}

func (p planner) drawShape(codec Codec) Shape {
	if !codec.IsStream() {
		return Shape{BodySize: p.IntN(drawElement(p, 1, 60))}
	}
	shape := Shape{BodySize: p.IntN(drawElement(p, 1, 1, 200, 200, 6000)), IsChunked: codec == HTTP && p.drawChance(0.2)}
	if p.drawChance(0.1) {
		shape.SplitShare, shape.Pause = 1-p.Float64(), p.drawDuration(100*microsecond, 20*millisecond)
	}
	return shape
}

// drawOutage returns a period that starts shortly before a request or during it.
func (p planner) drawOutage(plan *Plan) Period {
	request := drawElement(p, plan.Requests...)
	start := max(0, request.Start+time.Duration((2*p.Float64()-0.5)*float64(request.ServiceTime)))
	return Period{start, start + p.drawDuration(5*millisecond, 10*time.Second)}
}
