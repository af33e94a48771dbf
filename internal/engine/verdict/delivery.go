package verdict

import "kilntrace/internal/engine/trace"

// Transit is the evidence on whether an observed message reached its receiver.
type Transit struct {
	// IsConfirmed: the receiver's tap, its acknowledgement or an observed effect shows the arrival, or the receiver has no tap.
	IsConfirmed bool
	// IsRejected: the transport of its receiver shows that it never accepted it.
	IsRejected bool
	// IsReplyIgnored: it is a datagram reply that only its sender captured, and whose call timed out although it was sent in time.
	IsReplyIgnored bool
	// MayBeIntercepted: it is a call that an RST ended, and the callee's tap holds neither. A firewall may have answered.
	MayBeIntercepted bool
	// IsAbsent: nothing follows from it, and the receiver's tap lacks it, although that is covered and shows no loss.
	IsAbsent bool
	// HasFailedCall: it is a call with an Outcome, or the reply to one.
	HasFailedCall bool
	// IsDatagram: its arrival would have caused no acknowledgement.
	IsDatagram bool
}

// Delivery holds the trace.Step.Delivery and the trace.Step.DeliveryConfidence of a message.
type Delivery struct {
	Value            string
	Confidence       float64
	MayBeIntercepted bool // as in Transit, so neither the network nor a tap is known to have lost it
}

// datagramLossConfidence is the probability that the network lost a datagram without an effect, rather than a tap that shows no
// other loss, while its receiver hung.
const datagramLossConfidence = 0.9

// DecideDelivery returns the delivery of a message.
func DecideDelivery(transit Transit) Delivery {
	switch isLost := transit.IsAbsent && transit.HasFailedCall; {
	case transit.IsRejected:
		return Delivery{Value: trace.NotDelivered}
	case transit.IsReplyIgnored:
		return Delivery{Value: trace.NotDelivered, Confidence: datagramLossConfidence}
	case transit.MayBeIntercepted:
		return Delivery{Value: trace.UnknownDelivery, MayBeIntercepted: true}
	case transit.IsConfirmed:
		return Delivery{}
	case isLost && transit.IsDatagram:
		return Delivery{Value: trace.NotDelivered, Confidence: datagramLossConfidence}
	case isLost:
		return Delivery{Value: trace.NotDelivered}
	}
	return Delivery{Value: trace.UnknownDelivery}
}
