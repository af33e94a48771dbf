package decode

import (
	"slices"
	"strings"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/packets/packet"
)

func TestFramesThatAMirrorSlicesAtAnyLengthAreNamed(t *testing.T) {
	const ipHeaderEnd = 38 // with the VLAN tag
	tap := newServerTap(t, httpPort)
	s := tap.newSession(0, 1, 1)
	for number := range 3 {
		stack := s.buildSegment(toServer, packet.ACK, s.encodeCall(number))
		stack[1].(*layers.TCP).Options = []layers.TCPOption{{OptionType: layers.TCPOptionKindTimestamps, OptionData: make([]byte, 8)}}
		s.addFrame(stack)
	}
	for size := ipHeaderEnd; size < len(tap.frames[0].Data); size++ {
		frames := slices.Clone(tap.frames)
		for i := range frames {
			frames[i].Data, frames[i].Length = frames[i].Data[:size], uint32(size)
		}
		if causes := tap.parseFrames(frames).Causes; len(causes) != 1 || !strings.Contains(causes[0], "cut short") {
			t.Errorf("frames of %d bytes have the causes %q, expected a cut", size, causes)
		}
	}
}
