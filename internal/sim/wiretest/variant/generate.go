package variant

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
	"pgregory.net/rapid"

	"kilntrace/internal/sim/wiretest/execution"
)

// change adds one imperfection to a variant.
type change func(v *Variant, d drawer)

// changes lists each change as often as its relative frequency.
var changes = []change{
	addLoss, addLoss, addLoss, addLoss, addDoubleLoss, addBurst, addBurst, addBurst, addSkew, addSkew, addGridShift, addGridShift,
	addBoundaryShift, addNoise, addNoise, addNoise, removeClientTap, addRareChange, addRareChange,
}

var rareChanges = []change{addCopies, addClockStep, addMissingRange, addSharedMissingRange, addSharedBurst}

// NewGenerator returns a generator of the variants of recorded, which shrinks by removing changes. rapid prefers small
// numbers, so each of its draws is hashed with salt to give uniform parameters.
func NewGenerator(recorded *execution.Execution, salt uint64) *rapid.Generator[Variant] {
	const maxChangeCount = 16
	return rapid.Map(rapid.SliceOfN(rapid.Uint64(), 0, maxChangeCount), func(draws []uint64) (v Variant) {
		for _, draw := range draws {
			d := newDrawer(recorded, salt, draw)
			changes[d.IntN(len(changes))](&v, d)
		}
		return v
	})
}

type drawer struct {
	*rand.Rand
	packets []execution.Packet
}

func newDrawer(recorded *execution.Execution, seeds ...uint64) drawer {
	return drawer{rand.New(rand.NewPCG(xxhash.Sum64String(fmt.Sprint(seeds)), 0)), recorded.Packets}
}

// drawDuration returns a log-uniform duration.
func (d drawer) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), d.Float64())).Round(time.Microsecond)
}

func (d drawer) drawSign() time.Duration { return time.Duration(2*d.IntN(2) - 1) }

// drawPassage returns a host, and a time at which a packet passes its tap.
func (d drawer) drawPassage() (execution.Host, time.Duration) {
	packet := d.packets[d.IntN(len(d.packets))]
	if len(packet.ReceiveTimes) > 0 && d.IntN(2) == 0 {
		return packet.To, packet.ReceiveTimes[0]
	}
	return packet.From, packet.SendTime
}

// drawPeriod returns a host, and a period in which at least one packet passes its tap.
func (d drawer) drawPeriod(maxLength time.Duration) (execution.Host, execution.Period) {
	host, at := d.drawPassage()
	length := d.drawDuration(100*time.Microsecond, maxLength)
	start := at - time.Duration(d.Int64N(int64(length)))
	return host, execution.Period{Start: start, End: start + length}
}

func addLoss(v *Variant, d drawer) {
	atSender := d.IntN(2) == 0
	v.Losses = append(v.Losses, Loss{d.IntN(len(d.packets)), atSender, !atSender})
}

func addDoubleLoss(v *Variant, d drawer) {
	v.Losses = append(v.Losses, Loss{d.IntN(len(d.packets)), true, true})
}

func addBurst(v *Variant, d drawer) {
	host, period := d.drawPeriod([]time.Duration{10 * time.Millisecond, 10 * time.Millisecond, 5 * time.Second}[d.IntN(3)])
	v.Taps[host].Burst, v.Taps[host].BurstLosesNoise = period, d.IntN(2) == 0
}

func addSharedBurst(v *Variant, d drawer) {
	_, period := d.drawPeriod(100 * time.Millisecond)
	for host := range v.Taps {
		v.Taps[host].Burst, v.Taps[host].BurstLosesNoise = period, true
	}
}

// addSkew, with addClockStep, keeps any two clocks within the documented limit of 2 s.
func addSkew(v *Variant, d drawer) {
	host, _ := d.drawPassage()
	v.Taps[host].Skew = d.drawSign() * d.drawDuration(100*time.Microsecond, 700*time.Millisecond)
}

func addClockStep(v *Variant, d drawer) {
	host, period := d.drawPeriod(10 * time.Second)
	v.Taps[host].StepTime, v.Taps[host].StepSize = period.Start, d.drawSign()*d.drawDuration(100*time.Microsecond, 250*time.Millisecond)
}

// gridPeriod is a multiple of each period by which the engine divides time.
const gridPeriod = 160 * time.Second

func addGridShift(v *Variant, d drawer) {
	v.GridShift = time.Duration(d.Int64N(int64(gridPeriod))).Round(time.Microsecond)
}

// addBoundaryShift puts a boundary of every grid just before a packet.
func addBoundaryShift(v *Variant, d drawer) {
	_, period := d.drawPeriod(time.Millisecond)
	v.GridShift = -period.Start
}

func addNoise(v *Variant, d drawer) {
	host, _ := d.drawPassage()
	v.Taps[host].NoiseRate, v.Taps[host].IsNoiseDescribed = []int{1, 10, 2000}[d.IntN(3)], d.IntN(3) > 0
}

func removeClientTap(v *Variant, _ drawer) { v.IsClientUncaptured = true }

func addRareChange(v *Variant, d drawer) { rareChanges[d.IntN(len(rareChanges))](v, d) }

func addCopies(v *Variant, d drawer) {
	host, _ := d.drawPassage()
	v.Taps[host].CopyDelay = d.drawDuration(time.Microsecond, 5*time.Millisecond)
}

func addMissingRange(v *Variant, d drawer) {
	host, period := d.drawPeriod(300 * time.Second)
	v.Taps[host].Missing = period
}

func addSharedMissingRange(v *Variant, d drawer) {
	_, period := d.drawPeriod(time.Second)
	period.End += d.drawDuration(time.Millisecond, 300*time.Second)
	for host := range v.Taps {
		v.Taps[host].Missing = period
	}
}

// GenerateUniformLoss returns a variant with the design load's 5 ms of skew, in which each tap misses each packet with
// the probability lossRate.
func GenerateUniformLoss(recorded *execution.Execution, seed uint64, lossRate float64) (v Variant) {
	d := newDrawer(recorded, seed)
	addGridShift(&v, d)
	for host := range v.Taps {
		v.Taps[host].Skew = time.Duration(d.IntN(5000)) * time.Microsecond
	}
	for index := range recorded.Packets {
		if loss := (Loss{index, d.Float64() < lossRate, d.Float64() < lossRate}); loss.AtSender || loss.AtReceiver {
			v.Losses = append(v.Losses, loss)
		}
	}
	return v
}

// EnumerateLosses yields every variant in which the taps miss one or two of their packets.
func EnumerateLosses(recorded *execution.Execution) iter.Seq[Variant] {
	var losses []Loss
	for index, packet := range recorded.Packets {
		if losses = append(losses, Loss{Packet: index, AtSender: true}); len(packet.ReceiveTimes) > 0 {
			losses = append(losses, Loss{Packet: index, AtReceiver: true})
		}
	}
	return func(yield func(Variant) bool) {
		for index, first := range losses {
			if !yield(Variant{Losses: []Loss{first}}) {
				return
			}
			for _, second := range losses[:index] {
				if !yield(Variant{Losses: []Loss{second, first}}) {
					return
				}
			}
		}
	}
}
