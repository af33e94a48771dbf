// Package variant derives imperfect captures from the lossless ones of an execution.
package variant

import (
	"fmt"
	"strings"
	"time"

	"kilntrace/internal/sim/wiretest/execution"
)

// Variant describes the taps and clocks of the hosts. Its zero value gives the lossless captures. Its times are those of
// the execution.
type Variant struct {
	IsClientUncaptured bool
	GridShift          time.Duration // moves the whole execution against the engine's tiles
	Taps               [execution.HostCount]Tap
	Losses             []Loss
}

// Tap describes the capture of one host.
type Tap struct {
	Skew time.Duration
	// The clock moves by StepSize at StepTime.
	StepTime, StepSize time.Duration
	// CopyDelay, unless 0, is the time after which the tap repeats each packet, as a mirror port can.
	CopyDelay time.Duration
	// NoiseRate is the number of unrelated packets a second. They are empty TCP acknowledgements on a described port if
	// IsNoiseDescribed, and otherwise datagrams of another service.
	NoiseRate        int
	IsNoiseDescribed bool
	// Burst is a period in which the tap misses the packets of the execution and, if BurstLosesNoise, the unrelated ones.
	Burst           execution.Period
	BurstLosesNoise bool
	// Missing is a period that the capture is known not to cover.
	Missing execution.Period
}

// Loss says which taps miss the packet with an index into execution.Execution.Packets.
type Loss struct {
	Packet               int
	AtSender, AtReceiver bool
}

// RemoveNeutralChanges returns v without the grid shift and the unrelated traffic, on which no wire fact may depend.
func (v Variant) RemoveNeutralChanges() Variant {
	v.GridShift = 0
	for host := range v.Taps {
		v.Taps[host].NoiseRate = 0
	}
	return v
}

// IsTimelineIntact reports whether each capture covers all the time, and each instant once.
func (v Variant) IsTimelineIntact() bool {
	for _, tap := range v.Taps {
		if tap.StepSize != 0 || tap.Missing != (execution.Period{}) {
			return false
		}
	}
	return true
}

func (v Variant) String() string {
	var parts []string
	addPart := func(applies bool, format string, arguments ...any) {
		if applies {
			parts = append(parts, fmt.Sprintf(format, arguments...))
		}
	}
	addPart(v.IsClientUncaptured, "%s has no tap", execution.Client)
	addPart(v.GridShift != 0, "grid shift %v", v.GridShift)
	for index, tap := range v.Taps {
		host := execution.Host(index)
		addPart(tap.Skew != 0, "%s: skew %v", host, tap.Skew)
		addPart(tap.StepSize != 0, "%s: clock step of %v at %v", host, tap.StepSize, tap.StepTime)
		addPart(tap.CopyDelay != 0, "%s: copies after %v", host, tap.CopyDelay)
		addPart(tap.NoiseRate != 0, "%s: %d unrelated packets/s (described port: %t)", host, tap.NoiseRate, tap.IsNoiseDescribed)
		addPart(tap.Burst != execution.Period{}, "%s: burst loss %v (of unrelated packets: %t)", host, tap.Burst, tap.BurstLosesNoise)
		addPart(tap.Missing != execution.Period{}, "%s: missing range %v", host, tap.Missing)
	}
	for _, loss := range v.Losses {
		addPart(loss.AtSender, "sender's tap misses packet %d", loss.Packet)
		addPart(loss.AtReceiver, "receiver's tap misses packet %d", loss.Packet)
	}
	addPart(len(parts) == 0, "lossless")
	return strings.Join(parts, "; ")
}
