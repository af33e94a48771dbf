package capture

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

const (
	// ringBlockTimeout is the age at which the kernel retires a partly filled block. At low rates
	// the ring therefore bridges a pause of this long per block.
	ringBlockTimeout = 100 * time.Millisecond
	// isolatedDropMargin covers the time from a packet's timestamp to its drop.
	isolatedDropMargin = 10 * time.Millisecond
	minRingBlocks      = 4
	vlanTagSize        = 4
	macAddressSize     = 6
)

var errInterfaceRemoved = errors.New("the interface was removed")

// ringLayout is the memory of a ring, and the range of the lengths of the frames that it receives.
type ringLayout struct {
	blockSize, totalSize int
	minLength, maxLength uint32
}

// ring is an AF_PACKET socket with a TPACKET_V3 receive ring.
type ring struct {
	ringLayout
	device   *net.Interface
	linkType LinkType
	memory   []byte
	socket   int

	blockIndex   int    // the oldest block that has not been returned to the kernel
	isBlockInUse bool   // the caller holds the packets of blockIndex
	drops        []Drop // by block: the overflow that ended when that block was returned to the kernel
	isolatedDrop Drop   // for the next batch
	collectTime  int64  // of the last collectDrops
	watermark    int64  // as in Batch
	removalTime  int64  // at which the interface was found absent, or 0
	packets      []Packet
}

func openRing(device *net.Interface, layout ringLayout, options TapOptions) (r *ring, err error) {
	// SOCK_DGRAM strips whatever link-layer header an interface other than Ethernet has.
	r = &ring{ringLayout: layout, device: device, linkType: packet.LinkRaw}
	socketType := unix.SOCK_DGRAM
	if len(device.HardwareAddr) == macAddressSize {
		r.linkType, socketType = packet.LinkEthernet, unix.SOCK_RAW
	}
	// Protocol 0 receives nothing until bind, so no packet bypasses the filter.
	if r.socket, err = unix.Socket(unix.AF_PACKET, socketType|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0); err != nil {
		return nil, fmt.Errorf("open a packet socket, which requires CAP_NET_RAW: %w", err)
	}
	if err := r.configureSocket(options); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *ring) configureSocket(options TapOptions) error {
	if err := r.setFilter(options.Filter); err != nil {
		return err
	}
	if err := r.mapRing(max(r.totalSize/r.blockSize, minRingBlocks)); err != nil {
		return fmt.Errorf("create a ring of %d bytes: %w", r.totalSize, err)
	}
	if options.Promiscuous {
		membership := unix.PacketMreq{Ifindex: int32(r.device.Index), Type: unix.PACKET_MR_PROMISC}
		if err := unix.SetsockoptPacketMreq(r.socket, unix.SOL_PACKET, unix.PACKET_ADD_MEMBERSHIP, &membership); err != nil {
			return fmt.Errorf("enable promiscuous mode: %w", err)
		}
	}
	allProtocols := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))
	return unix.Bind(r.socket, &unix.SockaddrLinklayer{Protocol: allProtocols, Ifindex: r.device.Index})
}

func (r *ring) mapRing(blockCount int) (err error) {
	r.drops = make([]Drop, blockCount)
	if err := errors.Join(
		unix.SetsockoptInt(r.socket, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V3),
		unix.SetsockoptInt(r.socket, unix.SOL_PACKET, unix.PACKET_RESERVE, vlanTagSize),
		unix.SetsockoptTpacketReq3(r.socket, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq3{
			Block_size: uint32(r.blockSize), Block_nr: uint32(blockCount),
			Frame_size: uint32(r.blockSize), Frame_nr: uint32(blockCount),
			Retire_blk_tov: uint32(ringBlockTimeout.Milliseconds()),
		}),
	); err != nil {
		return err
	}
	r.memory, err = unix.Mmap(r.socket, 0, blockCount*r.blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func (r *ring) setFilter(filter Filter) error {
	instructions, err := bpf.Assemble(slices.Concat(compileLengthTest(r.minLength, r.maxLength), filter.compileProgram(r.linkType)))
	if err == nil {
		err = unix.SetsockoptSockFprog(r.socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(instructions)), Filter: (*unix.SockFilter)(unsafe.Pointer(&instructions[0]))})
	}
	if err != nil {
		return fmt.Errorf("attach a filter of %d instructions: %w", len(instructions), err)
	}
	return nil
}

func (r *ring) close() (err error) {
	if r.memory != nil {
		err = unix.Munmap(r.memory)
	}
	err = errors.Join(err, unix.Close(r.socket))
	r.socket, r.memory = -1, nil
	return err
}

// getBlock returns the block at index and its header.
func (r *ring) getBlock(index int) ([]byte, *unix.TpacketHdrV1) {
	block := r.memory[index*r.blockSize:][:r.blockSize]
	return block, (*unix.TpacketHdrV1)(unsafe.Pointer(&block[unsafe.Offsetof(unix.TpacketBlockDesc{}.Hdr)]))
}

func isRetired(header *unix.TpacketHdrV1) bool {
	return atomic.LoadUint32(&header.Block_status)&unix.TP_STATUS_USER != 0
}

func (r *ring) hasRetiredBlock() bool {
	_, header := r.getBlock(r.blockIndex)
	return isRetired(header)
}

// advanceIfEmpty moves the watermark to the present if no packet is waiting.
func (r *ring) advanceIfEmpty() error {
	_, header := r.getBlock(r.blockIndex)
	if isRetired(header) {
		return nil
	}
	boundTime := time.Now().UnixNano()
	address, err := unix.Getsockname(r.socket)
	if link, isLink := address.(*unix.SockaddrLinklayer); isLink && link.Ifindex != r.device.Index {
		if _, err := net.InterfaceByName(r.device.Name); err == nil { // its successor's packets are not captured
			return errInterfaceRemoved
		}
		r.removalTime = cmp.Or(r.removalTime, boundTime)
	}
	if err := cmp.Or(err, r.collectDrops()); err != nil {
		return err
	}
	// The kernel counts the packets of the open block in shared memory. A count of 0 proves that
	// nothing is waiting, however late the kernel's block timer runs.
	if atomic.LoadUint32(&header.Num_pkts) == 0 && !isRetired(header) {
		r.watermark = boundTime
	}
	return nil
}

// readBlock gives the caller the oldest block, which must be retired, until releaseBlock.
func (r *ring) readBlock() Batch {
	r.isBlockInUse = true
	r.parseBlock(r.getBlock(r.blockIndex))
	nextDrop := &r.drops[(r.blockIndex+1)%len(r.drops)]
	batch := Batch{Packets: r.packets, Drop: *nextDrop}
	batch.Drop.Start = r.watermark + 1
	*nextDrop = Drop{}
	return batch
}

// releaseBlock returns the block of readBlock to the kernel, which ends any overflow.
func (r *ring) releaseBlock() error {
	if !r.isBlockInUse {
		return nil
	}
	_, header := r.getBlock(r.blockIndex)
	atomic.StoreUint32(&header.Num_pkts, 0)
	atomic.StoreUint32(&header.Block_status, unix.TP_STATUS_KERNEL)
	err := r.collectDrops()
	r.drops[r.blockIndex].End = r.collectTime
	r.blockIndex, r.isBlockInUse = (r.blockIndex+1)%len(r.drops), false
	return err
}

// collectDrops reads and resets the kernel's drop count.
func (r *ring) collectDrops() error {
	statistics, err := unix.GetsockoptTpacketStatsV3(r.socket, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return fmt.Errorf("read the drop count: %w", err)
	}
	span := timeline.Range{Start: r.collectTime, End: time.Now().UnixNano()}
	r.collectTime = span.End
	if statistics.Drops > 0 {
		r.locateDrops(Drop{span, uint64(statistics.Drops)})
	}
	return nil
}

// locateDrops bounds the time at which the kernel dropped packets.
//
// With a full ring they precede the oldest block's next content, a whole ring later in read order. The
// kernel also drops single packets while there is room. It flags the blocks that it retires afterwards,
// which is the only trace of such a drop if an overflow follows.
func (r *ring) locateDrops(drop Drop) {
	if _, newest := r.getBlock((r.blockIndex + len(r.drops) - 1) % len(r.drops)); isRetired(newest) {
		r.drops[r.blockIndex].Count += drop.Count
		firstFlaggedTime := drop.End
		for index := range r.drops {
			if _, header := r.getBlock(index); atomic.LoadUint32(&header.Block_status)&unix.TP_STATUS_LOSING != 0 {
				// Ts_first_pkt is when the kernel opened the block, and its Usec holds nanoseconds.
				firstFlaggedTime = min(firstFlaggedTime, int64(header.Ts_first_pkt.Sec)*1e9+int64(header.Ts_first_pkt.Usec))
			}
		}
		drop.Start, drop.Count = max(drop.Start, firstFlaggedTime), 1
		if drop.IsEmpty() {
			return
		}
	}
	drop.Start -= int64(isolatedDropMargin)
	r.isolatedDrop = r.isolatedDrop.merge(drop)
}

func (r *ring) parseBlock(block []byte, blockHeader *unix.TpacketHdrV1) {
	r.packets = r.packets[:0]
	offset := blockHeader.Offset_to_first_pkt
	for range blockHeader.Num_pkts {
		header := (*unix.Tpacket3Hdr)(unsafe.Pointer(&block[offset]))
		start := offset + uint32(header.Mac)
		end, length := start+header.Snaplen, header.Len
		if header.Status&unix.TP_STATUS_VLAN_VALID != 0 && r.linkType == packet.LinkEthernet {
			// The kernel moves the outer VLAN tag to the header. PACKET_RESERVE left room to restore it.
			start, length = start-vlanTagSize, length+vlanTagSize
			tag := block[start+2*macAddressSize:]
			copy(block[start:], block[start+vlanTagSize:][:2*macAddressSize])
			binary.BigEndian.PutUint16(tag, header.Hv1.Vlan_tpid)
			binary.BigEndian.PutUint16(tag[2:], uint16(header.Hv1.Vlan_tci))
		}
		r.watermark = int64(header.Sec)*1e9 + int64(header.Nsec)
		r.packets = append(r.packets, Packet{Time: r.watermark, Data: block[start:end:end], Length: length, LinkType: r.linkType})
		offset += header.Next_offset
	}
}
