package tcp

import (
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"
)

const startTime = int64(1000 * time.Second)

type transmission struct {
	Segment
	time int64
}

type task struct {
	deadline int64
	run      func()
}

// connection is two endpoints on one clock.
type connection struct {
	now            int64
	tasks          []task // sorted by deadline
	delay          time.Duration
	isLost         func() bool
	client, server *side
}

// side is an endpoint with its application.
type side struct {
	*connection
	*Endpoint
	peer                                   *side
	sent                                   []transmission
	readableEnd                            int64
	isPaused, answersReads, isDisconnected bool
}

func newConnection(bufferSize int, delay time.Duration) *connection {
	c := &connection{now: startTime, delay: delay}
	c.client, c.server = &side{connection: c}, &side{connection: c}
	c.client.Endpoint, c.client.peer = NewEndpoint(c.client, bufferSize), c.server
	c.server.Endpoint, c.server.peer = NewEndpoint(c.server, bufferSize), c.client
	return c
}

func (c *connection) Now() int64 { return c.now }

func (c *connection) Schedule(deadline int64, run func()) {
	c.tasks = slices.Insert(c.tasks, sort.Search(len(c.tasks), func(i int) bool { return c.tasks[i].deadline > deadline }), task{deadline, run})
}

func (c *connection) runUntil(endTime int64) {
	for len(c.tasks) > 0 && c.tasks[0].deadline < endTime {
		due := c.tasks[0]
		c.now, c.tasks = due.deadline, c.tasks[1:]
		due.run()
	}
}

func (s *side) TransmitSegment(segment Segment) {
	s.sent = append(s.sent, transmission{segment, s.now})
	if !s.isLost() {
		s.Schedule(s.now+int64(s.delay), func() { s.peer.ReceiveSegment(segment) })
	}
}

func (s *side) NotifyReadable(end int64) {
	s.readableEnd = end
	if s.isPaused {
		return
	}
	s.ReadBytes(end)
	if s.answersReads {
		s.Schedule(s.now, func() { s.WriteBytes(1) })
	}
}

func (s *side) resumeReading() {
	s.isPaused = false
	s.ReadBytes(s.readableEnd)
}

func (s *side) NotifyDisconnected() { s.isDisconnected = true }

func TestStreamsSurviveLossAndPauses(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newConnection(2000+random.IntN(20_000), time.Duration(1+random.IntN(100_000))*time.Microsecond)
		loss, end := random.Float64()/5, startTime+int64(5*time.Second)
		c.isLost = func() bool { return random.Float64() < loss }
		sampleTime := func() int64 { return startTime + random.Int64N(end-startTime) }
		for _, writer := range []*side{c.client, c.server} {
			for range 100 {
				c.Schedule(sampleTime(), func() { writer.WriteBytes(1 + random.IntN(2000)) })
			}
			c.Schedule(sampleTime(), func() { writer.isPaused = true })
			c.Schedule(end, func() {
				if unread := writer.readableEnd - writer.readEnd; unread > writer.bufferSize*3/2 {
					t.Errorf("seed %d: %d bytes are unread, with a window of %d", seed, unread, writer.bufferSize)
				}
				writer.resumeReading()
			})
		}
		c.Schedule(end+int64(time.Hour), c.client.Close)
		c.client.Connect()
		c.runUntil(end + int64(2*time.Hour))
		if c.server.readableEnd != c.client.writtenEnd || c.client.readableEnd != c.server.writtenEnd || !c.server.isDisconnected || len(c.tasks) > 0 {
			t.Fatalf("seed %d: %d of %d and %d of %d bytes arrived; closed: %t; %d tasks remain", seed,
				c.server.readableEnd, c.client.writtenEnd, c.client.readableEnd, c.server.writtenEnd, c.server.isDisconnected, len(c.tasks))
		}
	}
}
