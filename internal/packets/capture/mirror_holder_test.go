package capture_test

import (
	"slices"
	"testing"

	"kilntrace/internal/packets/capture"
)

func TestServiceAddressFollowsAnyEthernetAddressOfItsHolder(t *testing.T) {
	t.Parallel()
	// encodeSent returns a frame to a host outside, from the given last bytes of an IP and an Ethernet address.
	encodeSent := func(source, link byte, hopCount uint8) capture.Packet {
		const linkSourceEnd = 11
		frame := mirroredFrame{source: source, destination: outsideByte, hopCount: hopCount}.encodeFrame(t, 0)
		frame.Data[linkSourceEnd] = link
		return frame
	}
	for name, test := range map[string]struct {
		frames   []capture.Packet
		expected [3][]int64
	}{
		"second interface": {
			[]capture.Packet{encodeSent(2, 2, 0), encodeSent(3, 3, 0), encodeSent(3, 33, 0), encodeSent(serviceByte, 3, 0)},
			[3][]int64{nil, {0}, {1, 2, 3}},
		},
		"no packet from an own address": {
			[]capture.Packet{encodeSent(serviceByte, 2, 0), encodeSent(serviceByte, 3, 0), encodeSent(serviceByte, 2, 0)},
			[3][]int64{nil, {0, 2}, {1}},
		},
		"recreated interface": {
			[]capture.Packet{encodeSent(2, 2, 0), encodeSent(3, 3, 0), encodeSent(serviceByte, 21, 0), encodeSent(serviceByte, 22, 0)},
			[3][]int64{nil, {0, 2, 3}, {1}},
		},
		"copy from a router": {
			[]capture.Packet{encodeSent(serviceByte, 2, 0), encodeSent(serviceByte, 77, 1), encodeSent(serviceByte, 3, 0)},
			[3][]int64{nil, {0, 1}, {2}},
		},
	} {
		for index := range test.frames {
			test.frames[index].Time = int64(index)
		}
		if times := splitTimes(t, test.frames); !slices.EqualFunc(times[:], test.expected[:], slices.Equal) {
			t.Errorf("%s: the hosts have the frames %v, expected %v", name, times, test.expected)
		}
	}
}

func TestEveryPacketInTransitIsPairedWithItsSecondCopy(t *testing.T) {
	t.Parallel()
	const packetCount = 40000 // above the initial size of the table
	frames := make([]capture.Packet, 2*packetCount)
	for index := range packetCount {
		frames[index] = mirroredFrame{source: 1, destination: 2, id: uint16(index)}.encodeFrame(t, int64(index))
		frames[packetCount+index] = frames[index]
		frames[packetCount+index].Time += packetCount
	}
	if times := splitTimes(t, frames); len(times[0]) != packetCount || len(times[1]) != packetCount || times[1][0] != packetCount {
		t.Errorf("the sender has %d frames and the receiver %d, expected %d each", len(times[0]), len(times[1]), packetCount)
	}
}
