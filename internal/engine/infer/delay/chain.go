package delay

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// Chain is the sum of the unobserved delays since a wire event. Chains form a trie that grows on demand
// and is safe for concurrent use. A chain's values depend only on its sequence of delays, and equal
// sequences are the same pointer.
type Chain struct {
	// Typical is the sum of the medians of the delays.
	Typical Ticks
	// LongestStep is the largest of those medians.
	LongestStep Ticks
	// Profiled is the greatest Delay.Profiled of the delays.
	Profiled Ticks
	// Lead is how far before its start the chain can end.
	Lead Ticks

	parent *Chain
	link   link
	depth  int32
	// overheadMask has all bits set if the chain starts at a received message, and otherwise none.
	overheadMask Ticks
	trie         *Trie
	children     atomic.Pointer[childTable]
	sum          atomic.Pointer[Distribution]
	tables       [noiseLevels + 1]atomic.Pointer[table]
}

// link is one delay, or the later of two parallel chains.
type link struct {
	delay       *Delay
	left, right *Chain
}

// Delay is the duration of one step.
type Delay struct {
	Median, Longest Ticks // Longest is exceeded with probability 0.002
	// Profiled bounds the samples of a step's own delay, or is 0. The pause before a retry can be thousands of times Median.
	Profiled Ticks
	// Spread is the interquartile range, and Lead how far below 0 the delay can be.
	Spread, Lead Ticks
	distribution *Distribution
	hash         uint32
}

// delayCount gives each Delay another hash. No result depends on it.
var delayCount atomic.Uint32

// NewDelay wraps distribution.
func NewDelay(distribution *Distribution) *Delay {
	return &Delay{
		Median: distribution.Quantile(0.5), Longest: distribution.Quantile(0.998), distribution: distribution,
		hash:   delayCount.Add(1) * 0x9e3779b1 >> 8,
		Spread: distribution.Quantile(0.75) - distribution.Quantile(0.25), Lead: max(-distribution.Quantile(0.002), 0),
	}
}

// Trie holds the empty chains.
type Trie struct {
	// AfterInbound starts at a received message; AfterOutbound at a sent one.
	AfterInbound, AfterOutbound *Chain
	mutex                       sync.Mutex
	size                        atomic.Int64
}

// NewTrie returns a trie without delays.
func NewTrie() *Trie {
	trie := new(Trie)
	trie.AfterInbound = &Chain{overheadMask: -1, trie: trie}
	trie.AfterOutbound = &Chain{trie: trie}
	return trie
}

// Size returns the approximate memory use in bytes.
func (t *Trie) Size() int64 { return t.size.Load() }

// IsEmpty reports whether c has no delay.
func (c *Chain) IsEmpty() bool { return c.parent == nil }

// IsAfterInbound reports whether c starts at a received message.
func (c *Chain) IsAfterInbound() bool { return c.overheadMask != 0 }

// Append returns c followed by delay.
func (c *Chain) Append(delay *Delay) *Chain {
	if child := c.children.Load().findChild(delay); child != nil {
		return child
	}
	return c.appendLink(link{delay: delay})
}

// Depth returns the number of delays in c.
func (c *Chain) Depth() int32 { return c.depth }

// JoinAfter returns the later of two chains that share their first depth delays and are independent
// from there on.
func (c *Chain) JoinAfter(depth int32, other *Chain) *Chain {
	prefix, left := c.splitChain(depth)
	_, right := other.splitChain(depth)
	switch {
	case right.Typical <= left.Typical/4:
		return c
	case left.Typical <= right.Typical/4:
		return other
	}
	return prefix.appendLink(link{left: left, right: right})
}

// DropPrefix returns the delays of c after the first depth, as a chain of their own.
func (c *Chain) DropPrefix(depth int32) *Chain {
	_, suffix := c.splitChain(depth)
	return suffix
}

// splitChain returns the first depth delays of c, and the rest as a chain of its own.
func (c *Chain) splitChain(depth int32) (prefix, suffix *Chain) {
	if c.depth <= depth {
		return c, c.trie.AfterOutbound
	}
	prefix, suffix = c.parent.splitChain(depth)
	return prefix, suffix.appendLink(c.link)
}

// childTable holds the children of a chain. It is immutable, and may be nil.
type childTable struct {
	// slots is a hash table of those that add a delay, with linear probing. At least half of it is empty.
	slots []childSlot
	all   []*Chain
}

type childSlot struct {
	delay *Delay
	child *Chain
}

func (t *childTable) findChild(delay *Delay) *Chain {
	if t == nil {
		return nil
	}
	for position := int(delay.hash); ; position++ {
		if slot := &t.slots[position&(len(t.slots)-1)]; slot.delay == delay || slot.delay == nil {
			return slot.child
		}
	}
}

func (t *childTable) findLink(next link) *Chain {
	if t == nil || next.delay != nil {
		return t.findChild(next.delay)
	}
	for _, child := range t.all {
		if child.link == next {
			return child
		}
	}
	return nil
}

// copyWithChild returns a table that also holds child.
func (t *childTable) copyWithChild(child *Chain) *childTable {
	result := &childTable{all: []*Chain{child}}
	if t != nil {
		result.all = append(result.all, t.all...)
	}
	result.slots = make([]childSlot, 2<<bits.Len(uint(len(result.all))))
	for _, next := range result.all {
		if next.link.delay == nil {
			continue
		}
		position, mask := int(next.link.delay.hash), len(result.slots)-1
		for result.slots[position&mask].delay != nil {
			position++
		}
		result.slots[position&mask] = childSlot{next.link.delay, next}
	}
	return result
}

func (c *Chain) appendLink(next link) *Chain {
	if child := c.children.Load().findLink(next); child != nil {
		return child
	}
	c.trie.mutex.Lock()
	defer c.trie.mutex.Unlock()
	child := c.children.Load().findLink(next)
	if child != nil {
		return child
	}
	child = &Chain{parent: c, link: next, depth: c.depth + 1, overheadMask: c.overheadMask, trie: c.trie}
	child.Lead = c.Lead
	if next.delay != nil {
		child.Lead += next.delay.Lead
		child.Typical = min(c.Typical+max(next.delay.Median, 0), MaxTicks)
		child.LongestStep = max(c.LongestStep, next.delay.Median)
		child.Profiled = max(c.Profiled, next.delay.Profiled)
	} else {
		child.Typical = min(c.Typical+max(next.left.Typical, next.right.Typical), MaxTicks)
		child.LongestStep = max(c.LongestStep, next.left.LongestStep, next.right.LongestStep)
		child.Profiled = max(c.Profiled, next.left.Profiled, next.right.Profiled)
	}
	c.children.Store(c.children.Load().copyWithChild(child))
	c.trie.size.Add(256)
	return child
}

func (c *Chain) computeSum() *Distribution {
	sum := c.sum.Load()
	if sum != nil {
		return sum
	}
	switch {
	case c.IsEmpty():
		sum = new(Distribution)
		sum.addAt(0, 1)
	case c.link.delay != nil:
		sum = c.link.delay.distribution
	default:
		sum = takeMaximum(c.link.left.computeSum(), c.link.right.computeSum())
	}
	if c.depth > 1 {
		sum = convolve(c.parent.computeSum(), sum)
	}
	c.sum.Store(sum)
	c.trie.size.Add(4 * binCount)
	return sum
}
