package tcp

import (
	"cmp"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"

	"kilntrace/internal/base/testutil"
)

const (
	serverPort    = 8081
	writeInterval = int64(50 * time.Millisecond)
)

// readClientSegments returns what the client of serverPort sent. Its first SYN has the time startTime.
func readClientSegments(t *testing.T, path string) (sent []transmission) {
	file, err := os.Open(path)
	if err != nil {
		t.Skipf("the recording is absent: %v", err)
	}
	defer file.Close()
	reader, err := pcapgo.NewReader(file)
	testutil.NoError(t, err)
	var firstSequence uint32
	var firstTime time.Time
	for captured := range gopacket.NewPacketSource(reader, reader.LinkType()).Packets() {
		header, isTCP := captured.TransportLayer().(*layers.TCP)
		if !isTCP || header.DstPort != serverPort || header.FIN || header.RST {
			continue
		}
		if len(sent) == 0 {
			firstSequence, firstTime = header.Seq+1, captured.Metadata().Timestamp
		}
		ip := captured.NetworkLayer().(*layers.IPv4)
		segment := Segment{Offset: int64(int32(header.Seq - firstSequence)), Size: int(ip.Length) - 4*int(ip.IHL) - 4*int(header.DataOffset)}
		sent = append(sent, transmission{segment, startTime + int64(captured.Metadata().Timestamp.Sub(firstTime))})
	}
	return sent
}

// repetition is a retransmission, a repeated SYN or a zero-window probe, with the time since the previous
// transmission of its offset or, for the first probe, of any new byte.
type repetition struct {
	offset int64
	size   int
	wait   time.Duration
}

// splitTransmissions returns the segments with new bytes, and the repetitions.
func splitTransmissions(sent []transmission) (fresh []transmission, repetitions []repetition) {
	sentEnd, previousTime := int64(0), sent[0].time
	sendTimes := map[int64]int64{}
	for _, current := range sent[1:] {
		switch {
		case current.Offset < sentEnd:
			wait := time.Duration(current.time - cmp.Or(sendTimes[current.Offset], previousTime))
			repetitions = append(repetitions, repetition{current.Offset, current.Size, wait})
		case current.Size > 0:
			fresh, sentEnd = append(fresh, current), current.getEnd()
		default:
			continue
		}
		previousTime, sendTimes[current.Offset] = current.time, current.time
	}
	return fresh, repetitions
}

// isSimilar allows for the granularity of the kernel's timers: an eighth of the timeout, and two ticks.
func (r repetition) isSimilar(other repetition) bool {
	return r.offset == other.offset && r.size == other.size && (r.wait-other.wait).Abs() <= r.wait/8+2*time.Duration(jiffy)
}

// Each client writes every 50 ms. The model gets the same writes and the same fault, and must repeat the same segments
// after the same waits. testdata/record.py made the recordings in testdata.
func TestEndpointMatchesKernelRecordings(t *testing.T) {
	const shared = "../../../../shared/cases/outage/"
	for path, test := range map[string]struct {
		faultOffset  int64 // of the first byte that is written during the fault
		interruption time.Duration
		pause        time.Duration // of the server's reading
		reboots      bool
	}{
		shared + "healthy/front.pcap":          {},
		shared + "host-dies/front.pcap":        {faultOffset: 608, interruption: time.Hour},
		shared + "link-interrupted/front.pcap": {faultOffset: 608, interruption: 3 * time.Second},
		shared + "process-paused/front.pcap":   {faultOffset: 608, pause: 3 * time.Second},
		"testdata/single-loss.pcap":            {faultOffset: 320, interruption: time.Millisecond},
		"testdata/reboot.pcap":                 {faultOffset: 320, interruption: 2500 * time.Millisecond, reboots: true},
		"testdata/syn-retries.pcap":            {faultOffset: -1, interruption: 8500 * time.Millisecond},
		"testdata/zero-window.pcap":            {faultOffset: 20_000, pause: 7 * time.Second},
	} {
		t.Run(path, func(t *testing.T) {
			recorded := readClientSegments(t, path)
			writes, expected := splitTransmissions(recorded)
			faultTime := recorded[slices.IndexFunc(recorded, func(sent transmission) bool {
				return sent.Offset == test.faultOffset && (sent.Size > 0 || sent.Offset < 0)
			})].time
			c := newConnection(10_000, 25*time.Microsecond)
			c.isLost = func() bool { return c.now >= faultTime && c.now < faultTime+int64(test.interruption) }
			c.Schedule(faultTime, func() {
				c.server.isPaused = test.pause > 0
				if test.reboots {
					c.server.Discard()
				}
			})
			c.Schedule(faultTime+int64(test.pause), c.server.resumeReading)
			// The kernel acknowledges at once what a server reads and does not answer. An answer has the same effect in the model.
			c.server.answersReads = true
			// From the first write that had to wait, capture times are no longer write times.
			writeTime, size, endTime := writes[0].time, writes[0].Size, recorded[len(recorded)-1].time+writeInterval*8
			for index := 1; writeTime < endTime; index++ {
				c.Schedule(writeTime, func() { c.client.WriteBytes(size) })
				if writeTime += writeInterval; index < len(writes) && math.Abs(float64(writes[index].time-writeTime)) < float64(writeInterval) {
					writeTime = writes[index].time
				}
			}
			c.client.Connect()
			c.runUntil(endTime)

			if _, actual := splitTransmissions(c.client.sent); !slices.EqualFunc(expected, actual, repetition.isSimilar) {
				t.Errorf("the model repeats\n%v, and the kernel\n%v", actual, expected)
			}
			if c.client.isDisconnected != test.reboots {
				t.Errorf("disconnected: %t, expected %t", c.client.isDisconnected, test.reboots)
			}
			if kernelEnd := writes[len(writes)-1].getEnd(); c.client.sentEnd < kernelEnd || (test.reboots || test.interruption == time.Hour) && c.client.sentEnd > kernelEnd {
				t.Errorf("%d bytes left the model's host, and %d the kernel's", c.client.sentEnd, kernelEnd)
			}
		})
	}
}
