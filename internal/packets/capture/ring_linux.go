package capture

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

const (
	// ringBlockSize holds the largest frame of ordinary segmentation offload, 64 KiB, with its headers.
	ringBlockSize = 128 << 10
	// ringBlockTimeout is the age at which the kernel hands over a partly filled block. At low rates
	// the ring therefore bridges a pause of this long per block.
	ringBlockTimeout = 100 * time.Millisecond
	idleReadTimeout  = ringBlockTimeout * 3 / 2
	// isolatedDropMargin covers the time from a packet's timestamp to its drop.
	isolatedDropMargin = 10 * time.Millisecond
	minRingBlocks      = 4
	vlanTagSize        = 4
	macAddressSize     = 6
)

// ring is a Tap on an AF_PACKET socket with a TPACKET_V3 receive ring.
type ring struct {
	device   *net.Interface
	linkType LinkType
	memory   []byte

	socketMutex sync.Mutex // orders SetFilter and Close
	socket      int
	file        *os.File // owns socket
	// poller waits in the runtime's network poller. A blocking poll(2) costs a third more CPU (journal/agent.md).
	poller syscall.RawConn

	blockIndex     int    // the oldest block that the kernel has not got back
	isBlockInUse   bool   // the caller holds the packets of blockIndex
	drops          []Drop // by block: the overflow that ended when the kernel got that block back
	isolatedDrop   Drop   // for the next batch
	collectTime    int64  // of the last collectDrops
	lastPacketTime int64
	packets        []Packet
}

// OpenTap starts capturing on one network interface, which must not be a loopback interface.
func OpenTap(options TapOptions) (Tap, error) {
	device, err := net.InterfaceByName(options.Interface)
	if err != nil {
		return nil, input.Errorf("interface %q: %w ('ip link' lists the interfaces)", options.Interface, err)
	}
	if device.Flags&net.FlagLoopback != 0 {
		return nil, input.Errorf("interface %q is a loopback interface; name the one that connects this host to the others", device.Name)
	}
	// SOCK_DGRAM strips whatever link-layer header an interface other than Ethernet has.
	r, socketType := &ring{device: device, linkType: packet.LinkRaw}, unix.SOCK_DGRAM
	if len(device.HardwareAddr) == macAddressSize {
		r.linkType, socketType = packet.LinkEthernet, unix.SOCK_RAW
	}
	// Protocol 0 receives nothing until bind, so no packet bypasses the filter.
	if r.socket, err = unix.Socket(unix.AF_PACKET, socketType|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0); err != nil {
		return nil, fmt.Errorf("interface %q: open a packet socket, which requires CAP_NET_RAW: %w", device.Name, err)
	}
	if err := r.configureSocket(options); err != nil {
		r.Close()
		return nil, fmt.Errorf("interface %q: %w", device.Name, err)
	}
	return r, nil
}

func (r *ring) configureSocket(options TapOptions) (err error) {
	r.file = os.NewFile(uintptr(r.socket), r.device.Name)
	if r.poller, err = r.file.SyscallConn(); err != nil {
		return err
	}
	if err := r.SetFilter(options.Filter); err != nil {
		return err
	}
	if err := r.mapRing(max(options.BufferSize/ringBlockSize, minRingBlocks)); err != nil {
		return fmt.Errorf("create a ring of %d bytes: %w", options.BufferSize, err)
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
			Block_size: ringBlockSize, Block_nr: uint32(blockCount),
			Frame_size: ringBlockSize, Frame_nr: uint32(blockCount),
			Retire_blk_tov: uint32(ringBlockTimeout.Milliseconds()),
		}),
	); err != nil {
		return err
	}
	r.memory, err = unix.Mmap(r.socket, 0, blockCount*ringBlockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func (r *ring) SetFilter(filter Filter) error {
	instructions, err := bpf.Assemble(filter.compileProgram(r.linkType))
	if err == nil {
		r.socketMutex.Lock()
		defer r.socketMutex.Unlock()
		err = unix.SetsockoptSockFprog(r.socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: uint16(len(instructions)), Filter: (*unix.SockFilter)(unsafe.Pointer(&instructions[0]))})
	}
	if err != nil {
		return fmt.Errorf("attach a filter of %d instructions: %w", len(instructions), err)
	}
	return nil
}

func (r *ring) Close() (err error) {
	r.socketMutex.Lock()
	defer r.socketMutex.Unlock()
	if r.memory != nil {
		err = unix.Munmap(r.memory)
	}
	err = errors.Join(err, r.file.Close())
	r.socket, r.memory = -1, nil
	return err
}

// getBlock returns the block at index and its header.
func (r *ring) getBlock(index int) ([]byte, *unix.TpacketHdrV1) {
	block := r.memory[index*ringBlockSize:][:ringBlockSize]
	return block, (*unix.TpacketHdrV1)(unsafe.Pointer(&block[unsafe.Offsetof(unix.TpacketBlockDesc{}.Hdr)]))
}

func isRetired(header *unix.TpacketHdrV1) bool {
	return atomic.LoadUint32(&header.Block_status)&unix.TP_STATUS_USER != 0
}

func (r *ring) ReadBatch() (Batch, error) {
	batch, err := r.readBlock()
	if err != nil {
		return Batch{}, fmt.Errorf("interface %q: %w", r.device.Name, err)
	}
	batch.IsolatedDrop, r.isolatedDrop = r.isolatedDrop, Drop{}
	return batch, nil
}

func (r *ring) readBlock() (Batch, error) {
	if err := r.releaseBlock(); err != nil {
		return Batch{}, err
	}
	block, header := r.getBlock(r.blockIndex)
	if !isRetired(header) {
		boundTime, err := r.waitForBlock(header)
		if err := cmp.Or(err, r.collectDrops()); err != nil {
			return Batch{}, err
		}
		// The kernel counts the packets of the open block in shared memory. A count of 0 proves that
		// nothing is waiting, however late the kernel's block timer runs.
		if atomic.LoadUint32(&header.Num_pkts) == 0 && !isRetired(header) {
			return Batch{Watermark: boundTime}, nil
		}
		if !isRetired(header) {
			return Batch{}, nil
		}
	}
	r.isBlockInUse = true
	r.parseBlock(block, header)
	nextDrop := &r.drops[(r.blockIndex+1)%len(r.drops)]
	batch := Batch{Packets: r.packets, Watermark: min(r.lastPacketTime, time.Now().UnixNano()), Drop: *nextDrop}
	batch.Drop.Start, *nextDrop = r.lastPacketTime+1, Drop{}
	return batch, nil
}

// releaseBlock returns the lent block to the kernel, which ends any overflow.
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
	if r.collectTime = span.End; statistics.Drops > 0 {
		r.locateDrops(Drop{span, uint64(statistics.Drops)})
	}
	return nil
}

// locateDrops narrows down when the kernel dropped packets.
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
		if drop.Start, drop.Count = max(drop.Start, firstFlaggedTime), 1; drop.IsEmpty() {
			return
		}
	}
	drop.Start -= int64(isolatedDropMargin)
	r.isolatedDrop = Drop{r.isolatedDrop.Range.Hull(drop.Range), r.isolatedDrop.Count + drop.Count}
}

// waitForBlock waits briefly for a retired block. It returns a time at which the socket was still bound.
func (r *ring) waitForBlock(header *unix.TpacketHdrV1) (int64, error) {
	err := r.file.SetReadDeadline(time.Now().Add(idleReadTimeout))
	if err == nil {
		err = r.poller.Read(func(uintptr) bool { return isRetired(header) })
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return 0, err
	}
	boundTime := time.Now().UnixNano()
	address, err := unix.Getsockname(r.socket)
	if link, isLink := address.(*unix.SockaddrLinklayer); isLink && link.Ifindex != r.device.Index {
		return 0, errors.New("the interface was removed")
	}
	return boundTime, err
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
		r.lastPacketTime = int64(header.Sec)*1e9 + int64(header.Nsec)
		r.packets = append(r.packets, Packet{Time: r.lastPacketTime, Data: block[start:end:end], Length: length, LinkType: r.linkType})
		offset += header.Next_offset
	}
}
