package capture

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/net/bpf"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/interval"
	"kilntrace/internal/packets/packet"
)

// The limits of a Filter, which keep its program below the kernel's 4,096 instructions.
const (
	MaxFilterPortRanges = 64
	MaxFilterEndpoints  = 100
)

// PortRange is an inclusive range of ports.
type PortRange = interval.Range

// ParsePortRanges parses texts such as "7100" and "7000-7063".
func ParsePortRanges(texts []string) ([]PortRange, error) {
	if len(texts) > MaxFilterPortRanges {
		return nil, input.Errorf("%d port ranges exceed the limit of %d", len(texts), MaxFilterPortRanges)
	}
	ranges, err := interval.ParseRanges(texts, PortRange{Last: math.MaxUint16})
	if err != nil {
		return nil, input.Errorf("port range %w", err)
	}
	return ranges, nil
}

// Filter selects the packets that the kernel copies to a Tap.
type Filter struct {
	// Ports, unless empty, keeps only the TCP and UDP packets with a source or destination port in it,
	// and the packets whose ports the kernel cannot see: ICMP, later fragments, tunnels and link-layer tags.
	Ports []PortRange
	// Excluded lists TCP endpoints whose connections are never captured.
	Excluded []netip.AddrPort
}

type program = []bpf.Instruction

var (
	acceptPacket = program{bpf.RetConstant{Val: MaxPacketSize}}
	rejectPacket = program{bpf.RetConstant{Val: 0}}
)

// compileBranch runs body, which must return, if the accumulator passes test against value.
func compileBranch(test bpf.JumpTest, value uint32, body program) program {
	return slices.Concat(program{bpf.JumpIf{Cond: test, Val: value, SkipTrue: 1}, bpf.Jump{Skip: uint32(len(body))}}, body)
}

// compileLengthTest rejects a frame whose length is outside [minLength, maxLength], and continues otherwise.
func compileLengthTest(minLength, maxLength uint32) program {
	return slices.Concat(
		program{bpf.LoadExtension{Num: bpf.ExtLen}},
		compileBranch(bpf.JumpLessThan, minLength, rejectPacket),
		compileBranch(bpf.JumpGreaterThan, maxLength, rejectPacket))
}

// jumpToPortTests stands for a jump to the program's end, with both ports in the accumulator. The kernel charges a program against
// net.core.optmem_max, so it holds the port tests once.
var jumpToPortTests = bpf.Jump{Skip: math.MaxUint32}

// compileProgram returns the classic BPF program for frames of linkType, which is LinkEthernet or LinkRaw.
func (f Filter) compileProgram(linkType LinkType) program {
	headerTests := f.compileLink(linkType)
	for index, instruction := range headerTests {
		if instruction == jumpToPortTests {
			headerTests[index] = bpf.Jump{Skip: uint32(len(headerTests) - index - 1)}
		}
	}
	return slices.Concat(headerTests,
		program{bpf.TAX{}, bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 16}}, f.compilePortTest(),
		program{bpf.TXA{}, bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: math.MaxUint16}}, f.compilePortTest(),
		rejectPacket)
}

func (f Filter) compileLink(linkType LinkType) program {
	fallback := acceptPacket
	if len(f.Ports) > 0 {
		fallback = rejectPacket
	}
	if linkType == packet.LinkRaw {
		return slices.Concat(
			program{bpf.LoadAbsolute{Size: 1}, bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 4}},
			compileBranch(bpf.JumpEqual, 4, f.compileIPv4(0)),
			compileBranch(bpf.JumpEqual, 6, f.compileIPv6(0)),
			fallback)
	}
	const etherTypeOffset, ipOffset = 12, 14
	return slices.Concat(
		program{bpf.LoadAbsolute{Off: etherTypeOffset, Size: 2}},
		compileBranch(bpf.JumpEqual, packet.EtherTypeIPv4, f.compileIPv4(ipOffset)),
		compileBranch(bpf.JumpEqual, packet.EtherTypeIPv6, f.compileIPv6(ipOffset)),
		compileAcceptance(packet.EncapsulationEtherTypes),
		f.compileSNAPTest(ipOffset),
		fallback)
}

// compileSNAPTest accepts a frame with an LLC/SNAP header at offset, given its EtherType field in the accumulator.
func (f Filter) compileSNAPTest(offset uint32) program {
	if len(f.Ports) == 0 {
		return nil
	}
	return compileBranch(bpf.JumpLessOrEqual, packet.MaxIEEE8023Length, slices.Concat(
		program{bpf.LoadAbsolute{Off: offset, Size: 4}},
		compileBranch(bpf.JumpEqual, packet.SNAPPrefix, acceptPacket),
		rejectPacket))
}

// compileAcceptance accepts a packet if the accumulator is one of values, and continues otherwise.
func compileAcceptance(values []uint16) (tests program) {
	for _, value := range values {
		tests = slices.Concat(tests, program{bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: uint32(value), SkipTrue: 1}}, acceptPacket)
	}
	return tests
}

func (f Filter) compileIPv4(ipOffset uint32) program {
	const fragmentOffsetMask = 0x1fff
	return slices.Concat(
		program{bpf.LoadAbsolute{Off: ipOffset + 6, Size: 2}},
		compileBranch(bpf.JumpBitsSet, fragmentOffsetMask, acceptPacket),
		program{bpf.LoadMemShift{Off: ipOffset}, bpf.LoadAbsolute{Off: ipOffset + 9, Size: 1}},
		f.compileTransport(ipOffset, ipOffset+12, 4))
}

func (f Filter) compileIPv6(ipOffset uint32) program {
	return slices.Concat(
		program{bpf.LoadConstant{Dst: bpf.RegX, Val: packet.IPv6HeaderSize}, bpf.LoadAbsolute{Off: ipOffset + 6, Size: 1}},
		f.compileTransport(ipOffset, ipOffset+8, 16))
}

// compileTransport expects the IP protocol in the accumulator and the IP header's size in register X.
func (f Filter) compileTransport(ipOffset, sourceOffset, addressSize uint32) program {
	exclusions := slices.Concat(
		f.compileExclusions(sourceOffset, addressSize, ipOffset),
		f.compileExclusions(sourceOffset+addressSize, addressSize, ipOffset+2))
	portTests := acceptPacket
	if len(f.Ports) > 0 {
		portTests = program{bpf.LoadIndirect{Off: ipOffset, Size: 4}, jumpToPortTests}
	}
	tunnelTests := slices.Concat(program{bpf.LoadIndirect{Off: ipOffset + 2, Size: 2}}, compileAcceptance(packet.TunnelPorts))
	return slices.Concat(
		compileBranch(bpf.JumpEqual, uint32(packet.TCP), slices.Concat(exclusions, portTests)),
		compileBranch(bpf.JumpEqual, uint32(packet.UDP), slices.Concat(tunnelTests, portTests)),
		acceptPacket)
}

// compileExclusions rejects a packet whose address and port at the offsets are in f.Excluded, and
// continues otherwise. It copies both to scratch memory first: the kernel expands each load from the packet
// to a dozen instructions, and charges them against net.core.optmem_max.
func (f Filter) compileExclusions(addressOffset, addressSize, portOffset uint32) program {
	wordCount := int(addressSize / 4)
	exclusions := program{bpf.LoadIndirect{Off: portOffset, Size: 2}, bpf.StoreScratch{N: wordCount}}
	for index := range wordCount {
		exclusions = append(exclusions, bpf.LoadAbsolute{Off: addressOffset + 4*uint32(index), Size: 4}, bpf.StoreScratch{N: index})
	}
	for _, endpoint := range f.Excluded {
		address := endpoint.Addr().Unmap().AsSlice()
		tests := rejectPacket
		if len(address) != int(addressSize) {
			continue
		}
		prependTest := func(index int, value uint32) {
			tests = slices.Concat(program{
				bpf.LoadScratch{N: index},
				bpf.JumpIf{Cond: bpf.JumpNotEqual, Val: value, SkipTrue: uint8(len(tests))},
			}, tests)
		}
		for index := range wordCount {
			prependTest(index, binary.BigEndian.Uint32(address[4*index:]))
		}
		prependTest(wordCount, uint32(endpoint.Port()))
		exclusions = append(exclusions, tests...)
	}
	return exclusions
}

// compilePortTest accepts a packet if the accumulator is in f.Ports, and continues otherwise.
func (f Filter) compilePortTest() (tests program) {
	for _, ports := range f.Ports {
		tests = slices.Concat(tests, program{
			bpf.JumpIf{Cond: bpf.JumpLessThan, Val: uint32(ports.First), SkipTrue: 2},
			bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(ports.Last), SkipTrue: 1},
		}, acceptPacket)
	}
	return tests
}
