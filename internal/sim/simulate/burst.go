package simulate

import (
	"math/rand/v2"
	"time"
)

const (
	minBurstLength = 2 * time.Millisecond
	maxBurstLength = 8 * time.Millisecond
	burstDropShare = 0.8
)

// BurstProcess decides which packets a tap drops.
type BurstProcess struct {
	schedule   *rand.Rand
	loss       float64
	start, end int64 // of the present or next burst
}

// NewBurstProcess returns a process that drops the share loss of the packets after start. Processes with
// equal arguments have their bursts at the same times.
func NewBurstProcess(loss float64, start int64, schedule *rand.Rand) *BurstProcess {
	return &BurstProcess{schedule: schedule, loss: loss, end: start}
}

// SampleDrop reports whether the packet at time now is dropped. now must not decrease.
func (b *BurstProcess) SampleDrop(now int64, random *rand.Rand) bool {
	if b.loss == 0 {
		return false
	}
	for b.end <= now {
		meanInterval := float64(minBurstLength+maxBurstLength) / 2 * (burstDropShare/b.loss - 1)
		b.start = b.end + int64(b.schedule.ExpFloat64()*meanInterval)
		b.end = b.start + int64(minBurstLength) + b.schedule.Int64N(int64(maxBurstLength-minBurstLength))
	}
	return now >= b.start && random.Float64() < burstDropShare
}
