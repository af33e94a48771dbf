package clock

// MinTransit is the least corrected time from the send of a message to its receipt, in nanoseconds. It
// keeps the order strict for a reader that truncates times to microseconds.
const MinTransit = 1000

// Interval holds the corrected send and receive time of a message.
type Interval struct{ Send, Receive int64 }

// ClampAfter returns i with the least increase of each time such that the send is at or after earliest
// and precedes the receipt. Applied to each message in causal order, with the latest receipt among its
// predecessors, it is the forward pass that makes times agree with the causal graph.
func (i Interval) ClampAfter(earliest int64) Interval {
	send := max(i.Send, earliest)
	return Interval{send, max(i.Receive, send+MinTransit)}
}

// ClampBefore returns i with the least decrease of each time such that the receipt is at or before latest,
// and the send at least MinTransit before latest.
func (i Interval) ClampBefore(latest int64) Interval {
	return Interval{min(i.Send, latest-MinTransit), min(i.Receive, latest)}
}
