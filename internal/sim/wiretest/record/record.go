// Package record runs the programs of an execution.Plan in network namespaces of their own, and records their logs and
// packets. It encodes and parses the protocols by itself, and imports nothing of the engine.
package record

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"kilntrace/internal/sim/netem"
	"kilntrace/internal/sim/wiretest/execution"
)

// recorder is the shared state of one execution.
type recorder struct {
	ctx   context.Context // ends with the recording
	plan  *execution.Plan
	start time.Time
	hosts [execution.HostCount]*netem.Host

	mutex         sync.Mutex
	log           *execution.Execution // nil once the recording has ended
	packetIndexes map[*byte]int        // by the address of a frame's first byte
	handlerCount  int                  // handlers that will still act
	err           error
}

// RecordExecution runs plan in real time, until no program and no kernel has anything left to send.
func RecordExecution(ctx context.Context, plan execution.Plan) (*execution.Execution, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	log := &execution.Execution{Plan: plan}
	r := &recorder{ctx: ctx, plan: &plan, log: log, packetIndexes: map[*byte]int{}}
	random := rand.New(rand.NewPCG(plan.Seed, 2))
	network := netem.NewNetwork(netem.Options{Tap: r.logPacket, Route: func(packet netem.Packet) []time.Duration { return r.routePacket(random, packet) }})
	defer network.Close()
	for host := range execution.HostCount {
		var err error
		if r.hosts[host], err = network.AddHost(host.Address(0), host.Address(1)); err != nil {
			return nil, err
		}
	}
	const setupTime = 500 * time.Millisecond
	r.start = time.Now().Add(setupTime)
	err := r.runPrograms()
	r.updateLog(func() { r.log, err = nil, errors.Join(err, r.err, ctx.Err()) })
	if err == nil && plan.WrapsSequences {
		err = wrapSequences(log.Packets, rand.New(rand.NewPCG(plan.Seed, 4)))
	}
	if err != nil {
		return nil, fmt.Errorf("record the execution with seed %d: %w", plan.Seed, err)
	}
	return log, nil
}

func (r *recorder) runPrograms() error {
	var callers []*caller
	var next *caller
	var tasks sync.WaitGroup
	for hop := len(r.plan.Hops) - 1; hop >= 0; hop-- {
		program := &callee{recorder: r, hop: hop, next: next}
		stop, err := program.startListening(false)
		if err != nil {
			return err
		}
		if next == nil {
			tasks.Go(func() { program.runDowntimes(stop) })
		}
		if next, err = r.startCaller(hop); err != nil {
			return err
		}
		callers = append(callers, next)
	}
	for index, request := range r.plan.Requests {
		r.sleep(request.Start - r.getTime())
		tasks.Go(func() { next.performRequest(index) })
	}
	tasks.Wait()
	if err := r.waitUntilIdle(); err != nil || !r.plan.ClosesAtEnd && r.plan.Codec != execution.RaSTA { // heartbeats would never end
		return err
	}
	for _, program := range callers {
		program.closePool()
	}
	return r.waitUntilIdle()
}

func (r *recorder) getTime() time.Duration { return time.Since(r.start) }

// updateLog calls update under r.mutex, unless the recording has ended.
func (r *recorder) updateLog(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.log != nil {
		update()
	}
}

// reportError makes the recording fail.
func (r *recorder) reportError(err error) { r.updateLog(func() { r.err = errors.Join(r.err, err) }) }

func (r *recorder) sleep(duration time.Duration) {
	if duration <= 0 {
		return
	}
	end := r.getTime() + duration
	select {
	case <-r.ctx.Done():
	case <-time.After(duration):
		r.updateLog(func() { r.log.MaxLag = max(r.log.MaxLag, r.getTime()-end) })
	}
}

func (r *recorder) logWrite(entry *execution.Message) {
	r.updateLog(func() {
		entry.WriteTime = r.getTime()
		r.log.Messages = append(r.log.Messages, entry)
	})
}

func (r *recorder) logRead(received message) {
	r.updateLog(func() {
		for _, entry := range r.log.Messages {
			if entry.Exchange == received.Exchange && entry.Kind == received.kind && entry.ReadTime == 0 {
				entry.ReadTime = r.getTime()
			}
		}
	})
}

func (r *recorder) logPacket(host *netem.Host, at time.Time, packet netem.Packet) {
	r.updateLog(func() {
		if host == packet.From {
			r.packetIndexes[&packet.Frame[0]] = len(r.log.Packets)
			r.log.Packets = append(r.log.Packets,
				execution.Packet{From: execution.Host(host.Index), To: execution.Host(packet.To.Index), Frame: packet.Frame, SendTime: at.Sub(r.start)})
			return
		}
		entry := &r.log.Packets[r.packetIndexes[&packet.Frame[0]]]
		entry.ReceiveTimes = append(entry.ReceiveTimes, at.Sub(r.start))
	})
}

func (r *recorder) routePacket(random *rand.Rand, packet netem.Packet) (delays []time.Duration) {
	hop, isForward := r.plan.Hops[min(packet.From.Index, packet.To.Index)], packet.From.Index < packet.To.Index
	for _, interruption := range hop.Interruptions {
		if interruption.Contains(r.getTime()) && (isForward && interruption.LosesForward || !isForward && interruption.LosesBackward) {
			return nil
		}
	}
	for _, probability := range []float64{1 - hop.LossRate, hop.DuplicateRate} {
		if random.Float64() < probability {
			delays = append(delays, hop.Latency+time.Duration(random.Float64()*float64(hop.Jitter)))
		}
	}
	return delays
}

// waitUntilIdle returns once no handler and no socket has had anything to send for longer than a round trip and a delayed
// acknowledgement take.
func (r *recorder) waitUntilIdle() error {
	const pollInterval, minIdleCount, maxPollCount = 200 * time.Millisecond, 4, 600
	idleCount := 0
	for range maxPollCount {
		r.sleep(pollInterval)
		isBusy, err := r.hasUnacknowledgedData()
		r.updateLog(func() { isBusy = isBusy || r.handlerCount > 0 })
		if idleCount++; isBusy {
			idleCount = 0
		}
		if err != nil || idleCount == minIdleCount {
			return err
		}
	}
	return fmt.Errorf("the hosts are not idle after %v", maxPollCount*pollInterval)
}

func (r *recorder) hasUnacknowledgedData() (found bool, err error) {
	if !r.plan.Codec.IsStream() {
		return false, nil
	}
	for _, host := range r.hosts {
		err = errors.Join(err, host.Run(func() error {
			sockets, err := netlink.SocketDiagTCP(unix.AF_INET)
			for _, socket := range sockets {
				found = found || socket.State == netlink.TCP_SYN_RECV || socket.State != netlink.TCP_LISTEN && socket.WQueue > 0
			}
			return err
		}))
	}
	return found, err
}
